package reach.store.engine.apply;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;
import reach.store.days.DayRecords;
import reach.store.engine.state.DayLayers;
import reach.store.engine.state.View;
import reach.store.log.LogEntry;
import reach.store.record.Longs;
import reach.store.record.RadixSort;
import reach.store.record.Records;

/// What one part of a [Draft] does to the days.
///
/// An add raises its pair's day, and a removal clears it. The look-up that every change gets shows
/// which pairs are new, and those have their day set instead. So no day is ever looked up, and what
/// is left of a pair that has gone cannot pass to a later one.
final class DraftDays {
  private final RadixSort sorter;

  /// Rows of one day in their order, as keys with the sign of a record.
  private final Longs rows = new Longs();

  private int day;

  /// The earlier rows that have not been looked up either, oldest first.
  private final List<DayRecords> offered = new ArrayList<>();

  private List<DayRecords> settled = List.of();

  DraftDays(RadixSort sorter) {
    this.sorter = sorter;
  }

  /// As [NetChanges#offer].
  void offer(int household, int[] entries, int from, int to, int rowsDay) {
    if (rowsDay != day) {
      endRows();
      day = rowsDay;
    }
    rows.reserve(to - from);
    for (int i = from; i < to; i++) {
      int removes = entries[i] >> 31;
      rows.values[rows.size++] =
          DayRecords.key(entries[i] ^ removes, household) | (removes & Records.REMOVAL);
    }
  }

  private void endRows() {
    if (rows.size == 0) {
      return;
    }
    sorter.sort(rows, ~Records.REMOVAL);
    long[] keys = new long[rows.size];
    int[] updates = new int[rows.size];
    int count = 0;
    for (int i = 0; i < rows.size; i++) {
      long key = rows.values[i] & ~Records.REMOVAL;
      int update = key == rows.values[i] ? DayRecords.raiseTo(day) : DayRecords.CLEAR;
      if (count > 0 && keys[count - 1] == key) {
        update = DayRecords.then(updates[--count], update);
      }
      keys[count] = key;
      updates[count++] = update;
    }
    rows.size = 0;
    offered.add(new DayRecords(keys, updates).first(count));
  }

  /// Settles what was offered since the last call, and returns how many records that makes.
  ///
  /// @param net the changes of lists that those rows, and any without a day, turned out to be
  int resolve(long[] net) {
    endRows();
    DayRecords all = DayRecords.inTurn(offered);
    offered.clear();
    long[] keys = all.keys();
    for (int i = 0, at = 0; i < net.length && at < keys.length; i++) {
      long key = DayRecords.keyOf(net[i]);
      while (at < keys.length - 1 && keys[at] < key) {
        at++;
      }
      if (keys[at] == key) {
        all.updates()[at] = DayRecords.then(DayRecords.CLEAR, all.updates()[at]);
        at++;
      }
    }
    add(all);
    return all.size();
  }

  void add(DayRecords records) {
    settled = DayLayers.push(settled, records);
  }

  /// The days as they are now, given those before this part.
  DayLayers over(View view) {
    return DayLayers.newest(view, settled);
  }

  /// Gives up the part's records, as one entry if it has any.
  void moveTo(List<LogEntry> entries) {
    if (!settled.isEmpty()) {
      entries.add(new LogEntry.Dated(DayRecords.inTurn(settled)));
      settled = List.of();
    }
  }

  /// Clears the day of each pair that some ascending changes of lists add to some segments, or
  /// remove from them.
  void clear(long[] changes, RoaringBitmap segments) {
    if (!segments.isEmpty()) {
      LongStream pairs = Arrays.stream(changes).filter(new InSegments(segments));
      add(DayRecords.of(pairs.map(DayRecords::keyOf).toArray(), DayRecords.CLEAR));
    }
  }
}
