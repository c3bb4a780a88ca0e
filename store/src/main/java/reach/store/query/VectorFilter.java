package reach.store.query;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import reach.store.HouseholdNumbers;

/// The vector twin of [HouseholdSet#keepOneByOne].
final class VectorFilter {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int LANES = INTS.length();
  private static final IntVector IOTA = IntVector.zero(INTS).addIndex(1);

  private VectorFilter() {}

  /// The numbers ascend, and need a vector's room after `to`. What is there stays as it is.
  ///
  /// @param shifts what turns a number into an index, for each bucket from `lowest` on, and a
  ///   vector's room
  /// @param places room for a vector
  static int keep(
      int[] numbers, int from, int to, int[] shifts, int lowest, int[] words, int[] places) {
    IntVector after = IntVector.fromArray(INTS, numbers, to);
    // The last vector is filled up with a number that can be looked up.
    IntVector.broadcast(INTS, numbers[to - 1]).intoArray(numbers, to);
    int kept = from;
    for (int i = from; i < to; i += LANES) {
      IntVector number = IntVector.fromArray(INTS, numbers, i);
      IntVector bucket = number.lanewise(LSHR, HouseholdNumbers.ORDINAL_BITS);
      int first = HouseholdNumbers.bucket(numbers[i]);
      IntVector index;
      if (HouseholdNumbers.bucket(numbers[i + LANES - 1]) - first < LANES) {
        // A long list's shifts are next to each other, which spares a gather.
        IntVector near = IntVector.fromArray(INTS, shifts, first - lowest);
        index = number.add(bucket.sub(first).selectFrom(near));
      } else {
        bucket.sub(lowest).intoArray(places, 0);
        index = number.add(IntVector.fromArray(INTS, shifts, 0, places, 0));
      }
      index.lanewise(LSHR, 5).intoArray(places, 0);
      VectorMask<Integer> inSet =
          IntVector.fromArray(INTS, words, 0, places, 0)
              .lanewise(LSHR, index)
              .and(1)
              .compare(NE, 0)
              .and(IOTA.lt(to - i));
      index.compress(inSet).intoArray(numbers, kept);
      kept += inSet.trueCount();
    }
    after.intoArray(numbers, to);
    return kept;
  }
}
