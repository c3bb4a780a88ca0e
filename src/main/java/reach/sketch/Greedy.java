package reach.sketch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/// Greedy maximum coverage on a sketch: takes the segment that adds most, again and again.
///
/// Only segments within half of the best gain are scanned, and names are compared only among those
/// that tie for the best.
public final class Greedy {
  /// A segment that was taken.
  ///
  /// @param gain the sampled households that it added
  /// @param value that gain times the segment's weight
  public record Pick(int label, int gain, double value) {}

  /// Picks are near-equal if the last adds this share of their mean.
  private static final double LEVEL = 0.5;

  /// A plan may gain next to nothing in its first passes and still tip over in a later one.
  private static final int MAX_PASSES = 24;

  /// Bounds the passes times the square of the picks, which is what retaking costs.
  private static final int MAX_WORK = 50_000_000;

  private final Coverage coverage;
  private final IntComparator tieOrder;
  private final double[] weights;
  private final IntArrayList active = new IntArrayList();
  private double activeFloor = Double.POSITIVE_INFINITY;

  /// Greedy on plain sampled gains.
  ///
  /// @param tieOrder orders labels; the first wins a tie
  public Greedy(Coverage coverage, IntComparator tieOrder) {
    this(coverage, tieOrder, _ -> 1);
  }

  /// Greedy on gains that are each multiplied by a positive weight for their label.
  public Greedy(Coverage coverage, IntComparator tieOrder, IntToDoubleFunction weightOfLabel) {
    this(
        coverage,
        (a, b) -> tieOrder.compare(coverage.label(a), coverage.label(b)),
        IntStream.range(0, coverage.columns())
            .map(coverage::label)
            .mapToDouble(weightOfLabel)
            .toArray());
  }

  /// The same by column. A weight of 0 bars a column.
  private Greedy(Coverage coverage, IntComparator tieOrder, double[] weights) {
    this.coverage = coverage;
    this.tieOrder = tieOrder;
    this.weights = weights;
  }

  /// Takes up to `count` more segments, and stops early when none adds a household.
  public List<Pick> take(int count) {
    List<Pick> picks = new ArrayList<>();
    IntArrayList ties = new IntArrayList();
    while (picks.size() < count) {
      double best = bestActive(ties);
      if (ties.isEmpty()) {
        if (!refillActive()) {
          break;
        }
        continue;
      }
      var queue = new IntHeapPriorityQueue(ties.elements(), ties.size(), tieOrder);
      // A long run of stale ties is cheaper to drop by a new scan than by comparing names.
      int patience = 16 + ties.size() / 32;
      while (!queue.isEmpty() && picks.size() < count && patience > 0) {
        int column = queue.dequeueInt();
        if (value(column) == best) {
          int label = coverage.label(column);
          picks.add(new Pick(label, coverage.take(label), best));
        } else {
          patience--;
        }
      }
    }
    return picks;
  }

  /// Takes up to `count` segments. If they are near-equal, it then takes each again with all the
  /// others in place, so that it gives way to any that would add more. Returns them in greedy's
  /// order.
  ///
  /// Among near-equal segments a sample's noise decides the first picks, and they decide which are
  /// good later. Only the finished plan shows that they were the wrong ones.
  public List<Pick> takeAndRetake(int count) {
    List<Pick> first = take(count);
    double total = first.stream().mapToDouble(Pick::value).sum();
    if (first.size() < Math.max(2, count) || first.getLast().value < LEVEL * total / count) {
      return first;
    }
    int[] columns = first.stream().mapToInt(pick -> coverage.columnOf(pick.label)).toArray();
    int passes = 0;
    while (passes < Math.min(MAX_PASSES, MAX_WORK / count / count) && retake(columns)) {
      passes++;
    }
    if (passes == 0) {
      return first;
    }
    double[] kept = new double[weights.length];
    for (int column : columns) {
      coverage.release(coverage.label(column));
      kept[column] = weights[column];
    }
    active.clear();
    return new Greedy(coverage, tieOrder, kept).take(count);
  }

  /// One pass over the taken columns, which it replaces. Returns whether any changed.
  private boolean retake(int[] columns) {
    boolean changed = false;
    for (int slot = 0; slot < columns.length; slot++) {
      coverage.release(coverage.label(columns[slot]));
      double before = value(columns[slot]);
      double best = before;
      for (int column = 0; column < weights.length; column++) {
        double value = value(column);
        if (value > best
            || (value == best && best > before && tieOrder.compare(column, columns[slot]) < 0)) {
          best = value;
          columns[slot] = column;
        }
      }
      coverage.take(coverage.label(columns[slot]));
      changed |= best > before;
    }
    return changed;
  }

  /// Drops columns that fell below the floor, and collects those that share the best value.
  private double bestActive(IntArrayList ties) {
    ties.clear();
    double best = 0;
    int[] columns = active.elements();
    int kept = 0;
    for (int i = 0; i < active.size(); i++) {
      double value = value(columns[i]);
      if (value > activeFloor) {
        columns[kept++] = columns[i];
        if (value > best) {
          best = value;
          ties.clear();
        }
        if (value == best) {
          ties.add(columns[i]);
        }
      }
    }
    active.size(kept);
    return best;
  }

  private boolean refillActive() {
    double best = 0;
    for (int column = 0; column < weights.length; column++) {
      best = Math.max(best, value(column));
    }
    activeFloor = best / 2;
    for (int column = 0; column < weights.length; column++) {
      if (value(column) > activeFloor) {
        active.add(column);
      }
    }
    return best > 0;
  }

  private double value(int column) {
    return coverage.gains[column] * weights[column];
  }
}
