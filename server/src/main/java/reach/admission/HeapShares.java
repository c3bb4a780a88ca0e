package reach.admission;

import java.util.concurrent.atomic.AtomicLong;
import reach.plan.WorkLimit;
import reach.store.engine.state.SharedHeap;

/// How a gateway's heap is divided. An eighth is left for the collector and everything else.
public final class HeapShares {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /// The limit of [#REQUESTS] while nothing else comes out of it.
  private static final long MOST_REQUEST_BYTES = HEAP_BYTES / 16 * 10;

  private static final long LEAST_REQUEST_BYTES = HEAP_BYTES / 8;

  /// The most that one request's lists may take. It leaves room for looking them up.
  public static final long MOST_LIST_BYTES =
      Math.max(HEAP_BYTES / 8, MOST_REQUEST_BYTES - (80 << 20));

  /// What the tables of prices take. A gateway has none until a query needs one.
  public static final AtomicLong PRICE_BYTES = new AtomicLong();

  /// All requests, their answers and the work on them. With the default heap it holds the longest
  /// plan together with the most that a plan may work with. The tables of a shard role on the same
  /// node come out of it, and so do the prices, and present sizes past their share.
  public static final MemoryPool REQUESTS =
      new MemoryPool(HeapShares::requestBytes, WorkLimit.MAX_BYTES);

  /// The segments' sizes at pinned snapshots. As much again is left for the present sizes, which
  /// take 4 bytes for each segment.
  public static final long PINNED_SIZES_BYTES = HEAP_BYTES / 8;

  private static final AtomicLong EXCESS_OF_SIZES = new AtomicLong();

  private HeapShares() {}

  /// Notes what the present sizes take. Three of their pages fill a region of the collector.
  public static void noteSizes(long bytes) {
    long taken = bytes / 3 * 4;
    EXCESS_OF_SIZES.set(Math.max(0, taken - PINNED_SIZES_BYTES));
    SharedHeap.noteGateway(taken + LEAST_REQUEST_BYTES);
  }

  static long requestBytes() {
    long left = MOST_REQUEST_BYTES - SharedHeap.tableBytes() - PRICE_BYTES.get();
    return Math.max(LEAST_REQUEST_BYTES, left - EXCESS_OF_SIZES.get());
  }
}
