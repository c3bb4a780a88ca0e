package reach.density;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import reach.api.PlanRequest;
import reach.api.Target;
import reach.generate.Generator;
import reach.generate.LiveFeed;
import reach.sketch.Arc;
import reach.sketch.Coverage;
import reach.sketch.Greedy;
import reach.sketch.Sketch;
import reach.sketch.SketchBuilder;

/// Prototype: an uncapped sample of households in the solver's memory, by row and by segment.
/// Households are independent, so their first `n` are a sample at a lower threshold.
final class Standing {
  private final Generator data;
  private final Numbering names;
  private final int[][] rows;
  private final int[] from;
  private final int[] postings;
  private final int[] bySize;
  private final int[] rank;
  private final int[] scratch;

  /// What indexing the rows by segment took.
  final long indexNanos;

  Standing(Generator data, Numbering names, int households) {
    this.data = data;
    this.names = names;
    rows = new int[households][];
    IntArrayList row = new IntArrayList();
    for (int household = 0; household < households; household++) {
      data.segmentsOf(household, row);
      rows[household] = row.intStream().map(names::numberOf).toArray();
    }
    long start = Meter.cpuNanos();
    from = new int[names.size() + 2];
    Arrays.stream(rows).flatMapToInt(Arrays::stream).forEach(segment -> from[segment + 2]++);
    for (int segment = 2; segment < from.length; segment++) {
      from[segment] += from[segment - 1];
    }
    postings = new int[from[from.length - 1]];
    for (int household = 0; household < households; household++) {
      for (int segment : rows[household]) {
        postings[from[segment + 1]++] = household;
      }
    }
    bySize =
        IntStream.range(0, names.size())
            .mapToLong(segment -> -((long) size(segment) << 32 | segment))
            .sorted()
            .mapToInt(entry -> (int) -entry)
            .toArray();
    indexNanos = Meter.cpuNanos() - start;
    rank = new int[bySize.length];
    IntStream.range(0, rank.length).forEach(place -> rank[bySize[place]] = place);
    scratch = new int[bySize.length];
  }

  int households() {
    return rows.length;
  }

  long bytes() {
    return 8L * postings.length + 20L * rows.length + 8L * from.length;
  }

  private int size(int segment) {
    return from[segment + 1] - from[segment];
  }

  private BitSet members(List<String> ids, int n) {
    BitSet members = new BitSet(n);
    for (String id : ids) {
      int segment = names.find(id);
      for (int i = from[segment]; i < from[segment + 1] && postings[i] < n; i++) {
        members.set(postings[i]);
      }
    }
    return members;
  }

  /// The target's households among the first `n` that `include` leaves uncovered.
  private BitSet open(PlanRequest request, int n) {
    Target target = request.target();
    BitSet open = new BitSet(n);
    open.set(0, n);
    target.allOf().forEach(id -> open.and(members(List.of(id), n)));
    if (!target.anyOf().isEmpty()) {
      open.and(members(target.anyOf(), n));
    }
    open.andNot(members(target.noneOf(), n));
    open.andNot(members(request.include(), n));
    return open;
  }

  /// Lazy greedy on the first `n` households, and then a count on the first `counted`.
  int[] plan(PlanRequest request, RoaringBitmap pool, int n, int counted) {
    BitSet open = open(request, n);
    long[] bits = Arrays.copyOf(open.toLongArray(), n / 64 + 1);
    LongHeapPriorityQueue heap = new LongHeapPriorityQueue();
    int[] stream = bySize;
    if (open.cardinality() < n / 20) {
      countRows(open, pool, heap);
      stream = new int[0];
    } else if (pool.getCardinality() < 100_000) {
      stream = pool.stream().map(s -> rank[s]).sorted().map(place -> bySize[place]).toArray();
    }
    IntArrayList picks = new IntArrayList(request.include().stream().map(names::find).toList());
    // A segment's gain is taken to be at most its expected size in the target, and then some.
    double share = (double) n / rows.length;
    double skew = Math.min(1, 3.0 * open.cardinality() / n);
    for (int next = 0; picks.size() < request.k() && (next < stream.length || !heap.isEmpty()); ) {
      long best = heap.isEmpty() ? 0 : -heap.firstLong() >>> 32;
      boolean fresh = next < stream.length && size(stream[next]) * share * skew >= best;
      int segment = fresh ? stream[next++] : (int) -heap.dequeueLong();
      int gain = !fresh || pool.contains(segment) ? gain(segment, bits, n) : 0;
      if (!fresh && gain == best) {
        picks.add(segment);
        for (int i = from[segment]; i < from[segment + 1] && postings[i] < n; i++) {
          bits[postings[i] >>> 6] &= ~(1L << postings[i]);
        }
      } else if (gain > 0) {
        heap.enqueue(-((long) gain << 32 | segment));
      }
    }
    BitSet left = open(request, counted);
    for (int segment : picks) {
      for (int i = from[segment]; i < from[segment + 1] && postings[i] < counted; i++) {
        left.clear(postings[i]);
      }
    }
    return picks.toIntArray();
  }

  private void countRows(BitSet open, RoaringBitmap pool, LongHeapPriorityQueue heap) {
    IntArrayList seen = new IntArrayList();
    BitSet allowed = BitSetUtil.bitsetOf(pool);
    for (int household : open.stream().toArray()) {
      for (int segment : rows[household]) {
        if (allowed.get(segment) && scratch[segment]++ == 0) {
          seen.add(segment);
        }
      }
    }
    for (int segment : seen) {
      heap.enqueue(-((long) scratch[segment] << 32 | segment));
      scratch[segment] = 0;
    }
  }

  private int gain(int segment, long[] open, int n) {
    int gain = 0;
    for (int i = from[segment]; i < from[segment + 1] && postings[i] < n; i++) {
      gain += (int) (open[postings[i] >>> 6] >>> postings[i]) & 1;
    }
    return gain;
  }

  /// One capped sketch of the whole pool on the first `n` households, and greedy on it.
  ///
  /// @param bySizeOrder whether a household keeps its largest segments, or any
  /// @param pairs receives the pairs read and the pairs kept
  int[] oneDeepSketch(
      PlanRequest request, RoaringBitmap pool, int n, int cap, boolean bySizeOrder, long[] pairs) {
    SketchBuilder sketch = new SketchBuilder(new Sketch.Terms(new Arc(0, Arc.CIRCLE), cap, 0));
    BitSet allowed = BitSetUtil.bitsetOf(pool);
    IntArrayList labels = new IntArrayList();
    for (int household : open(request, n).stream().toArray()) {
      labels.clear();
      for (int segment : rows[household]) {
        if (allowed.get(segment)) {
          // Multiplying by an odd number scrambles 26 bits, and its inverse restores them.
          labels.add(bySizeOrder ? rank[segment] : (segment * 0x9E3779B9) & 0x3FFFFFF);
        }
      }
      pairs[0] += rows[household].length;
      if (labels.size() > cap) {
        keepLowest(labels.elements(), labels.size(), cap);
      }
      sketch.add(
          (household * 0x9E3779B97F4A7C15L) >>> 2,
          0,
          labels.elements(),
          Math.min(cap, labels.size()));
    }
    Sketch built = sketch.build();
    pairs[1] = built.pairs();
    return IntStream.concat(
            request.include().stream().mapToInt(names::find),
            new Greedy(new Coverage(built), Integer::compare)
                .take(request.k() - request.include().size()).stream()
                    .mapToInt(Greedy.Pick::label)
                    .map(label -> bySizeOrder ? bySize[label] : (label * 0x144CBC89) & 0x3FFFFFF))
        .toArray();
  }

  private static void keepLowest(int[] labels, int count, int cap) {
    Arrays.sort(labels, 0, cap);
    for (int i = cap; i < count; i++) {
      int label = labels[i];
      int at = cap - 1;
      if (label < labels[at]) {
        for (; at > 0 && labels[at - 1] > label; at--) {
          labels[at] = labels[at - 1];
        }
        labels[at] = label;
      }
    }
  }

  /// The nanoseconds that it takes to file one sampled live pair by segment and by household.
  double upkeepNanos() {
    IntArrayList pairs = new IntArrayList();
    new LiveFeed(data, 2_000_000)
        .batch(
            0,
            (segment, household) -> {
              pairs.add(names.numberOf(segment));
              pairs.add(household);
            });
    var bySegment = new Int2ObjectOpenHashMap<IntArrayList>();
    var byHousehold = new Int2ObjectOpenHashMap<IntArrayList>();
    long start = Meter.cpuNanos();
    for (int i = 0; i < pairs.size(); i += 2) {
      bySegment.computeIfAbsent(pairs.getInt(i), _ -> new IntArrayList(2)).add(pairs.getInt(i + 1));
      byHousehold
          .computeIfAbsent(pairs.getInt(i + 1), _ -> new IntArrayList())
          .add(pairs.getInt(i));
    }
    return (Meter.cpuNanos() - start) * 2.0 / pairs.size();
  }
}
