package reach.store.engine.apply;

import reach.change.Change;
import reach.change.Days;
import reach.store.days.DayLookup;
import reach.store.days.DayRecords;
import reach.store.record.Longs;

/// What a [Change.Expire] does to one batch of pairs.
///
/// @param removals of the pairs that are due, as ascending records of lists
/// @param dated gives today's day to those that had none
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Expiration(long[] removals, DayRecords dated) {
  /// @param pairs ascending, as removals
  static Expiration of(Change.Expire expire, Longs pairs, DayRecords records) {
    var days = new DayLookup(records);
    var removals = new Longs();
    var undated = new Longs();
    for (int i = 0; i < pairs.size; i++) {
      long key = DayRecords.keyOf(pairs.values[i]);
      int day = days.dayOf(key);
      if (day == Days.NONE) {
        undated.add(key);
      } else if (day <= expire.today() - expire.days()) {
        removals.add(pairs.values[i]);
      }
    }
    return new Expiration(
        removals.toArray(), DayRecords.of(undated.toArray(), DayRecords.set(expire.today())));
  }
}
