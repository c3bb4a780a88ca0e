package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import reach.faults.TestPorts;
import reach.io.SafeFiles;

class DigestCaseIT extends WithCluster {
  @Test
  void theSettingsOfDigestsOutlastABackupAndRestore() throws Exception {
    Path both =
        Files.writeString(
            temp.resolve("both.txt"), "9551F6AB".repeat(8) + "\n" + "9551f6ab".repeat(8) + "\n");
    Path md5 = Files.writeString(temp.resolve("md5.txt"), "9551f6ab".repeat(4) + "\n");
    Path place = Files.createDirectory(temp.resolve("place"));
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    run("digests", "--length", 64, "--case", "upper").succeeded();
    run("load", "--segment", "a", both).succeeded();
    launch("backup", "--to", place).succeeded();
    kill(0);
    SafeFiles.deleteTree(dir());
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    launch("restore", "--from", place).succeeded();

    run("load", "--segment", "b", both).succeeded();
    byte[] digest = HexFormat.of().parseHex("9551f6ab".repeat(8));
    Path base64 =
        Files.writeString(
            temp.resolve("base64.txt"), Base64.getEncoder().encodeToString(digest) + "\n");
    run("load", "--segment", "d", base64).succeeded();
    assertThat(count("a", "b", "d")).isOne();
    assertThat(launch("load", "--segment", "c", md5).err()).contains("reach digests --length 32");
    assertThat(run("digests", "--length", 32, "--case", "as_written").succeeded())
        .containsPattern("32 +as_written.*\n64 +upper");
    run("load", "--segment", "c", md5).succeeded();
  }
}
