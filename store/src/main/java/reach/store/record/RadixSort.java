package reach.store.record;

import java.util.Arrays;

/// A stable sort by chosen bits. It spends passes only on the bits that differ.
public final class RadixSort {
  private static final int SHORT = 48;
  private static final int WIDEST_DIGIT = 12;

  private final int[] counts = new int[1 << WIDEST_DIGIT];
  private long[] spare = new long[0];

  /// The same changes with their major and minor numbers exchanged, ascending. They are already in
  /// one order, so a stable sort by the other number alone is enough.
  public long[] swapped(long[] ascending) {
    Longs swapped = new Longs();
    swapped.reserve(ascending.length);
    for (long record : ascending) {
      swapped.values[swapped.size++] = Records.swap(record);
    }
    // One list or row needs no sort, nor the second array that a sort takes.
    if (ascending.length > 0
        && Records.major(ascending[0]) != Records.major(ascending[ascending.length - 1])) {
      sort(swapped, Records.MAJOR);
    }
    // A large replacement has no heap to spare for a copy.
    return swapped.values.length == swapped.size ? swapped.values : swapped.toArray();
  }

  /// Sorts records, and keeps one of each.
  public void sortDistinct(Longs records) {
    sort(records, -1);
    int kept = 0;
    for (int i = 0; i < records.size; i++) {
      if (kept == 0 || records.values[i] != records.values[kept - 1]) {
        records.values[kept++] = records.values[i];
      }
    }
    records.size = kept;
  }

  /// Sorts by `value & bits`, unsigned. The list may get another array.
  public void sort(Longs list, long bits) {
    int n = list.size;
    long[] values = list.values;
    if (n <= SHORT) {
      insert(values, n, bits);
      return;
    }
    long any = 0;
    long all = -1;
    for (int i = 0; i < n; i++) {
      any |= values[i];
      all &= values[i];
    }
    long left = (any ^ all) & bits;
    if (spare.length < n) {
      spare = new long[values.length];
    }
    int widest = Math.clamp(32 - Integer.numberOfLeadingZeros(n), 8, WIDEST_DIGIT);
    for (int passes = Math.ceilDiv(Long.bitCount(left), widest); passes > 0; passes--) {
      long digit = Long.expand((1L << Math.ceilDiv(Long.bitCount(left), passes)) - 1, left);
      pass(list.values, spare, n, digit);
      long[] sorted = spare;
      spare = list.values;
      list.values = sorted;
      left ^= digit;
    }
  }

  private void pass(long[] from, long[] to, int n, long digit) {
    int size = 1 << Long.bitCount(digit);
    Arrays.fill(counts, 0, size, 0);
    for (int i = 0; i < n; i++) {
      counts[(int) Long.compress(from[i], digit)]++;
    }
    for (int i = 0, sum = 0; i < size; i++) {
      int count = counts[i];
      counts[i] = sum;
      sum += count;
    }
    for (int i = 0; i < n; i++) {
      to[counts[(int) Long.compress(from[i], digit)]++] = from[i];
    }
  }

  private static void insert(long[] values, int n, long bits) {
    for (int i = 1; i < n; i++) {
      long moved = values[i];
      int at = i;
      for (; at > 0 && Long.compareUnsigned(values[at - 1] & bits, moved & bits) > 0; at--) {
        values[at] = values[at - 1];
      }
      values[at] = moved;
    }
  }
}
