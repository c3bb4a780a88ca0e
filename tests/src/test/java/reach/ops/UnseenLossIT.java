package reach.ops;

import org.junit.jupiter.api.Test;
import reach.faults.TestPorts;

/// Only a node that runs can tell that the voters' disks are old, so all must be started.
class UnseenLossIT extends WithRollback {
  @Test
  void aVoterFromBeforeANodeWasAddedHaltsOnceThatNodeIsStarted() throws Exception {
    foundAndCopy();
    up("--nodes", 2).succeeded();
    ingest("late");
    down();
    restoreImages("old", 0);

    start(1);
    start(0);

    awaitCause(0, "n1 has seen");
  }

  private void foundAndCopy() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    down();
    backUp("old", 0);
  }
}
