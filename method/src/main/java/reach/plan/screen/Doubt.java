package reach.plan.screen;

import java.util.Arrays;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.SegmentLists;
import reach.plan.pick.Draft;
import reach.plan.pick.RowGreedy;
import reach.plan.pick.Sample;
import reach.plan.pick.Shortlist;
import reach.sketch.Marked;

/// What a draft may have lost beside greedy on all pairs, in shares of its reach. Weighing it takes
/// no round.
///
/// @param noise by choosing on a sample
/// @param outside by leaving segments off its list
/// @param tolerance the draft is counted once the sum is no more than this
public record Doubt(double noise, double outside, double tolerance) {
  /// The tolerance for one pick, and for [#MANY] or more. The rest of the promised 5% is for ties,
  /// and for the error in the estimate, which many picks average out.
  private static final double LEAST_TOLERANCE = 0.01;

  private static final double MOST_TOLERANCE = 0.018;
  private static final double MANY = 100;

  /// At most this part of the tolerance may be outside, since a screen can miss twice what it is
  /// thought to. A larger sample of the same segments can then make up the rest.
  private static final double SETTLED = 0.7;

  /// The overfit is two or three times the noise, so a draft with more would often fail its count.
  private static final double MOST_NOISE = 0.012;

  /// One trial says little of a few picks, so the noise is never under this part of the deviation
  /// of the reach.
  private static final double LEAST_DEVIATIONS = 0.7;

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
  private static final double OF_A_BOUND = 0.6;

  /// The trial for noise costs as much as greedy did. So a draft that cannot be the last is only
  /// given the least noise.
  ///
  /// @param thin whether its sample is too small to be the last
  public static Doubt of(Context context, Draft draft, Field field, boolean thin) {
    double bound = bound(context, draft, field);
    double outside =
        switch (field) {
          case Field.Largest _, Field.Rows _ -> bound;
          case Field.Settled settled -> settled.loss() + fall(settled, draft);
          case Field.Screened screened ->
              bound <= tolerance(draft) / 4 ? bound : missedBy(screened, draft, bound);
        };
    // Greedy may well reach every household whose row was capped.
    double most = field instanceof Field.Rows ? bound : OF_A_BOUND * bound;
    double loss = Math.min(most, outside);
    return new Doubt(
        noise(draft, field, !thin && loss <= tolerance(draft)), loss, tolerance(draft));
  }

  public static double tolerance(Draft draft) {
    double many = Math.min(1, StrictMath.log(draft.slots()) / StrictMath.log(MANY));
    return LEAST_TOLERANCE + many * (MOST_TOLERANCE - LEAST_TOLERANCE);
  }

  /// With the noise that a count has shown.
  public Doubt withNoise(double shown) {
    return new Doubt(shown, outside, tolerance);
  }

  public Doubt withOutside(double shown) {
    return new Doubt(noise, shown, tolerance);
  }

  public boolean isSmall() {
    return isSettled() && noise + outside <= tolerance && noise <= MOST_NOISE;
  }

  public boolean isSettled() {
    return outside <= SETTLED * tolerance;
  }

  /// What greedy on half the sample loses on all of it. Less is left out as the sample nears the
  /// whole target.
  private static double noise(Draft draft, Field field, boolean tried) {
    double rate = draft.sample().rate();
    if (draft.sample().isWhole()) {
      return 0;
    }
    if (field instanceof Field.Rows && draft.sample().staged()) {
      // It has no contenders to try. Each pick may owe a household to chance.
      return 0.5 * draft.steps().size() * (1 - rate) / draft.value();
    }
    double own = (double) (draft.covered() - draft.sample().fixedCovered());
    // With slots to spare no pick took the place of another.
    double contested = draft.spareSlots() > 0 ? 0 : own;
    double least = LEAST_DEVIATIONS * Math.sqrt((1 - rate) * (contested + 1)) / draft.value();
    int slices = (int) Math.min(Marked.SLICES - 1, Math.round(Marked.SLICES / (2 - rate)));
    return tried ? Math.max(least, draft.leadOver(draft.list().greedyOn(slices))) : least;
  }

  /// The most that unlisted segments could add: what is uncovered, or what the largest of them
  /// would in place of the weakest picks.
  public static double bound(Context context, Draft draft, Field field) {
    if (field instanceof Field.Rows) {
      return (double) draft.sample().capped() / draft.value();
    }
    double unlisted = field instanceof Field.Largest(double size) ? size : Double.MAX_VALUE;
    return Math.min(draft.uncovered(), excess(unlistedSizes(context, draft, unlisted), draft))
        / draft.value();
  }

  /// The most that filling a draft's spare slots could add. A list from rows may lack the segments
  /// that show only once, each of which would still fill a slot.
  public static double unfilled(Context context, Draft draft, Field field) {
    Sample sample = draft.sample();
    if (field instanceof Field.Rows && RowGreedy.omitsSingles(sample)) {
      long open = sample.fixedCovered() + sample.numbered() - draft.covered();
      return (double) Math.min(open, sample.capped() + draft.spareSlots()) / draft.value();
    }
    return bound(context, draft, field);
  }

  /// The sampled households that other segments would add in place of the weakest picks.
  ///
  /// @param gains theirs in households, falling, and one for each slot
  static double excess(double[] gains, Draft draft) {
    double sum = 0;
    for (int i = 0; i < gains.length; i++) {
      sum += Math.max(0, gains[i] * draft.sample().rate() - draft.gain(gains.length - 1 - i));
    }
    return sum;
  }

  /// A bound on the size of any segment that is off a draft's list.
  public static double largestUnlisted(Context context, Draft draft) {
    return unlistedSizes(context, draft, Double.MAX_VALUE)[0];
  }

  /// Bounds on the sizes of the largest unlisted segments, one for each slot.
  private static double[] unlistedSizes(Context context, Draft draft, double bound) {
    Candidates pool = context.problem.pool();
    int[] ranked = pool.largest();
    int[] unlisted = draft.list().unlisted(ranked);
    double rest = pool.count() > ranked.length ? pool.sizeBound(ranked[ranked.length - 1]) : 0;
    double[] sizes = new double[draft.slots()];
    Arrays.setAll(
        sizes, i -> i < unlisted.length ? pool.sizeBound(unlisted[i]) : Math.min(bound, rest));
    return sizes;
  }

  /// A step whose gain has fallen under those of the dropped segments is in doubt by that much.
  private static double fall(Field.Settled settled, Draft draft) {
    // The steps are aligned at their ends, as the first ones may have been fixed since.
    double[] least = settled.leastGains();
    int fixed = Math.max(0, least.length - draft.slots());
    double sum = 0;
    for (int step = fixed; step < least.length; step++) {
      sum += Math.max(0, least[step] * draft.sample().rate() - draft.gain(step - fixed));
    }
    return sum / draft.value();
  }

  /// What the weaker suspects added stands for what the unread ones would.
  private static double missedBy(Field.Screened screen, Draft draft, double bound) {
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
    double blind =
        BLIND
            * (Math.max(found, WARY * gained) * odds
                + (unseen + UNSEEN_BY_ONE / draft.slots()) * ofAll)
            * Math.max(0, 1 - AIMED_LOSS / bound);
    double drift = DRIFT + (draft.slots() > 1 ? DRIFT_OF_FEW / draft.slots() : 0);
    return Math.max(TAIL * found, blind)
        + Math.min(drift * gained, reopened(earlier, draft))
        + screen.hidden();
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
