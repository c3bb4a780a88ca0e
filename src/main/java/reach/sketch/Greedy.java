package reach.sketch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;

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
    this.coverage = coverage;
    this.tieOrder = (a, b) -> tieOrder.compare(coverage.label(a), coverage.label(b));
    weights = new double[coverage.columns()];
    for (int column = 0; column < weights.length; column++) {
      weights[column] = weightOfLabel.applyAsDouble(coverage.label(column));
    }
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
