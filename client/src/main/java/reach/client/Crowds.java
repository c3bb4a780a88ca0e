package reach.client;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// When a client's open calls to each gateway began. While queues grow, that tells how long a call
/// will wait, which the calls that have been answered cannot. Thread-safe. See
/// journal/bugs/copies-of-a-crowd-are-refused.md.
final class Crowds {
  private record Line(URI gateway, String endpoint) {}

  /// Ascending, and none is empty.
  private final Map<Line, List<Long>> startsNanos = new HashMap<>();

  synchronized void began(URI gateway, String endpoint, long startNanos) {
    List<Long> starts =
        startsNanos.computeIfAbsent(new Line(gateway, endpoint), unused -> new ArrayList<>());
    int found = Collections.binarySearch(starts, startNanos);
    starts.add(found < 0 ? -found - 1 : found, startNanos);
  }

  synchronized void ended(URI gateway, String endpoint, long startNanos) {
    startsNanos.computeIfPresent(
        new Line(gateway, endpoint),
        (unused, starts) -> {
          starts.remove(Long.valueOf(startNanos));
          return starts.isEmpty() ? null : starts;
        });
  }

  /// Whether a gateway holds a crowd of calls, half of which have waited nearly as long as one that
  /// began at this time. A copy of that one would only lengthen its queue.
  synchronized boolean waitsAsLong(URI gateway, String endpoint, long startNanos, long nowNanos) {
    List<Long> starts = startsNanos.getOrDefault(new Line(gateway, endpoint), List.of());
    return starts.size() >= Gateways.CROWD
        && Gateways.PATIENCE_FACTOR * (nowNanos - starts.get(starts.size() / 2))
            >= nowNanos - startNanos;
  }
}
