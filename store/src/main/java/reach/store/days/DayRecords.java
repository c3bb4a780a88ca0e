package reach.store.days;

import java.util.Arrays;
import java.util.List;
import reach.change.Days;
import reach.store.record.Records;

/// Changes to pairs' days, ascending by key. They are written without a look at the day that the
/// pair has, so each is an *update* that [composes][#then] with the earlier ones.
///
/// A key is a [record][Records] of a list, with the household's number plus one. Minor number 0 is
/// the segment's *header*. That voids all the segment's earlier records, and gives its day to every
/// pair that the segment then has.
///
/// An update is a [day][reach.change.Days], shifted left by one. With the low bit it raises the
/// pair's day to that one, and without it sets it.
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record DayRecords(long[] keys, int[] updates) {
  public static final DayRecords EMPTY = new DayRecords(new long[0], new int[0]);

  /// The update that leaves a pair with no day.
  public static final int CLEAR = set(Days.NONE);

  private static final int RAISES = 1;

  /// The same update for each of some keys.
  public static DayRecords of(long[] keys, int update) {
    int[] updates = new int[keys.length];
    Arrays.fill(updates, update);
    return new DayRecords(keys, updates);
  }

  public static long key(int segment, int household) {
    return Records.of(segment, household + 1);
  }

  /// The key of the pair that a record of a list adds or removes.
  public static long keyOf(long record) {
    return key(Records.major(record), Records.minor(record));
  }

  public static long header(int segment) {
    return Records.of(segment, 0);
  }

  public static boolean isHeader(long key) {
    return Records.minor(key) == 0;
  }

  /// It is -1 for a header.
  public static int householdOf(long key) {
    return Records.minor(key) - 1;
  }

  public static int set(int day) {
    return day << 1;
  }

  public static int raiseTo(int day) {
    return set(day) | RAISES;
  }

  public static int dayOf(int update) {
    return update >>> 1;
  }

  /// Whether the day that it leaves is the same whatever came before.
  public static boolean sets(int update) {
    return (update & RAISES) == 0;
  }

  /// One update with the effect of two.
  public static int then(int older, int newer) {
    return sets(newer) ? newer : set(Math.max(dayOf(older), dayOf(newer))) | (older & RAISES);
  }

  /// The effect of these records and then of newer ones.
  public DayRecords then(DayRecords newer) {
    if (size() == 0 || newer.size() == 0) {
      return size() == 0 ? newer : this;
    }
    int most = size() + newer.size();
    var both = new DayRecords(new long[most], new int[most]);
    return both.first(new DayMerge(this, newer, both).merge(0, size(), 0, newer.size(), 0));
  }

  /// The effect of several in turn, oldest first.
  public static DayRecords inTurn(List<DayRecords> all) {
    if (all.size() <= 1) {
      return all.isEmpty() ? EMPTY : all.getFirst();
    }
    int half = all.size() / 2;
    return inTurn(all.subList(0, half)).then(inTurn(all.subList(half, all.size())));
  }

  public DayRecords first(int count) {
    return count == size()
        ? this
        : new DayRecords(Arrays.copyOf(keys, count), Arrays.copyOf(updates, count));
  }

  public int size() {
    return keys.length;
  }
}
