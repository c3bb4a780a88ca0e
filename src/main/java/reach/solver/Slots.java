package reach.solver;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.solver.Floods.Allowance;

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

  /// A place in line. It is called to work, or to be turned away.
  private static final class Turn {
    final long dueNanos;
    final long arrival;
    final Allowance allowance;
    final Semaphore called = new Semaphore(0);
    volatile boolean atWork;

    Turn(long dueNanos, long arrival, Allowance allowance) {
      this.dueNanos = dueNanos;
      this.arrival = arrival;
      this.allowance = allowance;
    }
  }

  private final NavigableSet<Turn> waiting =
      new TreeSet<>(
          Comparator.<Turn>comparingLong(turn -> turn.dueNanos)
              .thenComparingLong(turn -> turn.arrival));
  private final Semaphore heavy = new Semaphore(HEAVY, true);

  /// The latest times between two queries' ends while others waited.
  private final long[] gapNanos = new long[LONG_LINE];

  private long gaps;
  private long lastEndNanos;
  private long arrivals;
  private int working;

  /// One query's slot. For one thread.
  final class Slot implements AutoCloseable {
    private final Allowance allowance;
    private Runnable release = () -> {};
    private boolean isHeavy;

    private Slot(Allowance allowance) {
      this.allowance = allowance;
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
        allowance.await(until -> acquired(turn, until));
      } catch (Refusal refusal) {
        close();
        throw refusal;
      }
    }

    @Override
    public void close() {
      release.run();
      release = () -> {};
    }
  }

  /// Waits for a slot, as if it had arrived `headStart` earlier.
  Slot take(Duration headStart, Allowance allowance) {
    Turn turn = join(headStart, allowance);
    Slot slot = new Slot(allowance);
    slot.release = () -> leave(turn);
    slot.await(turn.called);
    if (!turn.atWork) {
      throw new Refusal(
          Reason.OVERLOADED, "too many queries are waiting for this one to end in time");
    }
    return slot;
  }

  private static Semaphore acquired(Semaphore turn, Deadline until) {
    try {
      if (turn.tryAcquire(until.remaining().toNanos(), TimeUnit.NANOSECONDS)) {
        return turn;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw new Refusal(Reason.UNAVAILABLE, "timed out waiting behind other queries");
  }

  private synchronized Turn join(Duration headStart, Allowance allowance) {
    long now = allowance.deadline().clock().nanos();
    if (waiting.isEmpty()) {
      lastEndNanos = now;
    }
    Turn turn = new Turn(now - headStart.toNanos(), arrivals++, allowance);
    waiting.add(turn);
    admit();
    return turn;
  }

  private synchronized void leave(Turn turn) {
    if (turn.atWork) {
      working--;
      if (!waiting.isEmpty()) {
        long now = turn.allowance.deadline().clock().nanos();
        gapNanos[(int) (gaps++ % gapNanos.length)] = now - lastEndNanos;
        lastEndNanos = now;
        turnAwayTheHopeless();
      }
    } else {
      waiting.remove(turn);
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
    int ahead = 0;
    for (Iterator<Turn> line = waiting.iterator(); line.hasNext(); ) {
      Turn turn = line.next();
      if (turn.allowance.startBy().remaining().toNanos() < pace * ahead
          || turn.allowance.deadline().remaining().toNanos() < pace * (ahead + working)) {
        line.remove();
        turn.called.release();
      } else {
        ahead++;
      }
    }
  }

  private void admit() {
    int present = working + waiting.size();
    int limit = Math.clamp(Math.ceilDiv(present, QUERIES_PER_SLOT), MIN_LIGHT, MAX_LIGHT);
    while (working < limit && !waiting.isEmpty()) {
      Turn turn = waiting.removeFirst();
      working++;
      turn.atWork = true;
      turn.called.release();
    }
  }
}
