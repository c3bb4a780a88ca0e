package reach.plan;

import java.util.Arrays;
import java.util.Optional;

/// Exact greedy for a pool of up to [Budgets#cheapPairs] pairs. Nothing screens it, so it must see
/// every pair that could change a pick.
final class SmallPool {
  private SmallPool() {}

  /// Empty if the pool is not small.
  static Optional<Outcome> plan(Context context, ReachCounter counter) {
    Problem problem = context.problem;
    Candidates pool = problem.pool();
    if (pool.pairsIfFew() > context.budgets.cheapPairs()) {
      return Optional.empty();
    }
    Baseline baseline = new Baseline(context, counter);
    long pairs = pool.pairsIfFew() + Arrays.stream(problem.includeSizes()).asLongStream().sum();
    // Columns are quicker, but take more room than rows where few segments overlap.
    if (!pool.isHuge() && fits(context, pairs)) {
      int[] all = SegmentLists.join(pool.largest(), pool.largerThan(0).orElseThrow());
      Outcome outcome = greedy(context, wholeSample(context), all, baseline).exactOutcome();
      context.ceiling.noteGreedy(outcome);
      return Optional.of(baseline.betterThanExact(outcome));
    }
    Optional<Outcome> outcome =
        pool.isHuge() ? fromTheLargest(context, baseline) : WholeTarget.ofSmallPool(context);
    outcome.ifPresent(context.ceiling::noteGreedy);
    return outcome.map(baseline::betterThanExact);
  }

  /// A small pool that is huge has tiny segments, and their sizes and names often rule out all but
  /// the first few. If not, only the households that the certain picks leave open are read.
  private static Optional<Outcome> fromTheLargest(Context context, Baseline baseline) {
    Problem problem = context.problem;
    Candidates pool = problem.pool();
    long pairs = Arrays.stream(pool.largest()).mapToLong(pool::sizeOf).sum();
    if (!fits(context, pairs)) {
      return WholeTarget.ofSmallPool(context);
    }
    Sample sample = wholeSample(context);
    Plan plan =
        greedy(
            context,
            problem.include().length > 0 ? sample.withFixedCounted() : sample,
            pool.largest(),
            baseline);
    int last = pool.largest()[pool.largest().length - 1];
    long certain =
        plan.steps().stream()
            .takeWhile(
                step ->
                    step.households().length == pool.sizeOf(last)
                        ? problem.byName().compare(plan.list().wanted[step.column()], last) <= 0
                        : step.households().length > pool.sizeOf(last))
            .count();
    if (certain == problem.slots()) {
      return Optional.of(plan.exactOutcome());
    }
    int[] picks = SegmentLists.first(plan.picks(), problem.include().length + (int) certain);
    sample.clear();
    return WholeTarget.ofSmallPool(context.startingWith(picks));
  }

  /// Whether columns with this many pairs fit a shortlist, even if none overlap.
  private static boolean fits(Context context, long pairs) {
    return pairs <= context.budgets.maxColumn()
        && (1 + Shortlist.HOUSEHOLD_WEIGHT) * pairs <= context.budgets.heldPairs();
  }

  private static Sample wholeSample(Context context) {
    Problem problem = context.problem;
    return new Sample(context, Threshold.WHOLE, problem.include(), problem.guessHouseholds());
  }

  private static Plan greedy(Context context, Sample sample, int[] segments, Baseline baseline) {
    Problem problem = context.problem;
    Shortlist list = Shortlist.read(sample, segments, Long.MAX_VALUE);
    baseline.observe(list);
    Plan plan = new Plan(list, problem.slots(), list.greedy(problem.slots(), problem.byName()));
    SampledCeiling.note(context, plan);
    return plan;
  }
}
