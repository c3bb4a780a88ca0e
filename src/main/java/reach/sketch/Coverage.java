package reach.sketch;

import java.util.Arrays;
import java.util.stream.IntStream;
import reach.base.Radix;

/// What each segment of a sketch would add, kept exact as segments are taken. Not thread-safe.
///
/// The sketch's labels are numbered as columns. Taking segments costs the sketch's size once in
/// all, because a household leaves the gains of its segments only when first covered.
public final class Coverage {
  /// If all labels are below this, each is its own column.
  private static final int DIRECT_LABELS = 1 << 14;

  private final Sketch sketch;

  /// Ascending.
  private final int[] labelOfColumn;

  private final int[] pairColumns;
  private final int[] columnStarts;
  private final int[] columnRows;

  /// How many of the taken segments hold each row.
  private final int[] holders;

  final int[] gains;

  public Coverage(Sketch sketch) {
    this.sketch = sketch;
    int pairs = sketch.pairs();
    int highest = -1;
    for (int pair = 0; pair < pairs; pair++) {
      highest = Math.max(highest, sketch.labels[pair]);
    }
    boolean direct = highest < DIRECT_LABELS;
    pairColumns = direct ? sketch.labels : new int[pairs];
    labelOfColumn = direct ? IntStream.rangeClosed(0, highest).toArray() : numberColumns();
    gains = new int[labelOfColumn.length];
    for (int pair = 0; pair < pairs; pair++) {
      gains[pairColumns[pair]]++;
    }
    columnStarts = new int[gains.length + 1];
    for (int column = 1; column < gains.length; column++) {
      columnStarts[column + 1] = columnStarts[column] + gains[column - 1];
    }
    columnRows = new int[pairs];
    for (int row = 0; row < sketch.households(); row++) {
      for (int pair = sketch.starts[row]; pair < sketch.starts[row + 1]; pair++) {
        columnRows[columnStarts[pairColumns[pair] + 1]++] = row;
      }
    }
    holders = new int[sketch.households()];
  }

  /// Fills in each pair's column, and returns the columns' labels. Sorting beats hashing, because
  /// most labels occur once.
  private int[] numberColumns() {
    long[] pairs = new long[pairColumns.length];
    for (int pair = 0; pair < pairs.length; pair++) {
      pairs[pair] = (long) sketch.labels[pair] << 32 | pair;
    }
    int[] labels = new int[pairs.length];
    int column = -1;
    int previous = -1;
    for (long entry : Radix.sortByHighHalf(pairs, pairs.length)) {
      int label = (int) (entry >>> 32);
      column += (previous - label) >>> 31;
      labels[column] = label;
      pairColumns[(int) entry] = column;
      previous = label;
    }
    return Arrays.copyOf(labels, column + 1);
  }

  /// A label's column, or a negative number.
  int columnOf(int label) {
    boolean direct = label < labelOfColumn.length && labelOfColumn[label] == label;
    return direct ? label : Arrays.binarySearch(labelOfColumn, label);
  }

  public int columns() {
    return gains.length;
  }

  public int label(int column) {
    return labelOfColumn[column];
  }

  /// The sampled households in a column's segment, covered or not.
  public int size(int column) {
    return columnStarts[column + 1] - columnStarts[column];
  }

  /// The sampled households in a label's segment, covered or not.
  public int sizeOfLabel(int label) {
    int column = columnOf(label);
    return column < 0 ? 0 : size(column);
  }

  /// Covers a segment's households, and returns how many were not covered before.
  public int take(int label) {
    int column = columnOf(label);
    if (column < 0) {
      return 0;
    }
    int gain = gains[column];
    for (int i = columnStarts[column]; i < columnStarts[column + 1]; i++) {
      int row = columnRows[i];
      if (holders[row]++ == 0) {
        addToGains(row, -1);
      }
    }
    return gain;
  }

  /// Gives back a segment that was taken, and has sampled households.
  public void release(int label) {
    int column = columnOf(label);
    for (int i = columnStarts[column]; i < columnStarts[column + 1]; i++) {
      int row = columnRows[i];
      if (--holders[row] == 0) {
        addToGains(row, 1);
      }
    }
  }

  private void addToGains(int row, int change) {
    for (int pair = sketch.starts[row]; pair < sketch.starts[row + 1]; pair++) {
      gains[pairColumns[pair]] += change;
    }
  }
}
