package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.io.SafeFiles;

/// A catalog whose log lacks its changes of voters does without the voters that are gone.
class FormerVotersIT extends WithRollback {
  private static final int[] LEFT = {2, 3, 4, 5};

  @Test
  void aLossIsAcceptedAndTheClusterRebuiltUnderThePresentVoters() throws Exception {
    foundAndStop(3);
    backUp("old", 2);
    up("--nodes", 6).succeeded();
    Outcome.of("voter", "replace", "n0", "n3", "--dir", dir()).succeeded();
    Outcome.of("voter", "replace", "n1", "n4", "--dir", dir()).succeeded();
    drainTheFirstVoter();
    kill(0, 1, 2, 3, 4, 5);

    restore("old", 2);
    for (int voter : List.of(3, 4)) {
      SafeFiles.deleteTree(data(voter).resolve("catalog"));
    }
    for (int voter : List.of(2, 3, 4)) {
      acceptLoss(voter);
    }
    start(LEFT);
    for (int node : LEFT) {
      awaitCause(node, "has accepted a loss");
      await().atMost(WAIT).until(() -> Files.notExists(data(node).resolve("catalog/accept-loss")));
    }

    kill(LEFT);
    for (int node = 1; node < 6; node++) {
      SafeFiles.deleteTree(data(node));
    }
    start(1, 2, 3, 4, 5);
    init();
    await().atMost(WAIT).untilAsserted(() -> run("status").succeeded());
    ingest("new");
    assertThat(count("new")).isEqualTo(2);
    assertThat(Outcome.of("voter", "list", "--dir", dir()).succeeded())
        .isEqualTo("The voters are n2, n3, n4.\n");
  }

  private void drainTheFirstVoter() throws Exception {
    run("drain", "n0").succeeded();
    String cluster = folder().blueprint().clusterId();
    for (int voter : List.of(2, 3, 4)) {
      var kept = node(voter).resolve("members", cluster, "roster");
      await()
          .atMost(WAIT)
          .untilAsserted(() -> assertThat(kept).binaryContent().asString().contains("\"n0\""));
    }
  }
}
