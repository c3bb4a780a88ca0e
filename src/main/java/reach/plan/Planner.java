package reach.plan;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.question.Segments;
import reach.sketch.SketchSpec;

/// Picks on a sketch, reviews the picks on other households, and goes deeper or wider until the
/// review has no objection.
final class Planner {
  /// The share of a draft's expected reach that may be luck. Greedy's picks are at most as good as
  /// the draft expects to be, so this bounds the loss to sampling; the real loss is about a third.
  private static final double MAX_LUCK = 0.045;

  /// With this much luck, the loss is likely to be over 5%.
  private static final double HOPELESS_LUCK = 0.15;

  /// Deepening aims for this much luck.
  private static final double AIMED_LUCK = 0.028;

  /// The last reviews only fill spare slots.
  private static final int MAX_SKETCHES = 10;

  private static final int MAX_REVIEWS = 14;

  /// The picks with their gains and sizes, and the size of the sketch that chose them.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Plan(int[] picks, Counts counts, long[] sizes, int households, int pairs) {}

  private final Problem problem;
  private final SketchSpec spec;
  private final Samples samples;
  private final Shards shards;
  private final ReachCounter counter;

  Planner(Problem problem, SketchSpec spec, ReachCounter counter) {
    this.problem = problem;
    this.spec = spec;
    this.counter = counter;
    samples = counter.samples();
    shards = counter.shards();
  }

  Plan plan(boolean exact) {
    if (problem.slots() == 0 || problem.ranking().head().length == 0) {
      Segments included = new Segments.Ranked(problem.include());
      Counts counts =
          exact ? counter.exactly(included) : counter.count(included, problem.guessReach());
      return new Plan(problem.include(), counts, sizesOf(problem.include()), 0, 0);
    }
    Picker picker = new Picker(problem, spec, samples, shards);
    Draft draft = picker.first();
    for (int reviews = 1; !draft.isExact(); reviews++) {
      Review review = new Review(problem, draft, samples, shards, picker.probeBudget(), exact);
      Draft next = reviews <= MAX_SKETCHES ? improve(picker, draft, review) : null;
      if (next == null && reviews < MAX_REVIEWS) {
        next = filled(draft, review);
      }
      if (next == null) {
        requireSound(review);
        Counts counts =
            counter
                .deepened(new Segments.Ranked(draft.picks()), review.reported)
                .besides(review.picked)
                .besides(review.validated);
        return new Plan(draft.picks(), counts, review.sizes, draft.households(), draft.pairs());
      }
      draft = next;
    }
    long[] gains = Arrays.stream(draft.gains()).mapToLong(Math::round).toArray();
    return new Plan(
        draft.picks(),
        new Counts(gains, draft.arc()),
        sizesOf(draft.picks()),
        draft.households(),
        draft.pairs());
  }

  /// The draft to review next, or null if this one needs no other sketch.
  private @Nullable Draft improve(Picker picker, Draft draft, Review review) {
    boolean lucky = review.luck() > MAX_LUCK && picker.canDeepen(draft);
    int[] challengers = review.onlyNeedsFilling() ? new int[0] : review.challengers();
    if (lucky) {
      picker.deepen(draft, Math.clamp(Math.pow(review.luck() / AIMED_LUCK, 1.4), 2, 32));
    } else if (challengers.length > 0 && picker.listed(challengers) && picker.canDeepen(draft)) {
      // The sketch saw them and passed them over, so its sample was too small to tell.
      picker.deepen(draft, 2);
    }
    if (challengers.length > 0) {
      picker.widen(draft, challengers);
    }
    if (lucky || challengers.length > 0) {
      return picker.pick();
    }
    return review.blind() && picker.sharpenProbes() ? draft : null;
  }

  /// Only a plan that ran out of reviews or of sketch size can fail this.
  private static void requireSound(Review review) {
    if (review.breaksPromise() || review.luck() > HOPELESS_LUCK) {
      throw new Refusal(
          Reason.TOO_LARGE,
          "the largest sketches allowed gave no plan as good as promised; narrow the candidates or lower k");
    }
  }

  private @Nullable Draft filled(Draft draft, Review review) {
    int[] filling = review.filling();
    return filling.length == 0 ? null : draft.filledWith(filling, problem.k());
  }

  private long[] sizesOf(int[] segments) {
    return Review.sizes(new Round(shards), problem, segments).get();
  }
}
