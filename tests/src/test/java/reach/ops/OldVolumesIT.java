package reach.ops;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/// Voters notice that their data folders have gone back, even if nothing in those shows it.
class OldVolumesIT extends WithRollback {
  @Test
  void votersOnImagesOfTheirDataVolumesWaitForTheNodeThatIsAway() throws Exception {
    saveABatchAfterACopy();
    restoreDataVolumes("old", 0, 1, 2);
    expectWaitAndRecovery();
  }

  @Test
  void votersOnCopiesFromBeforeTheUpgradeWaitForTheNodeThatIsAway() throws Exception {
    saveABatchAfterACopy();
    restore("old", 0, 1, 2);
    for (int voter = 0; voter < 3; voter++) {
      // Earlier releases left the file empty.
      Files.write(data(voter).resolve("catalog/joined"), new byte[0]);
    }
    expectWaitAndRecovery();
  }

  private void saveABatchAfterACopy() throws Exception {
    foundAndStop(4);
    backUp("old", 0, 1, 2);
    up().succeeded();
    ingest("late");
    awaitStored();
    down();
    backUp("latest", 0);
  }

  private void expectWaitAndRecovery() throws Exception {
    start(0, 1, 2);
    awaitLastingWaitFor("n3");
    kill(0);
    restore("latest", 0);
    start(0, 3);
    awaitCount(4, "early", "late");
  }
}
