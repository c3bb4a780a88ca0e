package reach.store.engine.read;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/// The vector twin of [Patch#copyBelow].
final class VectorMinors {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int LANES = INTS.length();

  private VectorMinors() {}

  /// It may write as far as a copy of all the minor numbers would.
  static int copyBelow(int[] minors, int from, int to, int limit, int[] out, int start) {
    int count = 0;
    for (; from + count + LANES <= to; count += LANES) {
      IntVector some = IntVector.fromArray(INTS, minors, from + count);
      some.intoArray(out, start + count);
      if (minors[from + count + LANES - 1] >= limit) {
        return count + some.lt(limit).trueCount();
      }
    }
    for (; from + count < to && minors[from + count] < limit; count++) {
      out[start + count] = minors[from + count];
    }
    return count;
  }
}
