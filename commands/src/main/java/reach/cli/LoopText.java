package reach.cli;

import static java.util.Objects.requireNonNull;
import static reach.base.Words.grouped;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import reach.api.BudgetCurve;
import reach.api.Goal;
import reach.api.PlanAnswer;

/// The answers that take several plans, as text.
final class LoopText {
  private LoopText() {}

  static List<String> table(BudgetCurve curve) {
    List<List<String>> rows = new ArrayList<>(List.of(List.of("budget", "cost", "reach", "picks")));
    for (BudgetCurve.Point point : curve.points()) {
      String mark = point.plan().exact() ? "" : "~";
      rows.add(
          List.of(
              CostText.money(point.budget()),
              mark + CostText.money(point.cost()),
              mark + grouped(point.reach()),
              grouped(point.plan().segments().size())));
    }
    List<String> lines = new ArrayList<>(Columns.ofNumbers(rows));
    lines.add("");
    lines.add(
        "To see one of these plans, give its --budget, and add --snapshot %s --cluster %s"
            .formatted(curve.snapshot(), curve.cluster()));
    return lines;
  }

  static List<String> csv(BudgetCurve curve) {
    List<String> lines = new ArrayList<>(List.of("budget,cost,reach,picks,snapshot,estimated"));
    for (BudgetCurve.Point point : curve.points()) {
      lines.add(
          "%s,%s,%s,%s,%s,%s"
              .formatted(
                  point.budget().toPlainString(),
                  point.cost().toPlainString(),
                  point.reach(),
                  point.plan().segments().size(),
                  curve.snapshot(),
                  !point.plan().exact()));
    }
    return lines;
  }

  static String reached(Goal.Result result) {
    boolean isPriced = result.plan().cost() != null;
    return "Goal: %s of the target's %s. No plan %s was found to reach it."
        .formatted(
            grouped(result.households()),
            AnswerText.count(result.targetHouseholds(), "household"),
            isPriced ? "that costs less" : "with fewer picks");
  }

  static String unreached(Goal.Result result) {
    PlanAnswer plan = result.plan();
    String remedy =
        switch (requireNonNull(result.limit())) {
          case TARGET -> "widen the target";
          case POOL -> "widen the pool";
          case PICKS -> "raise -k";
          case BUDGET -> "raise --budget";
        };
    return String.format(
        Locale.ROOT,
        "the goal of %s is out of reach: the best plan found reaches %s, or %.1f%% of the target, with %s; lower the goal, or %s",
        AnswerText.count(result.households(), "household"),
        grouped(plan.reach()),
        Math.floor(1000.0 * plan.reach() / Math.max(1, result.targetHouseholds())) / 10,
        AnswerText.count(plan.segments().size(), "segment"),
        remedy);
  }
}
