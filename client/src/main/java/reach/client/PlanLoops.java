package reach.client;

import static java.util.Objects.requireNonNull;
import static reach.base.Checks.require;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import reach.api.BudgetCurve;
import reach.api.Goal;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Target;
import reach.api.When;
import reach.base.Reason;
import reach.base.Refusal;

/// Answers the questions that take several plans. Every plan is on the first one's snapshot.
record PlanLoops(Function<PlanRequest, PlanAnswer> planner) {
  /// The search for a goal's budget ends within this factor, or after so many plans.
  private static final double CLOSE = 1.005;

  private static final int MOST_PLANS = 20;
  private static final MathContext BUDGET_DIGITS = new MathContext(5, RoundingMode.DOWN);

  BudgetCurve curve(PlanRequest request, int points) {
    BigDecimal most = request.pricing().budget();
    require(most != null, "a curve needs a budget, which is its last point");
    require(
        points >= 1 && points <= BudgetCurve.MAX_POINTS,
        "a curve has 1 to " + BudgetCurve.MAX_POINTS + " points");
    PlanAnswer last = planner.apply(request);
    BigDecimal parts = BigDecimal.valueOf(points);
    int decimals = requireNonNull(most).compareTo(parts) >= 0 ? 2 : 6;
    List<BudgetCurve.Point> curve = new ArrayList<>();
    for (int part = 1; part < points; part++) {
      BigDecimal budget =
          most.multiply(BigDecimal.valueOf(part)).divide(parts, decimals, RoundingMode.DOWN);
      within(budget, pinned(request, last)).ifPresent(plan -> curve.add(point(budget, plan)));
    }
    curve.add(point(most, last));
    return new BudgetCurve(last.snapshot(), last.cluster(), List.copyOf(curve));
  }

  private static BudgetCurve.Point point(BigDecimal budget, PlanAnswer plan) {
    return new BudgetCurve.Point(budget, requireNonNull(plan.cost()), plan.reach(), plan);
  }

  private static PlanRequest pinned(PlanRequest request, PlanAnswer plan) {
    return request.at(new When(plan.snapshot(), null, request.when().timeoutMs(), plan.cluster()));
  }

  /// It is empty if the budget is nothing, or less than the included segments cost.
  private Optional<PlanAnswer> within(BigDecimal budget, PlanRequest request) {
    try {
      return Optional.of(budget)
          .filter(sum -> sum.signum() > 0)
          .map(sum -> planner.apply(request.withPricing(request.pricing().withBudget(sum))));
    } catch (Refusal refusal) {
      if (refusal.reason() != Reason.OVER_BUDGET) {
        throw refusal;
      }
      return Optional.empty();
    }
  }

  /// Every reach is counted exactly, since a search would favour the estimates that are too high.
  Goal.Result goal(PlanRequest asked, Goal goal) {
    boolean isPriced = asked.pricing().impressions() != null;
    require(
        !(isPriced && asked.prove()), "the cheapest plan has a budget, and so cannot be proved");
    PlanAnswer widest = planner.apply(asked.exactly().comparing());
    long target = requireNonNull(widest.comparison()).targetHouseholds();
    long wanted = goal.householdsOf(target);
    PlanRequest request = pinned(asked.exactly(), widest);
    PlanAnswer plan = filled(request, widest, wanted);
    if (plan.reach() >= wanted) {
      plan = isPriced ? cheapest(request, plan, wanted) : shortest(request, plan, wanted);
    }
    return new Goal.Result(wanted, target, plan);
  }

  /// A plan stops where more picks would add little, and a goal may need just those.
  private PlanAnswer filled(PlanRequest request, PlanAnswer first, long wanted) {
    PlanAnswer plan = first;
    while (plan.reach() > 0
        && plan.reach() < wanted
        && plan.segments().size() < request.k()
        && request.pricing().budget() == null) {
      List<String> picks = new ArrayList<>(idsOf(plan, Long.MAX_VALUE));
      Target left = request.target().and(new Target(List.of(), List.of(), List.copyOf(picks)));
      PlanAnswer more =
          planner.apply(request.withTarget(left).withPicks(request.k() - picks.size(), List.of()));
      if (more.reach() == 0) {
        break;
      }
      picks.addAll(idsOf(more, wanted - plan.reach()));
      plan = planner.apply(request.withPicks(picks.size(), picks));
    }
    return plan;
  }

  /// The first picks that reach so many households, or else all.
  private static List<String> idsOf(PlanAnswer plan, long households) {
    List<String> ids = new ArrayList<>();
    for (long reach = 0; reach < households && ids.size() < plan.segments().size(); ) {
      PlanAnswer.Pick pick = plan.segments().get(ids.size());
      ids.add(pick.id());
      reach += pick.gain();
    }
    return ids;
  }

  /// A shorter plan is nearly the start of a longer one, so the search begins there.
  private PlanAnswer shortest(PlanRequest request, PlanAnswer first, long wanted) {
    PlanAnswer best = first;
    int tooFew = Math.max(0, request.include().size() - 1);
    for (int step = 1; best.segments().size() > tooFew + 1; ) {
      int fewer = Math.min(best.segments().size() - 1, idsOf(best, wanted).size());
      int k = Math.min(best.segments().size() - 1, Math.max(tooFew + step, fewer));
      PlanAnswer plan = planner.apply(request.withPicks(k, request.include()));
      if (plan.reach() >= wanted) {
        best = plan;
        step = 1;
      } else {
        tooFew = k;
        step *= 2;
      }
    }
    return best;
  }

  /// Bisects the budget geometrically.
  private PlanAnswer cheapest(PlanRequest request, PlanAnswer first, long wanted) {
    PlanAnswer best = first;
    double tooLittle = 0;
    for (int plans = 0; plans < MOST_PLANS && costOf(best) > CLOSE * tooLittle; plans++) {
      double guess =
          tooLittle > 0
              ? Math.sqrt(tooLittle * costOf(best))
              : costOf(best) * Math.min(0.5, (double) wanted / best.reach());
      BigDecimal budget = new BigDecimal(new BigDecimal(guess, BUDGET_DIGITS).toPlainString());
      Optional<PlanAnswer> plan = within(budget, request).filter(each -> each.reach() >= wanted);
      best = plan.orElse(best);
      tooLittle = plan.isPresent() ? tooLittle : guess;
    }
    return best;
  }

  private static double costOf(PlanAnswer plan) {
    return requireNonNull(plan.cost()).doubleValue();
  }
}
