package reach.store.engine.state;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import reach.io.NodeHeap;
import reach.store.table.Tables;

/// The heap of this process, which its open stores share. Their tables take what they must, and all
/// that can be smaller is sized by the rest.
public final class SharedHeap {
  /// The most that the tables take for a household.
  public static final int HOUSEHOLD_BYTES = 27;

  /// The rest changes in steps of one in this many of the heap, since a change may empty caches.
  private static final int STEPS = 16;

  private static final long HEAP_BYTES = NodeHeap.sharedBytes();

  /// The bytes of each open store's tables, as last counted.
  private static final Map<Tables, Long> OPEN = new ConcurrentHashMap<>();

  private static final AtomicLong TABLE_BYTES = new AtomicLong();

  private static volatile long gatewayBytes;

  private SharedHeap() {}

  /// Notes what a gateway in this process must have, however full the stores are.
  public static void noteGateway(long bytes) {
    gatewayBytes = bytes;
  }

  public static void add(Tables tables) {
    OPEN.put(tables, 0L);
    recount(tables);
  }

  public static void recount(Tables tables) {
    long bytes = tables.bytes();
    Long before = OPEN.replace(tables, bytes);
    TABLE_BYTES.addAndGet(before == null ? 0 : bytes - before);
  }

  public static void remove(Tables tables) {
    Long before = OPEN.remove(tables);
    TABLE_BYTES.addAndGet(before == null ? 0 : -before);
  }

  /// What the open stores' tables take.
  public static long tableBytes() {
    return TABLE_BYTES.get();
  }

  /// What memtables, filters, caches and queries take their shares of.
  public static long restBytes() {
    long step = HEAP_BYTES / STEPS;
    return HEAP_BYTES - Math.min(STEPS - 1, (tableBytes() + gatewayBytes) / step) * step;
  }

  static Limits limitsOfAStore() {
    return Limits.of(restBytes(), OPEN.size());
  }
}
