package reach.plan;

import static java.util.Objects.requireNonNullElse;

import it.unimi.dsi.fastutil.ints.IntComparator;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Billing;
import reach.api.Pricing;
import reach.base.Reason;
import reach.base.Refusal;

/// A request's [Pricing] with its snapshot's prices.
///
/// Within a query, a *cost* is the sum of the households' prices, in thousandths of a CPM. It is a
/// whole number, and becomes money only in the answer.
public record Tariff(Pricing pricing, Prices prices) {
  public static final int MAX_PRICE = 1_000 * Pricing.MAX_CPM;

  /// A cost is in millionths of a unit of money, for each impression.
  private static final int DECIMALS = 6;

  /// More than all households can cost.
  private static final BigDecimal ANY_COST = BigDecimal.valueOf(1L << 60);

  public Billing billing() {
    return requireNonNullElse(pricing.billing(), Billing.HIGHEST);
  }

  /// Whether the answer has costs.
  public boolean isPriced() {
    return pricing.impressions() != null;
  }

  public boolean hasBudget() {
    return pricing.budget() != null;
  }

  /// The highest cost that is within the budget.
  public long budget() {
    return requireNonNullElse(pricing.budget(), ANY_COST)
        .movePointRight(DECIMALS)
        .divide(impressions(), 0, RoundingMode.FLOOR)
        .min(ANY_COST)
        .longValueExact();
  }

  /// With no more decimals than it needs, and no exponent.
  public BigDecimal money(long cost) {
    BigDecimal sum =
        BigDecimal.valueOf(cost, DECIMALS).multiply(impressions()).stripTrailingZeros();
    return sum.setScale(Math.max(0, sum.scale()));
  }

  private BigDecimal impressions() {
    return BigDecimal.valueOf(requireNonNullElse(pricing.impressions(), 1));
  }

  public int[] pricesOf(int[] segments) {
    return Arrays.stream(segments).map(prices::of).toArray();
  }

  /// Those of some segments that may be picked, as a new set.
  public RoaringBitmap allowed(RoaringBitmap segments) {
    BigDecimal any = BigDecimal.valueOf(Pricing.MAX_CPM);
    BigDecimal most = requireNonNullElse(pricing.maxCpm(), any).min(any);
    return prices.atMost(most.movePointRight(3).intValue(), segments);
  }

  /// Orders segments by price, and those of one price by another order.
  public IntComparator cheaperFirst(IntComparator then) {
    return (left, right) -> {
      int order = Integer.compare(prices.of(left), prices.of(right));
      return order != 0 ? order : then.compare(left, right);
    };
  }

  /// Refuses if any of a request's own segments has no price.
  public void requirePriced(int[] segments, Names names) {
    List<String> unpriced =
        Arrays.stream(segments)
            .filter(segment -> prices.of(segment) == Prices.NONE)
            .mapToObj(names::name)
            .toList();
    if (!unpriced.isEmpty()) {
      throw Named.lacking(Reason.UNPRICED_SEGMENTS, "cpm", unpriced);
    }
  }

  /// Refuses if the bill of the included segments may be over the budget.
  public void requireAffordable(Bill included) {
    if (included.high() > budget()) {
      throw new Refusal(
          Reason.OVER_BUDGET,
          "include costs %s%s, but the budget is %s"
              .formatted(
                  included.counts().exact() ? "" : "about ",
                  money(included.cost()).toPlainString(),
                  pricing.budget()));
    }
  }
}
