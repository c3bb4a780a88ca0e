package reach.plan.screen;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.SegmentLists;
import reach.plan.pick.Draft;
import reach.plan.pick.Shortlist;

/// What sizes and a screen showed of the segments that are off a list.
///
/// It keeps the evidence and not the verdict. The best of very many like segments owe much of their
/// sampled gains to chance, and a segment that could not beat those gains may well beat the true
/// ones. So each draft on a larger sample is weighed against it afresh.
///
/// @param sizes bounds on those of the largest, one for each slot
/// @param missed the share of the reach that the screen seems to have missed, or infinity if there
///   was no screen
/// @param blind the share that it may have missed for seeing too little
/// @param besides the share that it could not look at
/// @param gained the share that its suspects added
/// @param screenedReach see [Field.Screened]
/// @param sight of the screen, or null if there was none
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Unread(
    double[] sizes,
    double missed,
    double blind,
    double besides,
    double gained,
    double screenedReach,
    @Nullable Sight sight) {
  /// The estimates are of what screens miss as a rule. Among a few picks one miss can break the
  /// promise, so no unlucky rival may add this share either.
  private static final double MOST_BY_ONE = 0.04;

  /// The suspects that were not read would add this part of what the weaker ones did.
  private static final double TAIL = 0.7;

  /// A screen says less of a draft that is far from the one that it screened. This part of the gain
  /// is in doubt for that.
  private static final double DRIFT = 0.08;

  /// Among a few picks, one that changes alters much of what the next must beat. So this over their
  /// number is added.
  private static final double DRIFT_OF_FEW = 2.5;

  /// A screen that could see little must not pass for having found little. It is taken to have
  /// found at least [#WARY] of the gain and [#UNSEEN] besides, and to have missed [#BLIND] of that
  /// times its odds. See journal/one-loop.md for the catalogs that set these.
  private static final double WARY = 0.4;

  private static final double UNSEEN = 0.015;
  private static final double BLIND = 0.18;

  /// Beside a wide list that was kept whole, a gain of this many picks would have shown. So a
  /// screen that gained next to nothing there has only that much unseen.
  private static final double UNSEEN_PICKS = 1;

  /// What a few picks miss is not averaged out, so this over their number is added to [#UNSEEN].
  private static final double UNSEEN_BY_ONE = 0.04;

  /// That guards the worst case, so it counts only as far as the bounds leave more than this at
  /// stake. It is half of what is promised.
  private static final double AIMED_LOSS = 0.025;

  /// A bound has no error to leave room for, and is seldom met, so it counts for this part of an
  /// estimate. With 0.4, a plan of ten picks lost 2.5%.
  static final double OF_A_BOUND = 0.6;

  /// A screen passes over segments that are smaller than the gains of the draft that it screens. It
  /// allows for gains that turn out to be this much lower, and any further fall is in doubt.
  private static final double USUAL_FALL = 0.02;

  /// For a draft whose list did not come of rows.
  static Unread of(Context context, Draft draft, Field field) {
    if (field instanceof Field.Settled settled) {
      return settled.unread();
    }
    double[] sizes = sizes(context, draft, field);
    return field instanceof Field.Screened screen
        ? afterScreen(sizes, screen, draft)
        : new Unread(sizes, Double.POSITIVE_INFINITY, 0, 0, 0, 0, null);
  }

  /// After a screen whose suspects would add too little to a draft to be read.
  public static Unread cleared(Context context, Draft draft, Screen.Found found) {
    return new Unread(
        sizes(context, draft, Double.MAX_VALUE),
        found.loss(),
        0,
        0,
        0,
        draft.reach(),
        found.sight());
  }

  /// The share of a draft's reach that they would add.
  double loss(Draft draft) {
    double bound = bound(sizes, draft);
    double unseen = bound > AIMED_LOSS ? blind * (1 - AIMED_LOSS / bound) : 0;
    double fall = Math.max(0, screenedReach / draft.reach() - 1 - USUAL_FALL);
    double usual = Math.max(missed, unseen) + besides + fall;
    return Math.min(OF_A_BOUND * bound, Math.max(usual, risk(draft)));
  }

  /// What one unlucky rival would add, if that is too much, and otherwise 0.
  public double risk(Draft draft) {
    double most = sight == null ? 0 : sight.mostMissed(draft, sizes[0]);
    return most > MOST_BY_ONE ? most : 0;
  }

  /// See [Sight#mostHidden]. Without a screen only sizes are left, and [#loss] has those.
  double atWorst(Draft draft) {
    return sight == null
        ? 0
        : Math.min(bound(sizes, draft), sight.mostHidden(draft, sizes, gained));
  }

  /// The most of a draft's reach that segments of these sizes could add: what is uncovered, or what
  /// they would in place of the weakest picks.
  static double bound(double[] sizes, Draft draft) {
    return Math.min(draft.uncovered(), excess(sizes, draft)) / draft.value();
  }

  /// The sampled households that other segments would add in place of the weakest picks.
  ///
  /// @param gains theirs in households, falling, and at least one for each slot
  static double excess(double[] gains, Draft draft) {
    double sum = 0;
    for (int i = 0; i < draft.slots(); i++) {
      sum += Math.max(0, gains[i] * draft.sample().rate() - draft.gain(draft.slots() - 1 - i));
    }
    return sum;
  }

  static double[] sizes(Context context, Draft draft, Field field) {
    return sizes(
        context, draft, field instanceof Field.Largest(double size) ? size : Double.MAX_VALUE);
  }

  /// Bounds on the sizes of the largest unlisted segments, one for each slot.
  static double[] sizes(Context context, Draft draft, double bound) {
    Candidates pool = context.problem.pool();
    int[] ranked = pool.largest();
    int[] unlisted = draft.list().unlisted(ranked);
    double rest = pool.count() > ranked.length ? pool.sizeBound(ranked[ranked.length - 1]) : 0;
    double[] sizes = new double[draft.slots()];
    Arrays.setAll(
        sizes, i -> i < unlisted.length ? pool.sizeBound(unlisted[i]) : Math.min(bound, rest));
    return sizes;
  }

  /// What the weaker suspects added stands for what the unread ones would.
  private static Unread afterScreen(double[] sizes, Field.Screened screen, Draft draft) {
    Shortlist list = draft.list();
    Draft earlier = list.followSegments(screen.earlier());
    double gained = draft.leadOver(earlier);
    double found =
        gained > 0 && screen.stronger().length < list.size()
            ? Math.min(gained, draft.leadOver(list.only(screen.stronger()).greedy()))
            : 0;
    double odds = screen.sight().oddsOfMissing(draft);
    double ofAll = screen.oddsOfEscapingAll(draft);
    double unseen =
        screen.keptAll()
            ? Math.clamp(Math.max(gained, UNSEEN_PICKS / draft.slots()), UNSEEN / 4, UNSEEN)
            : UNSEEN;
    // A rival leads by a whole household at least, which is much where each pick adds only a few.
    double lead = Math.max(unseen, draft.steps().size() / draft.reach());
    double blind =
        BLIND
            * (Math.max(found, WARY * gained) * odds
                + (lead + UNSEEN_BY_ONE / draft.slots()) * ofAll);
    double drift = DRIFT + (draft.slots() > 1 ? DRIFT_OF_FEW / draft.slots() : 0);
    double besides = Math.min(drift * gained, reopened(earlier, draft)) + screen.hidden();
    return new Unread(
        sizes, TAIL * found, blind, besides, gained, screen.screenedReach(), screen.sight());
  }

  /// The most that a screened draft's picks can have hidden of a later draft's rivals.
  ///
  /// A rival of the last pick is a rival at the first screened step that added no more. There it
  /// lacked only what the picks before that step cover, and the later draft leaves open.
  private static double reopened(Draft screened, Draft draft) {
    int steps = 0;
    while (steps < screened.slots() && screened.gain(steps) > draft.lastGain()) {
      steps++;
    }
    if (steps >= screened.steps().size()) {
      return Double.POSITIVE_INFINITY;
    }
    int[] both =
        SegmentLists.join(SegmentLists.first(screened.ownPicks(), steps), draft.ownPicks());
    return (double) (draft.list().coveredBy(both) - draft.covered()) / draft.value();
  }
}
