package reach.sketch;

import jdk.incubator.vector.*;

public final class Cover {
  private static final VectorSpecies<Integer> S = IntVector.SPECIES_PREFERRED;
  private static final int L = S.length();
  private final int[] words;
  private final int[] places = new int[L];

  public Cover(int households) { words = new int[households / 32 + 1]; }

  public void add(int h) { words[h >>> 5] |= 1 << h; }

  public void addIf(int h, int bit) { words[h >>> 5] |= bit << h; }

  public void addAll(int[] hs) { for (int h : hs) add(h); }

  public int moveOpen(int[] source, int from, int to, int[] target, int at) {
    int whole = from + ((to - from) & -L);
    int kept = whole > from ? byVectors(source, from, whole, target, at) : at;
    for (int i = whole; i < to; i++) {
      int h = source[i];
      target[kept] = h;
      kept += ~words[h >>> 5] >>> h & 1;
    }
    return kept;
  }

  private int byVectors(int[] source, int from, int to, int[] target, int kept) {
    for (int i = from; i < to; i += L) {
      var v = IntVector.fromArray(S, source, i);
      v.lanewise(VectorOperators.LSHR, 5).intoArray(places, 0);
      var m = IntVector.fromArray(S, words, 0, places, 0).lanewise(VectorOperators.LSHR, v).and(1).compare(VectorOperators.EQ, 0);
      v.compress(m).intoArray(target, kept);
      kept += m.trueCount();
    }
    return kept;
  }
}
