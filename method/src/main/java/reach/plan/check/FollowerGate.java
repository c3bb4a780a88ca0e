package reach.plan.check;

import reach.plan.Context;

/// Decides by counted work whether a plan with prices can afford to follow greedy.
public final class FollowerGate {
  /// Following may cost this many times [reach.plan.Budgets#trialPairs].
  private static final double CROWD_PAIRS = 4;

  /// Finding the target may cost this many times that in each round.
  private static final double TARGET_PAIRS = 5.4;

  private FollowerGate() {}

  /// Whether contenders may be followed, if one count of them and the sums for one plan cost so
  /// many pairs.
  public static boolean admits(Context context, double cost) {
    double limit = (double) context.budgets.trialPairs();
    return Race.costOfTarget(context) < TARGET_PAIRS * limit && cost < CROWD_PAIRS * limit;
  }
}
