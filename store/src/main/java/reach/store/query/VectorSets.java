package reach.store.query;

import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/// Vector loops for a [HouseholdSet]. Each takes whole vectors from the front, says how much that
/// was, and leaves the rest to the scalar loop that follows it, which is also its twin.
final class VectorSets {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int LANES = INTS.length();

  private VectorSets() {}

  static int or(int[] words, int at, int[] others, int from, int count) {
    int whole = count & -LANES;
    for (int i = 0; i < whole; i += LANES) {
      IntVector.fromArray(INTS, words, at + i)
          .or(IntVector.fromArray(INTS, others, from + i))
          .intoArray(words, at + i);
    }
    return whole;
  }

  /// @param flip the bits to invert in each of the others
  static int and(int[] words, int at, int[] others, int from, int count, int flip) {
    int whole = count & -LANES;
    for (int i = 0; i < whole; i += LANES) {
      IntVector.fromArray(INTS, words, at + i)
          .and(IntVector.fromArray(INTS, others, from + i).lanewise(XOR, flip))
          .intoArray(words, at + i);
    }
    return whole;
  }

  /// See [HouseholdSet.Places#write].
  static int places(int[] indexes, int[] words, int[] before, int[] out, int start) {
    int whole = indexes.length & -LANES;
    for (int i = 0; i < whole; i += LANES) {
      IntVector index = IntVector.fromArray(INTS, indexes, i);
      index.lanewise(LSHR, 5).intoArray(out, start + i);
      IntVector.fromArray(INTS, words, 0, out, start + i)
          .lanewise(LSHL, index.not())
          .lanewise(BIT_COUNT)
          .add(IntVector.fromArray(INTS, before, 0, out, start + i))
          .sub(1)
          .intoArray(out, start + i);
    }
    return whole;
  }
}
