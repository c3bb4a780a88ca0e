package reach.store.engine.read;

import java.util.Arrays;
import reach.store.HouseholdNumbers;
import reach.store.record.Records;

/// Takes later changes out of the counts of some ascending majors, by passing over all the records
/// between the lowest and the highest. If those are few, that costs less than a search for each.
final class MajorFinder {
  /// The most majors that it takes.
  static final int MOST = 1 << 10;

  private static final int FILTER_BITS = 32 * MOST;

  private final int[] majors;
  private final int from;
  private final int to;

  /// Has the bit of each major. Consecutive ones need none.
  private final long[] filter;

  /// @param majors ascending from `from` up to `to`
  MajorFinder(int[] majors, int from, int to) {
    this.majors = majors;
    this.from = from;
    this.to = to;
    filter = new long[areConsecutive() ? 0 : FILTER_BITS / Long.SIZE];
    for (int i = from; i < to && filter.length > 0; i++) {
      int bit = bitOf(majors[i]);
      filter[bit >>> 6] |= 1L << bit;
    }
  }

  static boolean ascend(int[] majors, int from, int to) {
    int signs = 0;
    for (int i = from + 1; i < to; i++) {
      signs |= majors[i] - majors[i - 1] - 1;
    }
    return signs >= 0;
  }

  private boolean areConsecutive() {
    return majors[to - 1] - majors[from] == to - 1 - from;
  }

  /// Subtracts signs from the counts, which are at their majors' places, and returns where it
  /// stopped.
  ///
  /// @param start the first record that is not below the lowest major's
  int takeBack(long[] records, int start, int[] counts) {
    int highest = majors[to - 1];
    int at = start;
    for (int major; at < records.length && (major = Records.major(records[at])) <= highest; at++) {
      int place = filter.length == 0 ? from + major - majors[from] : placeOf(major);
      if (place >= 0) {
        counts[place] -= Records.sign(records[at]);
      }
    }
    return at;
  }

  private int placeOf(int major) {
    int bit = bitOf(major);
    return (filter[bit >>> 6] >>> bit & 1) == 0 ? -1 : Arrays.binarySearch(majors, from, to, major);
  }

  private static int bitOf(int major) {
    return (major + HouseholdNumbers.bucket(major) * 0x9E3779B1) & (FILTER_BITS - 1);
  }
}
