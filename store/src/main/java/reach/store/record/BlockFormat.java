package reach.store.record;

import org.jspecify.annotations.Nullable;
import reach.wire.Simd;

/// Up to 128 ascending records, of which the first is stored elsewhere. The caller checksums it.
///
///     1 byte   gaps that follow
///     1 byte   order k
///     2 bytes  offset of the lengths
///     bits     each gap plus 2^k, without its leading one
///     bits     each one's length less k, in unary
///
/// This is the exponential Golomb code, with the lengths apart so that decoding has no long chain of
/// dependence. It adapts to each gap, so giant lists and lists of one share blocks, and no list
/// needs a header. Gaps are taken after dropping the bits that no record has, which a *mask* gives.
/// So signs cost nothing where there is no removal.
public final class BlockFormat {
  public static final int RECORDS = 128;

  /// What a buffer needs for the longest block, with room to read a whole vector at its end.
  public static final int MAX_BYTES = 8 + RECORDS * 14 + 64;

  static final int HEADER = 4;

  /// A wider gap would not fit one unaligned word.
  private static final int MAX_GAP_BITS = 55;

  private final long[] gaps = new long[RECORDS];
  private final long[] lengths = new long[RECORDS];
  private final @Nullable VectorEncoder vectors;

  public BlockFormat() {
    this(Simd.ENABLED && VectorEncoder.isQuicker());
  }

  BlockFormat(boolean withVectors) {
    vectors = withVectors ? new VectorEncoder() : null;
  }

  /// How many of the records in `[from, to)` the next block can take; at least one.
  public static int fitting(long[] records, int from, int to, long mask) {
    int count = Math.min(RECORDS, to - from);
    long first = Long.compress(records[from], mask);
    while ((Long.compress(records[from + count - 1], mask) - first) >>> MAX_GAP_BITS != 0) {
      count = (count + 1) / 2;
    }
    return count;
  }

  /// Encodes records that are [#fitting] at `start`, and returns the end.
  public int encode(long[] records, int from, int count, long mask, byte[] out, int start) {
    int n = count - 1;
    int bits = takeGaps(records, from, n, mask);
    int k = n == 0 ? 0 : Math.max(0, (bits - n / 2) / n);
    return vectors == null || !Simd.inUse()
        ? putGaps(n, k, out, start)
        : vectors.putGaps(gaps, n, k, out, start);
  }

  static int header(int gaps, int k, int offsetOfLengths) {
    return gaps | k << 8 | offsetOfLengths << 16;
  }

  /// Returns their bits in all.
  private int takeGaps(long[] records, int from, int n, long mask) {
    int zeros = 0;
    long previous = Long.compress(records[from], mask);
    for (int i = 0; i < n; i++) {
      long next = Long.compress(records[from + 1 + i], mask);
      long gap = next - previous - 1;
      gaps[i] = gap;
      zeros += Long.numberOfLeadingZeros(gap);
      previous = next;
    }
    return n * Long.SIZE - zeros;
  }

  /// The lengths are gathered in the same loop, which takes half the time of two.
  private int putGaps(int n, int k, byte[] out, int start) {
    int at = start + HEADER;
    long word = 0;
    int used = 0;
    long unary = 0;
    int unaryBit = -1;
    int unaryWords = 0;
    for (int i = 0; i < n; i++) {
      long value = gaps[i] + (1L << k);
      int width = 63 - Long.numberOfLeadingZeros(value);
      word |= (value ^ (1L << width)) << used;
      used += width;
      LittleEndian.putLong(out, at, word);
      at += used >>> 3;
      word >>>= used & 56;
      used &= 7;
      unaryBit += width + (1 - k);
      if (unaryBit >= Long.SIZE) {
        lengths[unaryWords++] = unary;
        unary = 0;
        unaryBit -= Long.SIZE;
      }
      unary |= 1L << unaryBit;
    }
    lengths[unaryWords] = unary;
    at += (used + 7) >>> 3;
    LittleEndian.putInt(out, start, header(n, k, at - start));
    for (int i = 0; i <= unaryWords; i++) {
      LittleEndian.putLong(out, at + Long.BYTES * i, lengths[i]);
    }
    return at + Long.BYTES * unaryWords + ((unaryBit + 8) >>> 3);
  }

  /// Decodes the block at `start` to `records` from `to`, and returns the end there. It may stop at
  /// any record from `until` up.
  public static int decode(
      byte[] in, int start, long first, long mask, long until, long[] records, int to) {
    int header = LittleEndian.intAt(in, start);
    int at = to;
    int last = at + (header & 255);
    int k = (header >>> 8) & 255;
    long bias = (1L << k) - 1;
    int bit = 8 * (start + HEADER);
    long value = Long.compress(first, mask);
    records[at] = first;
    int previous = -1;
    for (int unary = start + (header >>> 16); at < last && records[at] < until; unary += 8) {
      long word = LittleEndian.longAt(in, unary);
      for (int stop = Math.min(last, at + Long.bitCount(word)); at < stop; word &= word - 1) {
        int one = Long.numberOfTrailingZeros(word);
        int width = k + one - previous - 1;
        previous = one;
        long top = 1L << width;
        value += ((LittleEndian.longAt(in, bit >>> 3) >>> (bit & 7)) & (top - 1)) + top - bias;
        bit += width;
        records[++at] = Long.expand(value, mask);
      }
      previous -= 64;
    }
    return at + 1;
  }

  /// The block's first record from `wanted` up, or else its last. If `wanted` has a bit that the
  /// mask lacks, it gives any record. This is [#decode] for one record, in half the time.
  public static long find(byte[] in, int start, long first, long mask, long wanted) {
    int header = LittleEndian.intAt(in, start);
    int left = header & 255;
    int k = (header >>> 8) & 255;
    long bias = (1L << k) - 1;
    int bit = 8 * (start + HEADER);
    long target = Long.compress(wanted, mask);
    long value = Long.compress(first, mask);
    int previous = -1;
    for (int unary = start + (header >>> 16); left > 0 && value < target; unary += 8) {
      long word = LittleEndian.longAt(in, unary);
      if (Long.bitCount(word) > left) {
        word = Long.expand((1L << left) - 1, word);
      }
      left -= Long.bitCount(word);
      for (; word != 0 && value < target; word &= word - 1) {
        int one = Long.numberOfTrailingZeros(word);
        int width = k + one - previous - 1;
        previous = one;
        long top = 1L << width;
        value += ((LittleEndian.longAt(in, bit >>> 3) >>> (bit & 7)) & (top - 1)) + top - bias;
        bit += width;
      }
      previous -= 64;
    }
    return Long.expand(value, mask);
  }

  /// As [#decode] for just the records in `[from, until)`. Those before them cost half as much.
  public static int decodeRange(
      byte[] in, int start, long first, long mask, long from, long until, long[] records, int to) {
    int header = LittleEndian.intAt(in, start);
    int left = header & 255;
    int k = (header >>> 8) & 255;
    long bias = (1L << k) - 1;
    int bit = 8 * (start + HEADER);
    long low = Records.ceilingIn(mask, from);
    long high = Records.ceilingIn(mask, until);
    long value = Long.compress(first, mask);
    int at = to;
    if (value >= low && value < high) {
      records[at++] = first;
    }
    int previous = -1;
    for (int unary = start + (header >>> 16); left > 0 && value < high; unary += 8) {
      long word = LittleEndian.longAt(in, unary);
      if (Long.bitCount(word) > left) {
        word = Long.expand((1L << left) - 1, word);
      }
      left -= Long.bitCount(word);
      for (; word != 0; word &= word - 1) {
        int one = Long.numberOfTrailingZeros(word);
        int width = k + one - previous - 1;
        previous = one;
        long top = 1L << width;
        value += ((LittleEndian.longAt(in, bit >>> 3) >>> (bit & 7)) & (top - 1)) + top - bias;
        bit += width;
        if (value >= low) {
          if (value >= high) {
            return at;
          }
          records[at++] = Long.expand(value, mask);
        }
      }
      previous -= 64;
    }
    return at;
  }
}
