package reach.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/// Turns the postings of one run's range into rows, by counting. Lists must come in the cap's
/// order. For one thread.
final class Regrouper {
  private final int cap;

  /// Each posting's ordinal less the range's first.
  private int[] offsets = new int[1024];

  private int count;

  /// Each stretch of postings as its label and its end.
  private final IntArrayList stretches = new IntArrayList();

  /// Once there are more postings than households, how many more each has had. The rest of a full
  /// household's can be dropped at once.
  private int[] degrees = IntArrays.EMPTY_ARRAY;

  /// Rows in ascending order, whose labels lie one after another.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Rows(int[] ordinals, int[] ends, int[] labels) {}

  Regrouper(int cap) {
    this.cap = cap;
  }

  boolean isEmpty() {
    return count == 0;
  }

  void add(RunScan scan, int label, int[] ordinals, int length) {
    offsets = IntArrays.grow(offsets, count + length, count);
    int[] into = offsets;
    int from = scan.from;
    int kept = count;
    if (degrees.length == 0 && (long) cap * scan.households() < 8L * count) {
      degrees = new int[scan.households()];
      for (int i = 0; i < count; i++) {
        degrees[into[i]]++;
      }
    }
    int[] seen = degrees;
    if (seen.length == 0) {
      for (int i = 0; i < length; i++) {
        into[kept + i] = ordinals[i] - from;
      }
      kept += length;
    } else {
      for (int i = 0; i < length; i++) {
        int offset = ordinals[i] - from;
        into[kept] = offset;
        kept += (seen[offset]++ - cap) >>> 31;
      }
    }
    if (kept > count) {
      stretches.add(label);
      stretches.add(kept);
    }
    count = kept;
  }

  /// The rows of what was added. It is then empty again.
  Rows take(RunScan scan) {
    int[] ordinals = numberRows(scan);
    int[] ends = new int[ordinals.length + 1];
    int[] rows = offsets;
    for (int i = 0; i < count; i++) {
      ends[rows[i] + 1]++;
    }
    for (int row = 1; row < ends.length; row++) {
      ends[row] += ends[row - 1];
    }
    int[] labels = new int[count];
    for (int stretch = 0, i = 0; stretch < stretches.size(); stretch += 2) {
      int label = stretches.getInt(stretch);
      for (int end = stretches.getInt(stretch + 1); i < end; i++) {
        labels[ends[rows[i]]++] = label;
      }
    }
    count = 0;
    stretches.clear();
    degrees = IntArrays.EMPTY_ARRAY;
    return new Rows(ordinals, ends, labels);
  }

  /// Replaces each offset with its rank among the distinct ones, and returns their ordinals.
  private int[] numberRows(RunScan scan) {
    int[] all = offsets;
    long[] present = new long[scan.households() / 64 + 1];
    for (int i = 0; i < count; i++) {
      present[all[i] >>> 6] |= 1L << all[i];
    }
    int[] before = new int[present.length + 1];
    for (int word = 0; word < present.length; word++) {
      before[word + 1] = before[word] + Long.bitCount(present[word]);
    }
    int[] ordinals = new int[before[present.length]];
    for (int i = 0; i < count; i++) {
      int offset = all[i];
      all[i] = before[offset >>> 6] + Long.bitCount(present[offset >>> 6] & ~(-1L << offset));
      ordinals[all[i]] = scan.from + offset;
    }
    return ordinals;
  }
}
