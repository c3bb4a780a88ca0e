package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.archive.Archive;
import reach.archive.Location;
import reach.base.Refusal;
import reach.client.ReachClient;
import reach.faults.TestPorts;
import reach.runtime.SystemDisk;

/// Voters whose disks go back in time do not take acknowledged batches with them.
class RollbackIT extends WithCluster {
  private static final String LOST = "the catalog has lost commits";

  @Test
  void aLoneVoterFromABackupHaltsUntilItsLatestDiskIsBack() throws Exception {
    foundAndStop(2);
    backUp("old", 0);
    up().succeeded();
    ingest("late");
    kill(0, 1);
    backUp("latest", 0);
    restore("old", 0);
    List<String> blocks = blocks(1);

    start(0);
    await()
        .atMost(WAIT)
        .until(() -> Files.readString(node(0).resolve("node.log")).contains("such as n1"));
    // The voter can log that before its gateway listens.
    int firstStatus =
        await()
            .atMost(WAIT)
            .ignoreExceptionsInstanceOf(ConnectException.class)
            .until(() -> get(0, "/v1/snapshot").statusCode(), _ -> true);
    assertThat(firstStatus).isEqualTo(503);
    start(1);
    awaitRefusal(0, LOST + ": n1 has seen");
    awaitCause(1, LOST);
    assertThat(blocks(1)).isNotEmpty().isEqualTo(blocks);

    kill(0);
    restore("latest", 0);
    start(0);
    awaitCount(4, "early", "late");
  }

  /// n1, n2 and n4 commit. Only n5, which does not vote, can tell that n1 and n4 have forgotten.
  @Test
  void twoOldVotersWaitForTheThirdThatRemembers() throws Exception {
    foundAndStop(6);
    backUp("old", 1, 4);
    up().succeeded();
    kill(0, 3);
    ingest("late");
    kill(1, 2, 4, 5);
    restore("old", 1, 4);

    start(0, 1, 3, 4, 5);
    awaitRefusal(3, LOST + ": n5 has seen");

    start(2);
    awaitCount(4, "early", "late");
  }

  /// Nothing that runs knows of the batch, so the catalog goes on until n3 returns.
  @Test
  void aNodeThatReturnsWithLostCommitsHaltsTheCatalogAndKeepsItsFiles() throws Exception {
    foundAndStop(4);
    backUp("old", 0, 1, 2);
    up().succeeded();
    ingest("late");
    Promised lost = promised();
    awaitStored();
    down();
    restore("old", 0, 1, 2);
    var replicas = replicas(3);
    start(0, 1, 2);
    awaitCount(2, "early");
    ingest("other");

    start(3);
    awaitRefusal(3, LOST + " that n3 has seen");
    awaitRefusal(0, LOST + " that n3 has seen");
    assertThat(replicas(3)).containsAll(replicas);

    kill(3);
    Files.move(data(3), temp.resolve("ahead"));
    start(3);
    awaitCount(4, "early", "other");
    assertThatThrownBy(() -> count("late")).hasMessageContaining("no pair");
    assertRefused(lost);
  }

  @Test
  void emptyingTheNodeThatHaltsTheVotersEndsThePinsAndIdsOfWhatWasLost() throws Exception {
    foundAndStop(4);
    backUp("old", 0, 1, 2);
    up().succeeded();
    ingest("late");
    Promised lost = promised();
    Path place = temp.resolve("place");
    launch("backup", "--to", place).succeeded();
    down();
    restore("old", 0, 1, 2);
    start(3, 0, 1, 2);
    awaitRefusal(0, LOST);

    down();
    Files.move(data(3), temp.resolve("ahead"));
    up().succeeded();
    ingest("other");
    launch("backup", "--to", place).succeeded();

    assertRefused(lost);
    Promised kept = promised();
    try (Archive archive = new Location(place.toString(), null).open()) {
      // The backup from before the loss has the higher snapshot, and must not count as newer.
      assertThat(archive.find(null).cluster()).isEqualTo(kept.pin().cluster());
    }
    down();
    up().succeeded();
    assertThat(promised().pin().cluster()).isEqualTo(kept.pin().cluster());
  }

  /// What clients hold that means something only beside the commits of one moment.
  private record Promised(When pin, String load, String erasure) {}

  private Promised promised() throws IOException {
    try (ReachClient client = client()) {
      ReachAnswer answer = client.reach(early(When.NOW));
      return new Promised(
          new When(answer.snapshot(), null, 30_000, answer.cluster()),
          client.openLoad().load(),
          client.erase(List.of("nobody")).erasure());
    }
  }

  /// First it uses the lost snapshots' numbers again, for the same kinds of change.
  private void assertRefused(Promised lost) throws Exception {
    assertThat(promised().pin().cluster()).isNotEqualTo(lost.pin().cluster());
    try (ReachClient client = client()) {
      assertThatThrownBy(() -> client.reach(early(lost.pin())))
          .hasMessageContaining("accepted a loss");
    }
    assertThat(get(0, "/v1/loads/" + lost.load()).statusCode()).isEqualTo(410);
    assertThat(get(0, "/v1/erasures/" + lost.erasure()).statusCode()).isEqualTo(410);
  }

  private static ReachRequest early(When when) {
    return new ReachRequest(List.of("early"), Target.EVERYONE, true, when);
  }

  @Test
  void anOperatorCanAcceptTheLossOfWhatNoReplicaHolds() throws Exception {
    foundAndStop(2);
    backUp("old", 0);
    up().succeeded();
    down();
    restore("old", 0);
    assertThat(up().err()).contains(LOST);

    acceptLoss(0);
    awaitCause(0, "Restart n0");
    awaitCause(1, "Restart n1");
    down();
    up().succeeded();
    ingest("late");
    assertThat(count("early", "late")).isEqualTo(4);
  }

  private void foundAndStop(int nodes) throws Exception {
    up("--nodes", nodes, "--port", TestPorts.reserve()).succeeded();
    ingest("early");
    awaitStored();
    down();
  }

  private void awaitCount(long households, String... segments) {
    await()
        .atMost(WAIT)
        .pollInterval(Duration.ofMillis(500))
        .ignoreExceptionsInstanceOf(Refusal.class)
        .untilAsserted(() -> assertThat(count(segments)).isEqualTo(households));
  }

  private List<String> blocks(int node) throws IOException {
    return new SystemDisk().list(data(node).resolve("log"));
  }
}
