package reach.load.text;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reach.load.row.RowSink;
import reach.load.row.Schema;

/// Judges the rows of JSON Lines that have a household and no field for segments. Writers leave out
/// a list that is null, and such a row adds nothing. But its segments may also be under another
/// name, so other rows must show that the export has lists, and that its arrays are not those.
final class AbsentLists {
  private record Row(long line, List<String> names) {}

  private final Schema schema;
  private final RowSink sink;
  private final Set<String> namesBesideLists = new HashSet<>();

  /// The first row that waits for each name to be seen beside a list.
  private final Map<String, Row> inDoubt = new LinkedHashMap<>();

  private long rows;
  private boolean hasSingleSegments;

  AbsentLists(Schema schema, RowSink sink) {
    this.schema = schema;
    this.sink = sink;
  }

  /// Notes the fields of a row that has a list.
  void present(List<String> names) {
    if (namesBesideLists.addAll(names)) {
      inDoubt.keySet().removeAll(namesBesideLists);
    }
  }

  /// Notes a row with one segment. Among such rows, one without is bad at once.
  void single() {
    hasSingleSegments = true;
    settle();
  }

  /// Notes a row that has neither.
  ///
  /// @param telling the names of its household and its arrays
  void absent(long line, List<String> names, List<String> telling) {
    rows++;
    for (String name : telling) {
      if (!namesBesideLists.contains(name) && !inDoubt.containsKey(name)) {
        inDoubt.put(name, new Row(line, List.copyOf(names)));
      }
    }
    if (hasSingleSegments) {
      settle();
    }
  }

  boolean hasDoubts() {
    return !inDoubt.isEmpty();
  }

  /// Refuses the first row that is still in doubt.
  void settle() {
    if (hasDoubts()) {
      Row row = inDoubt.values().iterator().next();
      sink.atLine(row.line);
      var _ = schema.require(row.names); // It throws, as they name no segments.
    }
  }

  void finish() {
    settle();
    if (rows > 0) {
      sink.note("no list of segments in %,d of its rows, which add nothing".formatted(rows));
    }
  }
}
