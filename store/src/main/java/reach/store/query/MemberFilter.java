package reach.store.query;

import static reach.store.HouseholdNumbers.BUCKETS;
import static reach.store.HouseholdNumbers.bucket;

import reach.store.ListFilter;
import reach.store.SnapshotReader;

/// Keeps the households of a set that does not change, as their indexes. Without a target, a set has
/// all the households between the two ends of its arc, so those need no test.
///
/// @param firstFull the first of some buckets in a row whose households are all in the set
/// @param endFull the bucket after those
record MemberFilter(HouseholdSet set, int firstFull, int endFull) implements ListFilter {

  static ListFilter of(HouseholdSet set, SnapshotReader reader) {
    int chosen = set.buckets.chosen().cardinality();
    for (int first = 0, end = 0; first < BUCKETS; first = ++end) {
      while (end < BUCKETS && set.hasAllIn(end, reader)) {
        end++;
      }
      if (2 * (end - first) > chosen) {
        return new MemberFilter(set, first, end);
      }
    }
    return set::keepAsIndexes;
  }

  @Override
  public int keep(int[] numbers, int from, int to, int[] out, int start) {
    int first = from;
    while (first < to && bucket(numbers[first]) < firstFull) {
      first++;
    }
    int end = to;
    while (end > first && bucket(numbers[end - 1]) >= endFull) {
      end--;
    }
    int offset = set.keepAsIndexes(numbers, from, first, out, start) - first;
    for (int i = first; i < end; i++) {
      out[offset + i] = set.buckets.indexOf(numbers[i]);
    }
    return set.keepAsIndexes(numbers, end, to, out, offset + end);
  }
}
