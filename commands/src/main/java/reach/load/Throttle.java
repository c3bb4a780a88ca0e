package reach.load;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// Keeps fewer batches in flight while the cluster holds them back. One that is held takes a
/// gateway's memory, and is in time sent to a second gateway too.
public final class Throttle {
  /// A shorter wait only shows that the next batch was ready when the shards were.
  private static final Duration LONG_WAIT = Duration.ofSeconds(1);

  private static final Duration WORTH_A_NOTE = Duration.ofSeconds(3);

  private final int parallel;
  private final Supplier<Duration> heldBack;
  private final Semaphore permits;
  private int limit;
  private Duration counted = Duration.ZERO;
  private Duration lost = Duration.ZERO;
  private volatile boolean slowed;

  /// @param heldBack as [reach.client.ReachClient#heldBack]
  public Throttle(int parallel, Supplier<Duration> heldBack) {
    this.parallel = parallel;
    this.heldBack = heldBack;
    limit = parallel;
    permits = new Semaphore(parallel, true);
  }

  /// Saves a batch once it may, and returns its snapshot.
  public long save(LongSupplier batch) {
    permits.acquireUninterruptibly();
    Duration before = heldBack.get();
    try {
      return batch.getAsLong();
    } finally {
      permits.release(1 + adjust(before));
    }
  }

  /// Returns the change in the limit.
  private synchronized int adjust(Duration before) {
    Duration now = heldBack.get();
    lost = lost.plus(now.minus(counted).dividedBy(limit));
    counted = now;
    // About as many batches as are in flight have ended during this one.
    Duration meanWait = now.minus(before).dividedBy(limit);
    slowed = meanWait.isPositive();
    int old = limit;
    limit = Math.clamp(limit + (meanWait.compareTo(LONG_WAIT) > 0 ? -1L : 1L), 1, parallel);
    return limit - old;
  }

  /// Whether the last batches were held back.
  public boolean isSlowed() {
    return slowed;
  }

  /// Tells the user, if the load was held back for long.
  public synchronized Optional<String> note() {
    return lost.compareTo(WORTH_A_NOTE) < 0
        ? Optional.empty()
        : Optional.of(
            "slowed down to the shards' pace, and waited about %d s for them."
                .formatted(lost.toSeconds()));
  }
}
