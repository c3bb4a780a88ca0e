package reach.names;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.Catalog;
import reach.rpc.Refusals;
import reach.runtime.Timing;

/// The one thread that replays the name log into a table. It never skips an entry: one that cannot
/// be read is tried again, and those who wait for it are told why.
final class Follower {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
  private static final Duration LAG_PAUSE = Duration.ofMillis(1);

  private final Catalog catalog;
  private final NameTable table;
  private final Thread thread;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition advanced = lock.newCondition();
  private volatile long applied;
  private volatile long wanted;
  private volatile String trouble = "";
  private volatile boolean stopped;

  Follower(Catalog catalog, NameTable table, long expectedNames) {
    this.catalog = catalog;
    this.table = table;
    thread = Thread.ofPlatform().name("name-log").daemon().unstarted(() -> run(expectedNames));
  }

  void start() {
    thread.start();
  }

  /// Waits until the table holds the first `length` entries.
  void await(long length, Deadline deadline) throws InterruptedException {
    if (applied >= length) {
      return;
    }
    lock.lock();
    try {
      wanted = Math.max(wanted, length);
      LockSupport.unpark(thread);
      while (applied < length) {
        if (stopped) {
          throw new Refusal(Reason.UNAVAILABLE, "the gateway is stopping");
        }
        deadline.check("segment names" + trouble);
        advanced.await(
            deadline.atMost(Catalog.NAMES_HOLD).remaining().toNanos(), TimeUnit.NANOSECONDS);
      }
    } finally {
      lock.unlock();
    }
  }

  void stop() throws InterruptedException {
    stopped = true;
    thread.interrupt();
    thread.join();
  }

  private void run(long expectedNames) {
    table.expect(expectedNames);
    while (!stopped) {
      try {
        // The pause counts from the start of the read, so a long poll is followed by the next at
        // once.
        Deadline nextRead = Deadline.after(Catalog.NAMES_HOLD);
        boolean found = replay();
        trouble = "";
        sort();
        if (!found) {
          LockSupport.parkNanos((wanted > applied ? LAG_PAUSE : nextRead.remaining()).toNanos());
        }
      } catch (RuntimeException e) {
        if (trouble.isEmpty() && !stopped) {
          LOG.warn("cannot replay entry {} of the name log: {}", applied, e.toString());
        }
        trouble = ": " + e.getMessage();
        LockSupport.parkNanos(Timing.RETRY_PERIOD.toNanos());
      }
    }
  }

  private boolean replay() {
    List<byte[]> entries = read(applied);
    boolean found = !entries.isEmpty();
    while (!entries.isEmpty() && !stopped) {
      // While more are awaited, the next entries travel as these are added.
      long end = applied + entries.size();
      CompletableFuture<List<byte[]>> next =
          end < wanted
              ? CompletableFuture.supplyAsync(() -> read(end), Thread::startVirtualThread)
              : CompletableFuture.completedFuture(List.of());
      for (byte[] entry : entries) {
        table.addAll(NameEntry.decode(entry));
        advance(applied + 1);
      }
      entries = Refusals.await(next);
    }
    return found;
  }

  private List<byte[]> read(long from) {
    return catalog.readNames(from, Deadline.after(Timing.LONG_TIMEOUT));
  }

  /// Sorting only speeds up prefix searches, so it takes the time in which nobody waits.
  private void sort() {
    Deadline end = Deadline.after(Timing.CHECK_PERIOD);
    while (wanted <= applied && !stopped && !end.passed() && (table.keepOrder() || table.sortChunk())) {}
  }

  private void advance(long length) {
    lock.lock();
    try {
      applied = length;
      advanced.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
