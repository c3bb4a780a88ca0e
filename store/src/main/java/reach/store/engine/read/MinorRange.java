package reach.store.engine.read;

import static reach.store.HouseholdNumbers.BUCKETS;

import reach.store.HouseholdNumbers;
import reach.store.PairBuffer;

/// The part of each list or row that is read: its minor numbers from `first` through `last`.
public record MinorRange(int first, int last) {
  static final MinorRange WHOLE = new MinorRange(0, Integer.MAX_VALUE);

  /// A walk over minor numbers takes about a cache line at a time.
  static final int STRIDE = 16;

  /// @param end the bucket after the last, which is above the first
  public static MinorRange ofBuckets(int first, int end) {
    return end - first == BUCKETS
        ? WHOLE
        : new MinorRange(
            HouseholdNumbers.of(first, 0),
            HouseholdNumbers.of(end - 1, HouseholdNumbers.ordinal(-1) - 1));
  }

  /// About what share of a list it holds.
  public double share() {
    return (last + 1.0 - first) / (Integer.MAX_VALUE + 1.0);
  }

  boolean holds(int minor) {
    return ((minor - first) | (last - minor)) >= 0;
  }

  /// Cuts a place's list to it. That is quick if little is left out.
  void trim(PairBuffer lists, int place) {
    int from = advance(lists.values, lists.starts[place], lists.ends[place], first);
    int to = lists.ends[place];
    if (last < Integer.MAX_VALUE) {
      int near = to;
      while (near > from && lists.values[near - 1] > last) {
        near -= STRIDE;
      }
      to = advance(lists.values, Math.max(from, near), to, last + 1);
    }
    lists.starts[place] = from;
    lists.ends[place] = to;
  }

  /// The first index in `[from, to)` whose minor number is at least `wanted`, or else `to`. It is
  /// for when that is near `from`.
  static int advance(int[] minors, int from, int to, int wanted) {
    int at = from;
    for (; at + STRIDE <= to; at += STRIDE) {
      if (minors[at + STRIDE - 1] >= wanted) {
        at += 8 & ((minors[at + 7] - wanted) >> 31);
        at += 4 & ((minors[at + 3] - wanted) >> 31);
        at += 2 & ((minors[at + 1] - wanted) >> 31);
        return at + ((minors[at] - wanted) >>> 31);
      }
    }
    while (at < to && minors[at] < wanted) {
      at++;
    }
    return at;
  }
}
