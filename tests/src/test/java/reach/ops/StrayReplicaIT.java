package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.base.Refusal;
import reach.client.ReachClient;
import reach.faults.TestPorts;
import reach.io.SafeFiles;

/// A replica that holds what the catalog has lost is never used, whatever its node remembers.
class StrayReplicaIT extends WithRollback {
  private static final String AHEAD = "on n1 is ahead of the catalog";

  /// As when a running node's folder is copied, its mark first and its replicas last.
  @Test
  void aStrayThatIsNewerThanItsNodesMarkIsFoundAfterTheCatalogHasPassedIt() throws Exception {
    When lost = loseABatchAndUseItsNumberAgain();
    SafeFiles.deleteTree(data(1).resolve("shards"));
    Files.move(temp.resolve("ahead1/shards"), data(1).resolve("shards"));
    expectRefusalAndRecovery(lost);
  }

  @Test
  void aStrayIsFoundOnANodeThatMissedTheRollBackAndLostItsMarks() throws Exception {
    When lost = loseABatchAndUseItsNumberAgain();
    for (String kept : List.of("shards", "history")) {
      SafeFiles.deleteTree(data(1).resolve(kept));
      Files.move(temp.resolve("ahead1").resolve(kept), data(1).resolve(kept));
    }
    Files.delete(marks(1).resolve("seen"));
    Files.delete(marks(1).resolve("spare"));
    expectRefusalAndRecovery(lost);
  }

  /// Leaves n1 stopped, and its later disk as `ahead`.
  private When loseABatchAndUseItsNumberAgain() throws Exception {
    up("--nodes", 2, "--port", TestPorts.reserve()).succeeded();
    ingestOnce("early");
    down();
    backUp("old", 0, 1);
    up().succeeded();
    ingestOnce("lost");
    When lost = newest();
    awaitStored();
    down();
    backUp("ahead", 1);
    restore("old", 0, 1);
    up().succeeded();
    ingestOnce("other");
    kill(1);
    assertThat(newest().snapshot()).isEqualTo(lost.snapshot());
    return lost;
  }

  private void expectRefusalAndRecovery(When lost) throws Exception {
    List<Path> files = replicas(1);
    start(1);
    try (ReachClient client = client()) {
      await()
          .atMost(WAIT)
          .ignoreExceptionsInstanceOf(Refusal.class)
          .untilAsserted(
              () -> assertThat(StatusCommand.fetch(client).unservable()).contains(AHEAD));
      await().atMost(WAIT).until(() -> client.snapshot() > lost.snapshot());
      assertThatThrownBy(() -> client.reach(early(lost))).hasMessageContaining("no longer kept");
    }
    awaitAddsRefused(true);
    assertThat(count("early", "other")).isEqualTo(4);
    assertThat(replicas(1)).containsAll(files);

    kill(1);
    SafeFiles.deleteTree(data(1).resolve("shards"));
    up().succeeded();
    ingest("new");
    assertThat(count("early", "other", "new")).isEqualTo(6);
  }

  /// A pin that names no cluster.
  private When newest() throws Exception {
    return new When(snapshot(), null, 30_000, null);
  }

  private static ReachRequest early(When when) {
    return new ReachRequest(List.of("early"), Target.EVERYONE, true, when);
  }
}
