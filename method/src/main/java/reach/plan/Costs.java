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
    int steps = bill.segments().length;
    return new Costs(
        IntStream.rangeClosed(0, steps)
            .mapToObj(step -> tariff.money(lowered(bill, step, reach)))
            .toList(),
        tariff.money(Math.min(bill.low(), lowered(bill, steps, reach))),
        tariff.money(bill.high()));
  }

  private static long lowered(Bill bill, int steps, long reach) {
    long cost = bill.costAfter(steps);
    return reach < bill.reach() && !bill.counts().exact()
        ? Math.round((double) cost / bill.reach() * reach)
        : cost;
  }

  public @Nullable BigDecimal after(int steps) {
    return running.isEmpty() ? null : running.get(steps);
  }

  public @Nullable BigDecimal total() {
    return after(running.size() - 1);
  }
}
