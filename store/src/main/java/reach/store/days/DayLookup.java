package reach.store.days;

import reach.change.Days;
import reach.store.record.Records;

/// Finds the days of ascending pairs, in records that have the effect of all that were ever written
/// for those pairs and their segments.
public final class DayLookup {
  private static final int UNCHANGED = DayRecords.raiseTo(Days.NONE);

  private final DayRecords records;
  private int at;
  private int segment = -1;
  private int header;
  private int own = UNCHANGED;

  public DayLookup(DayRecords records) {
    this.records = records;
  }

  /// The day of a pair that is in the store, by its [key][DayRecords#key]. It is [Days#NONE] if the
  /// pair came without one, and no header has dated it since.
  public int dayOf(long key) {
    int update = updateOf(key);
    return DayRecords.sets(update) ? DayRecords.dayOf(update) : Days.NONE;
  }

  /// In place of [#dayOf], the effect of all the pair's records and its header.
  public int updateOf(long key) {
    if (Records.major(key) != segment) {
      segment = Records.major(key);
      header = updateAt(DayRecords.header(segment));
    }
    own = updateAt(key);
    return DayRecords.then(header, own);
  }

  /// Of the pair that was looked up last, a day that was raised over none, and otherwise
  /// [Days#NONE]. A revert of release 0.7.0 left days so, until its merges and a sweep dropped
  /// them.
  public int exposedDay() {
    boolean exposed = !DayRecords.sets(own) && DayRecords.dayOf(header) == Days.NONE;
    return exposed ? DayRecords.dayOf(own) : Days.NONE;
  }

  private int updateAt(long key) {
    at = Records.gallop(records.keys(), at, records.size(), key);
    return at < records.size() && records.keys()[at] == key ? records.updates()[at++] : UNCHANGED;
  }
}
