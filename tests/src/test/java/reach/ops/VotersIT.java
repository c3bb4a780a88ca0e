package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.client.ReachClient;
import reach.cluster.Role;
import reach.faults.TestPorts;
import reach.io.SafeFiles;
import reach.ops.blueprint.Blueprint;
import reach.ops.blueprint.LocalRoles;

/// The catalog moves from its founders to other nodes.
class VotersIT extends WithCluster {
  @Test
  void everyFounderIsReplacedAndTheirOldDisksNeverCommitAgain() throws Exception {
    up("--nodes", 3, "--dead-seconds", 5, "--port", TestPorts.reserve()).succeeded();
    ingest("first");
    kill(0, 1, 2);
    backUp("founders", 0, 1, 2);
    up("--nodes", 6).succeeded();
    assertThat(voter("remove", "n0").err()).contains("would leave 2 voters");
    assertThat(run("forget", "n0").err()).contains("n0 is a voter");

    kill(0);
    assertThat(voter("replace", "n1", "n3").err()).contains("risk the quorum", "n0");
    voter("replace", "n0", "n3").succeeded();
    assertThat(run("forget", "n0").err()).contains("n0 is not drained");
    run("drain", "n0").succeeded();
    run("forget", "n0").succeeded();
    up().succeeded();
    assertThat(run("status").succeeded()).doesNotContain("n0");
    assertThat(dir().resolve("cluster.json")).content().doesNotContain("\"n0\"");

    voter("replace", "n1", "n4").succeeded();
    try (ReachClient client = client()) {
      client.replaceVoter("n2", "n5");
    }
    kill(1, 2, 3, 4, 5);
    up().succeeded();
    await().atMost(WAIT).until(() -> !Files.exists(data(2).resolve("catalog")));
    assertThat(voter("list").succeeded()).isEqualTo("The voters are n3, n4, n5.\n");
    ingest("second");

    // On these disks the founders are all the voters, and all the nodes, that there are.
    awaitStored();
    kill(1, 2, 3, 4, 5);
    restore("founders", 0, 1, 2);
    start(0, 1, 2);
    awaitCause(0, "could vouch for their disks are silent");
    SafeFiles.deleteTree(data(5).resolve("catalog"));
    start(3, 4, 5);
    awaitCause(0, "forgotten this node");
    up().succeeded();
    ingest("third");

    kill(0, 5);
    SafeFiles.deleteTree(data(5));
    up().succeeded();
    assertThat(voter("list").succeeded()).isEqualTo("The voters are n3, n4, n5.\n");
    assertThat(count("first", "second", "third")).isEqualTo(6);

    // A new node can then find the voters only through those that were added before it.
    kill(1, 2);
    Blueprint before = folder().blueprint();
    folder().build(before.with(LocalRoles.newcomers(before.members(), Set.of(), 7)));
    start(6);
    await().atMost(WAIT).until(() -> Files.exists(marks(6).resolve("voters")));
  }

  @Test
  void aNewNodeTakesTheRoleOfOneThatWasForgotten() throws Exception {
    up("--nodes", 7, "--port", TestPorts.reserve()).succeeded();
    assertThat(folder().blueprint().members().get(5).roles()).contains(Role.LOG);
    run("drain", "n5").succeeded();
    run("forget", "n5").succeeded();
    up("--nodes", 8).succeeded();
    assertThat(folder().blueprint().members().getLast().roles()).contains(Role.LOG);
  }

  @Test
  void aNodeThatIsForgottenBeforeItJoinsStaysOut() throws Exception {
    up("--nodes", 3, "--port", TestPorts.reserve()).succeeded();
    Blueprint before = folder().blueprint();
    folder().build(before.with(LocalRoles.newcomers(before.members(), Set.of(), 4)));
    run("forget", "n3").succeeded();

    start(3);

    await()
        .atMost(WAIT)
        .ignoreExceptions()
        .until(() -> get(3, "/readyz").body().contains("forgotten"));
    assertThat(run("status").succeeded()).doesNotContain("n3");
  }

  private Outcome voter(Object... arguments) {
    return Outcome.of(
        Stream.of(List.of("voter"), List.of(arguments), List.of("--dir", dir()))
            .flatMap(List::stream)
            .toArray());
  }
}
