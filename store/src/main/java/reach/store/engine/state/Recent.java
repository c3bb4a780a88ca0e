package reach.store.engine.state;

import java.util.Arrays;
import java.util.List;

/// The newest snapshots' changes, one delta for each that changed a pair. Nearly every read and
/// step is a few snapshots behind, and these spare it the change log. Only their memory bounds
/// them, so they cover about the same time whether snapshots are few and large or many and small.
///
/// It is immutable. Successive ones share an array, of which each sees a stretch.
public final class Recent {
  /// They take the heap of one record for this many of a full memtable. The newest may be larger,
  /// unless it is huge, since its step is about to be read.
  private static final int MEMTABLE_SHARE = 2;

  /// What a delta takes besides its records, in records.
  private static final int DELTA_OVERHEAD = 16;

  /// The array is copied once the deltas that it holds in vain pass one part in this many.
  private static final int WASTE_SHARE = 16;

  private final long after;
  private final Delta[] shared;
  private final int from;
  private final int to;
  private final long weight;

  /// The weight of the deltas before [#from].
  private final long waste;

  private Recent(long after, Delta[] shared, int from, int to, long weight, long waste) {
    this.after = after;
    this.shared = shared;
    this.from = from;
    this.to = to;
    this.weight = weight;
    this.waste = waste;
  }

  /// Covers no snapshot so far.
  public static Recent since(long snapshot) {
    return new Recent(snapshot, new Delta[0], 0, 0, 0, 0);
  }

  /// Every later snapshot is covered.
  public long after() {
    return after;
  }

  /// Those of all the deltas.
  public long records() {
    return weight - (long) DELTA_OVERHEAD * (to - from);
  }

  /// Only for the thread that applies.
  Recent with(Delta newest, Limits limits) {
    if (newest.records() == 0) {
      return this;
    }
    if (limits.isHuge(newest.records())) {
      return since(newest.last());
    }
    long room = limits.memtableRecords() / MEMTABLE_SHARE;
    long kept = weight + weightOf(newest);
    int first = from;
    while (kept > room && first < to) {
      kept -= weightOf(shared[first++]);
    }
    long dropped = first == from ? after : shared[first - 1].last();
    long wasted = waste + weight + weightOf(newest) - kept;
    if (to < shared.length && shared[to] == null && wasted <= room / WASTE_SHARE) {
      shared[to] = newest;
      return new Recent(dropped, shared, first, to + 1, kept, wasted);
    }
    int count = to - first;
    var copy = new Delta[count + count / WASTE_SHARE + 1];
    System.arraycopy(shared, first, copy, 0, count);
    copy[count] = newest;
    return new Recent(dropped, copy, 0, count + 1, kept, 0);
  }

  private static long weightOf(Delta delta) {
    return DELTA_OVERHEAD + delta.records();
  }

  /// The deltas in `(earlier, through]`.
  public List<Delta> between(long earlier, long through) {
    int first = indexAfter(earlier);
    return Arrays.asList(shared).subList(first, Math.max(first, indexAfter(through)));
  }

  private int indexAfter(long snapshot) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (shared[middle].last() <= snapshot) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
