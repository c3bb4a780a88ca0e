package reach.client;

import java.net.URI;
import java.util.HashMap;
import java.util.Map;

/// A client's large calls at each gateway. A copy of one costs a gateway much even if it is never
/// answered, so copies of a backlog can keep gateways from catching up. Thread-safe.
final class Uploads {
  private final Map<URI, Integer> open = new HashMap<>();
  private final Map<URI, Long> takenAtNanos = new HashMap<>();

  synchronized void began(URI gateway) {
    open.merge(gateway, 1, Integer::sum);
  }

  synchronized void ended(URI gateway) {
    open.merge(gateway, -1, Integer::sum);
  }

  synchronized void taken(URI gateway, long nowNanos) {
    takenAtNanos.put(gateway, nowNanos);
  }

  /// Whether a gateway holds some and has taken none since a time, so that it is no better than the
  /// one that was asked then.
  synchronized boolean isBackedUp(URI gateway, long sinceNanos) {
    return open.getOrDefault(gateway, 0) > 0
        && takenAtNanos.getOrDefault(gateway, sinceNanos) - sinceNanos <= 0;
  }
}
