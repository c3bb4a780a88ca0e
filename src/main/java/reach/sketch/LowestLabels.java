package reach.sketch;

import java.util.Arrays;

/// Applies the cap to one household. Not thread-safe.
final class LowestLabels {
  /// A shortlist's labels are below this, so a bitmap orders them without a branch to mispredict.
  private static final int SMALL = 1 << 14;

  private final long[] words = new long[SMALL / 64];
  private final long[] usedWords = new long[SMALL / 64 / 64];
  private final int cap;

  LowestLabels(int cap) {
    this.cap = cap;
  }

  /// Moves the lowest distinct labels, up to the cap, to the front of a range that is not empty, in
  /// order, and counts them.
  int keep(int[] row, int from, int to) {
    int any = row[from];
    int descents = 0;
    for (int i = from + 1; i < to; i++) {
      any |= row[i];
      descents += row[i] <= row[i - 1] ? 1 : 0;
    }
    if (descents == 0) {
      return Math.min(cap, to - from);
    }
    return any >= 0 && any < SMALL ? byBitmap(row, from, to) : bySorting(row, from, to);
  }

  private int byBitmap(int[] row, int from, int to) {
    for (int i = from; i < to; i++) {
      words[row[i] >>> 6] |= 1L << row[i];
      usedWords[row[i] >>> 12] |= 1L << (row[i] >>> 6);
    }
    int end = from;
    for (int group = 0; group < usedWords.length; group++) {
      while (usedWords[group] != 0) {
        int word = group << 6 | Long.numberOfTrailingZeros(usedWords[group]);
        long bits = words[word];
        row[end++] = word << 6 | Long.numberOfTrailingZeros(bits);
        bits &= bits - 1;
        words[word] = bits;
        usedWords[group] ^= (bits == 0 ? 1L : 0L) << word;
      }
    }
    return Math.min(cap, end - from);
  }

  private int bySorting(int[] row, int from, int to) {
    Arrays.sort(row, from, to);
    int kept = 1;
    for (int i = from + 1; i < to && kept < cap; i++) {
      if (row[i] != row[from + kept - 1]) {
        row[from + kept++] = row[i];
      }
    }
    return kept;
  }
}
