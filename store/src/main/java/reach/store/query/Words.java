package reach.store.query;

import reach.wire.Simd;

/// Loops over stretches of bitmaps whose words are ints.
final class Words {
  private static final int LISTED_AT_ONCE = 4;

  private Words() {}

  static void or(int[] words, int at, int[] others, int from, int count) {
    int done = Simd.inUse() ? VectorWords.or(words, at, others, from, count) : 0;
    for (int i = done; i < count; i++) {
      words[at + i] |= others[from + i];
    }
  }

  /// @param flip the bits to invert in each of the others
  static void and(int[] words, int at, int[] others, int from, int count, int flip) {
    int done = Simd.inUse() ? VectorWords.and(words, at, others, from, count, flip) : 0;
    for (int i = done; i < count; i++) {
      words[at + i] &= others[from + i] ^ flip;
    }
  }

  /// The bits that are set.
  static int count(int[] words, int from, int to) {
    int done = Simd.inUse() ? VectorWords.whole(to - from) : 0;
    int count = done == 0 ? 0 : VectorWords.count(words, from, done);
    for (int at = from + done; at < to; at++) {
      count += Integer.bitCount(words[at]);
    }
    return count;
  }

  static long longAt(int[] words, int at) {
    return Integer.toUnsignedLong(words[at]) | (long) words[at + 1] << Integer.SIZE;
  }

  /// Writes a number for each bit that some whole longs have, and returns the end. It may write
  /// past that.
  ///
  /// @param first the number of the lowest bit
  static int list(int[] words, int from, int to, int first, int[] out, int start) {
    int end = start;
    for (int at = from, base = first; at < to; at += 2, base += Long.SIZE) {
      long rest = longAt(words, at);
      int next = end;
      end += Long.bitCount(rest);
      if (end + LISTED_AT_ONCE > out.length) {
        for (; next < end; next++, rest &= rest - 1) {
          out[next] = base + Long.numberOfTrailingZeros(rest);
        }
        continue;
      }
      // A sparse set takes one turn for nearly every long, which the processor foresees.
      do {
        for (int i = 0; i < LISTED_AT_ONCE; i++, rest &= rest - 1) {
          out[next + i] = base + Long.numberOfTrailingZeros(rest);
        }
        next += LISTED_AT_ONCE;
      } while (next < end);
    }
    return end;
  }
}
