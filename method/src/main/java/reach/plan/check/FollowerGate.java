package reach.plan.check;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Outcome;
import reach.plan.Problem;
import reach.plan.SegmentLists;
import reach.plan.pick.Census;
import reach.question.Audience;
import reach.question.Segments;
import reach.sketch.Arc;

/// Decides by counted work whether a plan that only ties put in doubt can afford a [Follower]. It
/// can if its contenders are few, or if they are a crowd of like segments whose rows are not too
/// long. For one plan.
public final class FollowerGate {
  /// A crowd is *vast* if it has a segment for so many of [Budgets#cheapPairs].
  private static final double PAIRS_PER_SEGMENT = 12;

  /// A vast crowd is always followed if it has at most this many times [Budgets#trialPairs].
  private static final double VAST_PAIRS = 1.5;

  /// Any crowd is followed if that should cost at most this many times [Budgets#trialPairs], which
  /// is about as much as its screens.
  private static final double CROWD_PAIRS = 4;

  /// In a vast crowd with a sign of a family, it is this many times [Budgets#cheapPairs].
  private static final double FAMILY_PAIRS = 400;

  /// Chance gives a pick a sign of a family with odds of `e` to the minus this.
  private static final double SURPRISE = 9;

  /// Following a segment that is large enough for a step costs at least this many pairs, and
  /// following any other this many.
  private static final double RACER_COST = 600;

  private static final double CANDIDATE_COST = 40;

  /// Finding the target may cost this many times [Budgets#trialPairs] in each round.
  private static final double TARGET_PAIRS = 5.4;

  /// The rows' mean length is taken from about so many.
  private static final double MEASURED_ROWS = 5_000;

  private final Context context;
  private final Problem problem;
  private final Candidates pool;
  private final Outcome plan;
  private final int[] ownPicks;
  private final double limit;

  FollowerGate(Context context, Outcome plan) {
    this.context = context;
    this.plan = plan;
    problem = context.problem;
    pool = problem.pool();
    ownPicks = SegmentLists.without(plan.picks(), problem.include());
    limit = (double) context.budgets.trialPairs();
  }

  /// Whether contenders may be followed, if one count of them and the sums for one plan cost so
  /// many pairs.
  public static boolean admits(Context context, double cost) {
    double limit = (double) context.budgets.trialPairs();
    return Race.costOfTarget(context) < TARGET_PAIRS * limit && cost < CROWD_PAIRS * limit;
  }

  /// The length of a covered household's row, or nothing if the plan is too dear to follow.
  Optional<Double> admit() {
    if (admitsAtOnce()) {
      return Optional.of(problem.meanDegree());
    }
    long cutoff = Follower.cutoffOf(problem, plan);
    double usual = CROWD_PAIRS * limit;
    double most = isVastCrowd() ? FAMILY_PAIRS * context.budgets.cheapPairs() : usual;
    if (!Follower.isCrowd(context, ownPicks)
        || Gains.costToOpen(problem, cutoff, 0) + Race.costOfTarget(context) >= most) {
      return Optional.empty();
    }
    double reach =
        (double) Arrays.stream(plan.counts().gains()).skip(problem.include().length).sum();
    Arc arc = context.circle.atRate(MEASURED_ROWS / Math.max(MEASURED_ROWS, reach));
    long[] degrees = context.source.census(open().within(plan.picks()), arc).get();
    double degree = new Census(degrees, arc.rate()).degree(Double.MAX_VALUE);
    double cost = Gains.costToOpen(problem, cutoff, degree) + reach * (Race.ROW_COST + degree);
    return cost < most && (cost < usual || showsFamily()) ? Optional.of(degree) : Optional.empty();
  }

  /// Whether the contenders' lists are so short that the rows' length does not matter.
  boolean admitsAtOnce() {
    return Race.costOfTarget(context) < TARGET_PAIRS * limit
        && (hasFewContenders() || (isVastCrowd() && pool.pairsAtMost() < VAST_PAIRS * limit))
        && Double.isFinite(Gains.costToOpen(problem, Follower.cutoffOf(problem, plan), 0));
  }

  /// Whether one count of the contenders costs under [Budgets#trialPairs], or half of that if the
  /// challenge searched the whole crowd.
  private boolean hasFewContenders() {
    long least = Race.lowGain(plan);
    int[] large = pool.notedLargerThan((double) least - 1);
    double rows = problem.guessHouseholds() * (Race.ROW_COST + problem.meanDegree());
    double lists = meanSize(context, large) * large.length + Race.LIST_COST * large.length;
    double others =
        pool.cutoff() < least
            ? 0
            : Math.min(rows, Race.costOfLists(pool)) + CANDIDATE_COST * (double) pool.count();
    double most = plan.standing() == Outcome.Standing.UNSEARCHED ? limit : limit / 2;
    return RACER_COST * large.length + others < limit && Math.min(rows, lists) < most;
  }

  /// Whether some pick overlaps the earlier ones less than any unrelated segment of the pool would,
  /// by Chernoff's bound. A plan that misses most of a family has often taken its first members.
  private boolean showsFamily() {
    int first = problem.include().length;
    Supplier<long[]> counts =
        context.source.count(problem.audience(), new Segments.Ranked(plan.picks()), context.circle);
    long[] lengths = context.source.lengths(open(), ownPicks, context.circle).get();
    long[] gains = counts.get();
    double households = problem.targetBound() - (double) Arrays.stream(gains, 0, first).sum();
    double bar = StrictMath.log((double) pool.count()) + SURPRISE;
    double covered = 0;
    for (int step = 0; step < ownPicks.length; step++) {
      double expected = (double) lengths[step] * covered / households;
      double shared = (double) Math.max(1, lengths[step] - gains[first + step]);
      if (shared < expected && expected - shared * (1 + StrictMath.log(expected / shared)) > bar) {
        return true;
      }
      covered += (double) gains[first + step];
    }
    return false;
  }

  private Audience open() {
    return problem.audience().without(problem.include());
  }

  /// No sample shows a family there, as each member leads only once the last is picked. Tiny
  /// segments may lower the mean, so it is enough that half as many are like the pool's largest.
  private boolean isVastCrowd() {
    double many = context.budgets.cheapPairs() / PAIRS_PER_SEGMENT;
    double picked = meanSize(context, ownPicks);
    double like =
        Math.max(picked, meanSize(context, SegmentLists.first(pool.largest(), problem.slots())))
            / 2;
    return (double) pool.count() >= many
        && (2 * pool.pairsAtMost() / (double) pool.count() >= picked
            || pool.largerThan(like).map(some -> some.length >= many / 2).orElse(true));
  }

  static double meanSize(Context context, int[] segments) {
    return Arrays.stream(segments).mapToDouble(context::sizeAtMost).average().orElse(0);
  }
}
