package reach.store.record;

import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.OR;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/// Vector loops over records. Each takes whole vectors from the front, and leaves the rest to the
/// scalar loop that follows it, which is also its twin.
final class VectorRecords {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INT_FOR_EACH_LONG =
      VectorSpecies.of(int.class, VectorShape.forBitSize(LONGS.vectorBitSize() / 2));
  private static final int LANES = LONGS.length();

  private VectorRecords() {}

  /// How many of some records make whole vectors.
  static int whole(int count) {
    return count & -LANES;
  }

  static long maskOf(long[] records, int count) {
    LongVector any = LongVector.zero(LONGS);
    for (int i = 0; i < count; i += LANES) {
      any = any.or(LongVector.fromArray(LONGS, records, i));
    }
    return any.reduceLanes(OR);
  }

  /// As [#copyBelow], but it writes their minor numbers. It gives -1 if it meets a removal.
  static int copyMinorsBelow(long[] records, int from, int to, long limit, int[] out, int start) {
    int count = 0;
    for (; from + count + LANES <= to; count += LANES) {
      LongVector some = LongVector.fromArray(LONGS, records, from + count);
      if (some.and(Records.REMOVAL).compare(NE, 0).anyTrue()) {
        return -1;
      }
      ((IntVector) some.convertShape(L2I, INT_FOR_EACH_LONG, 0))
          .lanewise(LSHR, 1)
          .intoArray(out, start + count);
      if (records[from + count + LANES - 1] >= limit) {
        return count + some.lt(limit).trueCount();
      }
    }
    return count;
  }

  /// Copies the ascending records in `[from, to)` that are below a limit, and counts them. It may
  /// stop within a vector of `to`, and may write as far as a copy of them all would.
  static int copyBelow(long[] records, int from, int to, long limit, long[] out, int start) {
    int count = 0;
    for (; from + count + LANES <= to; count += LANES) {
      LongVector some = LongVector.fromArray(LONGS, records, from + count);
      some.intoArray(out, start + count);
      if (records[from + count + LANES - 1] >= limit) {
        return count + some.lt(limit).trueCount();
      }
    }
    return count;
  }
}
