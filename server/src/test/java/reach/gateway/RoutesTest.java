package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachRequest;
import reach.api.SearchRequest;
import reach.api.Target;
import reach.api.When;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.gateway.http.Limits;
import reach.gateway.http.Problem;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.runtime.Versioned;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;
import tools.jackson.databind.JsonNode;

class RoutesTest extends WithGateway {
  @Test
  void aStaleCommandKeepsItsReleasedType() {
    assertThat(Problem.of(new Refusal(Reason.STALE, "too old")).type())
        .isEqualTo("urn:reach:problem:mismatch");
  }

  @Test
  void questionsReachTheSolver() {
    assertThat(json(server.post("/v1/plans", "{\"k\": 1}"), 200).has("comparison")).isFalse();
    String patient =
        QuestionsTest.EVERY_FIELD.replace("\"timeout_ms\": 5", "\"timeout_ms\": 60000");
    assertThat(json(server.post("/v1/plans", patient), 200).has("comparison")).isTrue();
    json(server.post("/v1/reach", "{\"segments\": [\"a\"], \"snapshot\": 3}"), 200);
    json(server.get("/v1/segments?prefix=%C3%A9%2F%2B&limit=5"), 200);
    json(server.get("/v1/segments"), 200);
    json(server.get("/v1/segments?words=+%C3%89%20+car&after=&snapshot=3"), 200);

    assertThat(server.asked)
        .endsWith(
            new ReachRequest(List.of("a"), Target.EVERYONE, false, new When(3L, null, 30_000)),
            new SearchRequest("é/+", "", 5),
            new SearchRequest("", "", 20),
            new SearchRequest("", "É car", 20, "", 3L, null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"k\": 1}",
        """
        {"k": 3, "candidates": {"prefixes": [""], "words": "a b"}, "exclude": {"segments": ["x"]},
         "include": ["i"], "target": {"all_of": ["a", ["b", "c"]], "none_of": ["d"]},
         "exact": true, "compare": true, "prove": true}""",
        "{\"k\": 1, \"candidates\": {\"like\": {\"all_of\": [\"a\"]}}}",
        """
        {"k": 1, "candidates": [{"prefixes": ["p"]}, {"words": "w", "min_index": 1.5,
         "min_overlap": 7, "like": {"all_of": ["a", ["b", "c"]], "none_of": ["d"]}}]}"""
      })
  void aPlanQuotesItsQuestionWithoutItsPin(String question) {
    String pinned = "{\"snapshot\": 3, \"timeout_ms\": 60000, " + question.substring(1);
    JsonNode answer = json(server.post("/v1/plans", pinned), 200);
    json(server.post("/v1/plans", question), 200);

    assertThat(answer.get("question")).isEqualTo(Json.MAPPER.readTree(question));
    assertThat(server.asked)
        .filteredOn(PlanRequest.class::isInstance)
        .last()
        .isEqualTo(Json.MAPPER.treeToValue(answer, PlanAnswer.class).question());
  }

  @ParameterizedTest
  @ValueSource(strings = {"utf8mb4", "iso-8859-1", "utf-16"})
  void aCharsetInTheHeadersDoesNotChangeASearch(String charset) {
    var search = server.request("/v1/segments?prefix=%C3%A9+x&limit=5");
    json(server.send(search.header("Content-Type", "application/json; charset=" + charset)), 200);

    assertThat(server.asked).containsExactly(new SearchRequest("é x", "", 5));
  }

  @Test
  void aRolloutThatLosesARaceKeepsTheWinnersSettings() {
    var usual = SketchSpec.DEFAULT;
    var winner =
        new SketchSpec(
            7, usual.coveredHouseholds(), usual.degreeCap(), usual.sketchPairs(), usual.solver());
    server.beforeSpecChange =
        () -> {
          server.beforeSpecChange = () -> {};
          server.machine.apply(
              Versioned.write(new Envelope(0, new Command.ActivateSpec(2, winner))));
        };

    assertThat(json(server.post("/v1/sketch-specs", "{\"degree_cap\": 3}"), 202))
        .hasToString("{\"spec\":3}");

    JsonNode current = json(server.get("/v1/sketch-specs/current"), 200);
    assertThat(current.get("seed").asInt()).isEqualTo(7);
    assertThat(current.get("degree_cap").asInt()).isEqualTo(3);
  }

  @Test
  void badQuestionsAreRefused() {
    assertThat(problem(server.post("/v1/reach", "{}"), 400)).isEqualTo("segments is required");
    for (String query :
        List.of(
            "limit=0",
            "limit=1001",
            "limit=x",
            "limit=1&limit=2",
            "k=1",
            "words=1+2+3+4+5+6+7+8+9",
            "words=" + "x".repeat(257),
            "after=" + "x".repeat(257),
            "snapshot=-1",
            "snapshot=",
            "snapshot=9223372036854775808",
            "like=",
            "min_index=2",
            "min_index=-1&like=a",
            "min_index=NaN&like=a",
            "min_overlap=0&like=a",
            "min_overlap=2147483648&like=a",
            "prefix=%FF",
            "prefix=%C3",
            "prefix=" + "x".repeat(257))) {
      assertThat(problem(server.get("/v1/segments?" + query), 400))
          .contains(query.substring(0, query.indexOf('=')));
    }
    assertThat(server.asked).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'candidates': {'like': {}}",
        "'candidates': {'like': 'a'}",
        "'candidates': {'prefixes': ['a'], 'min_index': 2}",
        "'candidates': {'like': {'all_of': ['a']}, 'min_index': -1}",
        "'candidates': {'like': {'all_of': ['a']}, 'min_index': 1e999999}",
        "'candidates': {'like': {'all_of': ['a']}, 'min_overlap': 0}",
        "'exclude': {'like': {'all_of': ['a']}}"
      })
  void aBadSeedIsRefused(String field) {
    String body = "{'k': 1, %s}".formatted(field).replace('\'', '"');
    assertThat(problem(server.post("/v1/plans", body), 400)).containsPattern("like|min_");
    assertThat(server.asked).isEmpty();
  }

  @Test
  void theReachOutsideATargetIsCountedOnTheAnswersSnapshot() {
    String compared = "\"compare\": true, \"target\": {\"all_of\": [\"t\"]}}";
    var total =
        new ReachRequest(List.of("a"), Target.EVERYONE, false, new When(7L, null, 30_000))
            .skippingUnknown();
    for (String start : List.of("{\"k\": 1, ", "{\"segments\": [\"a\"], ")) {
      String path = start.contains("segments") ? "/v1/reach" : "/v1/plans";
      JsonNode answer = json(server.post(path, start + compared), 200);
      assertThat(answer.at("/comparison/total_reach").asInt()).isEqualTo(100);
      assertThat(server.asked).last().isEqualTo(total);
    }
  }

  @Test
  void theSolversRefusalsBecomeProblems() {
    assertThat(refusedWith(Reason.UNKNOWN_SEGMENTS, List.of("x", "y")).get("unknown_segments"))
        .hasToString("[\"x\",\"y\"]");
    for (Reason reason :
        List.of(
            Reason.FUTURE_SNAPSHOT, Reason.SNAPSHOT_EXPIRED, Reason.OVERLOADED, Reason.MISMATCH)) {
      assertThat(refusedWith(reason, List.of()).get("type").asString())
          .isEqualTo(
              "urn:reach:problem:" + reason.name().toLowerCase(Locale.ROOT).replace('_', '-'));
    }
  }

  @Test
  void wrongPathsAndMethodsAreProblems() {
    problem(server.get("/v1/nothing"), 404);
    problem(server.post("/nothing", "{}"), 404);
    HttpResponse<String> wrongMethod = server.get("/v1/plans");
    problem(wrongMethod, 405);
    assertThat(wrongMethod.headers().firstValue("Allow")).hasValue("POST");
    problem(server.send(server.request("/").header("Large", "x".repeat(20_000))), 431);
  }

  @Test
  void aGarbledRequestIsAProblem() throws IOException {
    for (String line : List.of("GET /%zz HTTP/1.1", "GET /healthz HTTP/1.1\r\nContent-Length: x")) {
      try (Socket socket = server.raw(line + "\r\nHost: x\r\nConnection: close\r\n\r\n")) {
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .startsWith("HTTP/1.1 400")
            .contains("application/problem+json", "\"detail\"");
      }
    }
  }

  @Test
  void anOversizedBodyIsRefusedBeforeItArrives() throws IOException {
    try (Socket socket = server.unfinished("/v1/plans", Limits.QUERY_BYTES + 1, "")) {
      char first = (char) socket.getInputStream().read();
      // Once it has answered, the gateway waits a minute for the rest of the body.
      socket.shutdownOutput();
      assertThat(first + new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 413")
          .contains("67,108,864 bytes");
    }
  }

  @Test
  void aRolloutChangesOnlyTheSettingsGiven() {
    assertThat(json(server.post("/v1/sketch-specs", "{\"seed\": 7}"), 202))
        .hasToString("{\"spec\":2}");
    json(server.post("/v1/sketch-specs", "{\"degree_cap\": 3}"), 202);
    assertThat(problem(server.post("/v1/sketch-specs", "{\"degree_cap\": 0}"), 400))
        .contains("degree_cap");

    JsonNode current = json(server.get("/v1/sketch-specs/current"), 200);
    assertThat(current.get("spec").asInt()).isEqualTo(3);
    assertThat(current.get("seed").asInt()).isEqualTo(7);
    assertThat(current.get("degree_cap").asInt()).isEqualTo(3);
    assertThat(current.get("sketch_pairs").asInt()).isEqualTo(SketchSpec.DEFAULT.sketchPairs());
    assertThat(json(server.get("/v1/snapshot"), 200).get("snapshot"))
        .isEqualTo(current.get("since_snapshot"));
  }

  @Test
  void operatorsSeeDrainAndUpgradeNodes() {
    var node =
        new ClusterStatus.Node(
            "n0",
            List.of(Role.LOG),
            "a",
            true,
            1,
            true,
            0,
            false,
            false,
            2,
            9,
            null,
            "1.2.3",
            FormatLevel.OLDEST);
    var status =
        new ClusterStatus(
            true,
            "n0",
            5,
            4,
            3,
            0,
            0,
            0,
            List.of(),
            List.of(node),
            null,
            List.of(),
            FormatLevel.OLDEST);
    server.transport.serve(ClusterStatus.METHOD, (_, _) -> Versioned.write(status));

    assertThat(json(server.get("/v1/status"), 200).at("/nodes/0/groups").asInt()).isEqualTo(2);
    json(server.post("/v1/nodes/n4/drain", ""), 202);
    assertThat(problem(server.post("/v1/nodes/n9/drain", ""), 404)).contains("n9");
    json(server.send(server.request("/v1/nodes/n4/drain").DELETE()), 200);
    problem(server.send(server.request("/v1/nodes/n9/drain").DELETE()), 404);

    assertThat(json(server.get("/v1/voters"), 200).at("/voters/0").asString()).isEqualTo("n0");
    assertThat(problem(server.post("/v1/voters", "{\"add\": \"n0\"}"), 409))
        .contains("vote already");
    problem(server.post("/v1/voters", "{}"), 400);
    problem(server.send(server.request("/v1/nodes/n4").DELETE()), 409);

    assertThat(problem(server.post("/v1/upgrade", ""), 409)).contains("n4");
    for (Member member : server.machine.layout().members()) {
      server.machine.apply(Versioned.write(new Envelope(0, new Command.Boot(member, null))));
    }
    assertThat(json(server.post("/v1/upgrade", ""), 200).path("level").asInt())
        .isEqualTo(FormatLevel.OLDEST);
  }

  @Test
  void probesAndThePageNeedNoToken() {
    for (String path :
        List.of(
            "/healthz",
            "/readyz",
            "/openapi.json",
            "/",
            "/webjars/uplot/1.6.30/dist/uPlot.min.css")) {
      HttpResponse<String> answer = server.send(server.anonymous(path));
      assertThat(answer.statusCode()).as(path).isEqualTo(200);
      assertThat(answer.headers().firstValue("X-Content-Type-Options")).hasValue("nosniff");
      assertThat(answer.headers().firstValue("Content-Security-Policy").orElseThrow())
          .startsWith("default-src 'self'");
    }
    server.ready.set(false);
    problem(server.send(server.anonymous("/readyz")), 503);
    assertThat(server.send(server.anonymous("/readyz").HEAD()).statusCode()).isEqualTo(503);
  }

  @Test
  void aNodeOfAnotherHistoryRefusesAtOnceAndSaysWhy() {
    server.obstacle = Optional.of("restart n0");
    assertThat(problem(server.send(server.anonymous("/readyz")), 409)).isEqualTo("restart n0");
    assertThat(problem(server.post("/v1/plans", "{\"k\": 1}"), 503)).isEqualTo("restart n0");
    assertThat(server.get("/metrics").statusCode()).isEqualTo(200);
    assertThat(server.asked).isEmpty();
  }

  @Test
  void metricsCountWaitsPairsAndRefusals() {
    server.upload("segment,household\na,1\nb,2");
    server.post("/v1/plans", "{}");

    assertThat(server.get("/metrics").body())
        .contains(
            "reach_ingest_pairs_total 2.0",
            "reach_names 2.0",
            "reach_http_refusals_total{status=\"400\"} 1.0",
            "reach_http_wait_seconds_bucket{route=\"POST /v1/batches\"");
  }

  private JsonNode refusedWith(Reason reason, List<String> segments) {
    server.beforeAnswer =
        () -> {
          throw new Refusal(reason, "because", segments);
        };
    HttpResponse<String> answer = server.post("/v1/plans", "{\"k\": 1}");
    assertThat(problem(answer, reason.status())).isEqualTo("because");
    return json(answer, reason.status());
  }
}
