package reach.log;

import java.time.Duration;
import reach.cluster.Role;
import reach.host.Host;
import reach.host.Peers;
import reach.host.Versioned;
import reach.manifest.ManifestClient;

/// A shard node's way into the log. It asks each group's home log node, or one of the next two.
public final class LogReader {
  static final String METHOD = "log.follow";

  private static final int RELAYS = 3;
  private static final Duration PATIENCE = Duration.ofMillis(300);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  record Request(int group, long after, long wanted) {}

  private final Host host;
  private final ManifestClient manifest;
  private final Bands bands;
  private final Peers relays;

  public LogReader(Host host, ManifestClient manifest) {
    this.host = host;
    this.manifest = manifest;
    bands = Bands.of(host.config());
    relays = Peers.forBulk(host);
  }

  /// A group's slices for the next snapshots after `after`: a few megabytes, or none.
  ///
  /// @param wanted a snapshot known to exist, which a relay that has not heard of it looks up
  public Slices read(int group, long after, long wanted) {
    var ring = manifest.layout().ringFrom(Role.LOG, bands.bandOf(group), bands.count());
    byte[] request = Versioned.write(new Request(group, after, wanted));
    return Slices.fromBytes(
        relays.askOne(
            manifest.silentLast(ring).stream().limit(RELAYS).toList(),
            new Peers.Call(METHOD, request, PATIENCE, host.scheduler().after(TIMEOUT))));
  }
}
