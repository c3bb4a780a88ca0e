package reach.gateway;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongUnaryOperator;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

/// Admits one kind of request, up to a count and a share of the heap. Each kind has its own lane,
/// so none can starve another.
///
/// - A request that does not fit waits briefly, in order of arrival, and is then refused. Those
///   that have begun and need more go first.
/// - The oldest request may overdraw the budget. So one always finishes, however large it is, and
///   the lane holds at most its budget plus one request.
/// - While anyone waits, clients that keep their own requests waiting are evicted.
final class Lane {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration RECHECK = Duration.ofMillis(100);
  private static final long SLOWEST_BYTES_PER_SECOND = 256 << 10;
  private static final long TOLERATED_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final String name;
  private final int maxRequests;
  private final int maxWaiting;
  private final long budgetBytes;
  private final LongUnaryOperator expectedBytes;
  private final ReentrantLock lock = new ReentrantLock();
  private final SequencedSet<Ticket> admitted = new LinkedHashSet<>();
  private final SequencedSet<Ticket> waiting = new LinkedHashSet<>();
  private int waitingToGrow;
  private volatile long heldBytes;
  private volatile int requests;

  /// @param expectedBytes guesses a request's memory from its body's length, which is -1 if unknown
  Lane(
      String name,
      int maxRequests,
      int maxWaiting,
      long budgetBytes,
      LongUnaryOperator expectedBytes) {
    this.expectedBytes = expectedBytes;
    this.name = name;
    this.maxRequests = maxRequests;
    this.maxWaiting = maxWaiting;
    this.budgetBytes = budgetBytes;
  }

  /// @param evict ends a wait for the client, without blocking
  /// @param whileWaiting may refuse, to end a wait early
  Ticket enter(long contentLength, Runnable evict, Runnable whileWaiting) {
    var ticket = new Ticket(evict, whileWaiting);
    lock.lock();
    try {
      take(ticket, expectedBytes.applyAsLong(contentLength));
      admitted.add(ticket);
      requests = admitted.size();
      return ticket;
    } finally {
      lock.unlock();
    }
  }

  String name() {
    return name;
  }

  long heldBytes() {
    return heldBytes;
  }

  int requests() {
    return requests;
  }

  /// How many more requests it could admit, memory aside.
  int room() {
    return maxRequests - requests;
  }

  int waiting() {
    lock.lock();
    try {
      return waiting.size();
    } finally {
      lock.unlock();
    }
  }

  /// The most threads that can be in the lane or waiting for it.
  int maxThreads() {
    return maxRequests + maxWaiting;
  }

  private void take(Ticket ticket, long bytes) {
    boolean newcomer = !admitted.contains(ticket);
    if (newcomer) {
      waiting.add(ticket);
    } else {
      waitingToGrow++;
    }
    try {
      Deadline deadline = Deadline.after(PATIENCE);
      while (!(newcomer ? mayEnter(ticket, bytes) : mayGrow(ticket, bytes))) {
        boolean next = !newcomer || waiting.getFirst().equals(ticket);
        if (next) {
          admitted.forEach(Ticket::evictIfSlow);
        }
        if (deadline.passed() || (newcomer && waiting.size() > maxWaiting)) {
          throw new Refusal(Reason.OVERLOADED, "this gateway has no room for more " + name);
        }
        awaitTurn(ticket, next ? deadline.atMost(RECHECK) : deadline);
      }
      hold(ticket, bytes);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Refusal(Reason.UNAVAILABLE, "the gateway is stopping");
    } finally {
      if (!waiting.remove(ticket)) {
        waitingToGrow--;
      }
      wakeNext();
    }
  }

  /// Gives up the lock meanwhile. On a busy node, hundreds of waiters that each took it now and
  /// then would keep everyone else from it for seconds.
  private void awaitTurn(Ticket ticket, Deadline until) throws InterruptedException {
    ticket.turn.drainPermits();
    lock.unlock();
    try {
      do {
        ticket.whileWaiting.run();
      } while (!ticket.turn.tryAcquire(
              until.atMost(RECHECK).remaining().toNanos(), TimeUnit.NANOSECONDS)
          && !until.passed());
    } finally {
      lock.lock();
    }
  }

  private boolean mayEnter(Ticket ticket, long bytes) {
    return waiting.getFirst().equals(ticket)
        && waitingToGrow == 0
        && admitted.size() < maxRequests
        && (admitted.isEmpty() || heldBytes + bytes <= budgetBytes);
  }

  private boolean mayGrow(Ticket ticket, long bytes) {
    return admitted.getFirst().equals(ticket) || heldBytes - ticket.bytes + bytes <= budgetBytes;
  }

  private void hold(Ticket ticket, long bytes) {
    heldBytes = heldBytes - ticket.bytes + bytes;
    ticket.bytes = bytes;
  }

  private void wakeNext() {
    if (!waiting.isEmpty()) {
      waiting.getFirst().turn.release();
    }
  }

  /// One request's place in the lane. Used by that request's thread.
  final class Ticket implements AutoCloseable {
    private final Semaphore turn = new Semaphore(0);
    private final Runnable evict;
    private final Runnable whileWaiting;
    private long bytes;
    private volatile boolean onClient;
    private volatile long onClientSince;
    private volatile long lagNanos;

    private Ticket(Runnable evict, Runnable whileWaiting) {
      this.whileWaiting = whileWaiting;
      this.evict = evict;
    }

    boolean holds(long total) {
      return total <= bytes;
    }

    /// Holds at least this much memory from now on, or refuses as `OVERLOADED`.
    void need(long total) {
      if (!holds(total)) {
        lock.lock();
        try {
          take(this, total);
        } finally {
          lock.unlock();
        }
      }
    }

    /// Gives back what is held beyond this much.
    void keep(long total) {
      lock.lock();
      try {
        hold(this, Math.min(total, bytes));
        wakeNext();
      } finally {
        lock.unlock();
      }
    }

    /// Marks the start of a read from the client, or a write to it.
    void startTransfer() {
      onClientSince = System.nanoTime();
      onClient = true;
    }

    /// Bytes pay off the time spent waiting for them, but earn no credit for later.
    void endTransfer(int moved) {
      onClient = false;
      long paid = TimeUnit.SECONDS.toNanos(moved) / SLOWEST_BYTES_PER_SECOND;
      lagNanos = Math.max(0, lagNanos + System.nanoTime() - onClientSince - paid);
    }

    private void evictIfSlow() {
      if (onClient && lagNanos + System.nanoTime() - onClientSince > TOLERATED_LAG_NANOS) {
        evict.run();
      }
    }

    @Override
    public void close() {
      lock.lock();
      try {
        admitted.remove(this);
        requests = admitted.size();
        keep(0);
      } finally {
        lock.unlock();
      }
    }
  }
}
