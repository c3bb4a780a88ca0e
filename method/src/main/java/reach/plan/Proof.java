package reach.plan;

import java.util.Arrays;
import reach.base.Reason;
import reach.base.Refusal;
import reach.question.Segments;

/// What a plan is shown to reach, beside the best possible plan and beside exact greedy's. Where it
/// rests on samples, it is wrong less than once in a million plans.
///
/// @param floor a share of the best possible reach, rounded down to three places
/// @param proved whether it has [#PROMISED] of greedy's reach
record Proof(double floor, boolean proved) {
  static final double PROMISED = 0.95;

  /// A sampled reach is this many deviations too high once in ten million counts. A plan takes the
  /// best of a few.
  private static final double DEVIATIONS = 5.2;

  /// From the [Ceiling] and the sizes.
  static Proof of(Context context, int[] picks, Counts counts) {
    Problem problem = context.problem;
    if (problem.slots() == 0 || picks.length == problem.include().length + problem.pool().count()) {
      // There is no other plan.
      return new Proof(1, true);
    }
    Ceiling ceiling = context.ceiling;
    ceiling.limitBest((double) Arrays.stream(context.sizes(problem.largest())).sum());
    double least = (double) counts.reach() - DEVIATIONS * counts.deviation();
    if (problem.audience().isEveryone()) {
      least = Math.max(least, (double) Arrays.stream(context.sizes(picks)).max().orElse(0));
    }
    double floor = least >= ceiling.best() ? 1 : least / ceiling.best();
    return new Proof(Math.floor(1_000 * floor) / 1_000, least >= PROMISED * ceiling.greedy());
  }

  /// The ordinary plan. If that lost its challenge, or `prove` is set, a plan that is proved,
  /// however long that takes.
  static Outcome plan(Context context, ReachCounter counter, boolean prove) {
    Outcome plan = prove ? draft(context, counter) : Planner.plan(context, counter);
    if (!plan.beaten() && !prove) {
      return plan;
    }
    context.memory.dropSamples();
    return new Race(context, counter).against(plan, PROMISED);
  }

  /// A race needs no sample, so it also takes the plans that outgrow the bounds on those.
  private static Outcome draft(Context context, ReachCounter counter) {
    try {
      return Planner.plan(context, counter);
    } catch (Refusal refusal) {
      if (refusal.reason() != Reason.TOO_LARGE) {
        throw refusal;
      }
      context.memory.dropSamples();
      int[] largest = context.problem.largest();
      return new Outcome(largest, counter.exactly(new Segments.Ranked(largest)), 0, 0);
    }
  }
}
