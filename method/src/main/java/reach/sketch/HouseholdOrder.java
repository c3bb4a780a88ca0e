package reach.sketch;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;

/// Sorts households by hash and then placement, in linear time because hashes are uniform.
public final class HouseholdOrder {
  /// One pass of insertion orders all the buckets up to this size.
  private static final int SHORT_BUCKET = 16;

  private HouseholdOrder() {}

  /// The indexes of the first `count` households in ascending order. Equal ones end up adjacent.
  public static int[] of(long[] hashes, int[] placements, int count) {
    long min = Long.MAX_VALUE;
    long max = 0;
    for (int i = 0; i < count; i++) {
      min = Math.min(min, hashes[i]);
      max = Math.max(max, hashes[i]);
    }
    int[] order = new int[count];
    if (count == 0) {
      return order;
    }
    int shift =
        Math.max(0, Long.numberOfLeadingZeros(count) - Long.numberOfLeadingZeros(max - min));
    int[] ends = new int[(int) ((max - min) >>> shift) + 2];
    for (int i = 0; i < count; i++) {
      ends[(int) ((hashes[i] - min) >>> shift) + 1]++;
    }
    for (int bucket = 1; bucket < ends.length; bucket++) {
      ends[bucket] += ends[bucket - 1];
    }
    for (int i = 0; i < count; i++) {
      order[ends[(int) ((hashes[i] - min) >>> shift)]++] = i;
    }
    IntComparator comparator =
        (a, b) ->
            hashes[a] != hashes[b]
                ? Long.compare(hashes[a], hashes[b])
                : Integer.compare(placements[a], placements[b]);
    int start = 0;
    for (int end : ends) {
      if (end - start > SHORT_BUCKET) {
        IntArrays.quickSort(order, start, end, comparator);
      }
      start = end;
    }
    for (int i = 1; i < count; i++) {
      int moved = order[i];
      long hash = hashes[moved];
      int at = i;
      for (;
          at > 0 && hashes[order[at - 1]] >= hash && comparator.compare(order[at - 1], moved) > 0;
          at--) {
        order[at] = order[at - 1];
      }
      order[at] = moved;
    }
    return order;
  }
}
