package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reach.base.Reason;
import reach.manifest.Bulletin;
import reach.manifest.ChangeRequest;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.manifest.Progress;
import reach.runtime.Versioned;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

/// What every route does in a cluster that is full, empty or being restored. A new route or kind of
/// change fails here until it has a row.
class ClusterStatesTest extends WithStores {
  private static final String PAIR = "segment,household\na,new\n";

  enum Work {
    /// Goes on in every state.
    OPERATES,
    /// Waits for a restore, and leaves an empty cluster fit for one.
    READS_OR_SETS,
    /// Also needs no room, but bars a later restore.
    CHANGES,
    /// Needs room too.
    ADDS
  }

  /// @param body with single quotes for JSON's double ones
  /// @param status in a cluster that has pairs and room
  record Call(Work work, String line, String body, int status) {
    Call(Work work, String line, String body) {
      this(work, line, body, 200);
    }

    Call(Work work, String line) {
      this(work, line, "");
    }

    boolean needsAnEarlierChange() {
      return line.contains("{id}") || body.contains("{snapshot}");
    }
  }

  private String load = "0";
  private String erasure = "0";
  private long earlier;

  static Stream<Call> calls() {
    String signOn =
        "{'issuer':'http://127.0.0.1:1','audience':'a','grants':[{'group':'g','role':'planner'}]}";
    String order = "{'id':'1','place':'/backups'}";
    return Stream.of(
        new Call(Work.ADDS, "POST /v1/batches", PAIR),
        new Call(Work.ADDS, "POST /v1/batches?load={id}", PAIR),
        new Call(Work.CHANGES, "POST /v1/batches", "segment,household,op\na,1,remove\n"),
        new Call(Work.CHANGES, "POST /v1/loads", "{'mode':'replace'}"),
        new Call(Work.CHANGES, "POST /v1/loads/{id}/commit"),
        new Call(Work.CHANGES, "DELETE /v1/loads/{id}"),
        new Call(Work.CHANGES, "POST /v1/details", "segment,name\na,A\n"),
        new Call(Work.CHANGES, "POST /v1/deletions?known_only=false", "{'prefixes':['a']}"),
        new Call(Work.CHANGES, "POST /v1/reverts", "{'snapshot':{snapshot},'segments':['a']}"),
        new Call(Work.CHANGES, "POST /v1/erasures", "{'households':['1']}"),
        new Call(Work.READS_OR_SETS, "POST /v1/pin-period", "{'pin_seconds':600}"),
        new Call(Work.READS_OR_SETS, "POST /v1/expiry", "{'prefix':'a','days':30}"),
        new Call(Work.READS_OR_SETS, "POST /v1/expiry/date", "{'date':'2027-01-10'}"),
        new Call(Work.READS_OR_SETS, "POST /v1/sketch-specs", "{'seed':1}", 202),
        new Call(Work.READS_OR_SETS, "POST /v1/digests", "{'length':64,'case':'upper'}"),
        new Call(Work.READS_OR_SETS, "POST /v1/backups", order, 202),
        new Call(Work.READS_OR_SETS, "POST /v1/plans", "{'k':1}"),
        new Call(Work.READS_OR_SETS, "POST /v1/reach", "{'segments':['a']}"),
        new Call(Work.READS_OR_SETS, "GET /v1/loads/{id}"),
        new Call(Work.READS_OR_SETS, "GET /v1/erasures/{id}"),
        new Call(Work.READS_OR_SETS, "POST /v1/feeds/{name}", "{'signs':['a']}"),
        new Call(Work.READS_OR_SETS, "GET /v1/feeds/{name}"),
        new Call(Work.READS_OR_SETS, "GET /v1/segments"),
        new Call(Work.READS_OR_SETS, "GET /v1/segment-ids?id=a"),
        new Call(Work.READS_OR_SETS, "GET /v1/snapshot"),
        new Call(Work.READS_OR_SETS, "GET /v1/history", "", 409),
        new Call(Work.READS_OR_SETS, "GET /v1/history/snapshot?at=2026-03-01", "", 409),
        new Call(Work.READS_OR_SETS, "GET /v1/pin-period"),
        new Call(Work.READS_OR_SETS, "GET /v1/expiry"),
        new Call(Work.READS_OR_SETS, "GET /v1/sketch-specs/current"),
        new Call(Work.READS_OR_SETS, "GET /v1/digests"),
        new Call(Work.OPERATES, "POST /v1/restores", order, 202),
        new Call(Work.OPERATES, "POST /v1/tokens", "{'name':'t','role':'planner'}", 201),
        new Call(Work.OPERATES, "DELETE /v1/tokens/{name}", "", 404),
        new Call(Work.OPERATES, "POST /v1/init", "{}", 409),
        new Call(Work.OPERATES, "POST /v1/voters", "{'remove':'n4'}", 409),
        new Call(Work.OPERATES, "DELETE /v1/nodes/{name}", "", 409),
        new Call(Work.OPERATES, "DELETE /v1/nodes/{name}/drain"),
        new Call(Work.OPERATES, "GET /v1/tokens"),
        new Call(Work.OPERATES, "GET /v1/sign-on", "", 409),
        new Call(Work.OPERATES, "POST /v1/sign-on", signOn, 409),
        new Call(Work.OPERATES, "DELETE /v1/sign-on", "", 409),
        new Call(Work.OPERATES, "GET /sign-in.json"),
        new Call(Work.OPERATES, "GET /v1/voters"),
        new Call(Work.READS_OR_SETS, "POST /v1/regrouping", "{'groups':1}", 409),
        new Call(Work.READS_OR_SETS, "DELETE /v1/regrouping", "", 409),
        new Call(Work.OPERATES, "GET /v1/fence"),
        new Call(Work.OPERATES, "POST /v1/upgrade", "{}", 409),
        new Call(Work.OPERATES, "POST /v1/nodes/{name}/drain", "", 202),
        new Call(Work.OPERATES, "GET /v1/status"),
        new Call(Work.OPERATES, "GET /metrics"),
        new Call(Work.OPERATES, "GET /healthz"),
        new Call(Work.OPERATES, "GET /readyz"),
        new Call(Work.OPERATES, "GET /openapi.json"));
  }

  static Stream<Call> firstCalls() {
    return calls().filter(call -> !call.needsAnEarlierChange());
  }

  @BeforeEach
  void found() {
    var status =
        new ClusterStatus(
            true,
            "n0",
            0,
            0,
            0,
            0,
            0,
            0,
            List.of(),
            List.of(),
            null,
            List.of(),
            FormatLevel.OLDEST);
    server.transport.serve(ClusterStatus.METHOD, (_, _) -> Versioned.write(status));
    server.onCommit =
        (parts, snapshot) -> {
          for (int group = 0; group < stores.size(); group++) {
            stores.get(group).apply(snapshot, 0, List.of(parts.forStore(group)));
          }
        };
    apply(new Command.Found("first", SketchSpec.DEFAULT, FormatLevel.SECOND));
  }

  @Test
  void everyRouteAndKindOfChangeHasARow() {
    assertThat(calls().map(call -> call.line.replaceFirst("\\?.*", "")))
        .hasSameElementsAs(OpenApiTest.routes(server).toList());
    assertThat(ChangeRequest.Effect.class.getPermittedSubclasses())
        .extracting(Class::getSimpleName)
        .as("RestoreTest has the last two, which no client sends")
        .containsExactlyInAnyOrder(
            "OpenLoad",
            "Stage",
            "CloseLoad",
            "Erase",
            "Describe",
            "SetRule",
            "SetPinPeriod",
            "Swept",
            "Restored");
  }

  @ParameterizedTest
  @MethodSource("calls")
  void aFullClusterRefusesOnlyWhatAddsPairs(Call call) {
    fill();
    server
        .backend
        .manifest()
        .hear(new Bulletin("n0", Progress.START, 0, List.of(), false, null, "n1 is full"));
    if (call.work == Work.ADDS) {
      assertThat(problem(send(call), 503)).contains("n1 is full");
    } else {
      assertAnswered(call);
    }
  }

  @Test
  void theStatusSaysThatChangesAreRefusedForLackOfLogNodes() {
    assertThat(server.get("/v1/status").body()).doesNotContain("too few log nodes");
    List<String> silent = List.of("n0", "n1", "n2");
    server
        .backend
        .manifest()
        .hear(new Bulletin("n0", Progress.START, 0, silent, false, null, null));
    assertThat(server.get("/v1/status").body()).contains("too few log nodes");
  }

  @ParameterizedTest
  @MethodSource("calls")
  void aRestoreHoldsBackAllButTheOperatorsCalls(Call call) {
    assertThat(beginRestore().refused()).isNull();
    json(server.get("/v1/fence"), 200);
    if (call.work == Work.OPERATES) {
      assertAnswered(call);
    } else {
      assertThat(problem(send(call), 503)).contains("being restored");
    }
    server.assertNothingSaved();
  }

  @ParameterizedTest
  @MethodSource("firstCalls")
  void onlyAChangeOfDataBarsARestoreIntoAnEmptyCluster(Call call) {
    assertAnswered(call);
    assertThat(beginRestore().refused())
        .isEqualTo(call.work == Work.ADDS || call.work == Work.CHANGES ? Reason.CONFLICT : null);
  }

  /// Leaves an open load, and a removal to revert.
  private void fill() {
    json(server.upload("segment,household\na,1\na,2\n"), 200);
    erasure = change("/v1/erasures", "{'households':['3']}").get("erasure").asString();
    earlier = snapshot();
    change("/v1/batches", "segment,household,op\na,2,remove\n");
    load = change("/v1/loads", "{'mode':'replace'}").get("load").asString();
    change("/v1/batches?load=" + load, PAIR);
  }

  private void assertAnswered(Call call) {
    HttpResponse<String> answer = send(call);
    assertThat(answer.statusCode()).as("%s: %s", call.line, answer.body()).isEqualTo(call.status);
    if (call.status >= 400) {
      assertThat(answer.body()).doesNotContain("being restored", "is full");
    }
  }

  private HttpResponse<String> send(Call call) {
    String id = call.line.contains("erasures") ? erasure : load;
    String[] parts = call.line.replace("{id}", id).replace("{name}", "n4").split(" ", -1);
    String body = call.body.replace("{snapshot}", String.valueOf(earlier)).replace('\'', '"');
    return server.send(
        server
            .request(parts[1])
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .method(parts[0], BodyPublishers.ofString(body)));
  }

  private Outcome beginRestore() {
    long view = server.machine.layout().view().version();
    return apply(new Command.BeginRestore(view, "a backup", 815, 1, SketchSpec.DEFAULT));
  }

  private Outcome apply(Command command) {
    byte[] outcome = server.machine.apply(Versioned.write(new Envelope(0, command)));
    return Versioned.read(outcome, Outcome.class);
  }
}
