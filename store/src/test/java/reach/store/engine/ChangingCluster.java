package reach.store.engine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.change.PairBatch;
import reach.plan.Names;
import reach.plan.Query;
import reach.plan.Shards;
import reach.plan.SizeTable;
import reach.plan.WorkLimit;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Request;
import reach.question.Segments;
import reach.question.Step;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.sketch.SketchSpec;
import reach.store.MemoryStore;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.state.Limits;

/// Two groups, and a solver's sizes that follow their random changes. Each group has a store, and a
/// model of it that caches no list or row.
final class ChangingCluster implements Names, AutoCloseable {
  static final int SEGMENTS = 120;

  /// The first segments are this many places, and each household starts in one.
  static final int PLACES = 12;

  private static final Sharding SHARDING = new Sharding(600, 2);

  long seed;
  long snapshot;

  /// Runs during each round of a query on the stores.
  Runnable duringRound = () -> {};

  private final Random random;
  private final List<Store> stores = new ArrayList<>();
  private final List<Store> models = new ArrayList<>();
  private final SizeTable sizes = new SizeTable();
  private int households;

  /// @param memtable sets the size of the stores' caches too
  ChangingCluster(Path dir, Random random, int households, int memtable) throws IOException {
    this.random = random;
    var limits = new Limits(memtable, 100_000, 1 << 20, 1 << 20, 64);
    for (int group = 0; group < SHARDING.groups(); group++) {
      stores.add(Stores.open(dir.resolve("group-" + group), limits, 1));
      models.add(new MemoryStore());
    }
    grow(households);
  }

  /// Adds new households.
  void grow(int count) {
    PairBatch batch = new PairBatch();
    for (int end = households + count; households < end; households++) {
      batch.add(household(households), random.nextInt(PLACES));
      for (int left = random.nextInt(8); left > 0; left--) {
        batch.add(household(households), segment());
      }
    }
    follow(batch);
  }

  /// Adds and removes scattered pairs, and empties a few households.
  void change() {
    follow(changes());
  }

  /// Many changes, which the sizes take in as one sum and not as steps.
  void leap() {
    long from = snapshot;
    for (int left = 1 + random.nextInt(80); left > 0; left--) {
      commit(changes());
    }
    addGrowth(stores, from, snapshot, sizes);
  }

  private PairBatch changes() {
    PairBatch batch = new PairBatch();
    for (int left = random.nextInt(80); left > 0; left--) {
      // Some households change again and again, so they come and go within one query.
      Household household = household(random.nextInt(random.nextBoolean() ? 12 : households));
      int segment = random.nextInt(3) == 0 ? random.nextInt(PLACES + 4) : segment();
      switch (random.nextInt(20)) {
        case 0 -> IntStream.range(0, SEGMENTS).forEach(each -> batch.remove(household, each));
        case 1, 2, 3, 4, 5, 6, 7, 8 -> batch.remove(household, segment);
        default -> batch.add(household, segment);
      }
    }
    return batch;
  }

  /// Any segment but a place, the first ones most often.
  int segment() {
    return PLACES + (int) ((SEGMENTS - PLACES) * Math.pow(random.nextDouble(), 2));
  }

  private static Household household(int number) {
    return Household.of("h" + number);
  }

  private void follow(PairBatch batch) {
    commit(batch);
    Step.merge(stores.stream().map(store -> store.steps(snapshot - 1, 0).getFirst()).toList())
        .parts()
        .forEach(sizes::add);
  }

  private void commit(PairBatch batch) {
    byte[][] slices = batch.slices(SHARDING);
    for (int group = 0; group < stores.size(); group++) {
      stores.get(group).apply(List.of(slices[group]));
      models.get(group).apply(List.of(slices[group]));
    }
    snapshot++;
  }

  /// Flushes and compacts the stores.
  void settle() {
    try {
      for (Store store : stores) {
        Stores.settle(store, 0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// How many lists the first store has in its cache.
  int cachedLists() {
    try (SnapshotReader reader = stores.getFirst().read(snapshot)) {
      return reader.cachedLists(IntStream.range(0, SEGMENTS).toArray());
    }
  }

  /// Answers on the newest snapshot, from the sizes that were kept current and the stores.
  <A> A warm(Query<A> query) {
    return query.survey(sizes).run(setting(stores, snapshot, seed, duringRound));
  }

  /// Answers from the models alone.
  <A> A cold(Query<A> query, long at, long specSeed) {
    return afresh(query, models, at, specSeed, () -> {});
  }

  /// Answers from the stores, whose caches may have moved on.
  <A> A pinned(Query<A> query, long at, long specSeed) {
    return afresh(query, stores, at, specSeed, duringRound);
  }

  private static <A> A afresh(
      Query<A> query, List<Store> groups, long at, long specSeed, Runnable eachRound) {
    SizeTable counted = new SizeTable();
    addGrowth(groups, 0, at, counted);
    return query.survey(counted).run(setting(groups, at, specSeed, eachRound));
  }

  private static void addGrowth(List<Store> groups, long since, long at, SizeTable table) {
    ask(groups, at, List.of(new Question.Growth(since, new Segments.All())))
        .forEach(reply -> table.add(reply.tallies().getFirst()));
  }

  private static List<Reply> ask(List<Store> groups, long at, List<Question> questions) {
    byte[] request = new Request(at, questions).toBytes();
    return groups.stream().map(store -> Reply.read(store.answer(request))).toList();
  }

  /// Its usage is always zero, since that may differ between equal answers.
  private static Query.Setting setting(
      List<Store> groups, long at, long specSeed, Runnable eachRound) {
    SketchSpec spec = new SketchSpec(specSeed, 100, 12, 1_000, SketchSpec.SOLVER_VERSION);
    Shards shards =
        new Shards() {
          @Override
          public int groups() {
            return groups.size();
          }

          @Override
          public List<Reply> ask(List<Question> questions) {
            eachRound.run();
            return ChangingCluster.ask(groups, at, questions);
          }

          @Override
          public Usage usage() {
            return new Usage(0, 0, 0);
          }
        };
    return new Query.Setting(at, 1, spec, shards, WorkLimit.NONE);
  }

  @Override
  public void close() {
    stores.forEach(Store::close);
  }

  @Override
  public int size() {
    return SEGMENTS;
  }

  @Override
  public int find(String name) {
    return Integer.parseInt(name);
  }

  @Override
  public String name(int segment) {
    return "%03d".formatted(segment);
  }

  @Override
  public int compare(int left, int right) {
    return Integer.compare(left, right);
  }

  @Override
  public RoaringBitmap withPrefixes(List<String> prefixes) {
    return RoaringBitmap.bitmapOf(
        IntStream.range(0, SEGMENTS)
            .filter(segment -> prefixes.stream().anyMatch(name(segment)::startsWith))
            .toArray());
  }
}
