package reach.plan.screen;

import reach.plan.Context;
import reach.plan.pick.Draft;
import reach.plan.pick.RowGreedy;
import reach.plan.pick.Sample;
import reach.sketch.Marked;

/// What a draft may have lost beside greedy on all pairs, in shares of its reach. Weighing it takes
/// no round.
///
/// @param noise by choosing on a sample
/// @param outside by leaving segments off its list
/// @param atWorst the same if a screen was unlucky. It draws no sketch, but limits what a bound on
///   the list is worth.
/// @param tolerance the draft is counted once the sum is no more than this
public record Doubt(double noise, double outside, double atWorst, double tolerance) {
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

  /// The trial for noise costs as much as greedy did. So a draft that cannot be the last is only
  /// given the least noise.
  ///
  /// @param thin whether its sample is too small to be the last
  public static Doubt of(Context context, Draft draft, Field field, boolean thin) {
    double bound = bound(context, draft, field);
    double outside = bound;
    double atWorst = 0;
    if (field instanceof Field.Settled settled) {
      outside = settled.unread().loss(draft) + settled.lost() + fall(settled, draft);
      atWorst = settled.unread().atWorst(draft);
    } else if (field instanceof Field.Screened && bound > tolerance(draft) / 4) {
      Unread unread = Unread.of(context, draft, field);
      outside = unread.loss(draft);
      atWorst = unread.atWorst(draft);
    }
    // Greedy may well reach every household whose row was capped.
    double most = field instanceof Field.Rows ? bound : Unread.OF_A_BOUND * bound;
    double loss = Math.min(most, outside);
    return new Doubt(
        noise(draft, field, !thin && loss <= tolerance(draft)),
        loss,
        Math.max(loss, atWorst),
        tolerance(draft));
  }

  public static double tolerance(Draft draft) {
    double many = Math.min(1, StrictMath.log(draft.slots()) / StrictMath.log(MANY));
    return LEAST_TOLERANCE + many * (MOST_TOLERANCE - LEAST_TOLERANCE);
  }

  /// With the noise that a count has shown.
  public Doubt withNoise(double shown) {
    return new Doubt(shown, outside, atWorst, tolerance);
  }

  public Doubt withOutside(double shown) {
    return new Doubt(noise, shown, atWorst, tolerance);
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
    return Unread.bound(Unread.sizes(context, draft, field), draft);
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

  /// A bound on the size of any segment that is off a draft's list.
  public static double largestUnlisted(Context context, Draft draft) {
    return Unread.sizes(context, draft, Double.MAX_VALUE)[0];
  }

  /// The field of a list that keeps only a settled draft's contenders. See [Field.Settled].
  public static Field narrowed(Context context, Draft draft, Field field, double[] leastGains) {
    double lost = field instanceof Field.Settled last ? last.lost() + fall(last, draft) : 0;
    return new Field.Settled(Unread.of(context, draft, field), lost, leastGains);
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
}
