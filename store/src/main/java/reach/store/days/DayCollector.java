package reach.store.days;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import reach.store.record.Records;

/// Gathers the records of some [KeyRanges], from ascending stretches that may have others too.
public final class DayCollector {
  private final KeyRanges ranges;
  private final int most;
  private final LongArrayList keys = new LongArrayList();
  private final IntArrayList updates = new IntArrayList();

  /// The first range that a later stretch may have records of.
  private int range;

  /// @param most it takes no further record once it has more than this many
  public DayCollector(KeyRanges ranges, int most) {
    this.ranges = ranges;
    this.most = most;
  }

  /// It wants no key below this one, which is [Records#END] once it wants none.
  public long wanted() {
    return range < ranges.count() && keys.size() <= most ? ranges.startOf(range) : Records.END;
  }

  /// Takes what it wants of the first `count` records.
  public void offer(DayRecords stretch, int count) {
    for (int at = 0; at < count && wanted() != Records.END; ) {
      int start = Records.gallop(stretch.keys(), at, count, ranges.startOf(range));
      at = Records.gallop(stretch.keys(), start, count, ranges.endOf(range));
      int taken = Math.min(at - start, most + 1 - keys.size());
      if (taken > 0) {
        keys.addElements(keys.size(), stretch.keys(), start, taken);
        updates.addElements(updates.size(), stretch.updates(), start, taken);
      }
      range += at < count ? 1 : 0;
    }
  }

  public DayRecords records() {
    return new DayRecords(keys.toLongArray(), updates.toIntArray());
  }
}
