package reach.sketch;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/// What each segment of a sketch would add, kept exact as segments are taken. Not thread-safe.
///
/// The sketch's distinct labels are numbered as columns. Taking segments costs the sketch's size
/// once in all, because a household leaves the gains of its segments only when first covered.
public final class Coverage {
  /// Up to this label, a table is cheaper than a hash map.
  private static final int TABLE_LABELS = 1 << 16;

  private final Sketch sketch;
  private final Int2IntOpenHashMap columnOfLabel;
  private final IntArrayList labelOfColumn = new IntArrayList();
  private final int[] pairColumns;
  private final int[] columnStarts;
  private final int[] columnRows;
  private final boolean[] covered;
  final int[] gains;

  public Coverage(Sketch sketch) {
    this.sketch = sketch;
    columnOfLabel = new Int2IntOpenHashMap(largeLabels(sketch) / 2, 0.6f);
    columnOfLabel.defaultReturnValue(-1);
    pairColumns = numberColumns();
    gains = new int[labelOfColumn.size()];
    for (int column : pairColumns) {
      gains[column]++;
    }
    columnStarts = new int[gains.length + 1];
    for (int column = 1; column < gains.length; column++) {
      columnStarts[column + 1] = columnStarts[column] + gains[column - 1];
    }
    columnRows = new int[pairColumns.length];
    for (int row = 0; row < sketch.households(); row++) {
      for (int pair = sketch.starts[row]; pair < sketch.starts[row + 1]; pair++) {
        columnRows[columnStarts[pairColumns[pair] + 1]++] = row;
      }
    }
    covered = new boolean[sketch.households()];
  }

  private static int largeLabels(Sketch sketch) {
    int count = 0;
    for (int pair = 0; pair < sketch.pairs(); pair++) {
      count += sketch.labels[pair] >= TABLE_LABELS ? 1 : 0;
    }
    return count;
  }

  private int[] numberColumns() {
    int[] columns = new int[sketch.pairs()];
    int[] table = new int[TABLE_LABELS];
    for (int pair = 0; pair < columns.length; pair++) {
      int label = sketch.labels[pair];
      if (label >= TABLE_LABELS) {
        columns[pair] = columnFor(label);
      } else {
        if (table[label] == 0) {
          table[label] = columnFor(label) + 1;
        }
        columns[pair] = table[label] - 1;
      }
    }
    return columns;
  }

  private int columnFor(int label) {
    int column = columnOfLabel.putIfAbsent(label, labelOfColumn.size());
    if (column >= 0) {
      return column;
    }
    labelOfColumn.add(label);
    return labelOfColumn.size() - 1;
  }

  public int columns() {
    return gains.length;
  }

  public int label(int column) {
    return labelOfColumn.getInt(column);
  }

  /// The sampled households in a column's segment, covered or not.
  public int size(int column) {
    return columnStarts[column + 1] - columnStarts[column];
  }

  /// The sampled households in a label's segment, covered or not.
  public int sizeOfLabel(int label) {
    int column = columnOfLabel.get(label);
    return column < 0 ? 0 : size(column);
  }

  /// Covers a segment's households, and returns how many were not covered before.
  public int take(int label) {
    int column = columnOfLabel.get(label);
    if (column < 0) {
      return 0;
    }
    int gain = gains[column];
    for (int i = columnStarts[column]; i < columnStarts[column + 1]; i++) {
      int row = columnRows[i];
      if (!covered[row]) {
        covered[row] = true;
        for (int pair = sketch.starts[row]; pair < sketch.starts[row + 1]; pair++) {
          gains[pairColumns[pair]]--;
        }
      }
    }
    return gain;
  }
}
