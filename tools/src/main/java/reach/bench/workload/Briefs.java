package reach.bench.workload;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import reach.api.Billing;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.generate.LayeredGenerator;
import reach.generate.random.Dice;

/// Gives questions their impressions, billing and budgets. Half are billed each way. Budgets run
/// from one that buys a few thousandths of the target to one that changes nothing.
final class Briefs {
  private static final double WITH_BUDGET = 0.9;
  private static final double WITH_MAX_CPM = 0.15;
  private static final int MOST_IMPRESSIONS = 30;

  /// A budget pays from the least of these CPMs to the most, for each household of the target.
  private static final double LEAST_CPM = 0.002;

  private static final double MOST_CPM = 3;

  /// Included segments grow while a run goes on, so the budget allows for this many times their
  /// slots, and these households besides.
  private static final int GROWTH = 4;

  private static final int GROWTH_BESIDES = 1_000;

  private final LayeredGenerator data;
  private final RateCard card;

  Briefs(LayeredGenerator data) {
    this.data = data;
    card = new RateCard(data);
  }

  PlanRequest priced(PlanRequest plain, QueryClass kind, Dice dice) {
    List<String> include =
        plain.include().stream()
            .filter(id -> card.price(data.find(id)) != RateCard.UNPRICED)
            .toList();
    int impressions = 1 + dice.below(MOST_IMPRESSIONS);
    Billing billing = dice.chance(0.5) ? Billing.HIGHEST : Billing.LOWEST;
    BigDecimal maxCpm =
        dice.chance(WITH_MAX_CPM) ? BigDecimal.valueOf(8 + dice.below(13), 1) : null;
    double cpm = LEAST_CPM * StrictMath.pow(MOST_CPM / LEAST_CPM, dice.unit());
    double included = include.stream().mapToInt(data::find).mapToDouble(this::mostCost).sum();
    BigDecimal budget =
        BigDecimal.valueOf(impressions * (cpm * share(kind) * data.households() + included) / 1_000)
            .round(new MathContext(3, RoundingMode.UP));
    return new PlanRequest(
        plain.k(),
        plain.candidates(),
        plain.exclude(),
        include,
        plain.target(),
        plain.exact(),
        plain.compare(),
        plain.prove(),
        new Pricing(maxCpm, impressions, billing, dice.chance(WITH_BUDGET) ? budget : null),
        plain.when());
  }

  private double mostCost(int segment) {
    return ((double) GROWTH * data.cells(segment) + GROWTH_BESIDES) * card.price(segment) / 1_000;
  }

  /// About the share of all households that a class's plans can reach.
  private static double share(QueryClass kind) {
    return switch (kind) {
      case ALL, NO_GIANTS, BROAD_PREFIX, LIST, INCLUDE, ON_TOP -> 0.6;
      case TARGET_LARGE, NARROW_PREFIX, NEAR_EQUAL -> 0.1;
      case TARGET_MEDIUM, SHORT_ROWS, MANY_PLACES -> 0.02;
      case TARGET_SMALL, SOME_PLACES -> 0.002;
      case TARGET_TINY, FEW_PLACES -> 0.0002;
    };
  }
}
