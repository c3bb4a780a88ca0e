package reach.store.engine;

import static reach.store.HouseholdNumbers.BUCKETS;

import reach.store.HouseholdNumbers;

/// The part of each list or row that is read: its minor numbers from `first` through `last`.
record MinorRange(int first, int last) {
  static final MinorRange WHOLE = new MinorRange(0, Integer.MAX_VALUE);

  /// @param end the bucket after the last, which is above the first
  static MinorRange ofBuckets(int first, int end) {
    return end - first == BUCKETS
        ? WHOLE
        : new MinorRange(
            HouseholdNumbers.of(first, 0),
            HouseholdNumbers.of(end - 1, HouseholdNumbers.slot(-1) - 1));
  }

  /// About what share of a list it holds.
  double share() {
    return (last + 1.0 - first) / (Integer.MAX_VALUE + 1.0);
  }

  boolean holds(int minor) {
    return minor >= first && minor <= last;
  }

  /// Where it starts among the ascending minor numbers in `[from, to)`.
  int startIn(int[] minors, int from, int to) {
    return first == 0 ? from : search(minors, from, to, first);
  }

  int endIn(int[] minors, int from, int to) {
    return last == Integer.MAX_VALUE ? to : search(minors, from, to, last + 1);
  }

  private static int search(int[] minors, int from, int to, int wanted) {
    int start = from;
    int length = to - from;
    for (; length > 1; length -= length >>> 1) {
      int half = length >>> 1;
      start += half & ((minors[start + half - 1] - wanted) >> 31);
    }
    return length == 1 && minors[start] < wanted ? start + 1 : start;
  }
}
