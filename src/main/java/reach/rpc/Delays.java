package reach.rpc;

import java.time.Duration;

/// How long a [Hedger] waits before it asks another replica, learned from recent pings and calls,
/// and how often it may do so for a replica that is merely slow.
final class Delays {
  private static final long MIN_PING_AFTER_NANOS = Duration.ofMillis(25).toNanos();
  private static final long MAX_PING_AFTER_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MIN_SILENCE_NANOS = Duration.ofMillis(80).toNanos();
  private static final long MAX_SILENCE_NANOS = Duration.ofMillis(400).toNanos();
  private static final long MIN_SLOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_SAVED_NANOS = Duration.ofSeconds(2).toNanos();

  /// Hedges of slow calls may add about a twentieth to the time that all calls take.
  private static final int NANOS_PER_NANO_SAVED = 20;

  private double meanPingNanos;
  private double p95CallNanos = MIN_SLOW_NANOS / 2.0;
  private long savedNanos = MAX_SAVED_NANOS;

  /// How long a call may take before its replica is pinged, and the time between such pings. A ping
  /// costs as much as a call, so the usual call should need none.
  synchronized long pingAfterNanos(int weight) {
    return Math.clamp((long) (weight * p95CallNanos), MIN_PING_AFTER_NANOS, MAX_PING_AFTER_NANOS);
  }

  /// How long a ping may go unanswered. It grows on a busy or distant cluster.
  synchronized long silenceNanos() {
    return Math.clamp((long) (6 * meanPingNanos), MIN_SILENCE_NANOS, MAX_SILENCE_NANOS);
  }

  /// How long a call may take before it is worth a hedge from the budget.
  synchronized long slowNanos() {
    return Math.max(MIN_SLOW_NANOS, (long) (2 * p95CallNanos));
  }

  synchronized void recordPing(long nanos) {
    meanPingNanos += (Math.min(nanos, MAX_SILENCE_NANOS) - meanPingNanos) / 16;
  }

  /// Steps up 19 times as far as down, which settles where one call in 20 is slower.
  synchronized void recordCall(long nanos) {
    p95CallNanos = Math.max(1e6, p95CallNanos * (nanos > p95CallNanos ? 1.095 : 0.995));
    savedNanos = Math.min(MAX_SAVED_NANOS, savedNanos + nanos / NANOS_PER_NANO_SAVED);
  }

  /// Pays for a hedge as if the request were heavy, and only half done after `waitedNanos`.
  synchronized boolean spendHedge(long waitedNanos) {
    if (savedNanos <= 0) {
      return false;
    }
    savedNanos -= 2 * waitedNanos;
    return true;
  }
}
