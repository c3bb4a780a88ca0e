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
import org.jspecify.annotations.Nullable;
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
  ///
  /// @param named the values of the map whose keys it holds, if it does
  private record Leaf(ParquetField field, String path, @Nullable List<ParquetField> named) {}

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
      leaves.add(new Leaf(field, path, null));
    }
    for (ParquetField child : field.children()) {
      if (field.isMap() && child.repeats() && !child.isLeaf()) {
        List<ParquetField> values = child.children().subList(1, child.children().size());
        leaves.add(new Leaf(child.children().getFirst(), path, values));
        for (ParquetField value : values) {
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
      Optional<String> flag =
          scan(
              ParquetColumn.ofText(group, leaf.field, memory),
              leaf,
              removals,
              rowsBefore,
              group.rows());
      if (flag.isPresent() && leaf.named != null) {
        for (ParquetField values : leaf.named) {
          if (values.repetition() == leaf.field.repetition() && isSearched(values, flag.get())) {
            scanFlags(leaf, values, group, removals, rowsBefore);
          }
        }
      }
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

  /// Returns the path of a flag among a map's keys, if there is one.
  private Optional<String> scan(
      ParquetColumn column, Leaf leaf, BitSet removals, long rowsBefore, long rows)
      throws IOException {
    Optional<String> flag = Optional.empty();
    for (long row = 1; row <= rows; row++) {
      startRow(row, removals, rowsBefore);
      for (String value : column.next()) {
        if (leaf.named == null) {
          others.checkValue(leaf.path, value);
        } else {
          Optional<String> field = others.checkField(leaf.path, value).filter(others::watchesFlag);
          flag = field.isPresent() ? field : flag;
        }
      }
    }
    return flag;
  }

  /// Reads a map's keys again, beside their values.
  private void scanFlags(
      Leaf keys, ParquetField values, ParquetFile group, BitSet removals, long rowsBefore)
      throws IOException {
    try (var ofKeys = new PageMemory(largestPage);
        var ofValues = new PageMemory(largestPage)) {
      var names = ParquetColumn.ofText(group, keys.field, ofKeys);
      var answers = ParquetColumn.ofText(group, values, ofValues);
      for (long row = 1; row <= group.rows(); row++) {
        startRow(row, removals, rowsBefore);
        List<String> said = answers.next();
        List<String> asked = names.next();
        for (int entry = 0; entry < Math.min(asked.size(), said.size()); entry++) {
          String answer = said.get(entry);
          others
              .checkField(keys.path, asked.get(entry))
              .filter(others::watchesFlag)
              .ifPresent(flag -> others.checkValue(flag, answer));
        }
      }
    }
  }

  private void startRow(long row, BitSet removals, long rowsBefore) {
    atRow.accept(rowsBefore + row);
    others.setRowAdds(row > removals.length() || !removals.get((int) row - 1));
  }

  private boolean isEncrypted(ParquetField leaf) {
    return file.groups().stream()
        .anyMatch(group -> group.columns.get(leaf.column()).isSetCrypto_metadata());
  }
}
