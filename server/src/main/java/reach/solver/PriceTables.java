package reach.solver;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.plan.PriceTable;

/// The tables of prices that a gateway holds, by the snapshot of their details: the newest, the
/// older one that was asked for last, and any that a query is using. Thread-safe.
final class PriceTables {
  private static final class Entry {
    /// Held while the table is fetched, so that the queries that need it fetch it once.
    final ReentrantLock fetching = new ReentrantLock();

    volatile @Nullable PriceTable table;
    int users;
  }

  private final NavigableMap<Long, Entry> entries = new TreeMap<>();
  private final AtomicLong heldBytes;
  private long lastOlder = -1;

  /// @param heldBytes has the tables' memory added for as long as they are held
  PriceTables(AtomicLong heldBytes) {
    this.heldBytes = heldBytes;
  }

  synchronized boolean has(long version) {
    Entry entry = entries.get(version);
    return entry != null && entry.table != null;
  }

  synchronized Lease lease(long version) {
    Entry entry = entries.computeIfAbsent(version, _ -> new Entry());
    entry.users++;
    lastOlder = version < entries.lastKey() ? version : lastOlder;
    dropUnwanted();
    return new Lease(entry);
  }

  /// Lets go of every table as soon as no query uses it.
  synchronized void clear() {
    lastOlder = -1;
    lease(Long.MAX_VALUE).close();
  }

  private void dropUnwanted() {
    for (var each = entries.headMap(entries.lastKey()).entrySet().iterator(); each.hasNext(); ) {
      var older = each.next();
      if (older.getValue().users == 0 && older.getKey() != lastOlder) {
        PriceTable table = older.getValue().table;
        heldBytes.addAndGet(table == null ? 0 : -table.bytes());
        each.remove();
      }
    }
  }

  /// One query's use of a table.
  final class Lease implements AutoCloseable {
    private final Entry entry;

    private Lease(Entry entry) {
      this.entry = entry;
    }

    /// The table, which is fetched unless another query has done that or is doing it.
    PriceTable get(Deadline deadline, Supplier<PriceTable> fetch) {
      awaitTurn(deadline);
      try {
        PriceTable table = entry.table;
        if (table == null) {
          table = fetch.get();
          heldBytes.addAndGet(table.bytes());
          entry.table = table;
        }
        return table;
      } finally {
        entry.fetching.unlock();
      }
    }

    private void awaitTurn(Deadline deadline) {
      try {
        while (!entry.fetching.tryLock(deadline.nextCheck().toNanos(), TimeUnit.NANOSECONDS)) {
          deadline.check("the segments' prices");
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new Refusal(Reason.UNAVAILABLE, "the query was given up");
      }
    }

    @Override
    public void close() {
      synchronized (PriceTables.this) {
        entry.users--;
        dropUnwanted();
      }
    }
  }
}
