package reach.solver;

import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.SegmentList;
import reach.api.Target;
import reach.api.When;
import reach.base.Clock;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Ledger;
import reach.names.Names;
import reach.plan.PlanQuery;
import reach.plan.Query;
import reach.plan.ReachQuery;
import reach.plan.SearchQuery;
import reach.plan.Shards;
import reach.sketch.SketchSpec;

/// Answers queries from the shards, a few at a time, as [Slots] admits them.
public final class Solver implements Queries, AutoCloseable {
  /// Under load a plan for a target works about this much longer, so it queues that much less.
  private static final Duration TARGET_HEAD_START = Duration.ofMillis(250);

  /// A search asks no shard, and someone is typing.
  private static final Duration SEARCH_HEAD_START = Duration.ofSeconds(5);

  private static final Duration UPGRADE_POLL = Duration.ofMillis(100);

  /// A query with the sizes read, and the snapshot that they were of.
  private record Surveyed<A>(Query.Job<A> job, long snapshot, Ledger.ActiveSpec active) {}

  private final Routes routes;
  private final Ledger ledger;
  private final Names names;
  private final StandingSizes sizes;
  private final PastSizes past;
  private final MeterRegistry meters;
  private final DistributionSummary rounds;
  private final Slots slots = new Slots();
  private final Floods floods = new Floods(Clock.SYSTEM);

  /// @param syncNames brings `names` up to date with every name committed so far
  public Solver(Routes routes, Names names, Consumer<Deadline> syncNames, MeterRegistry meters) {
    this.routes = routes;
    this.names = names;
    this.meters = meters;
    ledger = routes.ledger;
    sizes = new StandingSizes(routes, names, syncNames, meters);
    past = new PastSizes(sizes, routes);
    rounds =
        DistributionSummary.builder("reach.query.rounds")
            .description("Rounds to the shards for one query")
            .serviceLevelObjectives(1, 2, 3, 5, 8)
            .register(meters);
  }

  /// Whether it has the segments' sizes, and so can answer without first counting them.
  public boolean ready() {
    return sizes.standing();
  }

  @Override
  public PlanAnswer plan(PlanRequest request) {
    Target target = request.target();
    boolean targeted = !target.allOf().isEmpty() || !target.anyOf().isEmpty();
    return answer(
        request.when(),
        targeted ? TARGET_HEAD_START : Duration.ZERO,
        () -> new PlanQuery(request, names));
  }

  @Override
  public ReachAnswer reach(ReachRequest request) {
    return answer(request.when(), Duration.ZERO, () -> new ReachQuery(request, names));
  }

  @Override
  public SegmentList search(String prefix, int limit) {
    return answer(When.NOW, SEARCH_HEAD_START, () -> new SearchQuery(prefix, limit, names));
  }

  @Override
  public void flooded() {
    floods.note();
  }

  private <A> A answer(When when, Duration headStart, Supplier<Query<A>> parse) {
    Floods.Allowance allowance = floods.allow(Duration.ofMillis(when.timeoutMs()));
    Deadline deadline = allowance.deadline();
    Stages stages = new Stages(meters);
    Ledger.Head first = allowance.await(ledger::head);
    stages.ended("snapshot");
    check(when, first);
    Long pinned = when.snapshot();
    Ledger.Head head = allowance.await(until -> awaitSizes(first, pinned, until));
    stages.ended("sizes");
    try (Slots.Slot slot = slots.take(headStart, allowance)) {
      stages.ended("queue");
      Query<A> query = parse.get();
      Surveyed<A> surveyed =
          pinned == null
              ? sizes.read(
                  (table, at) ->
                      new Surveyed<>(query.survey(table), at.snapshot(), at.specAt(at.snapshot())))
              : new Surveyed<>(
                  past.survey(pinned, query, slot, deadline), pinned, head.specAt(pinned));
      return run(surveyed, slot, stages, deadline);
    }
  }

  /// Returns the state of the log that the query may rely on.
  private Ledger.Head awaitSizes(Ledger.Head first, @Nullable Long pinned, Deadline deadline) {
    Ledger.Head head = first;
    try {
      // After an upgrade, the controller soon activates a spec for this solver.
      while (pinned == null
          && head.specAt(head.snapshot()).spec().solver() < SketchSpec.SOLVER_VERSION) {
        deadline.check("a sketch spec for solver version " + SketchSpec.SOLVER_VERSION);
        Thread.sleep(UPGRADE_POLL);
        head = ledger.head(deadline);
      }
      sizes.want(head);
      sizes.await(pinned == null ? head.snapshot() : pinned, deadline);
      return head;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Refusal(Reason.UNAVAILABLE, "the gateway is stopping");
    }
  }

  private <A> A run(Surveyed<A> surveyed, Slots.Slot slot, Stages stages, Deadline deadline) {
    SketchSpec spec = surveyed.active.spec();
    checkSolver(surveyed.snapshot, spec);
    Shards shards = new HeavyLane(stages.timing(routes.gather(surveyed.snapshot, deadline)), slot);
    A answer =
        surveyed.job.run(
            new Query.Setting(
                surveyed.snapshot,
                surveyed.active.number(),
                spec,
                new PoolFilter(shards, names.size())));
    stages.ended("solving");
    rounds.record(shards.usage().rounds());
    return answer;
  }

  private static void checkSolver(long snapshot, SketchSpec spec) {
    if (spec.solver() != SketchSpec.SOLVER_VERSION) {
      throw new Refusal(
          Reason.SNAPSHOT_EXPIRED,
          "snapshot %d needs solver version %d; this build has version %d"
              .formatted(snapshot, spec.solver(), SketchSpec.SOLVER_VERSION));
    }
  }

  private static void check(When when, Ledger.Head head) {
    Long pinned = when.snapshot();
    Long needed = pinned != null ? pinned : when.minSnapshot();
    if (needed != null && needed > head.snapshot()) {
      throw new Refusal(
          Reason.FUTURE_SNAPSHOT,
          "snapshot %d does not exist yet; the newest is %d".formatted(needed, head.snapshot()));
    }
    if (pinned != null && pinned < head.horizon()) {
      throw new Refusal(
          Reason.SNAPSHOT_EXPIRED,
          "snapshot %d is no longer kept; the oldest is %d".formatted(pinned, head.horizon()));
    }
    if (pinned != null) {
      checkSolver(pinned, head.specAt(pinned).spec());
    }
  }

  @Override
  public void close() {
    sizes.close();
  }
}
