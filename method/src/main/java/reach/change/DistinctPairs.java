package reach.change;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/// Counts the distinct pairs among any number of rows in 2 KiB, with a standard error of 1.7%. Two
/// counts merge into that of all their rows, in any order. Not thread-safe.
///
/// Its bytes are the registers of an UltraLogLog sketch. The catalog stores them, so they and the
/// hash are a stored format.
public final class DistinctPairs {
  public static final int BYTES = 2048;

  /// An estimate under this share of the rows is six standard errors from them, so some repeat.
  private static final double SHOWS_REPEATS = 0.9;

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final UltraLogLog sketch;

  public DistinctPairs() {
    this(new byte[BYTES]);
  }

  public DistinctPairs(byte[] bytes) {
    sketch = UltraLogLog.wrap(bytes.clone());
  }

  void add(long position, int segment) {
    sketch.add(HASHER.hashLongLongToLong(position, segment));
  }

  public void addAll(DistinctPairs other) {
    sketch.add(other.sketch);
  }

  /// How many of the rows are distinct. That is all of them unless some are shown to repeat, so the
  /// estimate's error never counts against rows without repeats.
  public long among(long rows) {
    long estimate = Math.round(sketch.getDistinctCountEstimate());
    return estimate + 1 < SHOWS_REPEATS * rows ? estimate : rows;
  }

  public byte[] toBytes() {
    return sketch.getState().clone();
  }
}
