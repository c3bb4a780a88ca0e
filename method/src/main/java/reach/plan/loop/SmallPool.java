package reach.plan.loop;

import java.util.Arrays;
import java.util.Optional;
import reach.plan.Budgets;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Outcome;
import reach.plan.SegmentLists;
import reach.plan.check.Baseline;
import reach.plan.check.SampledCeiling;
import reach.plan.pick.Draft;
import reach.plan.pick.RowGreedy;
import reach.plan.pick.Sampler;
import reach.plan.pick.Shortlist;

/// Exact greedy for a pool of up to [Budgets#cheapPairs] pairs. Nothing screens it, so it must see
/// every pair that could change a pick. Sizes and names often rule out all but the first few.
final class SmallPool {
  /// More segments seldom lower the last gain by more than this share.
  static final double FALL = 0.9;

  private SmallPool() {}

  /// Empty if the pool is not small.
  static Optional<Outcome> plan(Context context, Baseline baseline) {
    Candidates pool = context.problem.pool();
    if (pool.pairsIfFew() > context.budgets.cheapPairs()) {
      return Optional.empty();
    }
    Sampler sampler = Sampler.of(context);
    boolean few = pool.count() <= pool.largest().length + Sketcher.LISTS_IN_A_ROUND;
    Draft draft = among(sampler, few && !pool.isHuge() ? larger(pool, 0) : pool.largest());
    baseline.observe(draft.list());
    if (certainSteps(context, draft) < draft.slots() && !pool.isHuge()) {
      draft = among(sampler, larger(pool, FALL * draft.lastGain() - 1));
    }
    int certain = certainSteps(context, draft);
    if (certain < draft.slots() && pool.isHuge()) {
      Sampler rest = Sampler.after(context, draft, certain);
      double degree = (double) pool.pairsIfFew() / Math.max(1, rest.households());
      draft =
          RowGreedy.of(
              context,
              rest.rows(pool.asFilter(), Budgets.MAX_ROW, degree, 1, Long.MAX_VALUE),
              baseline::observe);
    } else if (certain < draft.slots()) {
      draft = among(sampler, larger(pool, 0));
    }
    context.ceiling.noteGreedy(draft.exactOutcome());
    return Optional.of(baseline.betterThanExact(draft.exactOutcome()));
  }

  private static int[] larger(Candidates pool, double size) {
    return SegmentLists.join(pool.largest(), pool.notedLargerThan(size));
  }

  private static Draft among(Sampler sampler, int[] segments) {
    Draft draft = sampler.columns(segments, 1, Long.MAX_VALUE).greedy();
    SampledCeiling.note(sampler.context(), draft);
    return draft;
  }

  /// How many of its first slots no unlisted segment could win, by its size and name.
  private static int certainSteps(Context context, Draft draft) {
    Candidates pool = context.problem.pool();
    if (draft.list().size() == pool.count()) {
      return draft.slots();
    }
    // The unlisted segments come after the last ranked one, and may be smaller still.
    int last = pool.largest()[pool.largest().length - 1];
    long unlisted = pool.isHuge() ? pool.sizeOf(last) : largestUnlisted(pool, draft.list());
    int step = 0;
    while (step < draft.steps().size()
        && (draft.gain(step) > (float) unlisted
            || (draft.gain(step) == (float) pool.sizeOf(last)
                && context.problem.byName().compare(draft.pick(step), last) <= 0))) {
      step++;
    }
    return step;
  }

  private static long largestUnlisted(Candidates pool, Shortlist list) {
    return Arrays.stream(list.unlisted(pool.leaders())).map(pool::sizeOf).max().orElse(0);
  }
}
