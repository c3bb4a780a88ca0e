package reach.plan;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// A bill in money, as an answer gives it.
///
/// @param running the cost after no step, after the first, and so on
public record Costs(List<BigDecimal> running, @Nullable BigDecimal low, @Nullable BigDecimal high) {
  /// For an answer that is not priced. Each of its figures is null.
  public static final Costs NONE = new Costs(List.of(), null, null);

  /// @param reach the answer's. Where exact sizes have lowered a sampled reach, the cost follows.
  public static Costs of(Bill bill, Tariff tariff, long reach) {
    double share = bill.counts().exact() ? 1 : (double) reach / bill.reach();
    return new Costs(
        IntStream.rangeClosed(0, bill.segments().length)
            .mapToObj(step -> tariff.money(lowered(bill.costAfter(step), share)))
            .toList(),
        tariff.money(Math.min(bill.low(), lowered(bill.cost(), share))),
        tariff.money(bill.high()));
  }

  private static long lowered(long cost, double share) {
    return share < 1 ? Math.round(share * (double) cost) : cost;
  }

  public @Nullable BigDecimal after(int steps) {
    return running.isEmpty() ? null : running.get(steps);
  }

  public @Nullable BigDecimal total() {
    return after(running.size() - 1);
  }
}
