package reach.plan;

import java.util.Arrays;

/// What a plan is shown to reach, beside the best possible plan and beside exact greedy's.
///
/// @param floor a share of the best possible reach
/// @param proved whether it has [#PROMISED] of greedy's reach
record Proof(double floor, boolean proved) {
  static final double PROMISED = 0.95;

  /// It reads nothing.
  static Proof of(Context context, Counts counts) {
    Ceiling ceiling = context.ceiling;
    ceiling.limitBest((double) Arrays.stream(context.sizes(context.problem.largest())).sum());
    ceiling.limitBest(context.problem.targetBound());
    double least = (double) counts.low();
    double floor = least >= ceiling.best() ? 1 : least / ceiling.best();
    return new Proof(Math.floor(1_000 * floor) / 1_000, least >= PROMISED * ceiling.greedy());
  }

  /// A plan that is proved, at whatever cost.
  static Outcome plan(Context context, ReachCounter counter) {
    Outcome plan = Planner.plan(context, counter);
    return of(context, plan.counts()).proved()
        ? plan
        : new Race(context, counter, context.problem.guessHouseholds()).against(plan, PROMISED);
  }
}
