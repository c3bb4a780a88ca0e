package reach.api;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What each of several budgets buys on one snapshot.
///
/// @param points by rising budget, without those that the plan's `include` alone exceeds
public record BudgetCurve(long snapshot, @Nullable String cluster, List<Point> points) {
  public static final int MAX_POINTS = 100;

  public record Point(BigDecimal budget, BigDecimal cost, long reach, PlanAnswer plan) {}
}
