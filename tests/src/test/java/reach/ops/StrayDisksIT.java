package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import reach.faults.TestPorts;
import reach.io.SafeFiles;

/// A disk is not taken for the cluster's latest just because nothing that runs contradicts it.
class StrayDisksIT extends WithRollback {
  private static final String LOST_DATA = "the catalog has lost its data";

  @Test
  void aVoterFromBeforeARebuildStaysOutWhileTheOthersGoOn() throws Exception {
    foundAndStop(4);
    backUp("before", 2);
    empty(0, 1, 2, 3);
    upAndInit();
    up().succeeded();
    ingest("late");
    down();

    restore("before", 2);
    start(0, 1, 2, 3);
    awaitCount(2, "late");
    awaitCause(2, "belongs to history");

    kill(2);
    empty(2);
    up().succeeded();
    assertThat(count("late")).isEqualTo(2);
  }

  @Test
  void aVoterFromBeforeARollBackHaltsTheOthersUntilItIsEmptied() throws Exception {
    foundAndStop(3);
    backUp("all", 0, 1, 2);
    up().succeeded();
    down();
    backUp("abandoned", 2);
    restore("all", 0, 1, 2);
    up().succeeded();
    ingest("late");
    awaitStored();
    down();

    restore("abandoned", 2);
    start(0, 1, 2);
    awaitRefusal(0, "the disks do not go together: n2");

    kill(2);
    empty(2);
    start(2);
    awaitCount(4, "early", "late");
  }

  @Test
  void votersOnCopiesOfTheirFilesWaitForTheNodeThatIsAway() throws Exception {
    foundAndStop(4);
    backUp("old", 0, 1, 2);
    up().succeeded();
    ingest("late");
    down();
    backUp("latest", 0);
    restore("old", 0, 1, 2);

    start(0, 1, 2);
    awaitLastingWaitFor("n3");
    start(3);
    awaitRefusal(0, LOST + ": n3 has seen");

    kill(0);
    restore("latest", 0);
    start(0);
    awaitCount(4, "early", "late");
  }

  @Test
  void aClusterThatHasGrownNeverStartsAfreshOnAnEmptyVoter() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    up("--nodes", 2).succeeded();
    ingest("early");
    awaitStored();
    down();
    backUp("latest", 0);
    empty(0);

    // The voter's own folder lists the node that was added.
    start(0);
    awaitCause(0, "waits for 1 nodes, such as n1");
    start(1);
    awaitRefusal(0, LOST_DATA);

    // On a new machine it does not, and the node introduces itself.
    replaceMachine();
    start(0);
    awaitRefusal(0, LOST_DATA);

    // With that node away too, nothing can tell until it returns.
    kill(1);
    replaceMachine();
    startAndAwait(0);
    start(1);
    awaitCause(0, "it started afresh while n1");

    kill(0);
    restore("latest", 0);
    start(0);
    awaitCount(2, "early");
  }

  @Test
  void aNodeThatWasDrainedWhileDeadDoesNotHaltARebuiltCluster() throws Exception {
    up("--nodes", 3, "--port", TestPorts.reserve()).succeeded();
    up("--nodes", 4).succeeded();
    ingest("early");
    awaitStored();
    kill(3);
    run("drain", "n3").succeeded();
    down();
    empty(0, 1, 2);
    start(0, 1);
    startAndAwait(2);
    ingest("late");

    start(3);
    awaitCause(3, "belongs to history");
    await().during(Duration.ofSeconds(8)).atMost(WAIT).until(() -> count("late") == 2);
  }

  private void startAndAwait(int node) throws Exception {
    start(node);
    init();
    await().atMost(WAIT).ignoreExceptions().until(() -> get(node, "/readyz").statusCode() == 200);
  }

  private void replaceMachine() throws Exception {
    kill(0);
    empty(0);
    SafeFiles.deleteTree(node(0).resolve("members"));
  }

  private void empty(int... nodes) throws Exception {
    for (int node : nodes) {
      SafeFiles.deleteTree(data(node));
    }
  }
}
