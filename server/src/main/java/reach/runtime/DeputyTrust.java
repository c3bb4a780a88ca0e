package reach.runtime;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import reach.base.Clock;

/// How long one node's deputies have kept it waiting. All its [DeputyCalls] share this, so that the
/// node gives up on them once, and not once for each kind of call. Thread-safe.
final class DeputyTrust {
  /// Until the cluster is known to run they get this many times as long, since it may be starting.
  private static final int STARTING_FACTOR = 10;

  private final Clock clock;

  /// When each method was first called since a deputy last answered it. By method, since a deputy
  /// that is cut off from the voters still answers from its cache.
  private final Map<String, Long> waitingSince = new HashMap<>();

  /// When each of those was last found to have waited too long. A method that is not called again
  /// must not count against the deputies for ever.
  private final Map<String, Long> gaveUpAt = new HashMap<>();

  private boolean clusterRuns;

  DeputyTrust(Clock clock) {
    this.clock = clock;
  }

  synchronized void noteClusterRuns() {
    clusterRuns = true;
  }

  synchronized void waiting(String method, long sinceNanos) {
    waitingSince.putIfAbsent(method, sinceNanos);
  }

  synchronized void answered(String method) {
    waitingSince.remove(method);
    gaveUpAt.remove(method);
  }

  /// Whether a call that is under way should go on waiting for the deputies.
  synchronized boolean holds(String method, Duration patience) {
    return left(method, patience).isPositive();
  }

  /// How much longer it should; zero if the node has given up.
  synchronized Duration left(String method, Duration patience) {
    long now = clock.nanos();
    long waited = now - waitingSince.computeIfAbsent(method, _ -> now);
    long left = patience.toNanos() * (clusterRuns ? 1 : STARTING_FACTOR) - waited;
    if (left <= 0) {
      gaveUpAt.put(method, now);
    }
    return isLost() ? Duration.ZERO : Duration.ofNanos(left);
  }

  synchronized boolean isLost() {
    gaveUpAt.values().removeIf(at -> clock.nanos() - at >= Deputies.TRUST.toNanos());
    return !gaveUpAt.isEmpty();
  }
}
