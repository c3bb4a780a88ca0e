package reach.store.record;

import java.util.Arrays;
import reach.wire.Simd;

/// A record is one pair that was added or removed, as a long that is never negative:
///
///     31 bits  major number: the segment in a list, and the household in a row
///     31 bits  minor number: the other one
///     1 bit    set for a removal
///
/// So it is a [key][reach.store.PairKeys] and a sign, and records sort as their keys do.
public final class Records {
  public static final long REMOVAL = 1;

  /// The bits of the major number.
  public static final long MAJOR = -1L << 32;

  /// Above every record, since no household has the highest number.
  public static final long END = Long.MAX_VALUE;

  private Records() {}

  /// The record that adds a pair.
  public static long of(int major, int minor) {
    return (long) major << 32 | (long) minor << 1;
  }

  public static int major(long record) {
    return (int) (record >>> 32);
  }

  public static int minor(long record) {
    return (int) record >>> 1;
  }

  /// 1 for an addition, and -1 for a removal.
  public static int sign(long record) {
    return 1 - 2 * (int) (record & REMOVAL);
  }

  /// The same change with the major and minor numbers exchanged.
  public static long swap(long record) {
    return of(minor(record), major(record)) | (record & REMOVAL);
  }

  /// Every bit that one of the records has.
  public static long maskOf(long[] records) {
    return maskOf(records, records.length);
  }

  /// The same for the first `count`.
  public static long maskOf(long[] records, int count) {
    int done = Simd.inUse() ? VectorRecords.whole(count) : 0;
    long mask = done == 0 ? 0 : VectorRecords.maskOf(records, done);
    for (int i = done; i < count; i++) {
      mask |= records[i];
    }
    return mask;
  }

  /// Writes the minor numbers of the first `count` records to `out` from `start`.
  public static void copyMinors(long[] records, int count, int[] out, int start) {
    int done = Simd.inUse() ? VectorRecords.whole(count) : 0;
    if (done > 0) {
      VectorRecords.copyMinors(records, done, out, start);
    }
    for (int i = done; i < count; i++) {
      out[start + i] = minor(records[i]);
    }
  }

  /// Of the numbers that have only a mask's bits, the least that is at least a value, with the
  /// other bits [dropped][Long#compress]. It is one above the highest if there is none.
  public static long ceilingIn(long mask, long value) {
    long stray = value & ~mask;
    return stray == 0
        ? Long.compress(value, mask)
        : Long.compress(value | (-1L >>> Long.numberOfLeadingZeros(stray)), mask) + 1;
  }

  /// How many lists or rows the first `count` of some ascending records belong to.
  public static int majorsIn(long[] records, int count) {
    int majors = Math.min(1, count);
    for (int i = 1; i < count; i++) {
      majors += (major(records[i - 1]) - major(records[i])) >>> 31;
    }
    return majors;
  }

  /// The first index in `[from, to)` whose value is at least `wanted`, or else `to`. It is cheapest
  /// when that is near `from`.
  public static int gallop(long[] sorted, int from, int to, long wanted) {
    int start = from;
    long step = 1;
    while (step <= to - start && sorted[(int) (start + step - 1)] < wanted) {
      start += (int) step;
      step *= 4;
    }
    return search(sorted, start, (int) Math.min(to, start + step - 1), wanted);
  }

  /// As [#search] for the first `count` of several values, in a stretch that is not empty. They are
  /// bisected in step, so that their cache misses overlap.
  public static void searchAll(
      long[] sorted, int from, int to, long[] wanted, int count, int[] places) {
    Arrays.fill(places, 0, count, from);
    for (int length = to - from; length > 1; length -= length >>> 1) {
      int half = length >>> 1;
      for (int i = 0; i < count; i++) {
        places[i] += half & (int) ((sorted[places[i] + half - 1] - wanted[i]) >> 63);
      }
    }
    for (int i = 0; i < count; i++) {
      places[i] += (int) ((sorted[places[i]] - wanted[i]) >>> 63);
    }
  }

  /// As [#gallop], by bisection without branches.
  public static int search(long[] sorted, int from, int to, long wanted) {
    int start = from;
    int length = to - from;
    for (; length > 1; length -= length >>> 1) {
      int half = length >>> 1;
      start += half & (int) ((sorted[start + half - 1] - wanted) >> 63);
    }
    return length == 1 && sorted[start] < wanted ? start + 1 : start;
  }
}
