package reach.store.engine.read;
import jdk.incubator.vector.*;
final class VectorMinors {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int LANES = INTS.length();
  private static final IntVector IOTA = IntVector.zero(INTS).addIndex(1);
  static int copyBelow(int[] minors, int from, int to, int limit, int[] out, int start) {
    int count = 0;
    for (int end = minors.length - LANES; from + count <= end; count += LANES) {
      IntVector some = IntVector.fromArray(INTS, minors, from + count);
      some.intoArray(out, start + count);
      int below = some.lt(limit).and(IOTA.lt(to - from - count)).trueCount();
      if (below < LANES) {
        return count + below;
      }
    }
    return count;
  }
}
