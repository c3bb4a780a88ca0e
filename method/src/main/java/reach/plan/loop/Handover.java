package reach.plan.loop;

import java.util.Arrays;
import java.util.Optional;
import reach.plan.Context;
import reach.plan.Outcome;
import reach.plan.Problem;
import reach.plan.ReachCounter;
import reach.plan.SegmentLists;
import reach.plan.check.Allowance;
import reach.plan.check.Follower;
import reach.plan.check.Guard;
import reach.plan.check.Proof;
import reach.plan.pick.Draft;
import reach.question.Segments;

/// Decides by counted work when a [Follower] should take over from the sketches, which it does at
/// most once. For one plan. See journal/one-follower.md.
final class Handover {
  /// A screen is dear from this many times [reach.plan.Budgets#cheapPairs].
  private static final double DEAR_SCREEN = 5;

  /// With its suspects and the screens after it, a dear screen costs this many times its rows.
  private static final double SCREENS = 4;

  /// A crowd with so much at stake would be followed after its screens in any case, unless its
  /// picks cover so much of the target that its size proves them.
  private static final double MUCH_AT_STAKE = 0.08;

  private static final double MOST_COVERED = 0.85;

  /// Following in place of a screen may cost this many times [reach.plan.Budgets#trialPairs].
  private static final double MOST_PAIRS = 4;

  /// So many sketches, or so many that were cut short, show that they are not settling the plan.
  /// Following may then cost twice as much.
  private static final int MANY_SKETCHES = 8;

  private static final int MANY_CUT = 3;

  private final Context context;
  private final double limit;

  private boolean tried;
  private int cut;
  private double degree;

  Handover(Context context) {
    this.context = context;
    limit = MOST_PAIRS * (double) context.budgets.trialPairs();
  }

  /// @param cost of the screen's rows, in pairs
  boolean replacesScreen(Draft draft, double cost) {
    double covered = (double) draft.covered() / draft.sample().households();
    if (tried
        || cost < DEAR_SCREEN * context.budgets.cheapPairs()
        || covered >= Proof.PROMISED
        || draft.spareSlots() > 0
        || draft.sample().staged()) {
      return false;
    }
    double following = Follower.costAfter(context, draft);
    return following < Math.min(limit, SCREENS * cost)
        || (covered < MOST_COVERED
            && Follower.isCrowd(context, draft.ownPicks())
            && new Allowance(context).hasRoomFor(following)
            && Guard.stake(context, draft) >= MUCH_AT_STAKE);
  }

  /// Call it once with each draft that is not good enough.
  boolean replacesSketch(Draft draft, int sketches) {
    cut += draft.sample().cutShort() ? 1 : 0;
    return !tried
        && (sketches >= MANY_SKETCHES || cut >= MANY_CUT)
        && Follower.costAfter(context, draft) < 2 * limit;
  }

  /// A draft as a plan to start from: exactly counted, and with the largest in its spare slots.
  Outcome startOf(Draft draft, ReachCounter counter) {
    Problem problem = context.problem;
    degree = draft.list().degree();
    int[] picks =
        SegmentLists.first(SegmentLists.join(draft.picks(), problem.largest()), problem.k());
    boolean counted =
        draft.sample().isWhole()
            && draft.sample().capped() == 0
            && Arrays.equals(picks, draft.picks());
    Outcome start =
        counted
            ? draft.exactOutcome()
            : draft.outcome(picks, counter.exactly(new Segments.Ranked(picks)));
    return start.with(Outcome.Standing.UNFINISHED);
  }

  /// A proved plan, unless that cost far more than it should have.
  Optional<Outcome> follow(Outcome start) {
    tried = true;
    context.memory.dropSamples();
    Outcome plan = Follower.raised(context, start, degree, Proof.PROMISED);
    context.memory.dropSamples();
    return Optional.of(plan).filter(_ -> Proof.of(context, plan.picks(), plan.counts()).proved());
  }
}
