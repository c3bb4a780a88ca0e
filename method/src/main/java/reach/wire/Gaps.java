package reach.wire;

/// Ascending values pack into fewer bits as the gaps between them.
public final class Gaps {
  private Gaps() {}

  /// Writes `value - previous - 1` for some values to `gaps` from `start`.
  ///
  /// @param from above 0
  public static void between(int[] values, int from, int count, int[] gaps, int start) {
    int done = Simd.inUse() ? VectorPacking.gaps(values, from, count, gaps, start) : 0;
    for (int i = done; i < count; i++) {
      gaps[start + i] = values[from + i] - values[from + i - 1] - 1;
    }
  }
}
