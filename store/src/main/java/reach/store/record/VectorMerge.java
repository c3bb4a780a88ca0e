package reach.store.record;

import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/// Vector loops for [Merge]. Each leaves the last few records to the scalar loop that is its twin.
///
/// No method is passed a vector, since one that was not inlined would allocate it.
final class VectorMerge {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final int LANES = LONGS.length();

  private static final VectorShuffle<Long> REVERSED = exchanging(LANES - 1);
  private static final VectorShuffle<Long> BY_4 = exchanging(4 % LANES);
  private static final VectorShuffle<Long> BY_2 = exchanging(2);
  private static final VectorShuffle<Long> BY_1 = exchanging(1);

  /// The higher lane of each two that are exchanged.
  private static final VectorMask<Long> HIGH_4 = VectorMask.fromLong(LONGS, 0b11110000);

  private static final VectorMask<Long> HIGH_2 = VectorMask.fromLong(LONGS, 0b11001100);
  private static final VectorMask<Long> HIGH_1 = VectorMask.fromLong(LONGS, 0b10101010);

  private VectorMerge() {}

  private static VectorShuffle<Long> exchanging(int laneBits) {
    return VectorShuffle.fromOp(LONGS, lane -> lane ^ laneBits);
  }

  /// As [Merge#interleave]. Of a vector from one side and a reversed one from the other, the lower
  /// lanes are the next records, in an order that a bitonic network sorts. The next loads need not
  /// wait for that.
  static void interleave(
      long[] a, int aFrom, int aTo, long[] b, int bFrom, int bTo, long[] out, int start) {
    int i = aFrom;
    int j = bFrom;
    int aEnd = aTo;
    int bEnd = bTo;
    int at = start;
    int back = start + aTo - aFrom + bTo - bFrom;
    for (; Math.min(aEnd - i, bEnd - j) >= 2 * LANES; at += LANES, back -= LANES) {
      LongVector lowA = LongVector.fromArray(LONGS, a, i);
      LongVector lowB = LongVector.fromArray(LONGS, b, j).rearrange(REVERSED);
      VectorMask<Long> lowFromA = lowA.lt(lowB);
      LongVector low = lowB.blend(lowA, lowFromA);
      i += lowFromA.trueCount();
      j += LANES - lowFromA.trueCount();
      LongVector highA = LongVector.fromArray(LONGS, a, aEnd - LANES);
      LongVector highB = LongVector.fromArray(LONGS, b, bEnd - LANES).rearrange(REVERSED);
      VectorMask<Long> highFromB = highA.lt(highB);
      LongVector high = highA.blend(highB, highFromB);
      bEnd -= highFromB.trueCount();
      aEnd -= LANES - highFromB.trueCount();
      LongVector other;
      if (LANES > 4) {
        other = low.rearrange(BY_4);
        low = low.blend(other, other.lt(low).xor(HIGH_4));
        other = high.rearrange(BY_4);
        high = high.blend(other, other.lt(high).xor(HIGH_4));
      }
      other = low.rearrange(BY_2);
      low = low.blend(other, other.lt(low).xor(HIGH_2));
      other = high.rearrange(BY_2);
      high = high.blend(other, other.lt(high).xor(HIGH_2));
      other = low.rearrange(BY_1);
      low.blend(other, other.lt(low).xor(HIGH_1)).intoArray(out, at);
      other = high.rearrange(BY_1);
      high.blend(other, other.lt(high).xor(HIGH_1)).intoArray(out, back - LANES);
    }
    Merge.interleave(a, i, aEnd, b, j, bEnd, out, at);
  }

  /// As [Merge#combineTwins].
  static int combineTwins(Merge merge, long[] records, int start, int end) {
    long signBit = merge.signBit();
    int kept = start;
    int i = start;
    long cancelled = 0;
    long equal = 0;
    for (; i + LANES < end; i += LANES) {
      LongVector some = LongVector.fromArray(LONGS, records, i);
      LongVector next = LongVector.fromArray(LONGS, records, i + 1);
      long twins = some.lanewise(XOR, next).compare(LE, signBit).toLong();
      // In a sum the second twin goes too, though it may be in the next vector.
      cancelled = cancelled >>> LANES | (twins << 1 & -signBit);
      if ((twins | cancelled | (kept ^ i)) == 0) {
        kept += LANES;
        continue;
      }
      equal |= some.eq(next).toLong();
      VectorMask<Long> single = VectorMask.fromLong(LONGS, ~(twins | cancelled));
      some.compress(single).intoArray(records, kept);
      kept += single.trueCount();
    }
    if ((equal & -signBit) != 0) {
      throw Merge.badSum();
    }
    return merge.combineTwins(records, i + (int) (cancelled >>> LANES), end, kept);
  }
}
