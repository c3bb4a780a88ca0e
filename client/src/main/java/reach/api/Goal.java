package reach.api;

import static reach.base.Checks.require;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/// How many of a target's households a plan should reach.
///
/// @param isPercent whether `amount` is a percentage of the target, and not a number of households
public record Goal(BigDecimal amount, boolean isPercent) {
  private static final BigDecimal HUNDRED = BigDecimal.valueOf(100);
  private static final String FORMS =
      "a goal is a share of the target from over 0% to 100%, or a number of households, such as 60% or 250000";

  public Goal {
    require(amount.signum() > 0 && (!isPercent || amount.compareTo(HUNDRED) <= 0), FORMS);
  }

  public static Goal ofHouseholds(long households) {
    return new Goal(BigDecimal.valueOf(households), /* isPercent= */ false);
  }

  /// Reads `60%` or `250000`.
  public static Goal parse(String text) {
    require(text.matches("[0-9]{1,18}|[0-9]{1,3}([.][0-9]{1,18})?%"), FORMS);
    return new Goal(new BigDecimal(text.replace("%", "")), text.endsWith("%"));
  }

  /// As [#parse] reads it.
  public String text() {
    return amount.toPlainString() + (isPercent ? "%" : "");
  }

  public long householdsOf(long target) {
    BigDecimal households =
        isPercent ? amount.multiply(BigDecimal.valueOf(target)).movePointLeft(2) : amount;
    return Math.max(1, households.setScale(0, RoundingMode.CEILING).longValueExact());
  }

  /// What keeps a goal out of reach.
  public enum Limit {
    TARGET,
    POOL,
    PICKS,
    BUDGET
  }

  /// @param households that the goal came to
  /// @param plan the cheapest or shortest that was found to reach them, or else the one that came
  ///   nearest. Its reach is exact.
  /// @param limit null if the goal is reached
  public record Result(
      long households, long targetHouseholds, PlanAnswer plan, @Nullable Limit limit) {
    public boolean isReached() {
      return plan.reach() >= households;
    }
  }
}
