package reach.plan.check;

import java.util.Arrays;
import java.util.Optional;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Outcome;
import reach.plan.Problem;
import reach.plan.ReachCounter;
import reach.plan.SegmentLists;
import reach.question.Audience;

/// Follows exact greedy with bounded work, for a plan that only ties put in doubt. It chooses
/// between a [Race] and a [Pursuit]. For one plan.
public final class Trial {
  /// A crowd is *vast* if it has a segment for so many of [Budgets#cheapPairs]. That is more than a
  /// race can usually afford to list.
  private static final double PAIRS_PER_SEGMENT = 12;

  /// A vast crowd always gets a trial if it has at most this many times [Budgets#trialPairs]. If
  /// its rows are long with other segments, that is a race of up to ten seconds of one core.
  private static final double VAST_PAIRS = 1.5;

  /// A pursuit starts if it should cost at most this many times [Budgets#trialPairs], which is
  /// about as much as a crowd's screens.
  private static final double PURSUIT_PAIRS = 4;

  /// In place of that race, or on a sign of a family, it is this many times [Budgets#cheapPairs].
  private static final double DEAR_PURSUIT = 400;

  /// With its wrong drafts, it may cost this many times its limit.
  private static final double OVERRUN = 2;

  /// Chance gives a pick a sign of a family with odds of `e` to the minus this.
  private static final double SURPRISE = 9;

  private final Context context;
  private final Problem problem;
  private final Candidates pool;
  private final ReachCounter counter;

  public Trial(Context context, ReachCounter counter) {
    this.context = context;
    this.counter = counter;
    problem = context.problem;
    pool = problem.pool();
  }

  /// The plan or greedy's picks, as far as a trial can tell.
  public Outcome of(Outcome plan) {
    if (isProved(plan)) {
      return plan;
    }
    double round = (double) context.budgets.trialPairs();
    double usual = PURSUIT_PAIRS * round;
    boolean vast = isVastCrowd(plan);
    boolean assured = vast && pool.pairsAtMost() < VAST_PAIRS * round;
    if (assured || (vast && isCrowd(plan))) {
      double dear = DEAR_PURSUIT * context.budgets.cheapPairs();
      return pursue(plan, assured ? dear : usual, dear)
          .orElseGet(() -> new Race(context, counter).trial(plan, assured));
    }
    Outcome raced = new Race(context, counter).trial(plan, /* vast= */ false);
    return isProved(raced) || !isCrowd(plan) ? raced : pursue(raced, usual, usual).orElse(raced);
  }

  /// @param usual the most that it should cost
  /// @param most the same, on a sign of a family
  private Optional<Outcome> pursue(Outcome plan, double usual, double most) {
    if (Ledger.costToOpen(problem, 0) + Race.costOfTarget(context) >= most) {
      return Optional.empty();
    }
    Pursuit pursuit = new Pursuit(context, plan);
    if (pursuit.cost() >= most) {
      return Optional.empty();
    }
    Outcome counted = Race.counted(counter, plan);
    if (pursuit.cost() < usual) {
      return pursuit.against(counted, OVERRUN * usual);
    }
    return showsFamily(counted) ? pursuit.against(counted, OVERRUN * most) : Optional.empty();
  }

  /// Whether some pick overlaps the earlier ones less than any unrelated segment of the pool would,
  /// by Chernoff's bound. A plan that misses most of a family has often taken its first members.
  private boolean showsFamily(Outcome counted) {
    int first = problem.include().length;
    int[] own = ownPicks(counted);
    Audience open = problem.audience().without(problem.include());
    long[] lengths = context.source.lengths(open, own, context.circle).get();
    long[] gains = counted.counts().gains();
    double households = problem.targetBound() - (double) Arrays.stream(gains, 0, first).sum();
    double bar = StrictMath.log((double) pool.count()) + SURPRISE;
    double covered = 0;
    for (int step = 0; step < own.length; step++) {
      double expected = (double) lengths[step] * covered / households;
      double shared = (double) Math.max(1, lengths[step] - gains[first + step]);
      if (shared < expected && expected - shared * (1 + StrictMath.log(expected / shared)) > bar) {
        return true;
      }
      covered += (double) gains[first + step];
    }
    return false;
  }

  private boolean isProved(Outcome plan) {
    return Proof.of(context, plan.picks(), plan.counts()).proved();
  }

  /// Whether the pool's mean segment is like both the plan's own picks and its largest.
  private boolean isCrowd(Outcome plan) {
    return isMeanLike(ownPicks(plan))
        && isMeanLike(SegmentLists.first(pool.largest(), problem.slots()));
  }

  private int[] ownPicks(Outcome plan) {
    return SegmentLists.without(plan.picks(), problem.include());
  }

  private boolean isMeanLike(int[] segments) {
    return 2 * pool.pairsAtMost() / (double) pool.count() >= meanSize(segments);
  }

  /// No sample shows a family there, as each member leads only once the last is picked. Tiny
  /// segments may lower the mean, so it is enough that half as many are like the pool's largest.
  private boolean isVastCrowd(Outcome plan) {
    double many = context.budgets.cheapPairs() / PAIRS_PER_SEGMENT;
    int[] own = ownPicks(plan);
    int[] largest = SegmentLists.first(pool.largest(), problem.slots());
    double like = Math.max(meanSize(own), meanSize(largest)) / 2;
    return (double) pool.count() >= many
        && (isMeanLike(own)
            || pool.largerThan(like).map(some -> some.length >= many / 2).orElse(true));
  }

  private double meanSize(int[] segments) {
    return Arrays.stream(segments).mapToDouble(context::sizeAtMost).average().orElse(0);
  }
}
