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

  /// Room for any column's households.
  private final int[] found;

  private LocalSearch(Lists columns, float[] weights, int households, IntComparator tieOrder) {
    this.columns = columns;
    this.weights = weights;
    this.tieOrder = tieOrder;
    holders = new int[households];
    gains = new int[columns.size()];
    Arrays.setAll(gains, columns::length);
    found = new int[Arrays.stream(gains).max().orElse(0)];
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
    int[] without = new int[gains.length];
    for (int slot = 0; slot < choice.length; slot++) {
      // Most columns stay, so none is taken out until it has lost.
      System.arraycopy(gains, 0, without, 0, gains.length);
      addToHolders(without, choice[slot], 1, 1);
      int best = bestInPlaceOf(choice[slot], without);
      if (best != choice[slot]) {
        change(choice[slot], -1);
        change(best, 1);
        choice[slot] = best;
        changed = true;
      }
    }
    return changed;
  }

  /// The column that adds most, if that is more than the chosen one does.
  private int bestInPlaceOf(int chosen, int[] without) {
    float before = weights[chosen] * without[chosen];
    float best = before;
    int winner = chosen;
    for (int column = 0; column < without.length; column++) {
      float gain = weights[column] * without[column];
      if (gain > best || (gain == best && best > before && tieOrder.compare(column, winner) < 0)) {
        best = gain;
        winner = column;
      }
    }
    return winner;
  }

  /// Adds a column to the choice with a `sign` of 1, or takes it out with -1.
  private void change(int column, int sign) {
    addToHolders(gains, column, sign > 0 ? 0 : 1, -sign);
    for (int i = columns.start(column), end = columns.end(column); i < end; i++) {
      holders[columns.entries()[i]] += sign;
    }
  }

  /// For each of a column's households that `held` chosen columns hold, adds to the sum of every
  /// column that has it.
  private void addToHolders(int[] sums, int column, int held, int amount) {
    int[] households = columns.entries();
    int count = 0;
    for (int i = columns.start(column), end = columns.end(column); i < end; i++) {
      found[count] = households[i];
      // It adds 1 if they are equal. A comparison would become a branch that is hard to predict.
      count += ((holders[households[i]] ^ held) - 1) >>> 31;
    }
    int[] others = rows.entries();
    for (int i = 0; i < count; i++) {
      for (int j = rows.start(found[i]), end = rows.end(found[i]); j < end; j++) {
        sums[others[j]] += amount;
      }
    }
  }
}
