package reach.solver;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

/// Lets a share of the queries work at once, in order of arrival.
///
/// Few at work keep the shards' queues short, and so the worst wait near the mean. A share, rather
/// than a number, gives a busier gateway more of the shards' time, which evens out the waits at all
/// gateways. A query that turns out to need much memory moves to a narrow lane of its own, where it
/// cannot hold up light ones.
final class Slots {
  private static final int QUERIES_PER_SLOT = 4;
  private static final int MIN_LIGHT = 4;
  private static final int MAX_LIGHT = 18;
  private static final int HEAVY = 2;

  /// A place in line.
  private record Turn(long dueNanos, Semaphore called) {}

  private final Queue<Turn> waiting =
      new PriorityQueue<>((a, b) -> Long.signum(a.dueNanos - b.dueNanos));
  private final Semaphore heavy = new Semaphore(HEAVY, true);
  private int working;

  /// One query's slot. For one thread.
  final class Slot implements AutoCloseable {
    private final Deadline deadline;
    private Runnable release = () -> {};
    private boolean isHeavy;

    private Slot(Deadline deadline) {
      this.deadline = deadline;
    }

    void becomeHeavy() {
      if (!isHeavy) {
        close();
        isHeavy = true;
        await(heavy);
        release = heavy::release;
      }
    }

    private void await(Semaphore turn) {
      try {
        if (turn.tryAcquire(deadline.remaining().toNanos(), TimeUnit.NANOSECONDS)) {
          return;
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      close();
      throw new Refusal(Reason.UNAVAILABLE, "timed out waiting behind other queries");
    }

    @Override
    public void close() {
      release.run();
      release = () -> {};
    }
  }

  /// Waits for a slot, as if it had arrived `headStart` earlier.
  Slot take(Duration headStart, Deadline deadline) {
    Turn turn = new Turn(System.nanoTime() - headStart.toNanos(), new Semaphore(0));
    Slot slot = new Slot(deadline);
    slot.release = () -> leave(turn);
    join(turn);
    slot.await(turn.called);
    return slot;
  }

  private synchronized void join(Turn turn) {
    waiting.add(turn);
    admit();
  }

  private synchronized void leave(Turn turn) {
    if (!waiting.remove(turn)) {
      working--;
    }
    admit();
  }

  private void admit() {
    int limit =
        Math.clamp(Math.ceilDiv(working + waiting.size(), QUERIES_PER_SLOT), MIN_LIGHT, MAX_LIGHT);
    for (; working < limit && !waiting.isEmpty(); working++) {
      waiting.remove().called.release();
    }
  }
}
