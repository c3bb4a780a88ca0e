package reach.ops;

import org.junit.jupiter.api.Test;

/// Four nodes, of which the first three vote.
final class ThreeVotersIT extends WithRollback {
  @Test
  void oneVoterRestartsWhileAnotherIsDeadEvenOnAnOldImage() throws Exception {
    foundAndStop(4);
    backUp("old", 1);
    up().succeeded();
    kill(2);
    ingest("late");
    kill(1);
    start(1);
    awaitCount(4, "early", "late");
    ingest("later");

    kill(1);
    restoreImages("old", 1);
    start(1);
    awaitCount(6, "early", "late", "later");

    // Two voters that have both restarted may both be old, so they wait for the third.
    kill(0, 1);
    start(0, 1);
    awaitCause(0, "2 of 3 voters answer");
    start(2);
    awaitCount(6, "early", "late", "later");
  }
}
