package reach.client;

import static java.util.Objects.requireNonNull;
import static reach.base.Checks.require;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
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

  /// It also ends once this many times the request's own budget is too little.
  private static final double HOPELESS = 1.1;

  /// If the plan that ignores prices falls short of a goal, budgets of these many times its cost
  /// are tried.
  private static final List<Double> TRIED_BUDGETS = List.of(4.0, 1.0, 0.5, 0.25);

  /// To tell whether more picks would reach a goal, `k` is raised this many times in each step.
  private static final int MORE_PICKS = 10;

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
    if (wanted > target) {
      return new Goal.Result(wanted, target, filled(request, widest, wanted), Goal.Limit.TARGET);
    }
    BigDecimal budget = asked.pricing().budget();
    PlanRequest free = request.withPricing(request.pricing().withBudget(null));
    // A plan leaves a margin for its cost, and stops short of small gains. So a budget that it
    // cannot meet the goal with may still pay for the plan that is found without one.
    PlanAnswer first = budget == null || widest.reach() >= wanted ? widest : planner.apply(free);
    PlanAnswer plan = filled(free, first, wanted);
    plan = isPriced ? byWeighingPrices(free, plan, wanted) : plan;
    if (plan.reach() < wanted) {
      Goal.Limit limit = morePicksReach(free, plan, wanted) ? Goal.Limit.PICKS : Goal.Limit.POOL;
      boolean nearer = plan.reach() > widest.reach() && isWithin(plan, budget);
      return new Goal.Result(wanted, target, nearer ? plan : widest, limit);
    }
    if (!isPriced) {
      return new Goal.Result(wanted, target, shortest(request, plan, wanted), null);
    }
    return cheapest(request, plan, wanted)
        .map(cheapest -> new Goal.Result(wanted, target, cheapest, null))
        .orElseGet(() -> new Goal.Result(wanted, target, widest, Goal.Limit.BUDGET));
  }

  /// A plan that falls short with all its picks may still have all that the pool can reach.
  private boolean morePicksReach(PlanRequest request, PlanAnswer plan, long wanted) {
    int k = request.k();
    if (plan.segments().size() < k || plan.poolExhausted() || k == PlanRequest.MAX_K) {
      return false;
    }
    PlanRequest wider =
        request.withPicks(Math.min(MORE_PICKS * k, PlanRequest.MAX_K), request.include());
    PlanAnswer longer = filled(wider, planner.apply(wider), wanted);
    return longer.reach() >= wanted || morePicksReach(wider, longer, wanted);
  }

  private static boolean isWithin(PlanAnswer plan, @Nullable BigDecimal budget) {
    return budget == null || requireNonNull(plan.cost()).compareTo(budget) <= 0;
  }

  /// Only a plan with a budget weighs prices, which may lead it to picks that overlap less.
  private PlanAnswer byWeighingPrices(PlanRequest request, PlanAnswer first, long wanted) {
    PlanAnswer best = first;
    for (int i = 0; i < TRIED_BUDGETS.size() && best.reach() < wanted; i++) {
      long reach = best.reach();
      best =
          within(sum(TRIED_BUDGETS.get(i) * costOf(first)), request)
              .filter(plan -> plan.reach() > reach)
              .orElse(best);
    }
    return best;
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

  /// Bisects the budget geometrically. It is empty if the request's own pays for no plan found.
  private Optional<PlanAnswer> cheapest(PlanRequest request, PlanAnswer first, long wanted) {
    BigDecimal limit = request.pricing().budget();
    double hopeless = limit == null ? Double.POSITIVE_INFINITY : HOPELESS * limit.doubleValue();
    Start best = Start.of(first, request.include().size(), wanted);
    double tooLittle = 0;
    for (int plans = 0;
        plans < MOST_PLANS && best.cost() > CLOSE * tooLittle && tooLittle < hopeless;
        plans++) {
      double guess =
          tooLittle > 0
              ? Math.sqrt(tooLittle * best.cost())
              : best.cost() * Math.min(0.5, (double) wanted / best.plan.reach());
      Optional<PlanAnswer> plan =
          within(sum(guess), request).filter(each -> each.reach() >= wanted);
      best = plan.map(each -> Start.of(each, request.include().size(), wanted)).orElse(best);
      tooLittle = plan.isPresent() ? tooLittle : guess;
    }
    if (limit != null && best.cost() > limit.doubleValue()) {
      return Optional.empty();
    }
    BigDecimal tried = requireNonNull(best.plan.question()).pricing().budget();
    boolean overLimit = limit != null && tried != null && tried.compareTo(limit) > 0;
    List<String> ids = idsOf(best.plan, Long.MAX_VALUE).subList(0, best.picks);
    return Optional.of(
        overLimit || best.picks < best.plan.segments().size()
            ? planner.apply(request.withPicks(ids.size(), ids))
            : best.plan);
  }

  /// The cheapest first picks of a plan that reach a goal. Under `lowest` billing, a later pick may
  /// lower the cost.
  private record Start(PlanAnswer plan, int picks) {
    static Start of(PlanAnswer plan, int included, long wanted) {
      int fewest = Math.max(included, idsOf(plan, wanted).size());
      return IntStream.rangeClosed(Math.min(fewest, plan.segments().size()), plan.segments().size())
          .mapToObj(picks -> new Start(plan, picks))
          .min(Comparator.comparingDouble(Start::cost))
          .orElseThrow();
    }

    double cost() {
      return requireNonNull(plan.segments().get(picks - 1).cost()).doubleValue();
    }
  }

  private static BigDecimal sum(double money) {
    return new BigDecimal(new BigDecimal(money, BUDGET_DIGITS).toPlainString());
  }

  private static double costOf(PlanAnswer plan) {
    return requireNonNull(plan.cost()).doubleValue();
  }
}
