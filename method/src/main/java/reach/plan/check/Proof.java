package reach.plan.check;

import java.util.Arrays;
import reach.plan.Ceiling;
import reach.plan.Context;
import reach.plan.Counts;
import reach.plan.Problem;

/// What a plan is shown to reach, beside the best possible plan and beside exact greedy's. Where it
/// rests on samples, it is wrong less than once in a million plans.
///
/// @param floor a share of the best possible reach, rounded down to three places
/// @param proved whether it has [#PROMISED] of greedy's reach
public record Proof(double floor, boolean proved) {
  public static final double PROMISED = 0.95;

  /// A sampled reach is this many deviations too high once in ten million counts. A plan takes the
  /// best of a few.
  private static final double DEVIATIONS = 5.2;

  /// From the [Ceiling] and the sizes.
  public static Proof of(Context context, int[] picks, Counts counts) {
    Problem problem = context.problem;
    if (problem.slots() == 0 || picks.length == problem.include().length + problem.pool().count()) {
      // There is no other plan.
      return new Proof(1, true);
    }
    Ceiling ceiling = context.ceiling;
    ceiling.limitBest((double) Arrays.stream(context.sizes(problem.largest())).sum());
    double margin = counts.hindsight().deviations(DEVIATIONS) * counts.deviation();
    double least = (double) counts.reach() - margin;
    if (problem.audience().isEveryone()) {
      least = Math.max(least, (double) Arrays.stream(context.sizes(picks)).max().orElse(0));
    }
    double floor = least >= ceiling.best() ? 1 : least / ceiling.best();
    return new Proof(Math.floor(1_000 * floor) / 1_000, least >= PROMISED * ceiling.greedy());
  }
}
