package reach.gateway.change;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.http.Backend;
import reach.log.Saved;
import reach.manifest.client.DiskRoom;

/// Has a gateway's large commits and deletions take turns, each after the shards have applied the
/// last. They are a few bytes in the log, so no window holds them back, and a plan would otherwise
/// wait for all that came together.
public final class LargeChanges {
  /// A change is large from one part in this many of the limit. That is about 10 ms of applying.
  private static final int LIMIT_SHARE = 40;

  private final Backend backend;

  private final DiskRoom room;
  private final Semaphore turn = new Semaphore(1, true);

  public LargeChanges(Backend backend) {
    this.backend = backend;
    room = new DiskRoom(backend.manifest());
  }

  /// Saves a change in its turn. It refuses as `OVERLOADED` while a third of the time is left.
  public Saved inTurn(
      ChangeSize size, Idempotency idempotency, Deadline deadline, Supplier<Saved> save) {
    long fewestPairs = ChangeSize.maxPairs(size.sharding()) / LIMIT_SHARE;
    // One that was overtaken has had its turn, and other changes now wait for it.
    if (size.pairs() < fewestPairs || idempotency.wasOvertaken()) {
      return room.reserve(size.segments(), size.pairs(), deadline, save);
    }
    awaitTurn(deadline);
    try {
      // Sizes are read at the newest snapshot, and so only once every group has applied it.
      var _ = backend.queries().total(new RoaringBitmap(), deadline);
      return room.reserve(size.segments(), size.pairs(), deadline, save);
    } finally {
      turn.release();
    }
  }

  public DiskRoom room() {
    return room;
  }

  private void awaitTurn(Deadline deadline) {
    try {
      if (turn.tryAcquire(deadline.remaining().toNanos() / 3 * 2, NANOSECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new Refusal(Reason.OVERLOADED, "the shards have yet to apply earlier large changes");
  }
}
