package reach.density;

import static reach.base.Checks.require;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;
import reach.bench.workload.Mix;
import reach.bench.workload.Workload;
import reach.generate.Generator;
import reach.generate.Recipe;
import reach.plan.Names;
import reach.plan.SizeTable;
import reach.question.Audience;
import reach.question.Question;
import reach.question.Request;
import reach.question.Segments;
import reach.question.Tally;
import reach.sketch.Arc;
import reach.sketch.Sharding;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.LsmStore;
import reach.study.SourceNames;

/// The steps of [DensityCommand]. Each opens the store afresh.
final class Study {
  private static final int WARM_UP_PLANS = 8;

  private final Path dir;
  private final Sharding sharding;
  private final PrintWriter out;
  private final Names names;
  private final Batches batches;
  private final Workload workload;
  private List<PlanCosts.Cost> lastPlans = List.of();

  Study(
      Path parent, Recipe recipe, Mix mix, Sharding sharding, int changesASecond, int expiringPercent, PrintWriter out) {
    this.sharding = sharding;
    this.out = out;
    Generator data = recipe.generator();
    dir = parent.resolve(recipe.shape() + "-" + recipe.pairs() + "-" + recipe.seed());
    names = new SourceNames(data);
    batches = new Batches(data, changesASecond / LiveChanges.BATCHES_A_SECOND, expiringPercent);
    workload = new Workload(data, mix);
  }

  void load() throws IOException, InterruptedException, ExecutionException {
    try (Store store = open()) {
      new BulkLoad(store, out).run(batches);
    }
  }

  /// Takes scattered changes, while another thread plans back to back.
  void live(Duration length) throws IOException, InterruptedException, ExecutionException {
    try (Store store = openLoaded()) {
      PlanCosts costs = new PlanCosts(store, sharding, names, sizes(store), batches.loadCount());
      report(costs, whileChanging(store, length, more -> costs.ofMix(workload, 0, more)));
    }
  }

  /// Takes scattered changes, while another thread replays one shard's part in some plans.
  void replica(int count, Duration length)
      throws IOException, InterruptedException, ExecutionException {
    planIfNeeded(count);
    try (Store store = openLoaded()) {
      long start = System.nanoTime();
      int replayed = whileChanging(store, length, more -> replayInTurn(store, more));
      out.printf("%.1f plans a second%n", replayed * 1e9 / (double) (System.nanoTime() - start));
    }
  }

  private int replayInTurn(Store store, IntPredicate more) {
    int replayed = 0;
    while (more.test(replayed)) {
      lastPlans.get(replayed++ % lastPlans.size()).replayOn(store);
    }
    return replayed;
  }

  /// @param plans is given a test of whether a plan of some number should still begin
  private <T> T whileChanging(Store store, Duration length, Function<IntPredicate, T> plans)
      throws IOException, InterruptedException, ExecutionException {
    var changing = new AtomicBoolean(true);
    try (ExecutorService planner = Executors.newSingleThreadExecutor()) {
      Future<T> result = planner.submit(() -> plans.apply(n -> n == 0 || changing.get()));
      try {
        new LiveChanges(store, batches, out).run(length);
      } finally {
        changing.set(false);
      }
      return result.get();
    }
  }

  private void planIfNeeded(int count) throws IOException {
    if (lastPlans.isEmpty()) {
      plans(count);
    }
  }

  void plans(int count) throws IOException {
    try (Store store = openLoaded()) {
      SizeTable sizes = sizes(store);
      countLargest(store, sizes);
      PlanCosts costs = new PlanCosts(store, sharding, names, sizes, batches.loadCount());
      costs.ofMix(workload, count, n -> n < count + Math.min(count, WARM_UP_PLANS));
      report(costs, costs.ofMix(workload, 0, n -> n < count));
    }
  }

  private void report(PlanCosts costs, List<PlanCosts.Cost> plans) {
    lastPlans = plans;
    out.printf(
        "%n%s%n%s%n%d plans, and %d refused once the store had changed; live heap %,d MB; load average %.0f%n",
        costs.byClass(plans),
        costs.byQuestion(plans),
        plans.size(),
        costs.refused(),
        Meter.liveMegabytes(),
        Meter.loadAverage());
  }

  /// Replays one shard's part in some plans, starting with nothing cached.
  void cold(int count) throws IOException, InterruptedException {
    planIfNeeded(count);
    ColdReads.evict(dir);
    try (Store store = open()) {
      out.printf("%n%s", ColdReads.replay(store, lastPlans));
    }
  }

  /// The sizes that the segments would have if every shard were like this one.
  private SizeTable sizes(Store store) {
    long start = Meter.cpuNanos();
    Tally own;
    try (SnapshotReader reader = store.read(store.applied())) {
      own = reader.sums(0);
    }
    long counted = Meter.cpuNanos();
    Tally.Builder all = new Tally.Builder();
    own.forEach((segment, size) -> all.add(segment, size * sharding.shards()));
    SizeTable sizes = new SizeTable();
    sizes.add(all.build(own.households() * sharding.shards()));
    out.printf(
        "all sizes: %.1f s at the shard, %,d MB%n",
        (counted - start) / 1e9, own.bytes() / 1_000_000);
    return sizes;
  }

  private void countLargest(Store store, SizeTable sizes) {
    RoaringBitmap all = RoaringBitmap.bitmapOfRange(0, names.size());
    var largest =
        new Segments.Ranked(sizes.largest(all, sizes.leaders(all, 300), 300, names::compare));
    for (int attempt = 0; attempt < 3; attempt++) {
      long start = Meter.cpuNanos();
      var count = new Question.Count(Audience.EVERYONE, largest, Arc.whole(0));
      store.answer(new Request(store.applied(), List.of(count)).toBytes());
      out.printf("exact count of the 300 largest: %.0f ms%n", (Meter.cpuNanos() - start) / 1e6);
    }
  }

  private Store openLoaded() throws IOException {
    Store store = open();
    boolean loaded = store.applied() >= batches.loadCount();
    if (!loaded) {
      store.close();
    }
    require(loaded, "the store in " + dir + " is not full; run the step `load` first");
    return store;
  }

  private Store open() throws IOException {
    long start = System.nanoTime();
    Store store = LsmStore.open(dir, "density/0");
    out.printf(
        "opened %,d MB in %.2f s of wall time; live heap %,d MB%n",
        store.diskBytes() / 1_000_000, (System.nanoTime() - start) / 1e9, Meter.liveMegabytes());
    return store;
  }
}
