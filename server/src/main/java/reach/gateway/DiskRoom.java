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

  /// The same for one segment that has every household.
  private static final int DENSE_BYTES_A_CHANGE = 4;

  /// What a household's row needs to tell several segments apart.
  private static final int SEGMENT_BYTES = 2;

  /// By then a saved change has been flushed, and the leader's figure has it.
  private static final Duration UNREPORTED = Duration.ofSeconds(10);

  private record Taken(long replicaBytes, Deadline reported) {}

  private final ManifestClient manifest;
  private final int groups;
  private final Deque<Taken> lately = new ArrayDeque<>();

  DiskRoom(ManifestClient manifest, int groups) {
    this.manifest = manifest;
    this.groups = groups;
  }

  synchronized void require(ChangeSize size) {
    long pairs = size.pairs();
    long bytes = manifest.room().map(Bulletin.Room::replicaBytes).orElse(Long.MAX_VALUE);
    long fitting = (long) (Math.max(0, bytes) / bytesAChange(size) * groups);
    if (pairs > fitting) {
      throw new Refusal(
          Reason.UNAVAILABLE,
          "this may change %s pairs, and the shards' disks have room for %s changes, which are kept for the pin period. Change fewer segments at a time, remove pairs in batches, shorten the pin period, or add disk or shard nodes."
              .formatted(Words.grouped(pairs), Words.grouped(fitting)));
    }
    lately.removeIf(taken -> taken.reported.passed());
    if (replicaBytes(size)
        > Math.max(0, bytes - lately.stream().mapToLong(Taken::replicaBytes).sum())) {
      throw new Refusal(
          Reason.OVERLOADED, "earlier changes may need the rest of the shards' disks");
    }
  }

  /// Notes a change that has been saved.
  synchronized void take(ChangeSize size) {
    lately.add(new Taken(replicaBytes(size), Deadline.after(UNREPORTED)));
  }

  private long replicaBytes(ChangeSize size) {
    return (long) (size.pairs() * bytesAChange(size) / groups);
  }

  /// Each halving of the segments' share of the households takes a bit more in all three places.
  /// Segments of unequal sizes take less than their mean does.
  private double bytesAChange(ChangeSize size) {
    long households = groups * manifest.room().map(Bulletin.Room::largestGroup).orElse(0L);
    if (households == 0) {
      return BYTES_A_CHANGE;
    }
    double gap = Math.max(1, (double) households * size.segments() / Math.max(1, size.pairs()));
    double dense = DENSE_BYTES_A_CHANGE + (size.segments() > 1 ? SEGMENT_BYTES : 0);
    return Math.min(BYTES_A_CHANGE, dense + 3 * Math.log(gap) / Math.log(2) / Byte.SIZE);
  }
}
