package reach.store.query;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import reach.sketch.Lists;
import reach.sketch.Sketch;

/// Builds a sketch from rows. It withholds those that do not fit its weight, and once even their
/// households do not, it only goes on weighing.
final class RowCollector implements Scanner.RowVisitor {
  private final int cap;
  private final int maxWeight;

  private final IntArrayList households = new IntArrayList();
  private final IntArrayList degrees = new IntArrayList();
  private final IntArrayList starts = IntArrayList.of(0);
  private final IntArrayList labels = new IntArrayList();
  private long seen;
  private long pairs;

  RowCollector(int cap, int maxWeight) {
    this.cap = cap;
    this.maxWeight = maxWeight;
  }

  @Override
  public void visit(int household, int[] row, int degree) {
    if (degree > 0) {
      int length = degree <= cap ? degree : 0;
      seen++;
      pairs += length;
      if (listsEveryHousehold()) {
        households.add(household);
        degrees.add(degree);
        labels.addElements(labels.size(), row, 0, weight() <= maxWeight ? length : 0);
        starts.add(labels.size());
      }
    }
  }

  /// With no row withheld.
  long weight() {
    return Sketch.weightOf(pairs, seen);
  }

  boolean listsEveryHousehold() {
    return Sketch.weightOf(0, seen) <= maxWeight;
  }

  int[] households() {
    return households.toIntArray();
  }

  int[] degrees() {
    return degrees.toIntArray();
  }

  /// Later households may have taken the room of the last rows.
  Lists rows() {
    int[] ends = starts.toIntArray();
    int end = labels.size();
    for (int row = ends.length - 1; Sketch.weightOf(end, seen) > maxWeight; row--) {
      end = ends[row];
    }
    for (int row = 0; row < ends.length; row++) {
      ends[row] = Math.min(ends[row], end);
    }
    return new Lists(ends, Arrays.copyOf(labels.elements(), end));
  }
}
