package reach.plan.check;

import java.util.Arrays;
import java.util.Optional;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.pick.Census;
import reach.plan.pick.RowPile;
import reach.plan.pick.Sampler;
import reach.sketch.Arc;

/// Names the candidates that may add more than a cutoff from a sample of the target's rows, where
/// sizes would name millions.
///
/// Unlike a screen it leaves the room of [Margins]. Only the picks of greedy and of the best plan
/// must not be missed, and those do not depend on the sample.
final class SampledContenders {
  /// A segment at the cutoff shows this many times the square of the margin's deviations. One with
  /// a sixth of its gain is then ruled out as often as not.
  private static final double HITS = 1.4;

  /// The rows may hold this many times [reach.plan.Budgets#cheapPairs], and this many pairs for
  /// each candidate that a count would have to name.
  private static final int MOST_ROWS = 10;

  private static final int PAIRS_PER_CANDIDATE = 2;

  private SampledContenders() {}

  /// Ascending, or nothing if the sample would be dear.
  static Optional<int[]> above(Context context, long cutoff) {
    Candidates pool = context.problem.pool();
    double deviations = new Margins(context, context.circle).deviations();
    double rate = HITS * deviations * deviations / (double) cutoff;
    if (rate >= 1) {
      return Optional.empty();
    }
    Sampler sampler = Sampler.of(context);
    Arc arc = context.circle.atRate(rate);
    Census census = new Census(context.source.census(sampler.audience(), arc).get(), arc.rate());
    int cap = context.firstCap(census.degree(context.budgets.leastCap()));
    double degree = census.degree(cap);
    long most =
        Math.min(
            (long) MOST_ROWS * context.budgets.cheapPairs(), PAIRS_PER_CANDIDATE * pool.count());
    if ((double) census.count() * degree > (double) most) {
      return Optional.empty();
    }
    Sampler.Drawn drawn =
        new Sampler(context, sampler.fixed(), (double) census.count() / arc.rate())
            .rows(pool.filter(), cap, degree, rate, most + most / 2);
    Optional<int[]> shown = shownIn(context, drawn, cutoff);
    context.memory.dropSamples();
    return shown;
  }

  private static Optional<int[]> shownIn(Context context, Sampler.Drawn drawn, long cutoff) {
    var margins = new Margins(context, drawn.sample().arc());
    // Any segment may hold all the households whose rows were capped.
    int least = 0;
    while (margins.atMost(least + drawn.sample().capped()) <= cutoff) {
      least++;
    }
    if (least == 0 || drawn.sample().cutShort()) {
      return Optional.empty();
    }
    int[] segments =
        new RowPile(context.memory, drawn.parts())
            .turned(least, context.problem.pool()::contains)
            .segments();
    Arrays.sort(segments);
    return Optional.of(segments);
  }
}
