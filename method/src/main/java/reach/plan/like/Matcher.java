package reach.plan.like;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Likeness;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.plan.Budgets;
import reach.plan.Hindsight;
import reach.plan.Memory;
import reach.plan.NamedTarget;
import reach.plan.Query.Setting;
import reach.plan.SizeTable;
import reach.plan.Source;
import reach.plan.Stretch;
import reach.question.Audience;
import reach.question.Guide;
import reach.question.Question;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Marked;
import reach.sketch.Sketch;

/// Counts a seed's households in each segment of a pool. It is made while the sizes stand still.
final class Matcher {
  /// A seed whose rows hold this many pairs is counted whole. Of any other, half as many are
  /// sampled, which takes about as long as a plan.
  static final long EXACT_PAIRS = 10_000_000;

  /// A larger pool is not sent to the shards, which then send whole rows.
  private static final int MOST_SENT = 200_000;

  /// Few seeds have shorter rows, so the first census is of no more households than can hold enough
  /// pairs at this length.
  private static final int SHORT_ROW = 8;

  private static final int SIZES_AT_ONCE = 100_000;

  private final Likeness like;
  private final long exactPairs;
  private final Audience seed;
  private final long population;
  private final double mostHouseholds;
  private final boolean hasKnownSize;
  private final RoaringBitmap pool;
  private final boolean sendsPool;

  /// The most pairs that the rows can hold once the shards have cut them.
  private long mostPairs = Long.MAX_VALUE;

  /// @param among the segments that may match
  /// @param exactPairs [#EXACT_PAIRS], or fewer to make a study of little data sample it
  Matcher(
      Likeness like, NamedTarget target, RoaringBitmap among, SizeTable sizes, long exactPairs) {
    target.requireKnown(sizes);
    this.like = like;
    this.exactPairs = exactPairs;
    seed = target.audience(sizes);
    population = sizes.population();
    mostHouseholds = target.maxHouseholds(sizes);
    hasKnownSize = target.hasKnownSize() && population < Integer.MAX_VALUE;
    pool = sizes.present(among);
    pool.andNot(target.segments());
    sendsPool = !pool.cardinalityExceeds(MOST_SENT);
    if (sendsPool) {
      mostPairs = pool.stream().mapToLong(sizes::sizeOf).sum();
    }
  }

  long bytes() {
    return pool.getLongSizeInBytes();
  }

  static Source sourceFor(Setting setting, Memory memory) {
    return new Source(
        setting.shards(), memory, Budgets.of(setting.spec()).pageWeight(), Hindsight.NONE);
  }

  /// It leaves the matches held in `memory`.
  ///
  /// @param usualIndex the least index of a match, unless the request gives one
  Matches find(double usualIndex, Setting setting, Memory memory) {
    Source source = sourceFor(setting, memory);
    Arc circle = Arc.whole(setting.spec().seed());
    Extent extent = extent(source, circle);
    Arc arc = extent.arc;
    Supplier<long[]> all =
        hasKnownSize
            ? () -> new long[] {(long) mostHouseholds}
            : source.count(seed, new Segments.All(), circle);
    Supplier<long[]> sampled = arc.isWhole() ? all : source.count(seed, new Segments.All(), arc);
    Occurrences occurrences = read(extent, source, memory);
    var sample =
        new SeedSample(seed, arc, all.get()[0], sampled.get()[0], population, like.leastOverlap());
    memory.hold(Memory.Use.REPLIES, 0);
    double minIndex = like.minIndex() == null ? usualIndex : like.minIndex().doubleValue();
    Matches matches = matches(occurrences, sample, minIndex, source, memory);
    memory.hold(Memory.Use.SAMPLE, 0);
    return matches;
  }

  /// The households whose rows are read.
  ///
  /// @param weight of their sketch, or more
  private record Extent(Arc arc, double weight) {}

  /// A census understates each row by up to an eighth, and is only scaled down, so no seed is
  /// sampled for a mere guess that it is too large.
  private Extent extent(Source source, Arc circle) {
    if (mostPairs <= exactPairs) {
      double households = Math.min(mostHouseholds, (double) mostPairs);
      double share = mostHouseholds / Math.max(1, population);
      return new Extent(circle, mostPairs * share + Sketch.HOUSEHOLD_WEIGHT * households);
    }
    double rate = exactPairs / (SHORT_ROW * Math.max(1, mostHouseholds));
    while (true) {
      Arc arc = endOf(circle, rate);
      long[] census = source.census(seed, arc).get();
      long pairs =
          IntStream.range(0, census.length)
              .mapToLong(label -> census[label] * (long) Question.Census.degree(label))
              .sum();
      double weight = (double) (pairs + Sketch.HOUSEHOLD_WEIGHT * Arrays.stream(census).sum());
      if (pairs > exactPairs) {
        double share = exactPairs / 2.0 / pairs;
        return new Extent(endOf(circle, arc.rate() * share), weight * share);
      }
      if (arc.isWhole()) {
        return new Extent(arc, weight);
      }
      rate *= Math.max(2, 1.25 * exactPairs / Math.max(1, pairs));
    }
  }

  /// The planner chooses on the circle's start.
  private static Arc endOf(Arc circle, double rate) {
    long length = circle.atRate(rate).length();
    return circle.turned(Arc.CIRCLE - length).withLength(length);
  }

  private Occurrences read(Extent extent, Source source, Memory memory) {
    Segments cut = sendsPool ? new Segments.Pool(pool) : new Segments.All();
    var rows =
        new Stretch(
            extent.arc,
            (on, most) ->
                new Question.RowsOf(seed, on, Guide.EVERY_ROW, cut, Budgets.MAX_ROW, most));
    int limit = pool.isEmpty() ? 0 : pool.last() + 1;
    memory.hold(Memory.Use.SAMPLE, limit);
    var occurrences = new Occurrences(limit);
    source.read(
        rows,
        extent.weight,
        /* close= */ true,
        (_, sheaf) -> {
          for (Marked sketch : sheaf.sketches()) {
            refuseCapped(sketch);
            occurrences.addAll(sketch.lists().entries());
          }
          return true;
        });
    return occurrences;
  }

  private static void refuseCapped(Marked sketch) {
    if (Arrays.stream(sketch.marks()).anyMatch(Marked::isCapped)) {
      throw new Refusal(
          Reason.TOO_LARGE,
          "a household of the seed is in over %s segments; leave it out of the seed"
              .formatted(Words.grouped(Budgets.MAX_ROW)));
    }
  }

  private Matches matches(
      Occurrences occurrences, SeedSample sample, double minIndex, Source source, Memory memory) {
    var matches = new Matches(sample);
    var segments = new IntArrayList();
    var held = new IntArrayList();
    Runnable weigh =
        () -> {
          long most = matches.count() + (long) segments.size();
          memory.hold(Memory.Use.SCREEN, Matches.BYTES_EACH * most);
          long[] sizes = source.sizes(segments.toIntArray()).get();
          for (int i = 0; i < sizes.length; i++) {
            if (sizes[i] >= sample.minOverlap()
                && sample.index(held.getInt(i), sizes[i]) >= minIndex) {
              matches.add(segments.getInt(i), held.getInt(i), sizes[i]);
            }
          }
          segments.clear();
          held.clear();
        };
    occurrences.forEach(
        sample.leastHeld(),
        (segment, count) -> {
          if (pool.contains(segment)) {
            segments.add(segment);
            held.add(count);
            if (segments.size() == SIZES_AT_ONCE) {
              weigh.run();
            }
          }
        });
    weigh.run();
    return matches;
  }
}
