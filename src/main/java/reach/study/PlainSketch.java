package reach.study;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import reach.api.PlanRequest;
import reach.bench.exact.Pool;
import reach.generate.Generator;
import reach.generate.PairSource;
import reach.sketch.Arc;
import reach.sketch.Coverage;
import reach.sketch.Greedy;
import reach.sketch.Household;
import reach.sketch.Sketch;
import reach.sketch.SketchBuilder;

/// The textbook method, which shows what the threshold and the cap do on their own: one sketch of a
/// question's whole pool, greedy on it, and reach scaled up from the same sketch.
final class PlainSketch {
  /// @param reach as the sketch estimates it
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Plan(int[] picks, double reach, int pairs) {}

  private final PairSource source;
  private final BitSet target;
  private final int k;
  private final int[] segmentOfLabel;
  private final int[] labelOfSegment;

  /// @param bySize whether a capped household keeps its largest segments, or those first by a hash
  PlainSketch(Lab lab, PlanRequest request, boolean bySize) {
    source = lab.index().source();
    target = lab.exact().audience(request.target()).openHouseholds();
    k = request.k();
    segmentOfLabel =
        Pool.of(source, request).stream().filter(s -> lab.index().members(s).length > 0).toArray();
    int[] keys = new int[segmentOfLabel.length];
    Arrays.setAll(
        keys,
        i ->
            bySize
                ? -lab.index().members(segmentOfLabel[i]).length
                : (int) Hashing.komihash5_0().hashLongToLong(segmentOfLabel[i]));
    IntArrays.radixSort(keys, segmentOfLabel);
    labelOfSegment = new int[source.segments()];
    Arrays.fill(labelOfSegment, -1);
    for (int label = 0; label < segmentOfLabel.length; label++) {
      labelOfSegment[segmentOfLabel[label]] = label;
    }
  }

  Plan plan(Arc arc, int cap) {
    Sketch sketch = sketch(arc, cap);
    IntComparator byName = (a, b) -> Integer.compare(segmentOfLabel[a], segmentOfLabel[b]);
    List<Greedy.Pick> picks = new Greedy(new Coverage(sketch), byName).take(k);
    return new Plan(
        picks.stream().mapToInt(pick -> segmentOfLabel[pick.label()]).toArray(),
        picks.stream().mapToInt(Greedy.Pick::gain).sum() / arc.rate(),
        sketch.pairs());
  }

  private Sketch sketch(Arc arc, int cap) {
    SketchBuilder sketch = new SketchBuilder(new Sketch.Terms(arc, cap, 0));
    IntArrayList row = new IntArrayList();
    for (int number : target.stream().toArray()) {
      Household household = Household.of(Generator.householdId(number));
      if (arc.hashOf(household.position()) < arc.length()) {
        source.segmentsOf(number, row);
        int[] labels = row.intStream().map(s -> labelOfSegment[s]).filter(l -> l >= 0).toArray();
        sketch.add(household.position(), household.placement(), labels, 0, labels.length);
      }
    }
    return sketch.build();
  }
}
