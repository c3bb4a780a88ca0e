package reach.rpc;

import java.time.Duration;

/// How long a [Hedger] waits before it asks another replica, learned from recent pings and calls,
/// and how often it may do so for a replica that is merely slow.
final class Delays {
  private static final long MIN_SILENCE_NANOS = Duration.ofMillis(80).toNanos();
  private static final long MAX_SILENCE_NANOS = Duration.ofMillis(400).toNanos();
  private static final long MIN_SLOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final long STUCK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final double HEDGES_PER_CALL = 0.02;
  private static final double MAX_SAVED_HEDGES = 20;

  private double meanPingNanos;
  private double p95CallNanos = MIN_SLOW_NANOS / 2.0;
  private double savedHedges = MAX_SAVED_HEDGES;

  /// How long a ping may go unanswered. It grows on a busy or distant cluster.
  synchronized long silenceNanos() {
    return Math.clamp((long) (6 * meanPingNanos), MIN_SILENCE_NANOS, MAX_SILENCE_NANOS);
  }

  /// How long a call may take before it is worth one of the saved hedges.
  synchronized long slowNanos() {
    return Math.max(MIN_SLOW_NANOS, (long) (2 * p95CallNanos));
  }

  /// How long a call may take before an idle replica is asked, saved hedges or not.
  long stuckNanos() {
    return STUCK_NANOS;
  }

  synchronized void recordPing(long nanos) {
    meanPingNanos += (Math.min(nanos, MAX_SILENCE_NANOS) - meanPingNanos) / 16;
  }

  /// Steps up 19 times as far as down, which settles where one call in 20 is slower.
  synchronized void recordCall(long nanos) {
    p95CallNanos = Math.max(1e6, p95CallNanos * (nanos > p95CallNanos ? 1.095 : 0.995));
    savedHedges = Math.min(MAX_SAVED_HEDGES, savedHedges + HEDGES_PER_CALL);
  }

  synchronized boolean spendHedge() {
    if (savedHedges < 1) {
      return false;
    }
    savedHedges--;
    return true;
  }
}
