package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.faults.TestPorts;
import reach.io.SafeFiles;

/// A cluster that cannot do its job says so, names the cause, and makes nothing worse.
class OutageIT extends WithCluster {
  @Test
  void probesMetricsAndStatusAllReportThatMostVotersAreDown() throws Exception {
    up("--nodes", 6, "--port", TestPorts.reserve()).succeeded();
    String token =
        Outcome.of("token", "create", "monitor", "--role", "planner", "--dir", dir())
            .succeeded()
            .strip();
    String metrics = Outcome.of("token", "metrics", "--dir", dir()).succeeded().strip();
    List<Integer> survivors = List.of(0, 3, 5);
    for (int node : survivors) {
      assertThat(get(node, "/metrics", token).statusCode()).isEqualTo(200);
    }

    kill(1, 2, 4);

    for (int node : survivors) {
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () ->
                  assertThat(get(node, "/readyz").body())
                      .contains("has not heard from the catalog's leader"));
      assertThat(get(node, "/readyz").statusCode()).isEqualTo(503);
      assertThat(get(node, "/metrics", metrics).body()).contains("reach_cluster_silent_nodes 3.0");
    }
    assertThat(get(3, "/v1/status").body()).contains("n1, n2, n4 do not answer");
    assertThat(get(3, "/v1/status", token).body()).contains("n1, n2, n4");
    assertThat(get(3, "/metrics", token).statusCode()).isEqualTo(503);
    assertThat(get(3, "/metrics", "wrong").statusCode()).isNotEqualTo(200);
    Outcome status = run("status");
    assertThat(status.exit()).isNotZero();
    assertThat(status.err()).contains("n1, n2, n4 do not answer");

    up().succeeded();
    assertThat(get(5, "/metrics", token).body()).contains("reach_cluster_silent_nodes 0.0");
  }

  /// As when the shards were copied first, and the catalog after the log had been truncated.
  @Test
  void noBatchIsAcknowledgedWhileEveryReplicaIsOlderThanTheLog() throws Exception {
    backUpBetweenTwoBatches();
    for (int node = 0; node < 2; node++) {
      Files.move(data(node).resolve("shards"), temp.resolve("latest" + node));
      Files.move(temp.resolve("old" + node + "/shards"), data(node).resolve("shards"));
    }
    start(0, 1);
    awaitCause(0, "");

    assertThatThrownBy(() -> ingest("unservable")).hasMessageContaining("no node is known to hold");
    assertThat(run("status").out()).contains("batches are refused");

    down();
    for (int node = 0; node < 2; node++) {
      SafeFiles.deleteTree(data(node).resolve("shards"));
      Files.move(temp.resolve("latest" + node), data(node).resolve("shards"));
    }
    up().succeeded();
    ingest("new");
    assertThat(count("early", "late", "new")).isEqualTo(6);
  }

  /// As when the catalog was copied first, and the shards later.
  @Test
  void noNodeIsToldToGiveUpTheLastCopyOfItsReplicas() throws Exception {
    backUpBetweenTwoBatches();
    SafeFiles.deleteTree(data(0).resolve("catalog"));
    Files.move(temp.resolve("old0/catalog"), data(0).resolve("catalog"));
    acceptLoss(0);
    start(0, 1);
    awaitCause(0, "Restart n0");
    awaitCause(1, "Restart n1");
    down();
    start(0, 1);

    for (int node = 0; node < 2; node++) {
      awaitCause(node, "but the catalog lost everything after");
      assertThat(get(node, "/readyz").body()).contains("Keep its data").doesNotContain("give up");
    }
  }

  private void backUpBetweenTwoBatches() throws Exception {
    up("--nodes", 2, "--port", TestPorts.reserve()).succeeded();
    ingest("early");
    awaitStored();
    down();
    backUp("old", 0, 1);
    up().succeeded();
    ingest("late");
    awaitStored();
    down();
  }
}
