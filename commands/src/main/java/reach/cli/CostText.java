package reach.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.PlanAnswer;
import reach.api.ReachAnswer;

/// The costs in an answer, as text.
final class CostText {
  private CostText() {}

  private static Optional<BigDecimal> budgetOf(PlanAnswer plan) {
    return Optional.ofNullable(plan.question()).map(question -> question.pricing().budget());
  }

  static boolean hasBudget(PlanAnswer plan) {
    return budgetOf(plan).isPresent();
  }

  /// A heading, and then a priced plan's cost so far at each pick.
  static List<List<String>> column(PlanAnswer plan, String mark) {
    return Stream.concat(
            Stream.of("cost"), plan.segments().stream().map(pick -> mark + money(pick.cost())))
        .map(List::of)
        .toList();
  }

  static List<String> summary(PlanAnswer plan) {
    List<String> lines = new ArrayList<>();
    if (plan.cost() != null) {
      lines.add(
          total(plan.cost(), plan.costLow(), plan.costHigh(), plan.exact())
              + budgetOf(plan).map(budget -> " of a budget of " + money(budget)).orElse(""));
    }
    long unpriced = requireNonNullElse(plan.unpriced(), 0L);
    if (unpriced > 0) {
      lines.add("Left out: %s with no cpm.".formatted(AnswerText.count(unpriced, "candidate")));
    }
    return lines;
  }

  static Optional<String> summary(ReachAnswer count) {
    return Optional.ofNullable(count.cost())
        .map(cost -> total(cost, count.costLow(), count.costHigh(), count.exact()));
  }

  private static String total(
      BigDecimal cost, @Nullable BigDecimal low, @Nullable BigDecimal high, boolean exact) {
    String bounds = "%s to %s, with 99.9%% confidence".formatted(money(low), money(high));
    return "Cost: %s (%s)".formatted(money(cost), exact ? "exact" : bounds);
  }

  /// With two decimals, or all of them for a sum under 1.
  static String money(@Nullable BigDecimal given) {
    BigDecimal sum = requireNonNull(given).stripTrailingZeros();
    return sum.compareTo(BigDecimal.ONE) < 0 && sum.scale() > 2
        ? sum.toPlainString()
        : String.format(Locale.ROOT, "%,.2f", sum);
  }
}
