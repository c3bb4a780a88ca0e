package reach.plan.budget;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Prices;
import reach.plan.check.Sums;
import reach.question.Audience;

/// Counts the rivals of the runs that a [PricedFollower] can afford. Its [Course] admits runs
/// twice: by the pool's bounds on their rivals, and then by those that the count leaves.
///
/// @param kept ascending segments that are rivals in any case
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Muster(Context context, Scout scout, Course course, Sums sums, Prices prices, int[] kept) {
  /// The largest sprint must hold this many times the pairs of a run's picks.
  private static final int SPRINT_PLANS = 3;

  /// Making a run on whole columns costs about this many pairs for each of its picks'.
  private static final int RUN_COST = 4;

  /// There is room for this many times [reach.plan.Budgets#hugePool] rivals once they are counted,
  /// and this many before.
  private static final int MOST_RIVALS = 2;

  private static final int MOST_COUNTED = 25;

  /// It is empty if no run is admitted.
  Optional<Rivals> rivalsOf(List<Run> wanted) {
    PricedDraft draft = course.draft();
    Audience target = context.problem.audience();
    double households = target.isEveryone() ? 0 : draft.list().sample.open();
    List<Run> runs = course.admit(wanted, some -> costBefore(some, households));
    if (runs.isEmpty()) {
      return Optional.empty();
    }
    int[] counted = mayPass(runs).toArray();
    course.spend(sums.cost(households, counted));
    context.memory.hold(Memory.Use.RACE, (long) Rivals.BYTES_EACH * counted.length);
    int[] sizes =
        target.isEveryone()
            ? sums.inPages(counted, some -> context.source.sizes(some).get())
            : sums.of(target, households, counted);
    return Optional.of(course.admit(runs, some -> costAfter(some, passing(some, counted, sizes))))
        .filter(admitted -> !admitted.isEmpty())
        .map(admitted -> passing(admitted, counted, sizes));
  }

  private RoaringBitmap mayPass(List<Run> runs) {
    RoaringBitmap all = scout.largeRivals(course.draft().barsOf(runs));
    all.add(kept);
    return all;
  }

  private Rivals passing(List<Run> runs, int[] counted, int[] sizes) {
    return Rivals.passing(course.draft().barsOf(runs), counted, sizes, prices, kept);
  }

  /// The sums that follow a count are taken to cost as much again.
  private double costBefore(List<Run> runs, double households) {
    double own = costAtTheGateway(runs);
    if (Double.isInfinite(own)) {
      return own;
    }
    RoaringBitmap all = mayPass(runs);
    return all.cardinalityExceeds((long) MOST_COUNTED * context.budgets.hugePool())
        ? Double.POSITIVE_INFINITY
        : own + 2 * sums.cost(households, all.toArray());
  }

  private double costAfter(List<Run> runs, Rivals rivals) {
    return rivals.count() > MOST_RIVALS * context.budgets.hugePool()
        ? Double.POSITIVE_INFINITY
        : costAtTheGateway(runs) + sums.cost(course.draft().reach(), rivals.segments());
  }

  /// It is infinite if the runs' picks cannot be held.
  private double costAtTheGateway(List<Run> runs) {
    PricedDraft draft = course.draft();
    double[] pairs =
        Run.unlike(runs, Run.NEAR).stream()
            .mapToDouble(run -> draft.pairsOf(draft.picksOf(run)))
            .toArray();
    double most = Arrays.stream(pairs).reduce(draft.pairsOf(draft.picks()), Math::max);
    return SPRINT_PLANS * most > Sprinter.mostPairs(context, draft)
        ? Double.POSITIVE_INFINITY
        : RUN_COST * Arrays.stream(pairs).sum();
  }
}
