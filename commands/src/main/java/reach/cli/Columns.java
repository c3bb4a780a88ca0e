package reach.cli;

import java.util.ArrayList;
import java.util.List;

/// Lines up rows of text in columns, two spaces apart. No row may be longer than the first.
public final class Columns {
  private Columns() {}

  /// Aligns every column to the left.
  public static List<String> ofText(List<List<String>> rows) {
    return lines(rows, Integer.MAX_VALUE);
  }

  /// Aligns the first column to the left, and the rest to the right.
  public static List<String> ofFigures(List<List<String>> rows) {
    return lines(rows, 1);
  }

  /// Aligns every column to the right.
  static List<String> ofNumbers(List<List<String>> rows) {
    return lines(rows, 0);
  }

  private static List<String> lines(List<List<String>> rows, int leftAligned) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int i = 0; i < row.size(); i++) {
        widths[i] = Math.max(widths[i], row.get(i).length());
      }
    }
    List<String> lines = new ArrayList<>();
    for (List<String> row : rows) {
      List<String> cells = new ArrayList<>();
      for (int i = 0; i < row.size(); i++) {
        String padding = " ".repeat(widths[i] - row.get(i).length());
        cells.add(i < leftAligned ? row.get(i) + padding : padding + row.get(i));
      }
      lines.add(String.join("  ", cells).stripTrailing());
    }
    return lines;
  }
}
