package reach.store.record;

import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/// The vector twin of [BlockFormat#decodeRange], for a block whose records are close together. The
/// place of each one in the unary lengths gives both a gap's width and where its bits start, so no
/// gap waits for the one before.
///
/// No method is passed a vector, since one that was not inlined would allocate it.
public final class VectorDecoder {
  /// A vector of gaps this wide lies within one vector of bytes, wherever in a byte it starts.
  private static final int WIDEST = 30;

  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INT_FOR_EACH_LONG =
      INTS.withShape(VectorShape.forBitSize(INTS.vectorBitSize() / 2));
  private static final int LANES = INTS.length();

  private static final IntVector IOTA = IntVector.zero(INTS).addIndex(1);
  private static final IntVector LAST = IntVector.broadcast(INTS, LANES - 1);

  /// For a running sum: all ones in the lanes that have another so many before them.
  private static final IntVector FROM_1 = onesFrom(1);

  private static final IntVector FROM_2 = onesFrom(2);
  private static final IntVector FROM_4 = onesFrom(4);
  private static final IntVector FROM_8 = onesFrom(8);

  /// For each byte, eight ints that begin with the places of its ones.
  private static final int[] ONES =
      IntStream.range(0, Byte.SIZE << Byte.SIZE)
          .map(
              i -> Integer.numberOfTrailingZeros(Integer.expand(1 << i % Byte.SIZE, i / Byte.SIZE)))
          .toArray();

  static final boolean TABLE = LANES == 8 && reach.store.Tried.or("table", 1) == 1, STOP = reach.store.Tried.or("stop", 1) == 1;
  /// -1, and then the places of the ones in the unary lengths.
  private final int[] ones = new int[BlockFormat.RECORDS + 2 * LANES];

  /// Each record's distance from the first, without the bits that the mask lacks.
  private final int[] offsets = new int[BlockFormat.RECORDS + 2 * LANES];

  private static IntVector onesFrom(int first) {
    return IntVector.fromArray(
        INTS, IntStream.range(0, LANES).map(lane -> lane < first ? 0 : -1).toArray(), 0);
  }

  /// Whether it can decode a block that has no record above `limit`.
  public static boolean takes(long first, long limit, long mask) {
    return (Long.compress(limit, mask) - Long.compress(first, mask)) >>> WIDEST == 0;
  }

  /// As [BlockFormat#decodeRange]. The records need room for a whole block, which it may write to.
  public int decodeRange(
      byte[] in, int start, long first, long mask, long from, long until, long[] records, int to) {
    int header = LittleEndian.intAt(in, start);
    int gaps = header & 255;
    findOnes(in, start + (header >>> 16), gaps);
    long base = Long.compress(first, mask);
    long end = Records.ceilingIn(mask, until) - base;
    int added = addUpGaps(in, start + BlockFormat.HEADER, gaps, (header >>> 8) & 255, end);
    int begin = countBelow(Records.ceilingIn(mask, from) - base, added);
    int count = Math.max(0, countBelow(end, added) - begin);
    expand(begin, count, base, mask, records, to);
    return to + count;
  }

  private void findOnes(byte[] in, int start, int count) {
    ones[0] = -1;
    for (int found = 0, bit = 0; found < count; bit += LANES) {
      int word = LittleEndian.charAt(in, start + (bit >>> 3)) & ((1 << LANES) - 1);
      if (TABLE) {
        // AVX2 takes many instructions to compress by a scalar mask.
        IntVector.fromArray(INTS, ONES, LANES * word).add(bit).intoArray(ones, 1 + found);
      } else {
        IOTA.add(bit).compress(VectorMask.fromLong(INTS, word)).intoArray(ones, 1 + found);
      }
      found += Integer.bitCount(word);
    }
  }

  /// Stops once the offsets reach `end`, and returns how many gaps it has added.
  ///
  /// @param start where the gaps' bits start
  private int addUpGaps(byte[] in, int start, int count, int k, long end) {
    IntVector fixedBits = IOTA.mul(k - 1);
    IntVector carry = IntVector.zero(INTS);
    for (int i = 0; i < count; i += LANES) {
      int firstBit = ones[i] + 1 + i * (k - 1);
      IntVector words =
          ByteVector.fromArray(BYTES, in, start + (firstBit >>> 3)).reinterpretAsInts();
      IntVector before = IntVector.fromArray(INTS, ones, i);
      IntVector width = IntVector.fromArray(INTS, ones, i + 1).sub(before).add(k - 1);
      IntVector bit = before.add(fixedBits).add((firstBit & 7) - ones[i]);
      IntVector word = bit.lanewise(LSHR, 5);
      IntVector low = word.selectFrom(words).lanewise(LSHR, bit);
      IntVector high = word.add(1).selectFrom(words).lanewise(LSHL, 1).lanewise(LSHL, bit.not());
      IntVector below = IntVector.broadcast(INTS, 1).lanewise(LSHL, width).sub(1);
      IntVector sum = low.or(high).and(below).add(below).add(2 - (1 << k));
      sum = sum.add(IOTA.sub(1).selectFrom(sum).and(FROM_1));
      sum = sum.add(IOTA.sub(2).selectFrom(sum).and(FROM_2));
      sum = sum.add(IOTA.sub(4).selectFrom(sum).and(FROM_4));
      if (LANES > 8) {
        sum = sum.add(IOTA.sub(8).selectFrom(sum).and(FROM_8));
      }
      sum.add(carry).intoArray(offsets, 1 + i);
      carry = carry.add(LAST.selectFrom(sum));
      if (STOP && offsets[i + LANES] >= end) {
        return Math.min(count, i + LANES);
      }
    }
    return count;
  }

  private int countBelow(long offset, int gaps) {
    if (offset <= 0 || offset > offsets[gaps]) {
      return offset <= 0 ? 0 : gaps + 1;
    }
    int count = 0;
    for (int length = gaps + 1; length > 1; length -= length >>> 1) {
      int half = length >>> 1;
      count += half & ((offsets[count + half] - (int) offset) >> 31);
    }
    return count + 1;
  }

  /// A large run's mask has at most three stretches of ones, and each of those is one shift.
  private void expand(int from, int count, long base, long mask, long[] records, int to) {
    long low = lowestStretch(mask);
    long middle = lowestStretch(mask ^ low);
    long high = lowestStretch(mask ^ low ^ middle);
    if ((low | middle | high) != mask) {
      for (int i = 0; i < count; i++) {
        records[to + i] = Long.expand(base + offsets[from + i], mask);
      }
      return;
    }
    int lowShift = Long.numberOfTrailingZeros(low);
    int middleShift = Long.numberOfTrailingZeros(middle) - Long.bitCount(low);
    int highShift = Long.numberOfTrailingZeros(high) - Long.bitCount(low | middle);
    for (int i = 0; i < count; i += LONGS.length()) {
      IntVector offset = IntVector.fromArray(INT_FOR_EACH_LONG, offsets, from + i);
      LongVector value = ((LongVector) offset.convertShape(I2L, LONGS, 0)).add(base);
      value
          .lanewise(LSHL, lowShift)
          .and(low)
          .or(value.lanewise(LSHL, middleShift).and(middle))
          .or(value.lanewise(LSHL, highShift).and(high))
          .intoArray(records, to + i);
    }
  }

  private static long lowestStretch(long bits) {
    return bits & ~(bits + Long.lowestOneBit(bits));
  }
}
