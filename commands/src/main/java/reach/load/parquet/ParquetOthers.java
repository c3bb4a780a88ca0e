package reach.load.parquet;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Type;
import reach.load.input.BadInput;
import reach.load.row.OtherColumns;

/// Shows [OtherColumns] the names and text in a Parquet file's other columns, at any depth. It
/// reads one leaf at a time, so a wide file needs no more memory than a narrow one.
///
/// @param largestPage the most bytes to unpack on the heap
/// @param atRow is told each row's number before its values are checked
record ParquetOthers(ParquetFile file, OtherColumns others, long largestPage, LongConsumer atRow) {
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
    if (file.groups().stream()
        .anyMatch(
            group -> group.columns.get(leaf.column()).meta_data.codec == CompressionCodec.LZO)) {
      throw unsearched(path, "it is compressed with LZO");
    }
    try (var memory = new PageMemory(largestPage)) {
      scan(ParquetColumn.ofText(file, leaf, memory), path, holdsNames);
    } catch (OutOfMemoryError _) {
      throw unsearched(path, "it needs more memory, as from REACH_JAVA_OPTIONS=-Xmx16g");
    }
  }

  private static BadInput unsearched(String path, String cause) {
    String name = BadInput.quote(path);
    return new BadInput(
        "the column %s cannot be searched for removals, since %s; if it marks none, pass --ignore-column %s"
            .formatted(name, cause, name));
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
