package reach.solver;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

/// Lets a few queries work at once, in order of arrival. Short queues at the shards keep the worst
/// wait near the mean. A query that turns out to need much memory moves to a narrower lane, where
/// it cannot hold up light ones.
final class Slots {
  private static final int HEAVY = 2;

  private final Semaphore light =
      new Semaphore(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 6, 12), true);
  private final Semaphore heavy = new Semaphore(HEAVY, true);

  /// One query's slot. For one thread.
  final class Slot implements AutoCloseable {
    private final Deadline deadline;
    private boolean isHeavy;
    private boolean held;

    private Slot(Deadline deadline) {
      this.deadline = deadline;
    }

    void becomeHeavy() {
      if (!isHeavy) {
        close();
        isHeavy = true;
        acquire();
      }
    }

    private void acquire() {
      try {
        held = lane().tryAcquire(deadline.remaining().toNanos(), TimeUnit.NANOSECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      if (!held) {
        throw new Refusal(Reason.UNAVAILABLE, "timed out waiting behind other queries");
      }
    }

    private Semaphore lane() {
      return isHeavy ? heavy : light;
    }

    @Override
    public void close() {
      if (held) {
        held = false;
        lane().release();
      }
    }
  }

  Slot take(Deadline deadline) {
    Slot slot = new Slot(deadline);
    slot.acquire();
    return slot;
  }
}
