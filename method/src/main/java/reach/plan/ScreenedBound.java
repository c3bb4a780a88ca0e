package reach.plan;

import java.util.Arrays;

/// The most that any `k` picks reach, if a draft's screens missed nothing. That is reason enough to
/// skip a test, but it is no [Proof].
final class ScreenedBound {
  private ScreenedBound() {}

  /// From the sizes or from the draft's steps. It reads nothing.
  static double of(Context context, Plan draft, Counts counts) {
    Problem problem = context.problem;
    double sizes = (double) Arrays.stream(context.sizes(problem.largest())).sum();
    double rate = draft.sample().rate();
    double steps =
        Math.min(draft.mostValue(problem.slots()), draft.sample().householdsAtMost()) / rate;
    double noise = Math.hypot(Math.sqrt(steps * (1 - rate) / rate), counts.deviation());
    double certain = Math.min(sizes, problem.targetBound()) + 3 * counts.deviation();
    return Math.max(1, Math.min(certain, steps + 3 * noise));
  }
}
