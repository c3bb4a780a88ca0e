package reach.ops;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.base.Json;
import reach.cluster.Member;
import reach.cluster.VoterSet;
import reach.faults.TestPorts;
import reach.node.NodeFile;
import reach.ops.deploy.NodeProcesses;
import reach.wire.Checksum;
import reach.wire.WireWriter;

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

  @Test
  void aNodeThatCannotWriteItsFolderGetsNoVoteAndOutlivesOneThatItGot() throws Exception {
    up("--nodes", 3, "--port", TestPorts.reserve()).succeeded();
    up("--nodes", 4).succeeded();
    kill(3);
    nameMembersFolder(3, Files.createFile(temp.resolve("file")).toString());
    up().succeeded();

    assertThat(Outcome.of("voter", "replace", "n0", "n3", "--dir", dir()).err())
        .contains("n3 cannot take a vote", CAUSE);

    kill(3);
    List<Member> members = folder().blueprint().members();
    var joining = new WireWriter();
    joining.writeVarint(1);
    joining.writeBytes(
        Json.write(new VoterSet(1, members.subList(0, 3), members.get(3).withVote(true), null)));
    Files.write(marks(3).resolve("voters"), Checksum.seal(joining.toBytes()));
    up().succeeded();
  }

  @Test
  void checkFindsDamageInIt() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    down();
    Path mark = node(0).resolve("members", folder().blueprint().clusterId(), "seen");
    byte[] bytes = Files.readAllBytes(mark);
    bytes[bytes.length / 2] ^= 4;
    Files.write(mark, bytes);

    assertThat(Outcome.of("check", node(0)).out()).contains(mark.toString());
  }

  private void nameMembersFolder(String folder) throws IOException {
    nameMembersFolder(0, folder);
  }

  private void nameMembersFolder(int node, String folder) throws IOException {
    Path file = node(node).resolve(NodeFile.NAME);
    Files.writeString(
        file, Files.readString(file).replaceFirst("(\"members\" : \")[^\"]*", "$1" + folder));
  }
}
