package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.Voters;
import reach.api.When;
import reach.base.Refusal;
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
    kill(2, 3);
    addLogNode();
    awaitCause(4, "ready");

    try (var client = firstGateway()) {
      byte[] csv = "segment,household\nlate,late-1\n".getBytes(UTF_8);
      assertThatThrownBy(() -> client.ingest(csv, Duration.ofSeconds(15)))
          .hasMessageContaining("three of n0, n1, n2, n3 must hear");
    }
    awaitCount(4, "early", "late");

    start(3);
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

    try (var client = firstGateway()) {
      byte[] csv = "segment,household\nlate,late-1\n".getBytes(UTF_8);
      assertThatCode(() -> client.ingest(csv, Duration.ofSeconds(15))).doesNotThrowAnyException();
    }
  }

  /// A setting makes a snapshot without log nodes, as does a batch whose block was stored in time.
  @Test
  void twoOfFourAnswerAndBackUpAndAnOperatorBringsIngestBack() throws Exception {
    foundAndStop(4);
    up().succeeded();
    ingest("late");
    long acknowledged = snapshot();
    kill(2, 3);
    try (var client = firstGateway()) {
      assertThat(rollOutOnce().body()).contains("the change is in force");
      var all = new ReachRequest(List.of("early", "late"), Target.EVERYONE, true, When.NOW);
      assertThat(client.reach(all).snapshot()).isEqualTo(acknowledged);
      var newer = new When(null, acknowledged + 1, 3_000);
      assertThatThrownBy(() -> client.reach(all.at(newer))).hasMessageContaining("mark");
    }
    run("backup", "--to", Files.createDirectory(temp.resolve("place"))).succeeded();

    addLogNode();
    awaitCause(4, "ready");
    awaitCount(4, "early", "late");
    Path word = Files.createFile(data(0).resolve("catalog/stopped-n3"));
    await().atMost(WAIT).until(() -> Files.notExists(word));
    ingest("later");

    // Nor does a power cut need machines at the old addresses.
    kill(0, 1);
    start(0, 1);
    for (int voter = 0; voter < 2; voter++) {
      awaitCause(voter, "2 of 3 voters answer");
    }
    for (int voter = 0; voter < 2; voter++) {
      Files.createFile(data(voter).resolve("catalog/stopped-n2"));
      Files.createFile(data(voter).resolve("catalog/stopped-n3"));
    }
    awaitCount(6, "early", "late", "later");
  }

  @Test
  void oneVoterRestartsJustAsANodeJoinsAndAsItReplacesTheDeadVoter() throws Exception {
    foundAndStop(4);
    up().succeeded();
    kill(2);
    ingest("late");
    addLogNode();
    try (var client = firstGateway()) {
      // It succeeds as soon as the node is a member.
      await()
          .pollInterval(Duration.ofMillis(10))
          .atMost(WAIT)
          .ignoreExceptionsInstanceOf(Refusal.class)
          .untilAsserted(() -> client.delete("/v1/nodes/n4/drain"));
    }
    kill(1);
    start(1);
    awaitCount(4, "early", "late");
    awaitCause(1, "ready");

    try (var client = firstGateway()) {
      client.replaceVoter("n2", "n3");
      kill(1);
      start(1);
      await()
          .atMost(WAIT)
          .ignoreExceptions()
          .until(() -> client.voters().equals(new Voters(List.of("n0", "n1", "n3"), null, null)));
    }
    ingest("later");
    awaitCount(6, "early", "late", "later");
  }

  private HttpResponse<String> rollOutOnce() throws Exception {
    var request =
        HttpRequest.newBuilder(folder().blueprint().urls().getFirst().resolve("/v1/sketch-specs"))
            .header("Authorization", "Bearer " + folder().token())
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{\"seed\": 7}"));
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  private ReachClient firstGateway() throws IOException {
    return new ReachClient(folder().blueprint().urls().subList(0, 1), folder().token());
  }

  private void addLogNode() throws Exception {
    Blueprint blueprint = folder().blueprint();
    int port = blueprint.members().getLast().port() + Member.PORTS;
    var added = new Member("n4", List.of(Role.LOG), "n4", LocalRoles.HOST, port);
    folder().build(blueprint.with(List.of(added)));
    start(4);
  }
}
