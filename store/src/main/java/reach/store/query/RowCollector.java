package reach.store.query;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import reach.sketch.Lists;
import reach.sketch.Sketch;

/// Builds a sketch from rows. Once that is over its weight, it only goes on weighing.
final class RowCollector implements Scanner.RowVisitor {
  private final int cap;
  private final int maxWeight;
  private final QueryMemory.Account memory;

  private final IntArrayList households = new IntArrayList();
  private final IntArrayList degrees = new IntArrayList();
  private final IntArrayList starts = IntArrayList.of(0);
  private final IntArrayList labels = new IntArrayList();
  private long seen;
  private long pairs;

  RowCollector(int cap, int maxWeight, QueryMemory.Account memory) {
    this.memory = memory;
    this.cap = cap;
    this.maxWeight = maxWeight;
  }

  @Override
  public void visit(int household, int[] row, int degree) {
    if (degree > 0) {
      int length = degree <= cap ? degree : 0;
      seen++;
      pairs += length;
      if (weight() <= maxWeight) {
        memory.keep(Footprints.BYTES_A_WEIGHT * Sketch.weightOf(length, 1));
        households.add(household);
        degrees.add(degree);
        labels.addElements(labels.size(), row, 0, length);
        starts.add(labels.size());
      }
    }
  }

  long weight() {
    return Sketch.weightOf(pairs, seen);
  }

  int[] households() {
    return households.toIntArray();
  }

  int[] degrees() {
    return degrees.toIntArray();
  }

  Lists rows() {
    return new Lists(starts.toIntArray(), labels.toIntArray());
  }
}
