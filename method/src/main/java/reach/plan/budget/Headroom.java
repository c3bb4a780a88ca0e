package reach.plan.budget;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import reach.plan.SizeTable;

/// A bound on what more picks can add. Each new household pays the price of one pick that holds it.
/// So at any worth, they add no more than their money over the worth, plus the best scores for
/// their slots.
///
/// @param gains at least what each segment would add
/// @param saved at least what each would take off the cost so far, by its place
/// @param plenty the segments from this place on each stand for any number
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Headroom(int[] gains, int[] prices, IntToDoubleFunction saved, int plenty) {
  /// The least bound that some worths give.
  ///
  /// @param dearest only cheaper segments may be picked
  double most(double dearest, double money, int slots, double... worths) {
    return Arrays.stream(worths)
        .distinct()
        .map(worth -> Math.max(0, money) / worth + bestScores(dearest, worth, slots))
        .min()
        .orElseThrow();
  }

  private double bestScores(double dearest, double worth, int slots) {
    int[] scores = new int[gains.length];
    for (int place = 0; place < scores.length; place++) {
      if (prices[place] < dearest) {
        double own = gains[place] * Math.max(0, 1 - prices[place] / worth);
        scores[place] = (int) Math.ceil(own + saved.applyAsDouble(place) / worth);
      }
    }
    long level =
        Arrays.stream(scores, plenty, scores.length)
            .reduce(SizeTable.sizeAtRank(scores, scores.length, slots), Math::max);
    long over = Arrays.stream(scores).mapToLong(score -> Math.max(0, score - level)).sum();
    return (double) over + (double) level * slots;
  }
}
