package reach.solver;

import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.SegmentList;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Sharding;
import reach.manifest.Ledger;
import reach.names.Names;
import reach.plan.PlanQuery;
import reach.plan.Query;
import reach.plan.ReachQuery;
import reach.plan.SearchQuery;
import reach.plan.SizeTable;
import reach.question.Question;
import reach.question.Segments;
import reach.rpc.Hedger;
import reach.rpc.Transport;
import reach.sketch.SketchSpec;

/// Answers queries from the shards, a few at a time and in order of arrival.
public final class Solver implements Queries, AutoCloseable {
  private static final int SLOTS = 6;

  private final Sharding sharding;
  private final Ledger ledger;
  private final Gather.Caller caller;
  private final Names names;
  private final Consumer<Deadline> syncNames;
  private final DistributionSummary rounds;
  private final Semaphore slots = new Semaphore(SLOTS, true);

  /// @param syncNames brings `names` up to date with every name committed so far
  public Solver(
      Sharding sharding,
      Ledger ledger,
      Transport transport,
      Names names,
      Consumer<Deadline> syncNames,
      MeterRegistry meters) {
    this.sharding = sharding;
    this.ledger = ledger;
    this.names = names;
    this.syncNames = syncNames;
    Hedger hedger = new Hedger(transport, meters);
    caller =
        (group, message, deadline) ->
            hedger.call(
                () -> ledger.replicas(group).stream().map(Member::rpc).toList(),
                "shard.query",
                message,
                deadline);
    rounds =
        DistributionSummary.builder("reach.query.rounds")
            .description("Rounds to the shards for one query")
            .serviceLevelObjectives(1, 2, 3, 5, 8)
            .register(meters);
  }

  @Override
  public PlanAnswer plan(PlanRequest request) {
    return answer(request.when(), () -> new PlanQuery(request, names));
  }

  @Override
  public ReachAnswer reach(ReachRequest request) {
    return answer(request.when(), () -> new ReachQuery(request, names));
  }

  @Override
  public SegmentList search(String prefix, int limit) {
    return answer(When.NOW, () -> new SearchQuery(prefix, limit, names));
  }

  private <A> A answer(When when, Supplier<Query<A>> parse) {
    Deadline deadline = Deadline.after(Duration.ofMillis(when.timeoutMs()));
    Ledger.Head head = ledger.head(deadline);
    long snapshot = snapshotFor(when, head);
    acquire(slots, deadline);
    try {
      syncNames.accept(deadline);
      Query<A> query = parse.get();
      Gather shards = new Gather(sharding, caller, snapshot, deadline);
      SizeTable sizes = new SizeTable();
      shards.ask(
          List.of(new Question.Growth(0, new Segments.Pool(query.segments()))),
          8,
          (_, reply) -> sizes.add(reply.tallies().getFirst()));
      Ledger.ActiveSpec active = head.specAt(snapshot);
      if (active.spec().solver() != SketchSpec.SOLVER_VERSION) {
        throw new Refusal(
            Reason.SNAPSHOT_EXPIRED,
            "snapshot %d needs solver version %d; this build has version %d"
                .formatted(snapshot, active.spec().solver(), SketchSpec.SOLVER_VERSION));
      }
      A answer =
          query
              .survey(sizes)
              .run(new Query.Setting(snapshot, active.number(), active.spec(), shards));
      rounds.record(shards.usage().rounds());
      return answer;
    } finally {
      slots.release();
    }
  }

  private static long snapshotFor(When when, Ledger.Head head) {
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
    return pinned != null ? pinned : head.snapshot();
  }

  private static void acquire(Semaphore permits, Deadline deadline) {
    try {
      if (!permits.tryAcquire(deadline.remaining().toNanos(), TimeUnit.NANOSECONDS)) {
        throw new Refusal(Reason.UNAVAILABLE, "timed out waiting behind other queries");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Refusal(Reason.UNAVAILABLE, "the gateway is stopping");
    }
  }

  @Override
  public void close() {}
}
