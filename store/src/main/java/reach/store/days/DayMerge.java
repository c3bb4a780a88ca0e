package reach.store.days;

import reach.store.record.Records;

/// Merges older and newer records, a stretch of each at a time.
final class DayMerge {
  private final DayRecords older;
  private final DayRecords newer;
  private final DayRecords out;

  /// The older records below this key are in a segment that a newer header has voided.
  private long voidBelow;

  DayMerge(DayRecords older, DayRecords newer, DayRecords out) {
    this.older = older;
    this.newer = newer;
    this.out = out;
  }

  /// Writes from `start`, and returns the end. Every key of a later call must be above these.
  int merge(int oldFrom, int oldTo, int newFrom, int newTo, int start) {
    long[] oldKeys = older.keys();
    int[] oldUpdates = older.updates();
    long[] keys = out.keys();
    int[] updates = out.updates();
    int next = Records.gallop(oldKeys, oldFrom, oldTo, voidBelow);
    int at = start;
    for (int i = newFrom; i < newTo; i++) {
      long key = newer.keys()[i];
      int update = newer.updates()[i];
      for (; next < oldTo && oldKeys[next] < key; next++, at++) {
        keys[at] = oldKeys[next];
        updates[at] = oldUpdates[next];
      }
      if (DayRecords.isHeader(key)) {
        voidBelow = key | ~Records.MAJOR;
        next = Records.gallop(oldKeys, next, oldTo, voidBelow);
      } else if (next < oldTo && oldKeys[next] == key) {
        update = DayRecords.then(oldUpdates[next++], update);
      }
      keys[at] = key;
      updates[at++] = update;
    }
    System.arraycopy(oldKeys, next, keys, at, oldTo - next);
    System.arraycopy(oldUpdates, next, updates, at, oldTo - next);
    return at + oldTo - next;
  }
}
