package reach.plan.pick;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.SegmentLists;
import reach.sketch.Greedy;
import reach.sketch.Lists;
import reach.sketch.LocalSearch;
import reach.sketch.Marked;

/// The segments that greedy may pick, with their columns on one sample. For one thread.
public final class Shortlist {
  /// A column's array, its weight and its place.
  private static final int BYTES_PER_COLUMN = 64;

  public final Sample sample;
  public final int[] segments;

  private final int[][] columns;

  /// What one household of each column counts for.
  private final float[] weights;

  /// Breaks ties between places.
  public final IntComparator byName;

  private final long pairs;
  private final Context context;
  private final Int2IntOpenHashMap places = new Int2IntOpenHashMap();

  private Shortlist(
      Context context, Sample sample, int[] segments, int[][] columns, float[] weights) {
    this.context = context;
    this.sample = sample;
    this.segments = segments;
    this.columns = columns;
    this.weights = weights;
    byName = (a, b) -> context.problem.byName().compare(segments[a], segments[b]);
    places.defaultReturnValue(-1);
    long sum = 0;
    for (int[] column : columns) {
      sum += column.length;
    }
    pairs = sum;
  }

  /// Puts sketches of the same segments and of different households side by side.
  static Shortlist merge(Context context, Sample sample, int[] segments, List<Marked> parts) {
    context.memory.grow(Memory.Use.SAMPLE, (long) BYTES_PER_COLUMN * segments.length);
    return of(context, sample, segments, Marked.mergeColumns(parts));
  }

  /// With no target, an exact size corrects the sampled one. With a target it must not even cap it,
  /// as that would hold back only segments that lie wholly inside.
  public static Shortlist of(Context context, Sample sample, int[] segments, int[][] columns) {
    float[] weights = new float[segments.length];
    Arrays.fill(weights, 1);
    if (isSized(context, sample)) {
      for (int place = 0; place < weights.length; place++) {
        long size = context.knownSize(segments[place]);
        if (size > 0 && columns[place].length > 0) {
          weights[place] = (float) ((double) size * sample.rate() / columns[place].length);
        }
      }
    }
    return new Shortlist(context, sample, segments, columns, weights);
  }

  public static boolean isSized(Context context, Sample sample) {
    return context.problem.audience().isEveryone()
        && sample.fixed().length == 0
        && sample.capped() == 0
        && !sample.isWhole();
  }

  /// A list of those of these segments that are on this one.
  public Shortlist only(int[] some) {
    int[] kept = Arrays.stream(some).map(this::placeOf).filter(place -> place >= 0).toArray();
    float[] keptWeights = new float[kept.length];
    for (int i = 0; i < kept.length; i++) {
      keptWeights[i] = weights[kept[i]];
    }
    return new Shortlist(
        context,
        sample,
        Arrays.stream(kept).map(place -> segments[place]).toArray(),
        Arrays.stream(kept).mapToObj(this::column).toArray(int[][]::new),
        keptWeights);
  }

  /// The same columns, whose households count for this much each.
  public Shortlist withWeights(float[] each) {
    return new Shortlist(context, sample, segments, columns, each);
  }

  /// A segment's place, or -1.
  public int placeOf(int segment) {
    if (places.isEmpty()) {
      places.ensureCapacity(size());
      IntStream.range(0, size()).forEach(place -> places.put(segments[place], place));
    }
    return places.get(segment);
  }

  /// Those of some segments that are neither on it nor fixed.
  public int[] unlisted(int[] some) {
    return Arrays.stream(SegmentLists.without(some, sample.fixed()))
        .filter(segment -> placeOf(segment) < 0)
        .toArray();
  }

  public int size() {
    return segments.length;
  }

  /// Its households' numbers, in no order.
  public int[] column(int place) {
    return columns[place];
  }

  public float weight(int place) {
    return weights[place];
  }

  /// What a column would add as the first pick.
  public float gain(int place) {
    return weights[place] * columns[place].length;
  }

  public long pairs() {
    return pairs;
  }

  public long bytes() {
    return Sampler.BYTES_PER_PAIR * pairs() + (long) BYTES_PER_COLUMN * size();
  }

  Marked asSketch() {
    int[] marks = new int[sample.numbered()];
    Arrays.setAll(marks, household -> sample.slices()[household]);
    return new Marked(Lists.of(columns), marks);
  }

  /// Greedy's picks after the sample's fixed ones.
  public Draft greedy() {
    return new Draft(this, slots(), greedy(Lists.of(columns), weights));
  }

  /// Greedy's picks if it has to start with these places.
  public Draft greedyAfter(int[] first) {
    byte[] open = new byte[sample.numbered()];
    Arrays.fill(open, (byte) 1);
    Arrays.stream(first).flatMap(place -> Arrays.stream(columns[place])).forEach(h -> open[h] = 0);
    int[] all = SegmentLists.join(first, placesOf(greedy(among(open), weights)));
    return follow(SegmentLists.first(all, slots()));
  }

  /// What greedy picks on the sample's first slices, as it fares on all of them.
  public Draft greedyOn(int slices) {
    Lists some = inFirst(slices);
    float[] scaled = new float[size()];
    for (int place = 0; place < scaled.length; place++) {
      int length = some.length(place);
      scaled[place] =
          weights[place] == 1 || length == 0 ? 1 : gain(place) * slices / Marked.SLICES / length;
    }
    return follow(placesOf(greedy(some, scaled)));
  }

  private Lists inFirst(int slices) {
    byte[] kept = sample.slices().clone();
    for (int household = 0; household < kept.length; household++) {
      kept[household] = (byte) ((kept[household] - slices) >>> 31);
    }
    return among(kept);
  }

  /// The columns, cut to the households that are marked with a 1.
  private Lists among(byte[] kept) {
    var cover = new reach.sketch.Cover(kept.length);
    for (int h = 0; h < kept.length; h++) cover.addIf(h, 1 - kept[h]);
    int[] starts = new int[size() + 1];
    int[] entries = new int[Math.toIntExact(pairs() + 1)];
    for (int place = 0; place < size(); place++) {
      starts[place + 1] = cover.moveOpen(columns[place], 0, columns[place].length, entries, starts[place]);
    }
    return new Lists(starts, entries);
  }

  /// A draft's picks as [LocalSearch] leaves them, in greedy's order.
  public Draft swapped(Draft draft) {
    int[] chosen =
        LocalSearch.improve(
            placesOf(draft.steps()), Lists.of(columns), weights, sample.numbered(), byName);
    return only(Arrays.stream(chosen).map(place -> segments[place]).toArray()).greedy();
  }

  /// What the columns at these places add in turn. One that adds nothing is left out.
  Draft follow(int[] picks) {
    byte[] covered = new byte[sample.numbered()];
    List<Greedy.Pick> steps =
        Arrays.stream(picks)
            .mapToObj(place -> take(place, covered))
            .filter(step -> step.households().length > 0)
            .toList();
    return new Draft(this, slots(), steps);
  }

  private Greedy.Pick take(int place, byte[] covered) {
    int[] added = columns[place].clone();
    int count = 0;
    for (int household : added) {
      added[count] = household;
      count += 1 - covered[household];
      covered[household] = 1;
    }
    return new Greedy.Pick(place, weights[place] * count, Arrays.copyOf(added, count));
  }

  /// How many of the sample's households are in a fixed pick, or in any of these listed segments.
  public long coveredBy(int[] some) {
    byte[] covered = new byte[sample.numbered()];
    for (int[] column : only(some).columns) {
      for (int household : column) {
        covered[household] = 1;
      }
    }
    long count = sample.fixedCovered();
    for (byte mark : covered) {
      count += mark;
    }
    return count;
  }

  /// Those of some segments that are on it, taken in this order.
  public Draft followSegments(int[] some) {
    return follow(Arrays.stream(some).map(this::placeOf).filter(place -> place >= 0).toArray());
  }

  /// How many of the sample's fixed picks the request included.
  int included() {
    return context.problem.include().length;
  }

  private int slots() {
    return context.problem.k() - sample.fixed().length;
  }

  private List<Greedy.Pick> greedy(Lists lists, float[] worths) {
    context.memory.checkpoint();
    return Greedy.pick(lists, worths, sample.numbered(), slots(), byName);
  }

  /// An order of places that every cluster shares, and that seldom compares names, which is slow.
  public int longerFirst(int place, int other) {
    int order = Integer.compare(columns[other].length, columns[place].length);
    return order != 0 ? order : byName.compare(place, other);
  }

  private static int[] placesOf(List<Greedy.Pick> steps) {
    return steps.stream().mapToInt(Greedy.Pick::column).toArray();
  }

  /// The mean length of the whole rows of the sample's open households. A few giants do not count
  /// for much, as a cap leaves them out.
  public double degree() {
    return sample.census().count() == 0
        ? context.problem.meanDegree()
        : sample.census().degree(64.0 * context.budgets.leastCap());
  }

  /// A guess at the same once they are cut to [reach.plan.Candidates#filter]. A target that has
  /// more than its share of the listed segments is taken to have as much more of the others.
  public double cutDegree() {
    if (context.problem.pool().isHuge()) {
      return degree();
    }
    double fair = Sampler.like(context, sample).guessPairs(segments) * sample.rate();
    double excess = Math.max(1, (double) pairs() / (fair + 1));
    return Math.min(degree(), excess * context.problem.meanDegree());
  }
}
