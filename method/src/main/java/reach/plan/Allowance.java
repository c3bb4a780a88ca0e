package reach.plan;

import java.util.Arrays;

/// The pairs that one plan may still have counted to settle its ties. It goes by sizes, so that
/// neither the sharding nor the stores' caches can change a pick.
final class Allowance {
  /// It starts at this many times what a shortlist holds, however large the data is.
  private static final int LISTS = 8;

  /// What a segment costs besides its pairs, and a pair that the gateway walks, in pairs.
  private static final int SEGMENT_COST = 300;

  private static final int HELD_COST = 4;

  private final Context context;
  private long left;

  Allowance(Context context) {
    this.context = context;
    left = (long) LISTS * context.budgets.heldPairs();
  }

  long left() {
    return left;
  }

  boolean covers(int[] segments) {
    return costOf(segments) <= left;
  }

  /// Takes what it costs to count some segments and walk some held pairs, if that much is left.
  boolean spend(int[] segments, long heldPairs) {
    long cost = HELD_COST * heldPairs + costOf(segments);
    boolean enough = cost <= left;
    left -= enough ? cost : 0;
    return enough;
  }

  private long costOf(int[] segments) {
    return Arrays.stream(segments)
        .mapToLong(segment -> SEGMENT_COST + (long) context.sizeAtMost(segment))
        .sum();
  }
}
