package reach.plan.loop;

import reach.plan.Budgets;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.pick.Draft;
import reach.plan.screen.Doubt;

/// How large a plan's samples should be, and may be.
final class SampleSize {
  /// A draft whose picks cover less than this share of the aim is never the last. The test of noise
  /// is itself noisy on such a sample.
  private static final double THIN = 0.4;

  /// A new sample is made for at least this share of the aim.
  private static final double LEAST = 0.8;

  /// A sample grows at most this much at once, or to this many times the aim.
  private static final double MAX_GROWTH = 4;

  private static final double MAX_AIMS = 3;

  /// The suspects that a sample brought in were the luckiest on it, so the next is this much
  /// larger.
  private static final double AFTER_A_SCREEN = 1.5;

  /// A screen reads little of a sample that is near the aim, so that needs only one more threshold.
  private static final double AMPLE_AFTER_A_SCREEN = 1.15;

  /// The noise that a new sample is made for, which leaves half the tolerance to the rest.
  private static final double NOISE = 0.007;

  /// Fixed in turn, a plan's picks may cover this many times [Budgets#maxCovered].
  private static final int STAGED_COVERED = 4;

  /// A sample that cannot grow this much is not drawn again.
  private static final double WORTH_GROWING = 1.25;

  /// The aim falls once less than this share of the target is uncovered, but not under the least.
  private static final double AMPLY_OPEN = 1 / 14.0;

  private static final double LEAST_AIM = 0.3;

  /// Noise is predicted roughly, so a sample is made for this part of what is left for it.
  private static final double MARGIN = 0.75;

  /// A sample made beforehand may pass the aim, and the cost of a round, by this factor.
  private static final double AHEAD = 1.4;

  /// The sampled households that the picks should cover.
  final double aim;

  private final Budgets budgets;

  SampleSize(Context context) {
    budgets = context.budgets;
    aim = budgets.aim(context.problem.k());
  }

  /// When little is left uncovered, little can be lost.
  private double aimOf(Draft draft) {
    return aim
        * Math.clamp(
            draft.uncovered() / (draft.sample().households() + 1) / AMPLY_OPEN, LEAST_AIM, 1);
  }

  private static double covered(Draft draft) {
    return (double) Math.max(1, draft.covered());
  }

  boolean isThin(Draft draft) {
    return covered(draft) < THIN * aimOf(draft) && canGrow(draft);
  }

  boolean canGrow(Draft draft) {
    return !draft.sample().isWhole()
        && room(draft) >= WORTH_GROWING
        && (!isFull(draft) || stepsToFix(draft) > 0 || isLoose(draft));
  }

  /// Rows that were cut short do not count, as their list is far lighter than they were.
  private boolean isFull(Draft draft) {
    return draft.sample().cutShort() && draft.list().pairs() > budgets.heldPairs() / 2;
  }

  /// Whether its list is so long that keeping only the contenders would make room.
  private static boolean isLoose(Draft draft) {
    return draft.list().size() > Candidates.ranked(draft.slots());
  }

  private double room(Draft draft) {
    return (double) STAGED_COVERED * budgets.maxCovered() / covered(draft);
  }

  /// If a sketch was full, the first picks that it measured well enough to be fixed. They are at
  /// most half of the slots, as the last picks are the ones that need a larger sample.
  int stepsToFix(Draft draft) {
    int steps = 0;
    while (isFull(draft)
        && steps < draft.slots() / 2
        && draft.gain(steps) >= budgets.coveredPerPick()) {
      steps++;
    }
    return steps;
  }

  /// The rate for the sketch after a draft's.
  double next(Draft draft, Doubt doubt, boolean screened) {
    double wanted =
        doubt.isSettled() ? Math.min(NOISE, MARGIN * (doubt.tolerance() - doubt.outside())) : NOISE;
    double afterScreen = covered(draft) < LEAST * aim ? AFTER_A_SCREEN : AMPLE_AFTER_A_SCREEN;
    double least = Math.max(screened ? afterScreen : 1, LEAST * aimOf(draft) / covered(draft));
    least = doubt.isSettled() ? Math.max(least, WORTH_GROWING) : least;
    double most = Math.max(MAX_GROWTH, MAX_AIMS * aim / covered(draft));
    // Noise falls as the sample grows, and not as its root, since fewer segments stay in each race.
    double factor = Math.clamp(doubt.noise() / wanted, least, most);
    return Math.min(1, draft.sample().rate() * Math.min(factor, Math.max(1, room(draft))));
  }

  /// More segments bring more noise, so a sample that is cheap is made larger beforehand.
  ///
  /// @param pairs of the next list's segments
  double ahead(Draft draft, double rate, double pairs) {
    double ample = draft.sample().rate() * Math.min(AHEAD * aim / covered(draft), room(draft));
    return Math.max(rate, Math.min(ample, AHEAD * budgets.cheapPairs() / pairs));
  }
}
