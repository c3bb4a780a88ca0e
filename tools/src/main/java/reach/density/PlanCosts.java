package reach.density;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.bench.report.Spread;
import reach.bench.report.Table;
import reach.bench.workload.QueryClass;
import reach.bench.workload.Question;
import reach.bench.workload.Workload;
import reach.plan.Names;
import reach.plan.Query;
import reach.plan.SizeTable;
import reach.plan.WorkLimit;
import reach.plan.loop.PlanQuery;
import reach.question.Request;
import reach.sketch.Sharding;
import reach.sketch.SketchSpec;
import reach.solver.Gather;
import reach.store.Store;

/// Runs the real planner against [Copies] of a store, and tabulates what each part costs.
final class PlanCosts {
  /// One plan's costs.
  ///
  /// @param heldBytes the most memory that the solver would have reserved for it
  /// @param requests what one shard was asked in each round
  record Cost(
      QueryClass kind,
      long surveyNanos,
      long solveNanos,
      long sentBytes,
      long heldBytes,
      List<Copies.Work> work,
      List<byte[]> requests) {

    /// The sum over the rounds of the slowest group's time.
    double slowestNanos() {
      return work.stream()
          .collect(
              groupingBy(
                  Copies.Work::round,
                  groupingBy(Copies.Work::group, summingLong(Copies.Work::nanos))))
          .values()
          .stream()
          .mapToLong(groups -> Collections.max(groups.values()))
          .sum();
    }

    /// Asks a store what one shard was asked, at its newest snapshot.
    void replayOn(Store store) {
      long snapshot = store.applied();
      for (byte[] request : requests) {
        store.answer(new Request(snapshot, Request.read(request).questions()).toBytes());
      }
    }

    double replyBytes() {
      return work.stream().mapToLong(Copies.Work::replyBytes).sum();
    }

    double shardNanos() {
      return work.stream().mapToLong(Copies.Work::nanos).sum();
    }
  }

  /// Limits nothing, and remembers the largest claim.
  private static final class PeakMemory implements WorkLimit {
    private long bytes;

    @Override
    public void holdBytes(long total) {
      bytes = Math.max(bytes, total);
    }

    @Override
    public void checkpoint() {}
  }

  private static final int WORKERS = Math.min(4, Runtime.getRuntime().availableProcessors());

  private final Store store;
  private final Sharding sharding;
  private final Names names;
  private final SizeTable sizes;
  private final long sizesSnapshot;
  private final long loaded;
  private int refused;

  /// @param loaded the snapshot that ended the load
  PlanCosts(Store store, Sharding sharding, Names names, SizeTable sizes, long loaded) {
    this.loaded = loaded;
    this.store = store;
    this.sharding = sharding;
    this.names = names;
    this.sizes = sizes;
    sizesSnapshot = store.applied();
  }

  /// How many plans were refused and left out after the store had changed.
  int refused() {
    return refused;
  }

  /// The costs of consecutive questions of the benchmark's mix, for as long as their numbers pass.
  List<Cost> ofMix(Workload workload, int first, IntPredicate more) {
    try (ExecutorService workers = Executors.newFixedThreadPool(WORKERS)) {
      return IntStream.iterate(first, more, number -> number + 1)
          .mapToObj(number -> unlessOvertaken(workload.question(number), workers))
          .flatMap(Optional::stream)
          .toList();
    }
  }

  /// Once the store changes, the sizes and each answer of the [Copies] are of different snapshots,
  /// which a cluster never allows. The planner may then rightly find that they do not add up. And
  /// any change since the load may have emptied a segment that a question names.
  private Optional<Cost> unlessOvertaken(Question question, Executor workers) {
    try {
      return Optional.of(of(question, workers));
    } catch (Refusal refusal) {
      long unchanged = refusal.reason() == Reason.UNKNOWN_SEGMENTS ? loaded : sizesSnapshot;
      if (store.applied() == unchanged || refusal.reason() == Reason.DAMAGED) {
        throw refusal;
      }
      refused++;
      return Optional.empty();
    }
  }

  private Cost of(Question question, Executor workers) {
    Copies copies = new Copies(store, sharding, workers);
    long snapshot = store.applied();
    Gather gather = new Gather(sharding, copies, snapshot, Deadline.after(Duration.ofDays(1)));
    long start = Meter.cpuNanos();
    var job = new PlanQuery(question.request(), names).survey(sizes);
    long surveyed = Meter.cpuNanos();
    var memory = new PeakMemory();
    job.run(new Query.Setting(snapshot, 1, SketchSpec.DEFAULT, gather, memory));
    return new Cost(
        question.kind(),
        surveyed - start,
        Meter.cpuNanos() - surveyed,
        copies.sentBytes(),
        memory.bytes,
        copies.work(),
        copies.requests());
  }

  Table byClass(List<Cost> costs) {
    return new Table(
            "class",
            "rounds",
            "most",
            "MB out",
            "MB back",
            "most",
            "most MB held",
            "ranking ms",
            "solving ms",
            "mean group ms",
            "slowest groups ms",
            "longest path ms")
        .byClass(
            costs,
            Cost::kind,
            some ->
                cells(
                    new Spread(some, cost -> cost.requests.size()).mean(),
                    new Spread(some, cost -> cost.requests.size()).max(),
                    new Spread(some, Cost::sentBytes).mean() / 1e6,
                    new Spread(some, Cost::replyBytes).mean() / 1e6,
                    new Spread(some, Cost::replyBytes).max() / 1e6,
                    new Spread(some, Cost::heldBytes).max() / 1e6,
                    new Spread(some, Cost::surveyNanos).mean() / 1e6,
                    new Spread(some, Cost::solveNanos).mean() / 1e6,
                    new Spread(some, Cost::shardNanos).mean() / 1e6 / sharding.groups(),
                    new Spread(some, Cost::slowestNanos).mean() / 1e6,
                    new Spread(some, c -> c.slowestNanos() + c.surveyNanos + c.solveNanos).max()
                        / 1e6));
  }

  Table byQuestion(List<Cost> costs) {
    Table table =
        new Table("question", "in a plan", "mean group ms", "median", "p99", "most", "kB back");
    costs.stream()
        .flatMap(cost -> cost.work.stream())
        .collect(groupingBy(Copies.Work::kind, TreeMap::new, toList()))
        .forEach(
            (kind, work) -> {
              Spread millis = new Spread(work, each -> each.nanos() / 1e6);
              table.add(
                  kind,
                  cells(
                      (double) work.size() / sharding.groups() / costs.size(),
                      millis.mean(),
                      millis.median(),
                      millis.p99(),
                      millis.max(),
                      new Spread(work, Copies.Work::replyBytes).mean() / 1e3));
            });
    return table;
  }

  static List<String> cells(double... values) {
    return DoubleStream.of(values).mapToObj(Table::brief).toList();
  }
}
