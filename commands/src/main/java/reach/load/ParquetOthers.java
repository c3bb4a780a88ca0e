package reach.load;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Type;

/// Shows [OtherColumns] the names and text in a Parquet file's other columns, at any depth. It
/// reads one leaf at a time, so a wide file needs no more memory than a narrow one.
///
/// A leaf of long text that cannot be unpacked is passed over with a note. One of short text is
/// where removals are marked, so it is read or refused.
///
/// @param largestPage the most bytes of long text to unpack at once
/// @param atRow is told each row's number before its values are checked
record ParquetOthers(
    ParquetFile file,
    OtherColumns others,
    long largestPage,
    LongConsumer atRow,
    Consumer<String> notes) {
  private static final int LONG_TEXT_BYTES = 64;
  private static final Set<CompressionCodec> UNREAD =
      Set.of(CompressionCodec.BROTLI, CompressionCodec.LZO);

  private static final Set<ParquetType> TEXTS =
      Set.of(ParquetType.BARE, ParquetType.TEXT, ParquetType.JSON);

  void check(List<ParquetField> fields) throws IOException {
    for (int column = 0; column < fields.size(); column++) {
      if (others.isWatched(column)) {
        check(fields.get(column), fields.get(column).name());
      }
    }
  }

  /// A path leaves out the nodes that only give a list or a map its form.
  private void check(ParquetField field, String path) throws IOException {
    if (field.isLeaf()) {
      read(field, path, false);
    }
    for (ParquetField child : field.children()) {
      if (field.isMap() && child.repeats() && !child.isLeaf()) {
        read(child.children().getFirst(), path, true);
        for (ParquetField value : child.children().subList(1, child.children().size())) {
          check(value, path);
        }
      } else if (field.isList() || (field.repeats() && child.name().matches("element|item"))) {
        check(child, path);
      } else {
        Optional<String> inner = others.checkField(path, child.name());
        if (inner.isPresent()) {
          check(child, inner.get());
        }
      }
    }
  }

  private void read(ParquetField leaf, String path, boolean holdsNames) throws IOException {
    if (!leaf.isLeaf()
        || leaf.element().type != Type.BYTE_ARRAY
        || !TEXTS.contains(ParquetType.of(leaf.element()))
        || isEncrypted(leaf)) {
      return;
    }
    List<ColumnMetaData> chunks =
        file.groups().stream().map(group -> group.columns.get(leaf.column()).meta_data).toList();
    boolean isLong =
        chunks.stream().mapToLong(chunk -> chunk.total_uncompressed_size).sum()
            > LONG_TEXT_BYTES * chunks.stream().mapToLong(chunk -> chunk.num_values).sum();
    if (chunks.stream().anyMatch(chunk -> UNREAD.contains(chunk.codec))) {
      passOver(path, isLong, "it is compressed with Brotli or LZO");
      return;
    }
    try {
      scan(
          ParquetColumn.ofText(file, leaf, isLong ? largestPage : Long.MAX_VALUE),
          path,
          holdsNames);
    } catch (ParquetPages.TooLarge | OutOfMemoryError _) {
      passOver(path, isLong, "a page of it needs more heap, as from REACH_JAVA_OPTIONS=-Xmx16g");
    }
  }

  private void passOver(String path, boolean isLong, String cause) {
    String name = BadInput.quote(path);
    String finding =
        "the column %s cannot be searched for removals, since %s".formatted(name, cause);
    if (!isLong) {
      throw new BadInput(finding + "; if it marks none, pass --ignore-column " + name);
    }
    notes.accept(finding);
  }

  private void scan(ParquetColumn column, String path, boolean holdsNames) throws IOException {
    for (long row = 1, rows = file.rows(); row <= rows; row++) {
      atRow.accept(row);
      for (String value : column.next()) {
        if (holdsNames) {
          var _ = others.checkField(path, value);
        } else {
          others.checkValue(path, value);
        }
      }
    }
  }

  private boolean isEncrypted(ParquetField leaf) {
    return file.groups().stream()
        .anyMatch(group -> group.columns.get(leaf.column()).isSetCrypto_metadata());
  }
}
