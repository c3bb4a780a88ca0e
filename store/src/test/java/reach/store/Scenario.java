package reach.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Billing;
import reach.change.Change;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.question.Audience;
import reach.question.Guide;
import reach.question.Question;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Sharding;

/// Seeded pairs and questions, rich in edge cases. For one thread.
public final class Scenario {
  private final Random random;
  private final List<Household> households = new ArrayList<>();
  private final int segments;
  private final int spacing;

  public Scenario(long seed, int householdCount, int segments) {
    random = new Random(seed);
    this.segments = segments;
    spacing = random.nextBoolean() ? 1 : 1 + random.nextInt(40_000_000 / segments);
    households.add(new Household(0, 0));
    households.add(new Household(Arc.CIRCLE - 1, Integer.MAX_VALUE));
    while (households.size() < householdCount) {
      // Some share a position, and differ only in placement.
      long position =
          random.nextInt(20) == 0 ? households.getLast().position() : random.nextLong(Arc.CIRCLE);
      households.add(new Household(position, random.nextInt(Integer.MAX_VALUE)));
    }
  }

  /// A model with this many snapshots of up to `pairs` pairs each.
  PairModel model(int snapshots, int pairs) {
    PairModel model = new PairModel();
    while (model.snapshots() < snapshots) {
      model.add(batch(1 + random.nextInt(pairs)));
    }
    return model;
  }

  /// The same with removals, loads, deletions and erasures, several of them in some snapshots.
  public PairModel changingModel(int snapshots, int pairs) {
    PairModel model = new PairModel();
    List<Long> openLoads = new ArrayList<>();
    while (model.snapshots() < snapshots) {
      List<byte[]> shared = new ArrayList<>();
      List<byte[]> own = new ArrayList<>();
      if (!openLoads.isEmpty() && random.nextInt(4) == 0) {
        long load = openLoads.remove(random.nextInt(openLoads.size()));
        shared.add(
            SliceFormat.write(
                random.nextInt(4) == 0 ? new Change.Abandon(load) : new Change.Commit(load)));
      }
      for (int parts = 1 + random.nextInt(3); parts > 0; parts--) {
        List<PairModel.Pair> batch = batch(1 + random.nextInt(pairs));
        switch (random.nextInt(16)) {
          case 0 -> shared.add(SliceFormat.write(new Change.Delete(sorted(some(3)))));
          case 1 ->
              own.add(SliceFormat.write(new Change.Erase(Households.of(List.of(household())))));
          case 2, 3, 4 -> {
            if (openLoads.isEmpty() || random.nextInt(3) == 0) {
              openLoads.add(random.nextLong(1, Long.MAX_VALUE));
            }
            long load = openLoads.get(random.nextInt(openLoads.size()));
            int[] declared = batch.stream().mapToInt(PairModel.Pair::segment).toArray();
            shared.add(SliceFormat.write(new Change.Declare(load, sorted(declared))));
            // The batch's pairs may all have gone to other groups.
            own.add(slice(random.nextInt(5) == 0 ? List.of() : batch, load, 0));
          }
          case 5, 6, 7, 8, 9 -> own.add(slice(batch, Change.Pairs.LIVE, 1.5 * random.nextDouble()));
          default -> own.add(slice(batch, Change.Pairs.LIVE, 0));
        }
      }
      shared.addAll(own);
      model.addSlice(SliceFormat.join(shared));
    }
    return model;
  }

  /// Households of two buckets that come and go, in pairs and in loads, so that each number is
  /// given to many in turn.
  public PairModel churningModel(int snapshots, int pairs) {
    households.replaceAll(
        each -> new Household(each.position() % HouseholdNumbers.startOf(2), each.placement()));
    int[] all = IntStream.range(0, segments).map(segment -> spacing * segment).toArray();
    PairModel model = new PairModel();
    for (long load = 0; model.snapshots() < snapshots; ) {
      List<byte[]> changes = new ArrayList<>();
      if (random.nextInt(3) == 0) {
        changes.add(SliceFormat.write(new Change.Delete(all)));
      }
      if (load != 0 && random.nextInt(3) == 0) {
        changes.add(SliceFormat.write(new Change.Commit(load)));
        load = 0;
      } else if (random.nextInt(8) == 0) {
        load = load == 0 ? model.snapshots() + 1 : load;
        changes.add(SliceFormat.write(new Change.Declare(load, all)));
        changes.add(slice(batch(pairs), load, 0));
      }
      if (random.nextInt(20) == 0) {
        changes.add(SliceFormat.write(new Change.Erase(Households.of(List.of(household())))));
      }
      changes.add(slice(batch(1 + random.nextInt(pairs)), Change.Pairs.LIVE, 0.1));
      model.addSlice(SliceFormat.join(changes));
    }
    return model;
  }

  /// Rounds of a load and its commit. Each commit shares its snapshot with the load's last pairs,
  /// and in any order with live pairs, a deletion and an erasure.
  public PairModel correctedModel(int rounds, int pairs) {
    PairModel model = new PairModel();
    for (long load = 1; load <= rounds; load++) {
      int[] all = IntStream.range(0, segments).map(segment -> spacing * segment).toArray();
      byte[] declared = SliceFormat.write(new Change.Declare(load, all));
      model.addSlice(
          SliceFormat.join(
              List.of(
                  declared,
                  slice(batch(pairs), load, 0),
                  slice(batch(pairs), Change.Pairs.LIVE, 0))));
      List<byte[]> changes =
          Arrays.asList(
              SliceFormat.write(new Change.Commit(load)),
              SliceFormat.write(new Change.Delete(sorted(some(3)))),
              SliceFormat.write(new Change.Erase(Households.of(List.of(household())))),
              slice(batch(pairs), Change.Pairs.LIVE, 0.3));
      Collections.shuffle(changes, random);
      model.addSlice(
          SliceFormat.join(
              Stream.concat(Stream.of(slice(batch(pairs), load, 0)), changes.stream()).toList()));
    }
    return model;
  }

  private byte[] slice(List<PairModel.Pair> pairs, long load, double removedShare) {
    PairBatch batch = new PairBatch();
    for (PairModel.Pair pair : pairs) {
      if (random.nextDouble() < removedShare) {
        batch.remove(pair.household(), pair.segment());
      } else {
        batch.add(pair.household(), pair.segment());
      }
    }
    return batch.slices(new Sharding(1, 1), load)[0];
  }

  private static int[] sorted(int[] segments) {
    return Arrays.stream(segments).sorted().distinct().toArray();
  }

  /// Asks about all of its households, and one that no store has.
  public Question known() {
    var listed = Stream.concat(households.stream(), Stream.of(Household.of("stranger")));
    return new Question.Known(Households.of(listed.toList()));
  }

  /// Nothing, one long row, one long list, or short rows with repeats; in order or shuffled.
  private List<PairModel.Pair> batch(int size) {
    List<PairModel.Pair> pairs = new ArrayList<>();
    int kind = random.nextInt(8);
    Household household = household();
    int segment = segment();
    while (kind != 0 && pairs.size() < size) {
      if (kind == 2 || (kind > 2 && random.nextInt(4) == 0)) {
        household = household();
      }
      pairs.add(new PairModel.Pair(household, kind == 2 ? segment : segment()));
    }
    if (random.nextBoolean()) {
      Collections.shuffle(pairs, random);
    }
    return pairs;
  }

  /// A question about `snapshot`, which counts growth from nothing or from `horizon` on.
  public Question question(long horizon, long snapshot) {
    return switch (random.nextInt(3)) {
      case 0 ->
          random.nextBoolean() ? columns(audience(), arc()) : rows(audience(), arc(), some(8));
      case 1 -> new Question.Count(audience(), selection(), arc());
      default -> {
        boolean whole = random.nextBoolean() || snapshot < horizon;
        yield new Question.Growth(whole ? 0 : random.nextLong(horizon, snapshot + 1), selection());
      }
    };
  }

  /// Counts of some picks, and then questions about the same audience and those left uncovered, on
  /// arcs inside the first count's, right after it and elsewhere.
  public Question[] review() {
    Audience audience = audience();
    int[] picks = some(8);
    Arc counted = arc();
    long skipped = random.nextBoolean() ? 0 : random.nextLong(counted.length() + 1);
    Arc inside =
        counted.turned(skipped).withLength(random.nextLong(counted.length() - skipped + 1));
    Arc following = counted.turned(counted.length()).withLength(arc().length());
    Question inArc = rows(audience, inside, picks);
    Question uncovered = rows(audience.without(picks), counted, new int[0]);
    Question columns = columns(audience, inside);
    int[] others = some(2 * segments);
    return new Question[] {
      new Question.Count(audience, new Segments.Ranked(picks), counted),
      new Question.Count(audience, new Segments.Ranked(picks), following),
      new Question.Count(audience, new Segments.Ranked(picks), inside),
      inArc,
      uncovered,
      new Question.Census(audience, counted),
      columns,
      new Question.Lengths(audience, others, inside),
      new Question.Overlaps(
          audience, Arrays.stream(others).limit(Question.Overlaps.MAX_SEGMENTS).toArray(), counted),
      new Question.Count(audience.without(picks), new Segments.All(), counted),
      shares(audience, picks, others, counted),
      shares(audience.without(Arrays.copyOf(picks, picks.length / 2)), picks, others, following),
      shares(audience.without(picks), new int[0], others, counted),
      bill(audience, picks, Billing.HIGHEST, counted),
      bill(audience, others, Billing.LOWEST, inside)
    };
  }

  private static Question bill(Audience audience, int[] segments, Billing billing, Arc arc) {
    int[] prices = IntStream.of(segments).map(segment -> segment % 11 * 100_000).toArray();
    return new Question.Bill(audience, segments, prices, billing, arc);
  }

  private static Question shares(Audience audience, int[] draft, int[] others, Arc arc) {
    IntStream apart = IntStream.of(others).filter(s -> IntStream.of(draft).noneMatch(d -> d == s));
    return new Question.Shares(audience, draft, apart.sorted().toArray(), arc);
  }

  /// The same count on two arcs that meet, often exactly at a household.
  Question[] adjacentCounts() {
    Audience audience = audience();
    Segments picks = new Segments.Ranked(some(30));
    Arc first = arc();
    Arc second =
        first.turned(first.length()).withLength(random.nextLong(Arc.CIRCLE - first.length() + 1));
    return new Question[] {
      new Question.Count(audience, picks, first), new Question.Count(audience, picks, second)
    };
  }

  private Question columns(Audience audience, Arc arc) {
    int[] wanted = some(random.nextBoolean() ? 6 : 2 * segments);
    return new Question.ColumnsOf(audience, wanted, arc, maxWeight());
  }

  /// As a screen asks: none, some or all of the rows of each block of picks.
  private Question rows(Audience audience, Arc arc, int[] picks) {
    int[] ends =
        IntStream.rangeClosed(1, picks.length)
            .filter(end -> end == picks.length || random.nextInt(3) == 0)
            .limit(Guide.MAX_BLOCKS)
            .toArray();
    long[] thresholds =
        random
            .ints(ends.length + 1, 0, 4)
            .mapToLong(kind -> kind > 1 ? Arc.CIRCLE : kind * random.nextLong(arc.length() + 1))
            .toArray();
    Segments filter =
        random.nextBoolean()
            ? new Segments.All()
            : new Segments.Pool(RoaringBitmap.bitmapOfUnordered(some(2 * segments)));
    return new Question.RowsOf(
        audience,
        arc,
        new Guide(picks, ends, thresholds),
        filter,
        random.nextBoolean() ? Integer.MAX_VALUE : 1 + random.nextInt(50),
        maxWeight());
  }

  private int maxWeight() {
    return 1 + random.nextInt(random.nextInt(4) == 0 ? 500 : 1_000_000);
  }

  private Household household() {
    return households.get((int) (households.size() * Math.pow(random.nextDouble(), 1.5)));
  }

  private int segment() {
    return spacing * (int) (segments * Math.pow(random.nextDouble(), 4));
  }

  private int[] some(int most) {
    return random.ints(random.nextInt(most + 1)).map(_ -> segment()).distinct().toArray();
  }

  private Audience audience() {
    return random.nextInt(3) == 0
        ? Audience.EVERYONE
        : new Audience(
            some(random.nextInt(4)),
            Stream.generate(() -> some(30))
                .limit(random.nextInt(3))
                .filter(clause -> clause.length > 0)
                .toList(),
            some(random.nextBoolean() ? 0 : 10));
  }

  private Segments selection() {
    int[] numbers = some(random.nextBoolean() ? 6 : 2 * segments);
    return switch (random.nextInt(5)) {
      case 0 -> new Segments.All();
      case 1, 2 -> new Segments.Pool(RoaringBitmap.bitmapOfUnordered(numbers));
      default -> new Segments.Ranked(numbers);
    };
  }

  /// Half of the arcs wrap, and many start or end exactly at a household.
  Arc arc() {
    long start = random.nextBoolean() ? household().position() : random.nextLong(Arc.CIRCLE);
    Arc whole = new Arc(start, Arc.CIRCLE);
    return switch (random.nextInt(4)) {
      case 0 -> whole;
      case 1 -> whole.withLength(whole.hashOf(household().position()) + random.nextInt(2));
      case 2 -> whole.atRate(Math.pow(random.nextDouble(), 4));
      default -> whole.atRate(random.nextDouble());
    };
  }
}
