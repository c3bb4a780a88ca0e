package reach.sketch;

import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;

/// Improves a choice of columns by swaps: each in turn gives way to any column that adds more
/// beside all the others, until none does. For one thread.
///
/// Among near-equal segments a sample's noise decides greedy's first picks, and they decide which
/// are good later. Only the finished plan shows that they were the wrong ones.
public final class LocalSearch {
  /// A choice may gain next to nothing in its first passes and still tip over in a later one.
  private static final int MAX_PASSES = 24;

  /// Bounds the passes times the picks times the columns.
  private static final long MAX_WORK = 400_000_000;

  private final Lists columns;
  private final Lists rows;
  private final float[] weights;
  private final IntComparator tieOrder;

  /// How many chosen columns hold each household.
  private final int[] holders;

  /// Each column's households that no chosen column holds.
  private final int[] gains;

  private LocalSearch(Lists columns, float[] weights, int households, IntComparator tieOrder) {
    this.columns = columns;
    this.weights = weights;
    this.tieOrder = tieOrder;
    holders = new int[households];
    gains = new int[columns.size()];
    Arrays.setAll(gains, columns::length);
    rows = columns.transposed(households);
  }

  /// The improved choice, in no order. The other arguments are as for [Greedy#pick].
  public static int[] improve(
      int[] chosen, Lists columns, float[] weights, int households, IntComparator tieOrder) {
    LocalSearch search = new LocalSearch(columns, weights, households, tieOrder);
    int[] choice = chosen.clone();
    Arrays.stream(choice).forEach(column -> search.change(column, 1));
    long passes = Math.min(MAX_PASSES, MAX_WORK / ((long) choice.length * columns.size() + 1));
    for (boolean changed = true; changed && passes > 0; passes--) {
      changed = search.pass(choice);
    }
    return choice;
  }

  private boolean pass(int[] choice) {
    boolean changed = false;
    for (int slot = 0; slot < choice.length; slot++) {
      change(choice[slot], -1);
      float before = weights[choice[slot]] * gains[choice[slot]];
      float best = before;
      for (int column = 0; column < gains.length; column++) {
        float gain = weights[column] * gains[column];
        if (gain > best
            || (gain == best && best > before && tieOrder.compare(column, choice[slot]) < 0)) {
          best = gain;
          choice[slot] = column;
        }
      }
      change(choice[slot], 1);
      changed |= best > before;
    }
    return changed;
  }

  /// Adds a column to the choice with a `sign` of 1, or takes it out with -1.
  private void change(int column, int sign) {
    for (int i = columns.start(column); i < columns.end(column); i++) {
      int household = columns.entries()[i];
      holders[household] += sign;
      if (holders[household] == (sign > 0 ? 1 : 0)) {
        for (int j = rows.start(household); j < rows.end(household); j++) {
          gains[rows.entries()[j]] -= sign;
        }
      }
    }
  }
}
