package reach.solver;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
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
/// cannot hold up light ones. One that a long line would keep past its deadline is refused early.
final class Slots {
  private static final int QUERIES_PER_SLOT = 4;
  private static final int MIN_LIGHT = 4;
  private static final int MAX_LIGHT = 18;
  private static final int HEAVY = 2;

  /// A shorter line is never cut, since its pace says little.
  private static final int LONG_LINE = 32;

  /// A place in line.
  private record Turn(long dueNanos, long arrival, Deadline deadline, Semaphore called) {}

  private final NavigableSet<Turn> waiting =
      new TreeSet<>(Comparator.comparingLong(Turn::dueNanos).thenComparingLong(Turn::arrival));
  private final Semaphore heavy = new Semaphore(HEAVY, true);

  /// The latest times between two queries' ends while others waited.
  private final long[] gapNanos = new long[LONG_LINE];

  private long gaps;
  private long lastEndNanos;
  private long arrivals;
  private final Set<Turn> working = new HashSet<>();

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
    Turn turn = join(headStart, deadline);
    Slot slot = new Slot(deadline);
    slot.release = () -> leave(turn);
    slot.await(turn.called);
    if (!isWorking(turn)) {
      throw new Refusal(
          Reason.OVERLOADED, "too many queries are waiting for this one to end in time");
    }
    return slot;
  }

  private synchronized Turn join(Duration headStart, Deadline deadline) {
    long now = deadline.clock().nanos();
    if (waiting.isEmpty()) {
      lastEndNanos = now;
    }
    Turn turn = new Turn(now - headStart.toNanos(), arrivals++, deadline, new Semaphore(0));
    waiting.add(turn);
    admit();
    return turn;
  }

  private synchronized boolean isWorking(Turn turn) {
    return working.contains(turn);
  }

  private synchronized void leave(Turn turn) {
    waiting.remove(turn);
    if (working.remove(turn) && !waiting.isEmpty()) {
      long now = turn.deadline.clock().nanos();
      gapNanos[(int) (gaps++ % gapNanos.length)] = now - lastEndNanos;
      lastEndNanos = now;
      turnAwayTheHopeless();
    }
    admit();
  }

  /// Otherwise every query in a long line would start just before its deadline, and none would end.
  /// The pace is twice the median gap, which leaves slack and ignores a stall.
  private void turnAwayTheHopeless() {
    if (waiting.size() < LONG_LINE) {
      return;
    }
    long[] sorted = gapNanos.clone();
    Arrays.sort(sorted);
    long pace = 2 * sorted[sorted.length / 2];
    int ahead = working.size();
    for (Iterator<Turn> line = waiting.iterator(); line.hasNext(); ) {
      Turn turn = line.next();
      if (turn.deadline.remaining().toNanos() < pace * ahead) {
        line.remove();
        turn.called.release();
      } else {
        ahead++;
      }
    }
  }

  private void admit() {
    int present = working.size() + waiting.size();
    int limit = Math.clamp(Math.ceilDiv(present, QUERIES_PER_SLOT), MIN_LIGHT, MAX_LIGHT);
    while (working.size() < limit && !waiting.isEmpty()) {
      Turn turn = waiting.removeFirst();
      working.add(turn);
      turn.called.release();
    }
  }
}
