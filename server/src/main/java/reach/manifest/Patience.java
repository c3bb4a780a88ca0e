package reach.manifest;

import java.time.Duration;

/// A gateway's word to the catalog's leader on how long a new snapshot may be kept from the
/// replicas, at little cost to its queries. It is sent from the third
/// [level][reach.wire.FormatLevel] on, and has no reply.
public record Patience(long millis) {
  public static final String METHOD = "manifest.patience";

  /// How long the leader goes by one.
  public static final Duration HOLDS = Duration.ofSeconds(2);
}
