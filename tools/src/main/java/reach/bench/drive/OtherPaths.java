package reach.bench.drive;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import reach.api.PlanRequest;
import reach.api.ReachRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.bench.workload.QueryClass;
import reach.bench.workload.Witnesses;
import reach.bench.workload.Workload;
import reach.client.ReachClient;
import reach.generate.Chunks;
import reach.generate.CsvBuffer;
import reach.generate.Generator;
import reach.generate.Order;
import reach.generate.random.Dice;
import tools.jackson.databind.JsonNode;

/// The calls that the main job leaves out, each at its usual size and at larger ones up to its
/// limit. Batches only repeat loaded pairs, so the cluster's history stays true.
public final class OtherPaths {
  private static final int LISTS = 20;
  private static final int TIMEOUT_MS = 120_000;
  private static final When NOW = new When(null, null, TIMEOUT_MS);
  private static final String SPECS = "/v1/sketch-specs";
  private static final Duration POLL = Duration.ofMillis(10);

  /// @param prepare makes the call for a trial; that is not timed, and differs for each trial
  public record Route(String name, IntFunction<Runnable> prepare) {}

  private final ReachClient client;
  private final Generator data;
  private final Workload workload;

  public OtherPaths(ReachClient client, Generator data) {
    this.client = client;
    this.data = data;
    workload = new Workload(data);
  }

  /// In the order to run them.
  public List<Route> routes() {
    long first = client.snapshot();
    List<Route> routes = new ArrayList<>();
    routes.add(new Route("snapshot", _ -> client::snapshot));
    for (boolean exact : List.of(false, true)) {
      for (int size : List.of(300, 3_000, 30_000, 100_000)) {
        String name = (exact ? "exact reach of " : "reach of ") + size;
        routes.add(new Route(name, trial -> reach(list(size, trial), exact)));
      }
    }
    for (int k : List.of(10, 300, 3_000, 10_000)) {
      routes.add(new Route("plan, k " + k, trial -> plan(trial, k, null, false, NOW)));
    }
    for (int k : List.of(300, 3_000)) {
      routes.add(new Route("exact plan, k " + k, trial -> plan(trial, k, null, true, NOW)));
    }
    for (int size : List.of(5_000, 50_000, 100_000)) {
      routes.add(
          new Route("plan from " + size, trial -> plan(trial, 300, list(size, trial), false, NOW)));
    }
    for (int rows = 10; rows <= BulkLoad.MAX_ROWS; rows *= 10) {
      int size = rows;
      routes.add(new Route("batch of " + rows, _ -> batch(size)));
    }
    routes.add(pinned("plan pinned before those", first));
    routes.add(pinned("plan pinned halfway back", Math.ceilDiv(oldestPin(first) + first, 2)));
    routes.add(new Route("rollout and first plan", this::rollout));
    return routes;
  }

  private List<String> list(int size, int trial) {
    return new Witnesses(data).list(size, new Dice(data.seed(), LISTS, (long) size * trial));
  }

  private Runnable reach(List<String> segments, boolean exact) {
    return () -> client.reach(new ReachRequest(segments, Target.EVERYONE, exact, NOW));
  }

  private Runnable plan(int trial, int k, @Nullable List<String> pool, boolean exact, When when) {
    // Negative numbers are questions that the main job never asks.
    Selection exclude = workload.question(QueryClass.NO_GIANTS, -1L - trial).request().exclude();
    Selection candidates = pool == null ? null : new Selection(List.of(), pool);
    return () ->
        client.plan(
            new PlanRequest(
                k, candidates, exclude, List.of(), Target.EVERYONE, exact, false, when));
  }

  private Route pinned(String name, long snapshot) {
    When when = new When(snapshot, null, TIMEOUT_MS);
    return new Route(name, trial -> plan(trial, 300, null, false, when));
  }

  /// Searches, since a cluster's numbers begin at a random one and its old snapshots expire.
  private long oldestPin(long newest) {
    long gone = 0;
    long kept = newest;
    while (kept - gone > 1) {
      long middle = (gone + kept) >>> 1;
      try {
        plan(0, 1, null, false, new When(middle, null, TIMEOUT_MS)).run();
        kept = middle;
      } catch (Refusal refusal) {
        if (refusal.reason() != Reason.SNAPSHOT_EXPIRED) {
          throw refusal;
        }
        gone = middle;
      }
    }
    return kept;
  }

  private Runnable batch(int rows) {
    Chunks chunks = data.chunks(Order.HOUSEHOLD, rows);
    CsvBuffer csv = new CsvBuffer(data);
    csv.reset(true);
    for (int chunk = 0; csv.rows() < rows; chunk = (chunk + 1) % chunks.count()) {
      chunks.write(
          chunk,
          (segment, household) -> {
            if (csv.rows() < rows) {
              csv.add(segment, household);
            }
          });
    }
    byte[] body = csv.toBytes();
    return () -> client.ingest(body);
  }

  private Runnable rollout(int trial) {
    Runnable firstPlan = plan(trial, 300, null, false, NOW);
    long seed = currentSpec() + 1_000;
    return () -> {
      long spec = client.post(SPECS, Map.of("seed", seed), JsonNode.class).path("spec").asLong();
      Deadline deadline = Deadline.after(Duration.ofMillis(TIMEOUT_MS));
      while (currentSpec() < spec) {
        if (deadline.passed()) {
          throw new Refusal(Reason.UNAVAILABLE, "spec " + spec + " never came into force");
        }
        LockSupport.parkNanos(POLL.toNanos());
      }
      firstPlan.run();
    };
  }

  private long currentSpec() {
    return client.get(SPECS + "/current", JsonNode.class).path("spec").asLong();
  }
}
