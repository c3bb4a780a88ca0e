package reach.store.engine.write;

import java.time.Duration;
import java.util.function.LongSupplier;

/// A token bucket of the records that may be rewritten only to purge erased households. One erasure
/// touches nearly every partition, so without it a steady trickle would rewrite the store without
/// end.
public final class PurgeBudget {
  /// A pass over the largest store takes this long.
  public static final Duration DEADLINE = Duration.ofDays(7);

  private static final double LEAST_RECORDS_A_SECOND = 50_000;

  /// A smaller store is purged at once.
  private static final double BURST_RECORDS = 64_000_000;

  private final LongSupplier nanos;
  private double tokens = BURST_RECORDS;
  private long filledAt;

  public PurgeBudget(LongSupplier nanos) {
    this.nanos = nanos;
    filledAt = nanos.getAsLong();
  }

  /// Takes tokens unless the bucket is in debt, and says whether it did.
  ///
  /// @param stored all the records of the store
  public synchronized boolean spend(long records, long stored) {
    double rate = Math.max(LEAST_RECORDS_A_SECOND, (double) stored / (double) DEADLINE.toSeconds());
    long now = nanos.getAsLong();
    tokens = Math.min(BURST_RECORDS, tokens + rate * (double) (now - filledAt) / 1e9);
    filledAt = now;
    if (tokens <= 0) {
      return false;
    }
    tokens -= (double) records;
    return true;
  }
}
