package reach.faults;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import reach.faults.Recorder.NoProgress;
import tools.jackson.databind.JsonNode;

/// An operator who keeps changing the number of groups while a script plays, and cancels some of
/// the changes. No answer may show it, so the usual checks are what judge it.
final class RegroupWorkload {
  private static final String PATH = "/v1/regrouping";
  private static final Duration POLL = Duration.ofMillis(500);

  /// How long one may take once every fault is healed.
  private static final Duration LIMIT = Duration.ofMinutes(5);

  private final LocalCluster cluster;
  private final List<Integer> counts;
  private final SplittableRandom random;
  private volatile long healedAtNanos;
  private volatile boolean healed;

  /// @param counts the numbers of groups to go to in turn, each at least once
  RegroupWorkload(LocalCluster cluster, List<Integer> counts, long seed) {
    this.cluster = cluster;
    this.counts = counts;
    random = new SplittableRandom(seed);
  }

  Workload.Script around(Workload.Script script) {
    return workload -> {
      try (var thread = Executors.newVirtualThreadPerTaskExecutor()) {
        Future<?> operator = thread.submit(() -> operate(workload.history()));
        try {
          script.play(workload);
        } finally {
          healedAtNanos = System.nanoTime();
          healed = true;
        }
        operator.get();
      }
    };
  }

  private int operate(History history) throws InterruptedException {
    int made = 0;
    try {
      for (; !healed || made < counts.size(); made++) {
        int groups = counts.get(made % counts.size());
        if (random.nextInt(4) == 0) {
          begin(groups);
          Thread.sleep(random.nextInt(10_000));
          // It is refused if the regrouping has ended meanwhile.
          cluster.log(
              "cancelling gave " + insist(url -> cluster.http().delete(url + PATH)).status());
        }
        begin(groups);
        await(groups);
        cluster.log("the cluster has %d groups".formatted(groups));
        Thread.sleep(Nemesis.CALM);
      }
    } catch (NoProgress e) {
      history.add(new Event.Stuck(e.getMessage()));
    }
    return made;
  }

  private void begin(int groups) throws InterruptedException {
    Reply reply = insist(url -> cluster.http().post(url + PATH, Map.of("groups", groups)));
    if (reply.status() != 202) {
      throw new NoProgress(PATH + " gave " + reply);
    }
  }

  private interface Request {
    Reply send(String url) throws InterruptedException;
  }

  private Reply insist(Request request) throws InterruptedException {
    return Recorder.insist(() -> request.send(anyUrl()), each -> each);
  }

  private String anyUrl() {
    List<String> urls = cluster.urls();
    return urls.get(random.nextInt(urls.size()));
  }

  private void await(int groups) throws InterruptedException {
    for (long start = System.nanoTime(); ; Thread.sleep(POLL)) {
      if (healed && System.nanoTime() - Math.max(start, healedAtNanos) > LIMIT.toNanos()) {
        throw new NoProgress("the regrouping to %d groups does not end".formatted(groups));
      }
      Http.Raw raw = cluster.http().read(anyUrl() + "/v1/status");
      if (raw.status() != 200) {
        continue;
      }
      JsonNode status = Http.JSON.readTree(raw.body());
      if (status.required("groups").asInt() == groups) {
        return;
      }
      if (status.at("/regrouping/step").asString("").equals("failed")) {
        throw new NoProgress(status.at("/regrouping/detail").asString());
      }
      // A cancellation that was held up may have come after the new start.
      if (!status.has("regrouping")) {
        begin(groups);
      }
    }
  }
}
