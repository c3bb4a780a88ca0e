package reach.store.engine.state;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import reach.io.NodeHeap;
import reach.store.table.Tables;

/// The heap of this process, which its open stores share. Their households take what they must, and
/// all that can be smaller is sized by the rest.
public final class SharedHeap {
  /// The tables take 23 to 33 bytes a household, by how lately they have grown.
  public static final int HOUSEHOLD_BYTES = 30;

  /// The rest changes in steps of one in this many of the heap, since a change may empty caches.
  private static final int STEPS = 16;

  private static final long HEAP_BYTES = NodeHeap.sharedBytes();

  /// The household numbers of each open store, as last counted.
  private static final Map<Tables, Long> OPEN = new ConcurrentHashMap<>();

  private static final AtomicLong HOUSEHOLDS = new AtomicLong();

  private SharedHeap() {}

  public static void add(Tables tables) {
    OPEN.put(tables, 0L);
    recount(tables);
  }

  public static void recount(Tables tables) {
    long numbers = tables.households().numbers();
    Long before = OPEN.replace(tables, numbers);
    HOUSEHOLDS.addAndGet(before == null ? 0 : numbers - before);
  }

  public static void remove(Tables tables) {
    Long before = OPEN.remove(tables);
    HOUSEHOLDS.addAndGet(before == null ? 0 : -before);
  }

  /// About what the open stores' households take.
  public static long householdBytes() {
    return HOUSEHOLDS.get() * HOUSEHOLD_BYTES;
  }

  static Limits limitsOfAStore() {
    long step = HEAP_BYTES / STEPS;
    long taken = Math.min(STEPS - 1, householdBytes() / step) * step;
    return Limits.of(HEAP_BYTES - taken, OPEN.size());
  }
}
