package reach.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Type;

/// Shows [OtherColumns] the names and words in a Parquet file's other columns, at any depth.
final class ParquetOthers {
  private static final int SHORT_TEXT_BYTES = 16;
  private static final int CHUNK_OVERHEAD_BYTES = 4096;

  /// @param holdsNames whether it has the keys of a map
  private record Watched(String path, ParquetColumn reader, boolean holdsNames) {}

  private final ParquetFile file;
  private final OtherColumns others;
  private final List<Watched> watched = new ArrayList<>();

  ParquetOthers(ParquetFile file, List<ParquetField> fields, OtherColumns others) {
    this.file = file;
    this.others = others;
    for (int column = 0; column < fields.size(); column++) {
      if (others.isWatched(column)) {
        watch(fields.get(column), fields.get(column).name());
      }
    }
  }

  void checkNextRow() throws IOException {
    for (Watched leaf : watched) {
      for (String value : leaf.reader.next()) {
        if (leaf.holdsNames) {
          var _ = others.checkField(leaf.path, value);
        } else {
          others.checkValue(leaf.path, value);
        }
      }
    }
  }

  /// A path leaves out the nodes that only give a list or a map its form.
  private void watch(ParquetField field, String path) {
    if (field.isLeaf()) {
      read(field, path, false);
    }
    for (ParquetField child : field.children()) {
      if (field.isMap() && child.repeats() && !child.isLeaf()) {
        read(child.children().getFirst(), path, true);
        child.children().stream().skip(1).forEach(value -> watch(value, path));
      } else if (field.isList() || (field.repeats() && child.name().matches("element|item"))) {
        watch(child, path);
      } else {
        others.checkField(path, child.name()).ifPresent(inner -> watch(child, inner));
      }
    }
  }

  /// Only a leaf that could hold words such as `remove`, or JSON, is read.
  private void read(ParquetField leaf, String path, boolean holdsNames) {
    if (!leaf.isLeaf() || leaf.element().type != Type.BYTE_ARRAY) {
      return;
    }
    boolean mayMatter =
        switch (ParquetType.of(leaf.element())) {
          case JSON -> true;
          case BARE, TEXT ->
              holdsNames || file.groups().stream().allMatch(group -> mayMatter(leaf, group));
          case UNSIGNED, DECIMAL, UUID_BYTES, OTHER -> false;
        };
    if (mayMatter) {
      watched.add(new Watched(path, ParquetColumn.ofText(file, leaf), holdsNames));
    }
  }

  private static boolean mayMatter(ParquetField leaf, RowGroup group) {
    ColumnMetaData chunk = group.columns.get(leaf.column()).meta_data;
    if (chunk == null) {
      return false;
    }
    byte[] greatest = chunk.isSetStatistics() ? chunk.statistics.getMax_value() : null;
    return chunk.total_uncompressed_size
            <= SHORT_TEXT_BYTES * chunk.num_values + CHUNK_OVERHEAD_BYTES
        || (greatest != null && OtherColumns.isStructured(ParquetType.text(greatest)));
  }
}
