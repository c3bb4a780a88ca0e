package reach.ops;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import reach.faults.TestPorts;
import reach.node.NodeFile;
import reach.ops.deploy.NodeProcesses;

/// No voter runs without the folder by which it notices an empty or old disk.
class MembersFolderIT extends WithCluster {
  private static final String CAUSE = "a voter must be able to write";

  @Test
  void aVoterStopsAndStaysDownUntilItsMembersFolderCanBeWritten() throws Exception {
    Path volume = Files.createDirectory(temp.resolve("volume"));
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    ingest("a");
    down();
    nameMembersFolder("data/members");
    assertThat(up().err()).contains("n0 has stopped", "cannot be inside it");

    // Permissions do not bind root, but nobody can make a folder in a file.
    Path link = Files.createSymbolicLink(temp.resolve("link"), volume);
    Path file = Files.createFile(temp.resolve("file"));
    nameMembersFolder(file.toString());
    assertThat(up().err()).contains("n0 has stopped", CAUSE + " " + file);

    nameMembersFolder(link.toString());
    up().succeeded();
    assertThat(count("a")).isEqualTo(2);
    assertThat(volume.resolve(folder().blueprint().clusterId()).resolve("seen")).exists();

    Path broken = Files.createSymbolicLink(temp.resolve("broken"), file);
    Files.move(broken, link, ATOMIC_MOVE);
    await().atMost(WAIT).until(() -> !NodeProcesses.running().containsKey(node(0)));
    assertThat(node(0).resolve(NodeProcesses.LOG_NAME)).content().contains(CAUSE + " " + link);
  }

  private void nameMembersFolder(String folder) throws IOException {
    Path file = node(0).resolve(NodeFile.NAME);
    Files.writeString(
        file, Files.readString(file).replaceFirst("(\"members\" : \")[^\"]*", "$1" + folder));
  }
}
