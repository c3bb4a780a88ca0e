package reach.gateway.change;

import java.time.Duration;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.gateway.http.Backend;
import reach.manifest.Bulletin;
import reach.manifest.ChangeRequest;
import reach.manifest.client.DiskRoom;

/// Judges batches that remove pairs, and erasures, by the [DiskRoom]. They go on when adds have
/// stopped, and so could take the last of the disks.
public final class RemovalRoom {
  /// An erasure is not measured while there is room for this many pairs of each of its households.
  private static final long AMPLE_DEGREE = 100_000;

  /// An erasure of so few households, or of so few pairs, is never held back. The latter take 45 kB
  /// of the room that a replica keeps beyond what it reports.
  private static final int FEW_HOUSEHOLDS = 100;

  private static final long FEW_PAIRS_A_GROUP = 5_000;

  /// Shards that are away must not hold an erasure up.
  private static final Duration MEASURING_TIME = Duration.ofSeconds(2);

  private final Backend backend;

  private final DiskRoom room;

  public RemovalRoom(Backend backend, DiskRoom room) {
    this.backend = backend;

    this.room = room;
  }

  public <T> T admitBatch(ChangeRequest request, int rows, Deadline deadline, Supplier<T> save) {
    return request.kinds() != null && request.kinds().contains(ChangeRequest.Kind.REMOVES)
        ? admit(request, rows, deadline, save)
        : save.get();
  }

  public <T> T admitErasure(
      ChangeRequest request, int households, Deadline deadline, Supplier<T> save) {
    if (households <= FEW_HOUSEHOLDS || households * AMPLE_DEGREE <= room.mostPairs()) {
      return save.get();
    }
    long pairs = likelyPairsOf(households, deadline.atMost(MEASURING_TIME));
    return pairs <= backend.largestGroups().groups() * FEW_PAIRS_A_GROUP
        ? save.get()
        : admit(request, pairs, deadline, save);
  }

  private long likelyPairsOf(int households, Deadline deadline) {
    long all =
        backend.largestGroups().groups()
            * backend.manifest().room().map(Bulletin.Room::largestGroup).orElse(0L);
    var segments = RoaringBitmap.bitmapOfRange(0, backend.dictionary().names().size());
    try {
      double share = (double) households / Math.max(households, all);
      return (long) (share * backend.queries().total(segments, deadline).pairs());
    } catch (Refusal _) {
      return 0;
    }
  }

  /// A request that is saved already needs no room. Each pair may be in a segment of its own.
  private <T> T admit(ChangeRequest request, long pairs, Deadline deadline, Supplier<T> save) {
    return room.has(pairs, pairs) || !isSaved(request, deadline)
        ? room.reserve(pairs, pairs, deadline, save)
        : save.get();
  }

  private boolean isSaved(ChangeRequest request, Deadline deadline) {
    return request.key() != null
        && backend.manifest().judge(request, deadline).verdicts().getFirst().firstSnapshot() > 0;
  }
}
