package reach.ops;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.faults.TestPorts;
import reach.io.SafeFiles;

class ErasureAfterBackupIT extends WithCluster {
  static final class HouseholdIsBack extends RuntimeException {}

  @Test
  @ExpectedToFail(
      value = "No copy of the erasure outlives its cluster",
      withExceptions = HouseholdIsBack.class)
  void aRestoreKeepsOutAHouseholdThatWasErasedAfterTheLastBackup() throws Exception {
    Path place = temp.resolve("place");
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
    ingest("a");
    run("backup", "--to", place).succeeded();
    run("erase", Files.writeString(temp.resolve("opt-outs.txt"), "a-1\n")).succeeded();

    kill(0);
    SafeFiles.deleteTree(dir());
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
    run("restore", "--from", place).succeeded();
    if (count("a") == 2) {
      throw new HouseholdIsBack();
    }
  }
}
