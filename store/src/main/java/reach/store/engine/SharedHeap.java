package reach.store.engine;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
  private static final Set<Tables> OPEN = ConcurrentHashMap.newKeySet();

  private SharedHeap() {}

  static void add(Tables tables) {
    OPEN.add(tables);
  }

  static void remove(Tables tables) {
    OPEN.remove(tables);
  }

  /// About what the open stores' households take.
  public static long householdBytes() {
    long households = 0;
    for (Tables tables : OPEN) {
      households += tables.households().numbers();
    }
    return households * HOUSEHOLD_BYTES;
  }

  static Limits limitsOfAStore() {
    long step = HEAP_BYTES / STEPS;
    long taken = Math.min(STEPS - 1, householdBytes() / step) * step;
    return Limits.of(HEAP_BYTES - taken, OPEN.size());
  }
}
