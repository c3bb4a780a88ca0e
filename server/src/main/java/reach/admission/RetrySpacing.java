package reach.admission;

import java.time.Duration;

/// Tells refused clients when to come back, so that a flood returns no faster than it can cheaply
/// be refused. Thread-safe.
public final class RetrySpacing {
  private static final long SPACING_NANOS = Duration.ofMillis(5).toNanos();
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  /// Turns run out only if clients do not wait for them, or are thousands.
  public static final int MOST_SECONDS = 10;

  /// How far ahead the turns were taken at the last refusal.
  private long takenNanos;

  private long refusedAt;

  /// Takes the next free turn, and returns the whole seconds until it.
  public synchronized long secondsToWait(long now) {
    long stillTaken = takenNanos == 0 ? 0 : Math.max(0, takenNanos - (now - refusedAt));
    takenNanos = Math.min(MOST_SECONDS * SECOND_NANOS, stillTaken + SPACING_NANOS);
    refusedAt = now;
    return Math.ceilDiv(takenNanos, SECOND_NANOS);
  }
}
