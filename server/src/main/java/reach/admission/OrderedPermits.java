package reach.admission;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Semaphore;

/// A semaphore for work that gives its permit back between steps. Brief work goes first, and long
/// work in order of arrival. If long work took turns, all of it would end late together, after its
/// senders had given up.
public final class OrderedPermits {
  private record Waiter(boolean isLong, long arrivalNanos, Semaphore turn) {}

  private final PriorityQueue<Waiter> waiting =
      new PriorityQueue<>(
          Comparator.comparing(Waiter::isLong).thenComparingLong(Waiter::arrivalNanos));
  private int free;

  public OrderedPermits(int permits) {
    free = permits;
  }

  public void acquire(boolean isLong, long arrivalNanos) {
    var turn = new Semaphore(0);
    synchronized (this) {
      if (free > 0) {
        free--;
        return;
      }
      waiting.add(new Waiter(isLong, arrivalNanos, turn));
    }
    turn.acquireUninterruptibly();
  }

  public synchronized void release() {
    Waiter next = waiting.poll();
    if (next == null) {
      free++;
    } else {
      next.turn.release();
    }
  }

  synchronized int waiting() {
    return waiting.size();
  }
}
