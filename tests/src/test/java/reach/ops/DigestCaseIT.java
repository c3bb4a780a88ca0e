package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import reach.faults.TestPorts;
import reach.io.SafeFiles;

class DigestCaseIT extends WithCluster {
  /// A batch in both cases settles neither, which leaves them as an earlier release did.
  @Test
  void theShardsShowTheCaseOfDigestsThatSettledNone() throws Exception {
    String digest = "9551F6AB".repeat(8);
    Path both = Files.writeString(temp.resolve("both.txt"), digest + "\n" + "1a".repeat(32) + "\n");
    Path lower = Files.writeString(temp.resolve("lower.txt"), "9551f6ab".repeat(8) + "\n");
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    run("load", "--segment", "a", "--verbatim-ids", both).succeeded();

    assertThat(launch("load", "--segment", "b", lower).err()).contains("--upper-case");
    run("load", "--segment", "b", "--upper-case", lower).succeeded();
    assertThat(count("a", "b")).isEqualTo(2);
  }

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
