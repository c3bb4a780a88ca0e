package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.runtime.SystemDisk;

/// Voters whose disks go back in time do not take acknowledged batches with them.
class RollbackIT extends WithRollback {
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

  private List<String> blocks(int node) throws IOException {
    return new SystemDisk().list(data(node).resolve("log"));
  }
}
