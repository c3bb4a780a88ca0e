package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.base.Refusal;
import reach.faults.TestPorts;
import reach.io.SafeFiles;
import reach.ops.deploy.NodeProcesses;

/// A catalog that has lost commits is never mixed with the nodes that remember them.
class HistoryIT extends WithCluster {
  @Test
  void aBlankCatalogIsRefusedUntilItsDiskIsRestored() throws Exception {
    up("--nodes", 2, "--port", TestPorts.reserve()).succeeded();
    ingest("old");
    awaitStored();
    List<Path> replicas = replicas(1);

    NodeProcesses.stop(List.of(NodeProcesses.running().get(node(0))));
    Files.move(data(0), temp.resolve("lost"));
    assertThat(up().err()).contains("the catalog has lost its data", "n1 still holds");
    for (int node = 0; node < 2; node++) {
      awaitRefusal(node, "the catalog has lost its data");
    }

    // Forced to go on, the blank catalog's snapshot 1 and segment 0 would be others than n1's.
    down();
    acceptLoss(0);
    assertThat(up().err()).contains("n1 belongs to history");
    awaitRefusal(1, "n1 belongs to history");
    assertThat(replicas(1)).isEqualTo(replicas);

    down();
    SafeFiles.deleteTree(data(0));
    Files.move(temp.resolve("lost"), data(0));
    up().succeeded();
    assertThat(count("old")).isEqualTo(2);
  }

  @Test
  void aRebuiltClusterAnswersNoPinOfTheOldOne() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    ingestOnce("old");
    long old = snapshot();
    down();
    SafeFiles.deleteTree(data(0));
    upAndInit();
    up().succeeded();
    assertThat(snapshot()).isZero();
    ingestOnce("new");

    assertThat(launch("plan", "-k", 1, "--snapshot", old).err())
        .containsAnyOf("never had snapshot " + old, "does not exist yet");
    assertThat(launch("plan", "-k", 1, "--snapshot", 1).err()).contains("never had snapshot 1");
    assertThat(launch("count", "new", "--min-snapshot", 1).err()).contains("never had snapshot 1");
    launch("count", "new", "--min-snapshot", 0).succeeded();
    for (long empty : List.of(0L, snapshot() - 1, snapshot() - 1_000)) {
      assertThat(launch("plan", "-k", 1, "--snapshot", empty).succeeded()).doesNotContain("new");
    }
    assertThat(launch("plan", "-k", 1, "--snapshot", snapshot()).succeeded()).contains("new");
  }

  @Test
  void restoringTheCatalogNeedsNoRestartOfTheOtherNodes() throws Exception {
    up("--nodes", 2, "--port", TestPorts.reserve()).succeeded();
    ingest("old");
    awaitStored();
    NodeProcesses.stop(List.of(NodeProcesses.running().get(node(0))));
    Files.move(data(0), temp.resolve("lost"));
    assertThat(up().err()).contains("the catalog has lost its data");
    awaitRefusal(1, "the catalog has lost its data");

    NodeProcesses.stop(List.of(NodeProcesses.running().get(node(0))));
    SafeFiles.deleteTree(data(0));
    Files.move(temp.resolve("lost"), data(0));
    up().succeeded();
    assertThat(count("old")).isEqualTo(2);
  }

  @Test
  void acceptingALossStrandsOnlyTheReplicasThatAreAhead() throws Exception {
    up("--nodes", 3, "--port", TestPorts.reserve()).succeeded();
    ingestOnce("kept");
    long kept = snapshot();
    awaitStored();
    down();
    backUp("old", 0);
    up().succeeded();
    ingestOnce("lost");
    awaitStored();
    down();

    // n0 is old, n1 is empty, and n2 has lost its catalog but not its newer replicas.
    restore("old", 0);
    for (Path lost : List.of(data(1), data(2).resolve("catalog"))) {
      SafeFiles.deleteTree(lost);
    }
    List<Path> ahead = replicas(2);
    for (int node = 0; node < 3; node++) {
      acceptLoss(node);
    }
    assertThat(up().err()).contains("goes on from snapshot " + kept + ". Restart");
    awaitRefusal(0, "Restart n0");
    awaitCause(2, "Restart n2");
    await().atMost(WAIT).until(this::forksAreSettled);

    down();
    assertThat(up().exit()).isEqualTo(1);
    awaitCause(
        2,
        "n2 holds snapshot %d, but the catalog lost everything after snapshot %d"
            .formatted(kept + 1, kept));
    awaitCause(2, "Other nodes hold every shard. To give up its replicas");
    assertThat(replicas(2)).isEqualTo(ahead);

    down();
    Files.move(data(2).resolve("shards"), temp.resolve("ahead"));
    up().succeeded();
    ingest("new");
    assertThat(count("kept", "new")).isEqualTo(4);
    assertThatThrownBy(() -> count("lost"))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("no pair");
  }

  @Test
  void aReplicaThatIsUnreadableAfterALossNeitherStopsItsNodeNorBringsBackWhatWasLost()
      throws Exception {
    up("--nodes", 2, "--groups", 1, "--port", TestPorts.reserve()).succeeded();
    ingestOnce("kept");
    awaitStored();
    down();
    backUp("old", 0);
    up().succeeded();
    ingestOnce("lost");
    awaitStored();
    down();
    restore("old", 0);
    acceptLoss(0);
    assertThat(up().err()).contains("Restart");
    awaitCause(0, "Restart n0");
    awaitCause(1, "Restart n1");
    down();

    Path index = replicas(1).getFirst().resolveSibling("index");
    Files.delete(index);
    Files.createDirectory(index);
    up().succeeded();
    assertThat(count("kept")).isEqualTo(2);
    assertThatThrownBy(() -> count("lost")).hasMessageContaining("no pair");
  }
}
