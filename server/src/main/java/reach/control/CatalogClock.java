package reach.control;

import java.time.Duration;
import java.util.ArrayDeque;
import reach.base.Deadline;
import reach.manifest.Command;
import reach.manifest.Progress;
import reach.manifest.client.ManifestClient;
import reach.runtime.Host;
import reach.runtime.Timing;

/// Advances the catalog's time by what this node's monotonic clock measured. A step is capped, so a
/// jump cannot expire a pin or end a block's commit window much too early.
final class CatalogClock {
  static final Duration RECENT = Duration.ofSeconds(3);

  private record Seen(long snapshot, long atNanos) {}

  private final Host host;
  private final ManifestClient manifest;
  private final ArrayDeque<Seen> seen = new ArrayDeque<>();
  private long seenMillis = -1;
  private long seenAtNanos;

  CatalogClock(Host host, ManifestClient manifest) {
    this.host = host;
    this.manifest = manifest;
  }

  /// Commits a tick, which is also a linearizable read.
  Progress tick(Deadline deadline) {
    long elapsed = (host.scheduler().clock().nanos() - seenAtNanos) / 1_000_000;
    long to = seenMillis + Math.min(elapsed, Timing.MAX_HEARTBEAT_GAP.toMillis());
    var tick = new Command.Tick(seenMillis, to, host.config().pinSeconds());
    Progress progress = manifest.submit(tick, deadline).progress();
    seenMillis = progress.timeMillis();
    seenAtNanos = host.scheduler().clock().nanos();
    seen.removeIf(old -> seenAtNanos - old.atNanos() >= ReplicaLag.LIMIT.toNanos());
    seen.add(new Seen(progress.snapshot(), seenAtNanos));
    return progress;
  }

  /// The oldest snapshot that a tick of the last few seconds saw.
  long recentSnapshot() {
    return seen.stream()
        .filter(each -> seenAtNanos - each.atNanos() < RECENT.toNanos())
        .findFirst()
        .orElseThrow()
        .snapshot();
  }

  /// The oldest that a tick saw within the lag that `/readyz` allows.
  long oldestUsableSnapshot() {
    return seen.element().snapshot();
  }
}
