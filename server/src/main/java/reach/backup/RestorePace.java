package reach.backup;

import java.util.concurrent.CompletableFuture;
import reach.manifest.Bulletin;
import reach.manifest.client.ManifestClient;
import reach.runtime.Scheduler;
import reach.runtime.Timing;

/// Keeps what one node loads between two of the leader's bulletins small beside the smallest shard
/// node's room. Only a bulletin can stop a restore, and that node must take all that was sent until
/// then, however large the senders' heaps are. For one thread.
final class RestorePace {
  /// A node keeps about three senders' households, and is counted about two bulletins late.
  private static final int ROOM_TO_ROUND = 32;

  /// A slice takes at least a fingerprint for each of its households.
  private static final int BYTES_A_HOUSEHOLD = 12;

  private final ManifestClient manifest;
  private final Scheduler scheduler;
  private CompletableFuture<?> roundEnds = CompletableFuture.completedFuture(null);
  private long sent;

  RestorePace(ManifestClient manifest, Scheduler scheduler) {
    this.manifest = manifest;
    this.scheduler = scheduler;
  }

  /// How many households a round may bring, and so how many pairs a batch may have.
  int mostInARound() {
    long room = manifest.room().map(Bulletin.Room::smallestLimit).orElse(Long.MAX_VALUE);
    return Math.clamp(room / ROOM_TO_ROUND, 1, Integer.MAX_VALUE);
  }

  /// Returns when a batch may be sent. A node that hears no bulletins goes on slowly.
  void awaitTurn(long bytes) {
    long households = bytes / BYTES_A_HOUSEHOLD;
    if (roundEnds.isDone() || (sent > 0 && sent + households > mostInARound())) {
      boolean _ = scheduler.await(roundEnds, Timing.MAX_HEARTBEAT_GAP);
      roundEnds = manifest.nextBulletin();
      sent = 0;
    }
    sent += households;
  }
}
