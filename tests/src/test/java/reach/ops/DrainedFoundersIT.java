package reach.ops;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.base.Refusal;
import reach.client.ReachClient;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.faults.TestPorts;
import reach.ops.blueprint.LocalRoles;
import reach.ops.deploy.ClusterFolder;

/// Voters that all restart must not wait for log nodes that were drained and switched off.
class DrainedFoundersIT extends WithCluster {
  private static final int[] VOTERS = {0, 1, 2};
  private static final int[] DRAINED = {3, 4, 5};

  @Test
  void aRestartedCatalogDoesNotWaitForDrainedLogNodesEvenWithoutItsRosters() throws Exception {
    found();
    upAndInit();
    up().succeeded();
    ingest("early");
    for (int node : DRAINED) {
      run("drain", "n" + node).succeeded();
    }
    kill(DRAINED);
    for (int voter : VOTERS) {
      Path saved = marks(voter).resolve("roster");
      await()
          .atMost(WAIT)
          .until(() -> Files.exists(saved) && Files.readString(saved, ISO_8859_1).contains("n5"));
    }
    kill(VOTERS);
    startVotersAndCount();

    // Now only the voters' checkpoints tell which nodes were drained.
    addNamesUntilAllHaveCheckpoints();
    kill(VOTERS);
    for (int voter : VOTERS) {
      Files.delete(marks(voter).resolve("roster"));
    }
    startVotersAndCount();
  }

  private void startVotersAndCount() throws Exception {
    start(VOTERS);
    await()
        .atMost(WAIT)
        .ignoreExceptionsInstanceOf(Refusal.class)
        .untilAsserted(() -> assertThat(count("early")).isEqualTo(2));
  }

  private void found() throws IOException {
    int port = TestPorts.reserve();
    List<Member> founders =
        IntStream.range(0, VOTERS.length + DRAINED.length)
            .mapToObj(
                node ->
                    new Member(
                        "n" + node,
                        node < VOTERS.length ? List.of(Role.values()) : List.of(Role.LOG),
                        "n" + node,
                        LocalRoles.HOST,
                        port + node * Member.PORTS))
            .toList();
    ClusterFolder.at(dir())
        .build(new ClusterOptions().found(founders, /* local= */ true, /* https= */ false));
  }

  /// A checkpoint is due after 64 MiB of entries, and random names hardly compress.
  private void addNamesUntilAllHaveCheckpoints() throws IOException {
    var random = new Random(1);
    byte[] name = new byte[180];
    try (ReachClient client = client()) {
      for (int voter : VOTERS) {
        while (!Files.exists(data(voter).resolve("catalog/checkpoint"))) {
          var csv = new StringBuilder("segment,household\n");
          for (int row = 0; row < 20_000; row++) {
            random.nextBytes(name);
            csv.append(Base64.getEncoder().encodeToString(name)).append(",h\n");
          }
          client.ingest(csv.toString().getBytes(UTF_8));
        }
      }
    }
  }
}
