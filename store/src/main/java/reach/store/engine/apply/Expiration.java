package reach.store.engine.apply;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;
import reach.change.Change;
import reach.change.Days;
import reach.store.days.DayLookup;
import reach.store.days.DayRecords;
import reach.store.record.Longs;

/// What a [Change.Expire] does to one batch of pairs.
///
/// @param removals of the pairs that are due, as ascending records of lists
/// @param dated gives a day to those that stay and had none
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Expiration(long[] removals, DayRecords dated) {
  /// @param pairs ascending, as removals
  /// @param inArc tells by a household's number whether the change touches it
  static Expiration of(Change.Expire expire, Longs pairs, IntPredicate inArc, DayRecords records) {
    var days = new DayLookup(records);
    var removals = new Longs();
    var undated = new Longs();
    var given = new IntArrayList();
    for (int i = 0; i < pairs.size; i++) {
      long key = DayRecords.keyOf(pairs.values[i]);
      if (!inArc.test(DayRecords.householdOf(key))) {
        continue;
      }
      int update = days.updateOf(key);
      int known =
          DayRecords.sets(update) || expire.recovers() ? DayRecords.dayOf(update) : Days.NONE;
      int day = known == Days.NONE ? expire.today() : known;
      if (day <= expire.today() - expire.days()) {
        removals.add(pairs.values[i]);
      } else if (update != DayRecords.set(day)) {
        undated.add(key);
        given.add(DayRecords.set(day));
      }
    }
    return new Expiration(
        removals.toArray(), new DayRecords(undated.toArray(), given.toIntArray()));
  }
}
