package reach.plan;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import reach.sketch.HouseholdIndex;
import reach.sketch.Lists;

/// Tests whether a shortlist's segments are unrelated: whether every two share as many households
/// as their overlaps with all the others predict. Among those, no start leads greedy to a family of
/// disjoint ones. This is a statistical test, and not a bound. For one thread.
///
/// The sample is cut in halves. A pair's surplus in one half times that in the other is 0 on
/// average if chance made both, however uneven the households are. A real surplus or lack shows in
/// both, so every kind of structure raises the sum.
final class Overlaps {
  /// The predictions may be off by this share of an overlap, as large segments make them.
  private static final double TOLERATED = 0.015;

  /// It takes about this many steps for each pair that a shortlist can hold, by comparing only some
  /// of the columns with all the others.
  private static final int STEPS = 2;

  /// Terms are whole multiples of this, so that the columns' order cannot matter.
  private static final double UNIT = 1.0 / (1 << 16);

  private final Shortlist list;
  private final HouseholdIndex index;
  private final Lists rows;

  /// In each half, every column's overlaps with all the others.
  private final long[][] totals;

  /// What the product of two columns' totals is multiplied by, to predict their overlap in a half.
  private final double[] scales = new double[2];

  private final int[][] shared;
  private long products;
  private long predicted;
  private long compared;

  private Overlaps(Shortlist list) {
    this.list = list;
    index = list.sample.index;
    rows = list.rows();
    totals = new long[2][list.size()];
    shared = new int[2][list.size()];
    for (int place = 0; place < list.size(); place++) {
      for (int household : list.column(place).households()) {
        totals[halfOf(household)][place] += rows.length(household) - 1;
      }
    }
    Arrays.setAll(scales, half -> scaleOf(totals[half]));
  }

  static boolean areChance(Context context, Shortlist list) {
    context.memory.hold(Memory.Use.SCREEN, Walk.bytesFor(list));
    Overlaps overlaps = new Overlaps(list);
    long steps =
        (long) list.size() * list.size()
            + Arrays.stream(overlaps.totals).flatMapToLong(Arrays::stream).sum();
    long stride = 1 + steps / ((long) STEPS * context.budgets.heldPairs());
    for (int place = 0; place < list.size(); place++) {
      if (Math.floorMod(overlaps.hashOf(place), stride) == 0) {
        context.memory.checkpoint();
        overlaps.compareWithAll(place);
      }
    }
    // A product's variance is 1, and some pairs are compared both ways.
    double deviation = Math.sqrt((double) overlaps.compared * (1 + 1.0 / (double) stride));
    return UNIT * ((double) overlaps.products - TOLERATED * TOLERATED * (double) overlaps.predicted)
        < Stakes.DEVIATIONS * deviation;
  }

  /// Makes the predictions add up to the overlaps, given that no column is compared with itself.
  private static double scaleOf(long[] totals) {
    double sum = (double) Arrays.stream(totals).sum();
    double own =
        Arrays.stream(totals).sorted().mapToDouble(total -> (double) total * (double) total).sum();
    return sum / Math.max(1, sum * sum - own);
  }

  private int halfOf(int household) {
    return (int) (index.position(household) & 1);
  }

  private long hashOf(int place) {
    return HashCommon.murmurHash3(
        Arrays.stream(list.column(place).households()).mapToLong(index::position).sum());
  }

  private void compareWithAll(int place) {
    for (int household : list.column(place).households()) {
      int[] counts = shared[halfOf(household)];
      for (int i = rows.start(household), end = rows.end(household); i < end; i++) {
        counts[rows.entries()[i]]++;
      }
    }
    double firstScale = scales[0] * (double) totals[0][place];
    double secondScale = scales[1] * (double) totals[1][place];
    for (int other = 0; other < list.size(); other++) {
      double first = firstScale * (double) totals[0][other];
      double second = secondScale * (double) totals[1][other];
      if (other != place && first > 0 && second > 0) {
        double mean = Math.sqrt(first * second);
        products += (long) ((shared[0][other] - first) * (shared[1][other] - second) / mean / UNIT);
        predicted += (long) (mean / UNIT);
        compared++;
      }
    }
    Arrays.fill(shared[0], 0);
    Arrays.fill(shared[1], 0);
  }
}
