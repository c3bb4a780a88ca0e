package reach.load.parquet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import reach.load.input.BadInput;
import reach.load.row.OtherColumns;

/// Shows [OtherColumns] the names and text in a Parquet file's other columns, at any depth. It
/// reads one leaf at a time, so a wide file needs no more memory than a narrow one. It ends each
/// row group before the next, so that the bytes are read in their order, and S3 sends them once.
///
/// @param largestPage the most bytes to unpack on the heap
/// @param atRow is told each row's number before its values are checked
record ParquetOthers(
    ParquetFile file, OtherColumns others, Removals ops, long largestPage, LongConsumer atRow) {
  private static final Set<ParquetType> TEXTS =
      Set.of(ParquetType.BARE, ParquetType.TEXT, ParquetType.JSON);

  /// Finds the rows of a row group that are no adds, counting from 0.
  interface Removals {
    BitSet in(ParquetFile group) throws IOException;
  }

  /// A column of text to search.
  private record Leaf(ParquetField field, String path, boolean holdsNames) {}

  void check(List<ParquetField> fields) throws IOException {
    List<Leaf> leaves = new ArrayList<>();
    for (int column = 0; column < fields.size(); column++) {
      if (others.isWatched(column)) {
        check(fields.get(column), fields.get(column).name(), leaves);
      }
    }
    leaves.removeIf(leaf -> !isSearched(leaf.field, leaf.path));
    long rowsBefore = 0;
    for (RowGroup group : file.groups()) {
      BitSet removals = leaves.isEmpty() ? new BitSet() : ops.in(file.only(group));
      for (Leaf leaf : leaves) {
        read(leaf, file.only(group), removals, rowsBefore);
      }
      rowsBefore += group.num_rows;
    }
  }

  /// A path leaves out the nodes that only give a list or a map its form.
  private void check(ParquetField field, String path, List<Leaf> leaves) {
    if (field.isLeaf()) {
      leaves.add(new Leaf(field, path, false));
    }
    for (ParquetField child : field.children()) {
      if (field.isMap() && child.repeats() && !child.isLeaf()) {
        leaves.add(new Leaf(child.children().getFirst(), path, true));
        for (ParquetField value : child.children().subList(1, child.children().size())) {
          check(value, path, leaves);
        }
      } else if (field.isList() || (field.repeats() && child.name().matches("element|item"))) {
        check(child, path, leaves);
      } else {
        Optional<String> inner = others.checkField(path, child.name());
        if (inner.isPresent()) {
          check(child, inner.get(), leaves);
        }
      }
    }
  }

  private boolean isSearched(ParquetField leaf, String path) {
    if (!leaf.isLeaf() || !mayMarkRemovals(leaf.element(), path) || isEncrypted(leaf)) {
      return false;
    }
    if (file.groups().stream()
        .anyMatch(
            group -> group.columns.get(leaf.column()).meta_data.codec == CompressionCodec.LZO)) {
      throw unsearched(path, "it is compressed with LZO");
    }
    return true;
  }

  private static boolean mayMarkRemovals(SchemaElement leaf, String path) {
    ParquetType type = ParquetType.of(leaf);
    boolean numbersMatter = OtherColumns.isSign(path) || OtherColumns.isFlag(path);
    return switch (leaf.type) {
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
          TEXTS.contains(type) || (type == ParquetType.DECIMAL && numbersMatter);
      case BOOLEAN, INT32, INT64 -> type != ParquetType.OTHER && numbersMatter;
      case FLOAT, DOUBLE -> numbersMatter;
      case INT96 -> false;
    };
  }

  private void read(Leaf leaf, ParquetFile group, BitSet removals, long rowsBefore)
      throws IOException {
    try (var memory = new PageMemory(largestPage)) {
      scan(
          ParquetColumn.ofText(group, leaf.field, memory),
          leaf,
          removals,
          rowsBefore,
          group.rows());
    } catch (OutOfMemoryError _) {
      throw unsearched(leaf.path, "it needs more memory, as from REACH_JAVA_OPTIONS=-Xmx16g");
    }
  }

  private static BadInput unsearched(String path, String cause) {
    String name = BadInput.quote(path);
    return new BadInput(
        "the column %s cannot be searched for removals, since %s; if it marks none, pass --ignore-column %s"
            .formatted(name, cause, name));
  }

  private void scan(ParquetColumn column, Leaf leaf, BitSet removals, long rowsBefore, long rows)
      throws IOException {
    for (long row = 1; row <= rows; row++) {
      atRow.accept(rowsBefore + row);
      others.setRowAdds(row > removals.length() || !removals.get((int) row - 1));
      for (String value : column.next()) {
        if (leaf.holdsNames) {
          var _ = others.checkField(leaf.path, value);
        } else {
          others.checkValue(leaf.path, value);
        }
      }
    }
  }

  private boolean isEncrypted(ParquetField leaf) {
    return file.groups().stream()
        .anyMatch(group -> group.columns.get(leaf.column()).isSetCrypto_metadata());
  }
}
