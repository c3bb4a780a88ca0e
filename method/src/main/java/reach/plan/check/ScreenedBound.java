package reach.plan.check;

import java.util.Arrays;
import reach.plan.Context;
import reach.plan.Problem;
import reach.plan.pick.Draft;
import reach.plan.screen.Doubt;

/// The most that exact greedy reaches, if a draft's doubt was weighed rightly. That is reason
/// enough to skip a test, but it is no [Proof].
final class ScreenedBound {
  private static final double DEVIATIONS = 3;

  private ScreenedBound() {}

  /// From the sizes or from the draft's steps. It reads nothing.
  ///
  /// @param deviation of the count that it will be compared with
  /// @param doubt the share that unlisted segments may add
  static double of(Context context, Draft draft, double deviation, double doubt) {
    Problem problem = context.problem;
    double sizes = (double) Arrays.stream(context.sizes(problem.largest())).sum();
    double rate = draft.sample().rate();
    double steps =
        Math.min(mostValue(draft, problem.slots(), doubt), draft.sample().households()) / rate;
    double noise = Math.hypot(Math.sqrt(steps * (1 - rate) / rate), deviation);
    double certain = Math.min(sizes, context.ceiling.greedy()) + DEVIATIONS * deviation;
    return Math.max(1, Math.min(certain, steps + DEVIATIONS * noise));
  }

  /// The most that any `count` segments cover of the sample. After any step, none of them adds more
  /// than the next pick did, but for the doubt.
  private static double mostValue(Draft draft, int count, double doubt) {
    double before = (double) draft.sample().fixedCovered();
    double most = Double.POSITIVE_INFINITY;
    for (int step = 0; step < draft.slots() && step <= draft.steps().size(); step++) {
      most = Math.min(most, before + (double) count * draft.gain(step));
      before += draft.gain(step);
    }
    return most + Math.max(doubt, Doubt.tolerance(draft)) * draft.value() * count / draft.slots();
  }
}
