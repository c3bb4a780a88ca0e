package reach.plan.budget;

import java.util.function.Function;
import reach.plan.Bill;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.CostCounter;
import reach.plan.Outcome;
import reach.plan.ReachCounter;
import reach.plan.Tariff;
import reach.plan.check.Proof;

/// A plan, and what it costs.
///
/// @param bill of the outcome's picks
/// @param followsYardstick whether its search included the yardstick's own runs, on every pair
public record PricedPlan(Outcome outcome, Bill bill, Tariff tariff, boolean followsYardstick) {
  /// A sample of one price is worth about this much more than one of a plan's several.
  private static final double UNEVEN = 1.3;

  /// Every proved plan has this floor. Greedy always does, but the yardstick may not.
  private static final double PROVED_FLOOR = 0.6;

  /// The plan of a priced request.
  ///
  /// @param ordinary makes a plan that ignores costs
  public static PricedPlan of(
      Context context,
      ReachCounter reach,
      PricedPool priced,
      boolean exact,
      Function<Context, Outcome> ordinary) {
    CostCounter counter = new CostCounter(reach, priced.tariff());
    PriceBands bands = priced.bands();
    PricedPlan plan =
        bands == null
            ? billed(context, counter, ordinary.apply(context), exact)
            : BudgetPlanner.plan(context, counter, bands, pool -> apart(context, pool, ordinary));
    return exact ? plan.exactly(counter, context.problem.include().length) : plan;
  }

  /// With a context of its own, it has the picks that the pool would get without a budget.
  private static Outcome apart(
      Context context, Candidates pool, Function<Context, Outcome> ordinary) {
    var own =
        new Context(
            context.problem.withPool(pool),
            context.budgets,
            context.source,
            context.memory,
            context.circle);
    Outcome outcome = ordinary.apply(own);
    context.noteChoiceOn(own.chosenOn());
    if (pool.equals(context.problem.pool())) {
      context.ceiling.limitBest(own.ceiling.best());
    }
    return outcome;
  }

  static PricedPlan billed(Context context, CostCounter counter, Outcome outcome, boolean exact) {
    Bill bill =
        exact || outcome.counts().exact()
            ? counter.exactly(outcome.picks())
            : counter.beyond(
                outcome.picks(), context.chosenOn(), (double) outcome.counts().reach() / UNEVEN);
    return new PricedPlan(outcome, bill, counter.tariff(), /* followsYardstick= */ false);
  }

  /// A sampled bound is too low once in 2,000 plans, and the last picks may then have to go.
  private PricedPlan exactly(CostCounter counter, int included) {
    Bill exact = bill.counts().exact() ? bill : counter.exactly(bill.segments());
    Bill kept = exact.first(Math.max(included, exact.stepsWithin(tariff.budget())));
    tariff.requireAffordable(kept);
    return new PricedPlan(
        kept.outcome(outcome.households(), outcome.pairs()), kept, tariff, followsYardstick);
  }

  /// With a budget, the yardstick may beat plain greedy, so only a ceiling on every plan bounds it.
  public Proof proof(Context context) {
    Proof proof = Proof.of(context, outcome.picks(), outcome.counts());
    return tariff.hasBudget()
        ? new Proof(
            proof.floor(), proof.floor() >= (followsYardstick ? PROVED_FLOOR : Proof.PROMISED))
        : proof;
  }
}
