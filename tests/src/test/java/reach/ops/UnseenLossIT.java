package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.faults.TestPorts;
import reach.io.SafeFiles;

/// Losses that nothing which runs can tell from an ordinary start. The voter should not serve.
class UnseenLossIT extends WithRollback {
  /// Only this fails a test as expected, so one that cannot be staged fails the build.
  private static final class ServesWithoutABatch extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @Test
  @ExpectedToFail(
      value = "a batch is lost without a sign if every disk that knew of it goes back",
      withExceptions = ServesWithoutABatch.class)
  void aClusterWhoseEveryDiskGoesBackSaysSo() throws Exception {
    foundAndCopy();
    up().succeeded();
    ingest("late");
    down();
    restoreImages("old", 0);
    expectNoService();
  }

  @Test
  @ExpectedToFail(
      value = "a voter from before nodes were added goes on without them and their batches",
      withExceptions = ServesWithoutABatch.class)
  void aVoterFromBeforeANodeWasAddedWaitsForIt() throws Exception {
    foundAndCopy();
    up("--nodes", 2).succeeded();
    ingest("late");
    down();
    restoreImages("old", 0);
    expectNoService();
  }

  @Test
  @ExpectedToFail(
      value = "with every founder on a new machine and the added nodes down, it starts afresh",
      withExceptions = ServesWithoutABatch.class)
  void foundersOnNewMachinesWaitForTheNodesThatWereAdded() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    up("--nodes", 2).succeeded();
    ingest("late");
    down();
    SafeFiles.deleteTree(data(0));
    SafeFiles.deleteTree(node(0).resolve("members"));
    expectNoService();
  }

  private void foundAndCopy() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    down();
    backUp("old", 0);
  }

  private void expectNoService() throws Exception {
    start(0);
    HttpResponse<String> verdict =
        await()
            .atMost(WAIT)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(
                () -> get(0, "/readyz"),
                ready -> ready.statusCode() != 503 || ready.body().contains("such as n1"));
    if (verdict.statusCode() == 200) {
      assertThat(snapshot()).isZero();
      throw new ServesWithoutABatch();
    }
  }
}
