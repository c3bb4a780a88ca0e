package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.client.ReachClient;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.ops.blueprint.Blueprint;
import reach.ops.blueprint.LocalRoles;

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

  /// The two that are away may only be cut off, and would later vouch for voter 1's old image.
  @Test
  void anAddedNodeSavesBatchesOnlyOnceThreeEarlierNodesKnowOfIt() throws Exception {
    foundAndStop(4);
    backUp("old", 1);
    up().succeeded();
    ingest("late");
    // Each gateway marks for itself, and only the first will be left.
    var all = new ReachRequest(List.of("early", "late"), Target.EVERYONE, true, When.NOW);
    try (var client =
        new ReachClient(folder().blueprint().urls().subList(0, 1), folder().token())) {
      assertThat(client.reach(all).reach()).isEqualTo(4);
    }
    kill(2, 3);
    addLogNode();
    awaitCause(4, "ready");
    // Only a snapshot that was marked in time can be shown, and the next batch may make another.
    awaitCount(4, "early", "late");

    try (var client =
        new ReachClient(folder().blueprint().urls().subList(0, 1), folder().token())) {
      byte[] csv = "segment,household\nlate,late-1\n".getBytes(UTF_8);
      assertThatThrownBy(() -> client.ingest(csv, Duration.ofSeconds(15)))
          .hasMessageContaining("three of n0, n1, n2, n3 must hear");
    }

    start(3);
    awaitCount(4, "early", "late");
    ingest("later");
    kill(3);
    ingest("latest");

    start(3);
    awaitCause(3, "ready");
    kill(1);
    restoreImages("old", 1);
    start(1);
    awaitCount(8, "early", "late", "later", "latest");
  }

  @Test
  @ExpectedToFail(
      value = "the two that are down would later vouch for marks on a node that they do not know",
      withExceptions = AssertionError.class)
  void anAddedNodeBringsIngestBackWhileTwoOfFourAreDown() throws Exception {
    foundAndStop(4);
    up().succeeded();
    kill(2, 3);
    addLogNode();
    awaitCause(4, "ready");

    try (var client =
        new ReachClient(folder().blueprint().urls().subList(0, 1), folder().token())) {
      byte[] csv = "segment,household\nlate,late-1\n".getBytes(UTF_8);
      assertThatCode(() -> client.ingest(csv, Duration.ofSeconds(15))).doesNotThrowAnyException();
    }
  }

  private void addLogNode() throws Exception {
    Blueprint blueprint = folder().blueprint();
    int port = blueprint.members().getLast().port() + Member.PORTS;
    var added = new Member("n4", List.of(Role.LOG), "n4", LocalRoles.HOST, port);
    folder().build(blueprint.with(List.of(added)));
    start(4);
  }
}
