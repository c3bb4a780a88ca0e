package reach.gateway;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.manifest.Bulletin;
import reach.manifest.client.ManifestClient;

/// Refuses a commit, revert or deletion that the shards' disks may have no room for. Its changes
/// are kept for pins, so even a deletion first takes room, and replicas that run out stop.
final class DiskRoom {
  /// In the change log and in both orders of runs, for sparse data.
  private static final int BYTES_A_CHANGE = 9;

  /// By then a saved change has been flushed, and the leader's figure has it.
  private static final Duration UNREPORTED = Duration.ofSeconds(10);

  private record Taken(long pairs, Deadline reported) {}

  private final ManifestClient manifest;
  private final int groups;
  private final Deque<Taken> lately = new ArrayDeque<>();

  DiskRoom(ManifestClient manifest, int groups) {
    this.manifest = manifest;
    this.groups = groups;
  }

  /// For a change of up to so many pairs.
  synchronized void require(long pairs) {
    long bytes = manifest.room().map(Bulletin.Room::replicaBytes).orElse(Long.MAX_VALUE);
    long fitting = (long) ((double) Math.max(0, bytes) / BYTES_A_CHANGE * groups);
    if (pairs > fitting) {
      throw new Refusal(
          Reason.UNAVAILABLE,
          "this may change %s pairs, and the shards' disks have room for %s changes, which are kept for the pin period. Change fewer segments at a time, shorten the pin period, or add disk or shard nodes."
              .formatted(Words.grouped(pairs), Words.grouped(fitting)));
    }
    lately.removeIf(taken -> taken.reported.passed());
    if (pairs > Math.max(0, fitting - lately.stream().mapToLong(Taken::pairs).sum())) {
      throw new Refusal(
          Reason.OVERLOADED, "earlier changes may need the rest of the shards' disks");
    }
  }

  /// Notes a change that has been saved.
  synchronized void take(long pairs) {
    lately.add(new Taken(pairs, Deadline.after(UNREPORTED)));
  }
}
