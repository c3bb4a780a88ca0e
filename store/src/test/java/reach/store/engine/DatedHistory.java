package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.store.HouseholdNumbers.BUCKETS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import reach.change.Change;
import reach.change.Days;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Sharding;
import reach.store.MemoryStore;
import reach.store.MemoryStore.Pair;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.days.DaySink;

/// A seeded history of days, with renewals, late batches, removals, loads, deletions, erasures and
/// changed rules, and what a [MemoryStore] holds after each of its snapshots.
public final class DatedHistory {
  private static final Sharding ONE_GROUP = new Sharding(1, 1);

  private final Random random;
  private final int households;
  private final int batchRows;

  /// The days of each segment's rule, or 0.
  private final int[] rules;

  private final boolean sweepsInParts;

  private final MemoryStore model = new MemoryStore();
  private final List<byte[]> slices = new ArrayList<>();
  private final List<Map<Pair, Integer>> states = new ArrayList<>(List.of(Map.of()));
  private int today = 20_000;
  private long load = 1;

  public DatedHistory(long seed, int households, int segments, int batchRows, int days) {
    this(seed, households, segments, batchRows, days, false, false);
  }

  /// One whose sweeps take random arcs of the households.
  static DatedHistory sweptInParts(
      long seed, int households, int segments, int batchRows, int days) {
    return new DatedHistory(seed, households, segments, batchRows, days, false, true);
  }

  /// One that also has reverts and abandoned loads.
  public static DatedHistory withReverts(
      long seed, int households, int segments, int batchRows, int days) {
    return new DatedHistory(seed, households, segments, batchRows, days, true, false);
  }

  private DatedHistory(
      long seed,
      int households,
      int segments,
      int batchRows,
      int days,
      boolean reverts,
      boolean sweepsInParts) {
    this.sweepsInParts = sweepsInParts;
    random = new Random(seed * 7919);
    this.households = households;
    this.batchRows = batchRows;
    rules = random.ints(segments, 0, 8).toArray();
    for (int end = today + days; today < end; today++) {
      for (int left = 1 + random.nextInt(4); left > 0; left--) {
        change();
        if (reverts && random.nextInt(5) == 0) {
          revert(random.nextInt(segments));
        }
      }
      // A sweep may be late.
      add(segments(true).filter(_ -> random.nextInt(4) > 0).mapToObj(this::expire).toList());
    }
  }

  private void change() {
    int segment = random.nextInt(rules.length);
    switch (random.nextInt(14)) {
      case 0, 1, 2 -> stage();
      case 3, 4 -> {
        var commit =
            new Change.Commit(load++, today, RoaringBitmap.bitmapOf(segments(true).toArray()));
        add(Stream.concat(Stream.of(commit), segments(true).mapToObj(this::expire)).toList());
      }
      case 5 -> add(List.of(new Change.Delete(new int[] {segment})));
      case 6 -> add(List.of(new Change.Erase(Households.of(List.of(household())))));
      case 7, 8 -> changeRule(segment);
      default -> add(Stream.of(true, false, true, true).flatMap(this::batch).toList());
    }
  }

  private void revert(int segment) {
    long own = Long.MAX_VALUE - snapshots();
    Map<Integer, PairBatch> byDay = new TreeMap<>();
    states.get(Math.max(0, snapshots() - random.nextInt(6))).entrySet().stream()
        .filter(dated -> dated.getKey().segment() == segment)
        .sorted(Comparator.comparingLong(dated -> dated.getKey().household().position()))
        .forEach(
            dated ->
                byDay
                    .computeIfAbsent(dated.getValue(), _ -> new PairBatch())
                    .add(dated.getKey().household(), segment));
    List<Change> page = new ArrayList<>(List.of(new Change.Declare(own, new int[] {segment})));
    byDay.forEach(
        (day, batch) -> page.addAll(SliceFormat.read(batch.slices(ONE_GROUP, own, day)[0])));
    add(page);
    var reverted = RoaringBitmap.bitmapOf(segment);
    if (random.nextInt(5) == 0) {
      add(List.of(new Change.Abandon(own)));
    } else if (rules[segment] == 0) {
      add(List.of(new Change.Commit(own)));
    } else {
      // A gateway of 0.7.0 takes the days away, and a later one gives a day that is long past.
      var reset = new Change.Redate(random.nextBoolean() ? Days.NONE : today - 180, reverted);
      add(List.of(reset, new Change.Commit(own, today, reverted), expire(segment)));
    }
  }

  private void changeRule(int segment) {
    int before = rules[segment];
    rules[segment] = random.nextInt(3) == 0 ? 0 : 1 + random.nextInt(30);
    if (before == 0 || rules[segment] == 0) {
      int day = rules[segment] == 0 ? Days.NONE : today;
      add(List.of(new Change.Redate(day, RoaringBitmap.bitmapOf(segment))));
    } else {
      add(List.of(expire(segment)));
    }
  }

  private Change expire(int segment) {
    var whole = new Change.Expire(today, rules[segment], RoaringBitmap.bitmapOf(segment));
    if (!sweepsInParts) {
      return whole;
    }
    // An arc that ends at a household cuts that one's bucket.
    long[] ends = {household().position() + random.nextInt(2), random.nextLong(Arc.CIRCLE)};
    return whole.within(new Arc(Math.min(ends[0], ends[1]), Math.abs(ends[0] - ends[1])));
  }

  private Stream<Change> batch(boolean expiring) {
    int[] segments = segments(expiring).toArray();
    var batch = new PairBatch();
    for (int left = segments.length == 0 ? 0 : random.nextInt(batchRows); left > 0; left--) {
      int segment = segments[random.nextInt(segments.length)];
      if (random.nextInt(5) == 0) {
        batch.remove(household(), segment);
      } else {
        batch.add(household(), segment);
      }
    }
    int day = expiring ? someDay() : Days.NONE;
    return SliceFormat.read(batch.slices(ONE_GROUP, Change.Pairs.LIVE, day)[0]).stream();
  }

  private void stage() {
    int segment = random.nextInt(Math.min(3, rules.length));
    var batch = new PairBatch();
    for (int left = random.nextInt(batchRows); left > 0; left--) {
      batch.add(household(), segment);
    }
    int day = random.nextInt(3) == 0 ? Days.NONE : someDay();
    List<Change> changes = new ArrayList<>(List.of(new Change.Declare(load, new int[] {segment})));
    changes.addAll(SliceFormat.read(batch.slices(ONE_GROUP, load, day)[0]));
    add(changes);
  }

  private int someDay() {
    return today + 1 - random.nextInt(6);
  }

  /// Households come and go, so that their numbers are used again.
  private Household household() {
    return Stores.household(today * (1 + households / 16) + random.nextInt(households));
  }

  private IntStream segments(boolean expiring) {
    return IntStream.range(0, rules.length).filter(segment -> (rules[segment] > 0) == expiring);
  }

  private void add(List<Change> changes) {
    slices.add(SliceFormat.write(changes.toArray(Change[]::new)));
    model.apply(List.of(slices.getLast()));
    states.add(model.days());
  }

  public int snapshots() {
    return slices.size();
  }

  List<Change> changesOf(long snapshot) {
    return SliceFormat.read(slices.get((int) snapshot - 1));
  }

  /// Applies up to this many more snapshots.
  public void feed(Store store, int count) {
    int from = (int) store.applied();
    store.apply(slices.subList(from, Math.min(snapshots(), from + count)));
  }

  public void check(LsmStore store, long snapshot) throws IOException {
    check(daysIn(store, snapshot, IntStream.range(0, rules.length).toArray()), snapshot);
  }

  void check(Map<Pair, Integer> found, long snapshot) {
    Map<Pair, Integer> expected = states.get((int) snapshot);
    assertThat(found.size()).as("the pairs at snapshot %d", snapshot).isEqualTo(expected.size());
    expected.forEach(
        (pair, day) -> {
          if (!day.equals(found.get(pair))) {
            assertThat(found.get(pair)).as("%s at snapshot %d", pair, snapshot).isEqualTo(day);
          }
        });
  }

  static Map<Pair, Integer> daysIn(LsmStore store, long snapshot, int... segments)
      throws IOException {
    Map<Pair, Integer> days = new HashMap<>();
    try (SnapshotReader reader = store.read(snapshot)) {
      DaySink sink =
          (segment, number, day) -> {
            var household = new Household(reader.position(number), reader.placement(number));
            days.put(new Pair(household, segment), day);
          };
      store.readDays(snapshot, segments, 0, BUCKETS, sink);
    }
    return days;
  }
}
