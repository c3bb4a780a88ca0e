package reach.api;

import static reach.base.Checks.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/// What a plan or a count says of money. A count has only `impressions` and `billing`.
///
/// @param maxCpm only segments that cost at most this are picked
/// @param impressions for each household reached. With it, the answer has costs.
/// @param billing null for [Billing#HIGHEST]
/// @param budget the most that the plan may cost
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Pricing(
    @Nullable BigDecimal maxCpm,
    @Nullable Integer impressions,
    @Nullable Billing billing,
    @Nullable BigDecimal budget) {

  public static final int MAX_CPM = 1_000;
  public static final int MAX_IMPRESSIONS = 1_000;

  /// Arithmetic on a number such as 1e999999999 would never end.
  private static final int MAX_EXPONENT = 400;

  /// For a question that ignores prices.
  public static final Pricing NONE = new Pricing(null, null, null, null);

  public Pricing {
    require(
        impressions == null || (impressions >= 1 && impressions <= MAX_IMPRESSIONS),
        "impressions must be a whole number from 1 to 1,000");
    require(maxCpm == null || maxCpm.signum() >= 0, "max_cpm must be 0 or more");
    require(budget == null || budget.signum() > 0, "budget must be above 0");
    require(isOrdinary(maxCpm), "max_cpm has too many digits");
    require(isOrdinary(budget), "budget has too many digits");
    require(impressions != null || budget == null, "budget needs impressions, for each household");
    require(
        impressions != null || billing == null, "billing needs impressions, for each household");
  }

  private static boolean isOrdinary(@Nullable BigDecimal number) {
    return number == null || Math.abs((long) number.scale()) <= MAX_EXPONENT;
  }

  /// Prices an answer at so many impressions for each household.
  public static Pricing ofImpressions(int impressions) {
    return new Pricing(null, impressions, null, null);
  }

  public Pricing withMaxCpm(BigDecimal maxCpm) {
    return new Pricing(maxCpm, impressions, billing, budget);
  }

  public Pricing withBilling(Billing billing) {
    return new Pricing(maxCpm, impressions, billing, budget);
  }

  public Pricing withBudget(@Nullable BigDecimal budget) {
    return new Pricing(maxCpm, impressions, billing, budget);
  }

  /// The part that a count takes.
  public Pricing forCount() {
    return new Pricing(null, impressions, billing, null);
  }
}
