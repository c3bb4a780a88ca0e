package reach.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.SliceFormat;
import reach.question.Step;
import reach.question.Tally;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.wire.WireWriter;

/// What every [Store] must do. Examples state the rules, and seeded histories are compared with a
/// [MemoryStore]. `-Dstore.seeds=1000` searches further.
public abstract class StoreContract {
  private static final String IDENTITY = "test/0";
  private static final long LIVE = Change.Pairs.LIVE;
  private static final Household A = Household.of("a");
  private static final Household B = Household.of("b");
  private static final Household C = Household.of("c");

  @TempDir protected Path dir;

  /// Opens the store in a folder, or starts one there.
  protected abstract Store open(Path dir, String identity) throws IOException;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("store.seeds", 12));
  }

  @Test
  void lastRowOfAPairWinsAndPinsKeepWhatWasRemoved() throws IOException {
    try (Store store = open(dir, IDENTITY)) {
      apply(store, pairs(LIVE, A, 1, 2, 3, ~3), pairs(LIVE, B, ~1, 1), pairs(LIVE, C, ~7));
      apply(store, pairs(LIVE, A, ~1, ~2), pairs(LIVE, B, 1, 2));
      apply(store, pairs(LIVE, A, 1));

      assertThat(rowsAt(store, 0)).isEmpty();
      assertThat(rowsAt(store, 1)).isEqualTo(Map.of(A, Set.of(1, 2), B, Set.of(1)));
      assertThat(rowsAt(store, 2)).isEqualTo(Map.of(B, Set.of(1, 2)));
      assertThat(rowsAt(store, 3)).isEqualTo(Map.of(A, Set.of(1), B, Set.of(1, 2)));
      Step second = store.steps(1, 1 << 20).getFirst();
      assertThat(entries(second.sums())).isEqualTo(Map.of(1, -1, 2, 0));
      assertThat(second.sums().households()).isEqualTo(-1);
    }
  }

  @Test
  void loadIsUnseenUntilItReplacesItsSegmentsEvenAfterARestart() throws IOException {
    try (Store store = open(dir, IDENTITY)) {
      apply(store, pairs(LIVE, A, 1, 2, 3), pairs(LIVE, B, 1));
      apply(store, new Change.Declare(7, new int[] {1, 2}), pairs(7, B, 1), pairs(7, C, 1));
      apply(store, new Change.Declare(8, new int[] {3}), pairs(8, C, 3));
      assertThat(rowsAt(store, 3)).isEqualTo(rowsAt(store, 1));
      store.flush();
    }
    try (Store store = open(dir, IDENTITY)) {
      apply(store, new Change.Commit(7), new Change.Abandon(8), new Change.Commit(9));
      assertThat(rowsAt(store, 4)).isEqualTo(Map.of(A, Set.of(3), B, Set.of(1), C, Set.of(1)));
    }
  }

  @Test
  void deletionEmptiesLiveSegmentsButNotOpenLoads() throws IOException {
    try (Store store = open(dir, IDENTITY)) {
      apply(store, new Change.Declare(7, new int[] {1}), pairs(LIVE, A, 1, 2), pairs(7, B, 1));
      apply(store, new Change.Delete(new int[] {1, 2, 9}), pairs(LIVE, C, 2));
      apply(store, new Change.Commit(7));

      assertThat(rowsAt(store, 2)).isEqualTo(Map.of(C, Set.of(2)));
      assertThat(rowsAt(store, 3)).isEqualTo(Map.of(B, Set.of(1), C, Set.of(2)));
    }
  }

  @Test
  void deletionMayListMillionsOfEmptySegments() throws IOException {
    var deletion = new Change.Delete(RoaringBitmap.bitmapOfRange(2, 3_000_000));
    assertThat(SliceFormat.write(deletion)).hasSizeLessThan(1_000);
    try (Store store = open(dir, IDENTITY)) {
      apply(store, pairs(LIVE, A, 1, 2), pairs(LIVE, B, 2_999_999));
      apply(store, deletion);

      assertThat(rowsAt(store, 2)).isEqualTo(Map.of(A, Set.of(1)));
    }
  }

  @Test
  void erasedHouseholdNeverReturns() throws IOException {
    try (Store store = open(dir, IDENTITY)) {
      apply(store, new Change.Declare(7, new int[] {2}), pairs(LIVE, A, 1), pairs(7, A, 2));
      apply(store, new Change.Erase(only(A)), new Change.Erase(only(C)), pairs(7, B, 2));
      store.flush();
    }
    try (Store store = open(dir, IDENTITY)) {
      apply(store, new Change.Commit(7), pairs(LIVE, A, 1), pairs(LIVE, C, 1));

      assertThat(rowsAt(store, 3)).isEqualTo(Map.of(B, Set.of(2)));
      assertThat(rowsAt(store, 1)).isEqualTo(Map.of(A, Set.of(1)));
      assertThat(store.cleanThrough()).as("while a pin shows the household").isLessThan(2);
      assertThatThrownBy(() -> store.read(4))
          .hasFieldOrPropertyWithValue("reason", Reason.UNAVAILABLE);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyKeptSnapshotSurvivesAnyOrderOfUpkeep(long seed) throws IOException {
    Random random = new Random(seed * 7919);
    Scenario scenario = new Scenario(seed, 3 << random.nextInt(11), 2 << (2 * random.nextInt(7)));
    PairModel model = scenario.changingModel(50, 4 << random.nextInt(9));
    Path home = dir.resolve("first");
    Store store = open(home, IDENTITY);
    long horizon = 0;
    for (int turn = 0; store.applied() < model.snapshots(); turn++) {
      long flushed = store.flushed();
      switch (random.nextInt(16)) {
        case 0, 1, 2, 3 -> {
          store.flush();
          assertThat(store.flushed()).isEqualTo(store.applied());
        }
        case 4, 5 -> {
          horizon = random.nextBoolean() ? horizon : random.nextLong(horizon, flushed + 1);
          store.compact(horizon);
        }
        case 6 -> {
          home = random.nextBoolean() ? home : copy(store, dir.resolve("copy-" + turn));
          store.close();
          store = open(home, IDENTITY);
          assertThat(store.applied()).isGreaterThanOrEqualTo(flushed);
        }
        default -> model.feed(store, random.nextInt(4));
      }
      long at =
          random.nextBoolean() ? store.applied() : random.nextLong(horizon, store.applied() + 1);
      try (SnapshotReader reader = store.read(at)) {
        checkReader(reader, model, random);
        checkSums(reader, model, random.nextInt(4) == 0 ? 0 : random.nextLong(horizon, at + 1));
      }
      checkSteps(store, model, at, 1 << random.nextInt(24));
      model.check(store, at, scenario.question(horizon, at), scenario.question(horizon, at));
      model.check(store, at, turn % 2 == 0 ? scenario.review() : scenario.adjacentCounts());
    }
    for (long at = 0; at < horizon; at++) {
      checkUnlessExpired(store, model, at);
    }
    store.verify();
    store.close();
  }

  @Test
  void openReaderOutlastsLaterChangesAndTheHorizon() throws IOException {
    PairModel model = new Scenario(5, 300, 40).changingModel(60, 500);
    try (Store store = open(dir, IDENTITY)) {
      model.feed(store, 10);
      store.flush();
      model.feed(store, 5);
      try (SnapshotReader reader = store.read(13)) {
        while (store.applied() < model.snapshots()) {
          model.feed(store, 3);
          store.flush();
          store.compact(store.flushed());
          checkReader(reader, model, new Random(store.applied()));
        }
      }
    }
  }

  @Test
  void readersSeeWholeSnapshotsDuringChangesAndMerges() throws Exception {
    PairModel model = new Scenario(3, 400, 200).changingModel(200, 100);
    try (Store store = open(dir, IDENTITY);
        var threads = Executors.newCachedThreadPool()) {
      List<Callable<?>> chores = new ArrayList<>();
      chores.add(() -> store.compact(0));
      chores.add(() -> store.compact(0));
      chores.add(
          () -> {
            store.flush();
            return null;
          });
      for (int lag : new int[] {0, 20}) {
        Scenario questions = new Scenario(3, 400, 200);
        chores.add(
            () -> {
              long at = Math.max(0, store.applied() - lag);
              model.check(store, at, questions.question(0, at));
              checkSteps(store, model, Math.max(0, at - 1), 2_000);
              return null;
            });
      }
      List<Future<?>> running = new ArrayList<>();
      for (Callable<?> chore : chores) {
        running.add(threads.submit(() -> repeat(chore, store, model.snapshots())));
      }
      while (store.applied() < model.snapshots()) {
        model.feed(store, 1);
        Thread.sleep(2);
      }
      for (Future<?> chore : running) {
        chore.get();
      }
      assertThat(rowsAt(store, model.snapshots())).isEqualTo(model.rowsAt(model.snapshots()));
    }
  }

  private static long repeat(Callable<?> chore, Store store, long until) throws Exception {
    while (store.applied() < until) {
      chore.call();
      Thread.sleep(1);
    }
    return until;
  }

  public static void checkReader(SnapshotReader reader, PairModel model, Random random) {
    Map<Household, Set<Integer>> expected = model.rowsAt(reader.snapshot());
    assertThat(rowsOf(reader)).isEqualTo(expected);
    assertThat(reader.population()).isEqualTo(expected.size());
    assertThat(reader.find(1, 12_345)).isEqualTo(SnapshotReader.ABSENT);
    Map<Integer, Integer> sizes = new TreeMap<>(Map.of(Integer.MAX_VALUE - 1, 0));
    expected.values().forEach(row -> row.forEach(segment -> sizes.merge(segment, 1, Integer::sum)));
    sizes.forEach((segment, size) -> assertThat(reader.size(segment)).isEqualTo(size));
    int[] descending =
        sizes.keySet().stream().sorted(Comparator.reverseOrder()).mapToInt(s -> s).toArray();
    assertThat(reader.sizes(descending))
        .isEqualTo(IntStream.of(descending).map(reader::size).toArray());

    int[] asked =
        sizes.keySet().stream().filter(_ -> random.nextBoolean()).mapToInt(s -> s).toArray();
    int first = random.nextBoolean() ? 0 : random.nextInt(HouseholdNumbers.BUCKETS);
    int end = Math.min(HouseholdNumbers.BUCKETS, first + (1 << random.nextInt(14)));
    List<Long> keys = new ArrayList<>();
    reader.lists(asked, first, end, collectingIn(keys));
    Set<Integer> wanted = Set.copyOf(IntStream.of(asked).boxed().toList());
    List<Long> expectedKeys = new ArrayList<>();
    expected.forEach(
        (household, row) -> {
          int number = reader.find(household.position(), household.placement());
          int bucket = HouseholdNumbers.bucket(number);
          assertThat(bucket).isEqualTo(HouseholdNumbers.bucketAt(household.position()));
          row.stream()
              .filter(segment -> wanted.contains(segment) && bucket >= first && bucket < end)
              .forEach(segment -> expectedKeys.add(PairKeys.of(segment, number)));
        });
    assertThat(keys).isEqualTo(expectedKeys.stream().sorted().toList());
  }

  private static void checkSums(SnapshotReader reader, PairModel model, long after) {
    Tally sums = reader.sums(after);
    Tally expected = model.truth().sums(after, reader.snapshot());
    assertThat(nonZero(sums)).as("%d to %d", after, reader.snapshot()).isEqualTo(nonZero(expected));
    assertThat(sums.households()).isEqualTo(expected.households());
  }

  public static void checkSteps(Store store, PairModel model, long after, int maxBytes) {
    boolean due = store.applied() > after;
    List<Step> steps = store.steps(after, maxBytes);
    assertThat(steps).hasSizeGreaterThanOrEqualTo(due ? 1 : 0);
    long snapshot = after;
    long bytes = 0;
    for (Step step : steps) {
      assertThat(bytes).isLessThanOrEqualTo(maxBytes);
      bytes += step.bytes();
      Step expected = model.truth().step(++snapshot);
      assertThat(bytesOf(step)).as("step %d", snapshot).isEqualTo(bytesOf(expected));
    }
  }

  /// A snapshot before the horizon may be gone, but is never wrong.
  private static void checkUnlessExpired(Store store, PairModel model, long at) {
    for (Runnable check :
        List.<Runnable>of(
            () -> assertThat(rowsAt(store, at)).isEqualTo(model.rowsAt(at)),
            () -> checkSteps(store, model, at, 1))) {
      try {
        check.run();
      } catch (Refusal refusal) {
        assertThat(refusal.reason()).isEqualTo(Reason.SNAPSHOT_EXPIRED);
      }
    }
  }

  public static Map<Household, Set<Integer>> rowsAt(Store store, long snapshot) {
    try (SnapshotReader reader = store.read(snapshot)) {
      return rowsOf(reader);
    }
  }

  private static Map<Household, Set<Integer>> rowsOf(SnapshotReader reader) {
    int[] all =
        IntStream.range(0, HouseholdNumbers.BUCKETS)
            .flatMap(
                b -> IntStream.range(0, reader.numbersIn(b)).map(s -> HouseholdNumbers.of(b, s)))
            .toArray();
    List<Long> keys = new ArrayList<>();
    reader.rows(all, collectingIn(keys));
    assertThat(keys).isEqualTo(keys.stream().sorted().distinct().toList());
    Map<Household, Set<Integer>> rows = new HashMap<>();
    for (long key : keys) {
      rows.computeIfAbsent(householdOf(reader, PairKeys.major(key)), _ -> new HashSet<>())
          .add(PairKeys.minor(key));
    }
    assertThat(reader.degrees(all)).isEqualTo(IntStream.of(all).map(reader::degree).toArray());
    for (int number : all) {
      assertThat(reader.degree(number))
          .isEqualTo(rows.getOrDefault(householdOf(reader, number), Set.of()).size());
    }
    return rows;
  }

  private static Household householdOf(SnapshotReader reader, int number) {
    return new Household(reader.position(number), reader.placement(number));
  }

  private static SnapshotReader.Sink collectingIn(List<Long> list) {
    return (keys, count) -> LongStream.of(keys).limit(count).forEach(list::add);
  }

  private static Map<Integer, Integer> entries(Tally tally) {
    Map<Integer, Integer> entries = new TreeMap<>();
    tally.forEach(entries::put);
    return entries;
  }

  private static Map<Integer, Integer> nonZero(Tally tally) {
    Map<Integer, Integer> entries = entries(tally);
    entries.values().removeIf(count -> count == 0);
    return entries;
  }

  private static byte[] bytesOf(Step step) {
    WireWriter out = new WireWriter();
    step.write(out);
    return out.toBytes();
  }

  public static void apply(Store store, Change... changes) {
    store.apply(List.of(SliceFormat.write(changes)));
  }

  public static Change.Pairs pairs(long load, Household household, int... entries) {
    return new Change.Pairs(load, only(household), new int[] {0, entries.length}, entries);
  }

  public static Households only(Household household) {
    return new Households(new long[] {household.position()}, new int[] {household.placement()});
  }

  public static Path copy(Store store, Path to) throws IOException {
    try (Store.Checkpoint checkpoint = store.checkpoint()) {
      assertThat(checkpoint.snapshot()).isEqualTo(store.flushed());
      Files.createDirectories(to);
      for (Path file : checkpoint.files()) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
    return to;
  }
}
