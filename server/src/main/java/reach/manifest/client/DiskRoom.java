package reach.manifest.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import reach.base.Clock;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.manifest.Bulletin;
import reach.runtime.Timing;

/// Holds back a commit, revert, removal or expiry that the shards' disks may have no room for. Its
/// changes are kept for pins, so even a deletion first takes room, and replicas that run out stop.
public final class DiskRoom {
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

  private final Clock clock;
  private final Deque<Taken> lately = new ArrayDeque<>();
  private long takenBytes;

  public DiskRoom(ManifestClient manifest) {
    this(manifest, Clock.SYSTEM);
  }

  public DiskRoom(ManifestClient manifest, Clock clock) {
    this.clock = clock;
    this.manifest = manifest;
  }

  /// Refuses a change of up to so many pairs, in so many segments, unless the disks [have][#has]
  /// room.
  public void require(long segments, long pairs) {
    if (pairs > mostPairs(segments, pairs)) {
      throw new Refusal(
          Reason.UNAVAILABLE,
          "this may need room for %s changes of pairs, and the shards' disks have room for %s changes, which are kept for the pin period. Change fewer segments, pairs or households at a time, wait for or shorten the pin period, or add disk or shard nodes."
              .formatted(Words.grouped(pairs), Words.grouped(mostPairs(segments, pairs))));
    }
    if (!has(segments, pairs)) {
      throw new Refusal(
          Reason.OVERLOADED, "earlier changes may need the rest of the shards' disks");
    }
  }

  /// Other methods take unknown room for ample. That is how it is just after a node, or the
  /// catalog's leader, has started.
  public boolean isKnown() {
    return manifest.room().map(Bulletin.Room::replicaBytes).isPresent();
  }

  /// Whether a change fits beside those that were [taken][#take] lately.
  public synchronized boolean has(long segments, long pairs) {
    while (!lately.isEmpty() && lately.element().reported.passed()) {
      takenBytes -= lately.remove().replicaBytes;
    }
    return replicaBytes(segments, pairs) <= Math.max(0, reportedBytes() - takenBytes);
  }

  /// Notes a change that has been saved, or is about to be.
  public synchronized void take(long segments, long pairs) {
    lately.add(new Taken(replicaBytes(segments, pairs), Deadline.after(clock, UNREPORTED)));
    takenBytes += lately.getLast().replicaBytes;
  }

  /// Requires room, and takes it from the start of a change until that is reported. A refused
  /// change gives it back, unless it ran out of time and so may have been saved.
  public <T> T reserve(long segments, long pairs, Deadline deadline, Supplier<T> change) {
    Taken taken;
    synchronized (this) {
      require(segments, pairs);
      take(segments, pairs);
      taken = lately.getLast();
    }
    try {
      T saved = change.get();
      take(segments, pairs);
      return saved;
    } catch (Refusal refusal) {
      if (refusal.inDoubt() && deadline.remaining().compareTo(Timing.QUICK_TIMEOUT) < 0) {
        take(segments, pairs);
      }
      throw refusal;
    } finally {
      giveBack(taken);
    }
  }

  private synchronized void giveBack(Taken taken) {
    if (lately.removeLastOccurrence(taken)) {
      takenBytes -= taken.replicaBytes;
    }
  }

  /// How long to rest after each of a series of such changes, so that those which are not yet
  /// reported take half the room at most.
  public Duration paceOf(long segments, long pairs) {
    double share = 2.0 * replicaBytes(segments, pairs) / Math.max(1, reportedBytes());
    return Duration.ofMillis((long) (UNREPORTED.toMillis() * Math.min(1, share)));
  }

  /// How many changes the disks had room for at their last report, in any segments.
  public long mostPairs() {
    return (long) ((double) reportedBytes() / BYTES_A_CHANGE * groups());
  }

  /// The same in segments as dense as these.
  public long mostPairs(long segments, long pairs) {
    return (long) (reportedBytes() / bytesAChange(segments, pairs) * groups());
  }

  private int groups() {
    return manifest.layout().sets().coarsest().groups();
  }

  private long reportedBytes() {
    return Math.max(0, manifest.room().map(Bulletin.Room::replicaBytes).orElse(Long.MAX_VALUE));
  }

  private long replicaBytes(long segments, long pairs) {
    return (long) Math.ceil(pairs * bytesAChange(segments, pairs) / groups());
  }

  /// Each halving of the segments' share of the households takes a bit more in all three places.
  /// Segments of unequal sizes take less than their mean does.
  private double bytesAChange(long segments, long pairs) {
    long households = groups() * manifest.room().map(Bulletin.Room::largestGroup).orElse(0L);
    if (households == 0) {
      return BYTES_A_CHANGE;
    }
    double gap = Math.max(1, (double) households * segments / Math.max(1, pairs));
    double dense = DENSE_BYTES_A_CHANGE + (segments > 1 ? SEGMENT_BYTES : 0);
    return Math.min(BYTES_A_CHANGE, dense + 3 * Math.log(gap) / Math.log(2) / Byte.SIZE);
  }
}
