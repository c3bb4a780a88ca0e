package reach.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// A cluster goes from this build to the [NextBuild] while it serves.
@EnabledOnOs(OS.LINUX)
class RollingUpgradeIT {
  private static final Question PLAN = Question.plan(30, null, null, null, null);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void everyPromiseHoldsWhileNodesGoToTheNextReleaseAndBackAndTheLevelRises() throws Exception {
    String next = NextBuild.make(dir.resolve("next"));
    Harness.Load load = new Harness.Load();
    load.planners = 4;
    load.thinkMillis = 200;
    load.households = 600_000;
    Path file = dir.resolve("history.jsonl");
    try (var cluster = new LocalCluster(dir, 6, 600, TestPorts.reserve())) {
      load.record(
          cluster.http(), cluster.urls(), file, workload -> upgrade(cluster, workload, next));

      cluster.kill("n0");
      Process old =
          new ProcessBuilder(
                  LocalCluster.LAUNCHER, "node", cluster.data("n0").getParent().toString())
              .redirectErrorStream(true)
              .start();
      try {
        assertThat(old.waitFor(Duration.ofMinutes(1))).as("the older release stops").isTrue();
        assertThat(old.inputReader().readAllAsString()).contains("run the newer release");
      } finally {
        old.destroyForcibly();
      }
    }
    Verdict verdict = Checker.check(History.read(file));
    System.out.println(verdict);
    assertThat(verdict.broken()).as("%s", verdict).isSubsetOf(Promise.SHORT_WAIT);
  }

  private static void upgrade(LocalCluster cluster, Workload workload, String next)
      throws Exception {
    var nemesis = new Nemesis(cluster, workload, 1);
    int level = cluster.status().required("level").asInt();
    List<String> gateways = cluster.withRole("gateway");
    List<String> first = gateways.subList(0, 1);
    List<String> last = gateways.subList(1, 2);
    long start = workload.history().now();
    Reply.Body before = new Caller(cluster).ask(PLAN).body();

    int oldSolver = solver(cluster);
    nemesis.roll(next, first);
    await().atMost(Duration.ofMinutes(1)).until(() -> solver(cluster) > oldSolver);
    Reply.Body after = new Caller(cluster).ask(PLAN).body();
    for (String url : cluster.urls()) {
      for (Reply.Body plan : List.of(before, after)) {
        assertThat(new Caller(cluster.http(), url).ask(PLAN.pinned(plan.snapshot())).body())
            .isEqualTo(plan);
      }
    }
    nemesis.play(Mishap.PAUSE_LEADER);
    nemesis.roll(next, cluster.others(first));

    nemesis.roll(LocalCluster.LAUNCHER, last);
    for (String url : cluster.urls()) {
      Reply early = cluster.http().post(url + "/v1/upgrade", Map.of());
      assertThat(early.status()).isEqualTo(409);
      assertThat(early.body().detail()).contains("release: " + last.getFirst() + ".");
    }
    nemesis.roll(next, last);
    assertThat(cluster.status().required("level").asInt()).isEqualTo(level);
    nemesis.raiseLevel();
    workload.history().add(new Event.Roll(start, workload.history().now()));

    Reply retired =
        cluster
            .http()
            .post(cluster.urls().getFirst() + "/v1/plans", PLAN.pinned(before.snapshot()));
    assertThat(retired.status()).isEqualTo(410);
    nemesis.play(Mishap.EMPTY_DISK);
    nemesis.play(Mishap.KILL_ALL);
    assertThat(cluster.status().required("level").asInt()).isEqualTo(level + 1);
  }

  private static int solver(LocalCluster cluster) throws IOException, InterruptedException {
    return cluster
        .http()
        .get(cluster.urls().getFirst() + "/v1/sketch-specs/current")
        .required("solver")
        .asInt();
  }
}
