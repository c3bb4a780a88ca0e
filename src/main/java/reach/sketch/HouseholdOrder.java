package reach.sketch;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;

/// Sorts households by hash and then placement, in linear time because hashes are uniform.
public final class HouseholdOrder {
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
      if (end - start > 1) {
        IntArrays.quickSort(order, start, end, comparator);
      }
      start = end;
    }
    return order;
  }
}
