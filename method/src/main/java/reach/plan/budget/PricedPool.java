package reach.plan.budget;

import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.plan.Problem;
import reach.plan.SizeTable;
import reach.plan.Tariff;

/// What a survey notes for a request that minds prices.
///
/// @param unpriced how many candidates have no price
/// @param bands null if there is no budget
public record PricedPool(Tariff tariff, long unpriced, @Nullable PriceBands bands, long setBytes) {
  /// @param offered the candidates before any is left out for its price
  public PricedPool(Tariff tariff, RoaringBitmap offered, SizeTable sizes, Problem problem) {
    this(
        tariff,
        RoaringBitmap.andNotCardinality(offered, tariff.prices().priced()),
        tariff.hasBudget() ? new PriceBands(sizes, problem, tariff) : null,
        // The pool that is left, a screen's rivals, and the cheap segments that those come from.
        3 * problem.pool().all().getLongSizeInBytes());
  }

  public long bytes() {
    return setBytes + (bands == null ? 0 : bands.bytes());
  }
}
