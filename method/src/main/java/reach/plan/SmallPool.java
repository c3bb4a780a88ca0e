package reach.plan;

import java.util.Arrays;
import java.util.Optional;

/// Exact greedy for a pool of up to [Budgets#cheapPairs] pairs. Nothing screens it, so it must see
/// every pair.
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
    boolean columnsFit =
        !pool.isHuge()
            && pairs <= context.budgets.maxColumn()
            && (1 + Shortlist.HOUSEHOLD_WEIGHT) * pairs <= context.budgets.heldPairs();
    Optional<Outcome> outcome =
        columnsFit ? Optional.of(byColumns(context, baseline)) : WholeTarget.ofSmallPool(context);
    return outcome.map(baseline::betterThanExact);
  }

  private static Outcome byColumns(Context context, Baseline baseline) {
    Problem problem = context.problem;
    Candidates pool = problem.pool();
    Sample sample =
        new Sample(context, Threshold.WHOLE, problem.include(), problem.guessHouseholds());
    int[] all = SegmentLists.join(pool.largest(), pool.largerThan(0).orElseThrow());
    Shortlist list = Shortlist.read(sample, all, Long.MAX_VALUE);
    baseline.observe(list);
    Plan plan = new Plan(list, problem.slots(), list.greedy(problem.slots(), problem.byName()));
    int households = (int) Math.min(Integer.MAX_VALUE, sample.households());
    return new Outcome(plan.picks(), Counts.exact(plan.covers()), households, (int) list.pairs());
  }
}
