package reach.store.record;

import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LEADING_ZEROS_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/// The vector twin of [BlockFormat#putGaps]. Appending bits is a chain that takes one code at a time,
/// so neighbouring codes are first joined, for as long as each still fits one write.
///
/// A *code* is a long with its length in the top byte, and its bits at the bottom.
final class VectorEncoder {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final int LANES = LONGS.length();
  private static final LongVector IOTA = LongVector.zero(LONGS).addIndex(1);
  private static final LongVector EVEN = IOTA.mul(2);
  private static final LongVector ODD = EVEN.add(1);

  private static final int MOST_BITS = 56;
  private static final long BITS = (1L << MOST_BITS) - 1;

  private final long[] gapCodes = new long[BlockFormat.RECORDS + 2 * LANES];
  private final long[] lengthCodes = new long[gapCodes.length];
  private final long[] spare = new long[gapCodes.length];

  /// AVX2 has no instruction that counts leading zeros, or that selects from two vectors.
  static boolean isQuicker() {
    return LANES >= 8;
  }

  /// @param gaps with room for a whole block
  int putGaps(long[] gaps, int n, int k, byte[] out, int start) {
    for (int i = 0; i < n; i += LANES) {
      LongVector value = LongVector.fromArray(LONGS, gaps, i).add(1L << k);
      LongVector width = value.lanewise(LEADING_ZEROS_COUNT).lanewise(XOR, 63);
      LongVector top = LongVector.broadcast(LONGS, 1).lanewise(LSHL, width);
      value.lanewise(XOR, top).or(width.lanewise(LSHL, MOST_BITS)).intoArray(gapCodes, i);
      top.lanewise(LSHR, k).or(width.add(1 - k).lanewise(LSHL, MOST_BITS)).intoArray(lengthCodes, i);
    }
    int lengths = put(gapCodes, n, out, start + BlockFormat.HEADER);
    LittleEndian.putInt(out, start, BlockFormat.header(n, k, lengths - start));
    return put(lengthCodes, n, out, lengths);
  }

  /// Writes codes end to end, and returns the end of their last byte.
  private int put(long[] unjoined, int count, byte[] out, int start) {
    long[] codes = unjoined;
    long[] joined = spare;
    int left = count;
    for (; left > LANES && join(codes, left, joined); left = (left + 1) / 2) {
      long[] used = codes;
      codes = joined;
      joined = used;
    }
    int at = start;
    long word = 0;
    int used = 0;
    for (int i = 0; i < left; i++) {
      word |= (codes[i] & BITS) << used;
      used += (int) (codes[i] >>> MOST_BITS);
      LittleEndian.putLong(out, at, word);
      at += used >>> 3;
      word >>>= used & 56;
      used &= 7;
    }
    return at + ((used + 7) >>> 3);
  }

  /// Makes one code of each two, and says whether they all fit.
  private static boolean join(long[] codes, int count, long[] joined) {
    LongVector.zero(LONGS).intoArray(codes, count);
    LongVector.zero(LONGS).intoArray(codes, count + LANES);
    LongVector longest = LongVector.zero(LONGS);
    for (int i = 0; i < count; i += 2 * LANES) {
      LongVector low = LongVector.fromArray(LONGS, codes, i);
      LongVector high = LongVector.fromArray(LONGS, codes, i + LANES);
      LongVector first = EVEN.selectFrom(low, high);
      LongVector second = ODD.selectFrom(low, high);
      LongVector shifted = second.and(BITS).lanewise(LSHL, first.lanewise(LSHR, MOST_BITS));
      LongVector both = first.add(second.and(~BITS));
      longest = longest.max(both);
      both.or(shifted).intoArray(joined, i / 2);
    }
    return !longest.lanewise(LSHR, MOST_BITS).compare(GT, MOST_BITS).anyTrue();
  }
}
