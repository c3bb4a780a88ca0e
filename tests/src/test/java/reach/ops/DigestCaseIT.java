package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import reach.faults.TestPorts;
import reach.io.SafeFiles;

class DigestCaseIT extends WithCluster {
  @Test
  void theCaseOfDigestsOutlastsABackupAndRestore() throws Exception {
    Path upper = Files.writeString(temp.resolve("upper.txt"), "9551F6AB".repeat(8) + "\n");
    Path lower = Files.writeString(temp.resolve("lower.txt"), "9551f6ab".repeat(8) + "\n");
    Path place = Files.createDirectory(temp.resolve("place"));
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    launch("load", "--segment", "a", upper).succeeded();
    launch("backup", "--to", place).succeeded();
    kill(0);
    SafeFiles.deleteTree(dir());
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    launch("restore", "--from", place).succeeded();

    assertThat(launch("load", "--segment", "b", lower).err()).contains("in another case");
    launch("load", "--segment", "b", "--upper-case", lower).succeeded();
    assertThat(count("a", "b")).isOne();
  }
}
