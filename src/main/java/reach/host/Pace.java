package reach.host;

import java.time.Duration;
import reach.base.Deadline;

/// How long peers have lately taken to answer, so that only one that is slower than the others is
/// passed over. When all are saturated, asking further ones only multiplies their work.
///
/// A peer that never answers leaves it unchanged.
public final class Pace {
  private static final int PATIENCE_PER_USUAL = 3;
  private static final Duration MEMORY = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final long maxNanos;
  private long usualNanos;
  private Deadline forgotten;

  /// @param max the most that slow answers can stretch a call's patience to
  public Pace(Scheduler scheduler, Duration max) {
    this.scheduler = scheduler;
    maxNanos = max.toNanos();
    forgotten = scheduler.after(Duration.ZERO);
  }

  /// It rises faster than it falls, and so follows the slower answers.
  public synchronized void answeredIn(long nanos) {
    long usual = usual();
    long change = Math.min(nanos, maxNanos) - usual;
    usualNanos = usual + change / (change > 0 ? 4 : 8);
    forgotten = scheduler.after(MEMORY);
  }

  public synchronized Duration patience(Duration least) {
    long stretched = Math.min(maxNanos, PATIENCE_PER_USUAL * usual());
    return Duration.ofNanos(Math.max(least.toNanos(), stretched));
  }

  private long usual() {
    return forgotten.passed() ? 0 : usualNanos;
  }
}
