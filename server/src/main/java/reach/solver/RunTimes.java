package reach.solver;

import java.util.*;
import reach.api.PlanRequest;

final class RunTimes {
  private final double[] weights = new double[1 << 14];

  static int bits(int n) { return 32 - Integer.numberOfLeadingZeros(n); }

  static int[] featuresOf(PlanRequest r) {
    int k = bits(r.k());
    var c = r.candidates();
    var t = r.target();
    Object pool = c == null ? 0 : List.of(bits(c.prefixes().size()), bits(c.segments().size()));
    Object shape = List.of(bits(t.allOf().size()), bits(t.anyOf().size()), bits(t.noneOf().size()), t.allOfAny().size());
    List<Object> all = List.of(0, k, List.of(pool, shape), List.of(k, pool, shape, bits(r.include().size())), t, List.of(k, t),
        List.of(Objects.hashCode(c), r.exclude().prefixes(), t), List.of(k, Objects.hashCode(c), r.exclude().prefixes(), t));
    int[] f = new int[all.size()];
    Arrays.setAll(f, i -> it.unimi.dsi.fastutil.HashCommon.murmurHash3(31 * all.get(i).hashCode() + i) & ((1 << 14) - 1));
    return f;
  }

  synchronized long nanos(int[] f) {
    double sum = 0;
    for (int i : f) sum += weights[i];
    return (long) Math.max(0, sum);
  }

  synchronized void ran(int[] f, long nanos) {
    double error = Math.min(nanos, 1e9);
    for (int i : f) error -= weights[i];
    for (int i = 0; i < f.length; i++) weights[f[i]] += error * (i < 2 ? 0.02 : 0.08);
  }
}
