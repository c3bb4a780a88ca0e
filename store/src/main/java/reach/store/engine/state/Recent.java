package reach.store.engine.state;

import java.util.ArrayList;
import java.util.List;

/// The newest snapshots' changes, one delta for each that changed a pair. Nearly every read and
/// step is a few snapshots behind, and these spare it the change log.
///
/// @param after every later snapshot is covered
/// @param records those of all the deltas
public record Recent(long after, List<Delta> deltas, long records) {
  private static final int MOST_DELTAS = 512;

  /// They hold at most one record for this many of a full memtable. The newest may be larger,
  /// unless it is huge, since its step is about to be read.
  private static final int MEMTABLE_SHARE = 2;

  /// Covers no snapshot so far.
  public static Recent since(long snapshot) {
    return new Recent(snapshot, List.of(), 0);
  }

  Recent with(Delta newest, Limits limits) {
    if (newest.records() == 0) {
      return this;
    }
    List<Delta> all = new ArrayList<>(deltas.size() + 1);
    all.addAll(deltas);
    all.add(newest);
    long room = limits.memtableRecords() / MEMTABLE_SHARE;
    long kept = records + newest.records();
    int first = 0;
    int droppable = limits.isHuge(newest.records()) ? all.size() : deltas.size();
    while ((kept > room && first < droppable) || all.size() - first > MOST_DELTAS) {
      kept -= all.get(first++).records();
    }
    long dropped = first == 0 ? after : all.get(first - 1).last();
    all.subList(0, first).clear();
    return new Recent(dropped, all, kept);
  }

  /// The deltas in `(from, through]`.
  public List<Delta> between(long from, long through) {
    int first = countThrough(from);
    return deltas.subList(first, Math.max(first, countThrough(through)));
  }

  private int countThrough(long snapshot) {
    int low = 0;
    for (int high = deltas.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (deltas.get(middle).last() <= snapshot) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
