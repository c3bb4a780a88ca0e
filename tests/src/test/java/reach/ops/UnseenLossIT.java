package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.faults.TestPorts;

/// The limits of noticing old disks: no disk that runs knows of what was lost.
class UnseenLossIT extends WithRollback {
  @Test
  @ExpectedToFail(
      value = "no disk that runs knows of the batch",
      withExceptions = AssertionError.class)
  void aClusterWhoseEveryDiskGoesBackServesNothingWithoutTheLaterBatches() throws Exception {
    foundAndCopy();
    up().succeeded();
    ingest("late");
    down();
    restoreImages("old", 0);

    assertThat(snapshotOnceStarted()).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "no disk that runs knows of the batch",
      withExceptions = AssertionError.class)
  void aVoterFromBeforeANodeWasAddedServesNothingWithoutItsBatch() throws Exception {
    foundAndCopy();
    up("--nodes", 2).succeeded();
    ingest("late");
    down();
    restoreImages("old", 0);

    long served = snapshotOnceStarted();

    start(1);
    awaitCause(0, "has lost commits that n1 has seen");
    assertThat(served).isPositive();
  }

  private void foundAndCopy() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    down();
    backUp("old", 0);
  }

  private long snapshotOnceStarted() throws Exception {
    start(0);
    await()
        .atMost(WAIT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> get(0, "/readyz").statusCode() == 200);
    return snapshot();
  }
}
