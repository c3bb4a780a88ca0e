package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.wire.FormatLevel;

class AccessTest extends WithGateway {
  private static final List<String> OPERATORS_ONLY =
      List.of(
          "POST /v1/sketch-specs",
          "POST /v1/digests",
          "POST /v1/deletions",
          "POST /v1/reverts",
          "POST /v1/pin-period",
          "GET /v1/expiry",
          "POST /v1/expiry",
          "POST /v1/expiry/date",
          "POST /v1/erasures",
          "POST /v1/backups",
          "POST /v1/restores",
          "POST /v1/init",
          "POST /v1/upgrade",
          "POST /v1/voters",
          "POST /v1/regrouping",
          "DELETE /v1/regrouping",
          "DELETE /v1/nodes/{name}",
          "GET /v1/erasures/{id}",
          "GET /v1/sign-on",
          "POST /v1/sign-on",
          "DELETE /v1/sign-on",
          "GET /v1/tokens",
          "POST /v1/tokens",
          "DELETE /v1/tokens/{name}",
          "POST /v1/nodes/{name}/drain",
          "DELETE /v1/nodes/{name}/drain");

  @Test
  void everyRouteButTheProbesRefusesAWrongToken() {
    assertThat(OpenApiTest.routes(server).filter(route -> call(route, "wrong").statusCode() != 401))
        .containsExactlyInAnyOrder(
            "GET /healthz", "GET /readyz", "GET /openapi.json", "GET /sign-in.json");

    HttpResponse<String> missing = server.send(server.anonymous("/v1/snapshot"));
    assertThat(problem(missing, 401)).contains("Bearer");
    assertThat(missing.headers().firstValue("WWW-Authenticate")).hasValue("Bearer");
  }

  @Test
  void headNeedsTheSameTokenAsGet() {
    for (String path : List.of("/v1/snapshot", "/v1/tokens", "/v1/segments", "/metrics")) {
      assertThat(server.send(server.anonymous(path).HEAD()).statusCode()).isEqualTo(401);
      assertThat(server.send(server.request(path).HEAD()).statusCode()).isEqualTo(200);
    }
  }

  @Test
  void aTokenMustMatchExactlyEvenOnAConnectionThatUsedTheRightOne() {
    String token = TestGateway.TOKEN;
    for (String near : List.of(token.toUpperCase(Locale.ROOT), token + "x", token.substring(1))) {
      json(call("GET /v1/snapshot", token), 200);
      assertThat(problem(call("GET /v1/snapshot", near), 401)).doesNotContain(near);
    }
  }

  @Test
  void rolesMayDoOnlyTheirOwnJobs() {
    assertThat(forbiddenTo("operator")).isEmpty();
    assertThat(forbiddenTo("planner"))
        .hasSize(OPERATORS_ONLY.size() + 8)
        .containsAll(OPERATORS_ONLY)
        .contains(
            "GET /v1/feeds/{name}",
            "POST /v1/feeds/{name}",
            "POST /v1/batches",
            "POST /v1/details",
            "POST /v1/loads",
            "POST /v1/loads/{id}/commit",
            "GET /v1/loads/{id}",
            "DELETE /v1/loads/{id}");
    assertThat(forbiddenTo("producer"))
        .hasSize(OPERATORS_ONLY.size() + 4)
        .containsAll(OPERATORS_ONLY)
        .contains("POST /v1/plans", "POST /v1/reach", "GET /v1/segments", "GET /v1/segment-ids");
  }

  @Test
  void narrowRolesMayDoOnlyTheirOneJob() {
    server.found(FormatLevel.THIRD);
    List<String> basics =
        List.of("GET /v1/snapshot", "GET /v1/fence", "GET /v1/digests", "GET /v1/history");
    assertThat(openTo(issue("eraser")))
        .containsAll(basics)
        .filteredOn(route -> !basics.contains(route))
        .containsExactlyInAnyOrder("POST /v1/erasures", "GET /v1/erasures/{id}");
    assertThat(openTo(issue("backup")))
        .containsAll(basics)
        .filteredOn(route -> !basics.contains(route))
        .containsExactly("POST /v1/backups");
  }

  @Test
  void aBackupTokenGivesUpNoBackups() {
    server.found(FormatLevel.THIRD);
    String secret = issue("backup");
    Function<String, HttpResponse<String>> order =
        more ->
            server.send(
                server
                    .anonymous("/v1/backups")
                    .header("Authorization", "Bearer " + secret)
                    .POST(
                        BodyPublishers.ofString("{\"id\": \"1\", \"place\": \"/b\"" + more + "}")));
    json(order.apply(""), 202);
    assertThat(problem(order.apply(", \"forget\": true"), 403)).contains("only an operator");
    assertThat(problem(order.apply(", \"take_over\": true"), 403)).contains("only an operator");
  }

  @ParameterizedTest
  @ValueSource(strings = {"eraser", "backup"})
  void narrowRolesTakeNoPrefixesAndWaitForTheUpgrade(String role) {
    server.found(FormatLevel.SECOND);
    String request = "{\"name\": \"job\", \"role\": \"" + role + "\"%s}";
    assertThat(
            problem(server.post("/v1/tokens", request.formatted(", \"prefixes\": [\"a/\"]")), 400))
        .contains("cannot have prefixes");
    assertThat(problem(server.post("/v1/tokens", request.formatted("")), 409))
        .contains("reach upgrade");
    assertThat(server.machine.layout().view().tokens()).isEmpty();
  }

  /// The value is HMAC-SHA256 as `openssl dgst` gives it. Monitors keep it across upgrades.
  @Test
  void theMetricsTokenReadsMetricsAndNothingElse() {
    String token = "n44y4qgP2vl4zD8IS0UgfUDF2KylUB_nqYXdQgeTCNo";
    assertThat(OpenApiTest.routes(server).filter(route -> call(route, token).statusCode() != 403))
        .containsExactlyInAnyOrder(
            "GET /metrics",
            "GET /healthz",
            "GET /readyz",
            "GET /openapi.json",
            "GET /sign-in.json");
    assertThat(call("GET /metrics", token).body()).contains("reach_names");
  }

  @Test
  void aTokenIsShownOnceAndWorksUntilRevoked() {
    String secret = issue("planner");
    json(call("GET /v1/snapshot", secret), 200);
    assertThat(server.get("/v1/tokens").body())
        .isEqualTo("{\"tokens\":[{\"name\":\"planner\",\"role\":\"planner\"}]}");
    problem(server.post("/v1/tokens", "{\"name\": \"planner\", \"role\": \"operator\"}"), 409);

    json(call("DELETE /v1/tokens/planner", TestGateway.TOKEN), 200);
    await().until(() -> call("GET /v1/snapshot", secret).statusCode() == 401);
    problem(call("DELETE /v1/tokens/planner", TestGateway.TOKEN), 404);
  }

  @Test
  void aTokenNeedsAPlainNameAndAKnownRole() {
    assertThat(problem(server.post("/v1/tokens", "{\"name\": \"a\", \"role\": \"root\"}"), 400))
        .contains("role");
    assertThat(
            problem(server.post("/v1/tokens", "{\"name\": \"a/b\", \"role\": \"planner\"}"), 400))
        .contains("name");
  }

  private List<String> forbiddenTo(String role) {
    String secret = issue(role);
    return OpenApiTest.routes(server)
        // No leader answers for the status here, so calls that need it would wait for their
        // deadline.
        .filter(route -> !route.endsWith("/status"))
        .filter(route -> !(role.equals("operator") && route.endsWith("/upgrade")))
        .filter(route -> call(route, secret).statusCode() == 403)
        .toList();
  }

  /// Of the routes that need a token.
  private List<String> openTo(String secret) {
    return OpenApiTest.routes(server)
        .filter(route -> call(route, "wrong").statusCode() == 401)
        .filter(route -> call(route, secret).statusCode() != 403)
        .toList();
  }

  private String issue(String role) {
    String request = "{\"name\": \"%s\", \"role\": \"%s\"}".formatted(role, role);
    return json(server.post("/v1/tokens", request), 201).get("token").asString();
  }

  private HttpResponse<String> call(String route, String token) {
    String[] parts = route.replaceAll("\\{\\w+}", "nobody").split(" ", -1);
    return server.send(
        server
            .anonymous(parts[1])
            .header("Authorization", "Bearer " + token)
            .method(parts[0], BodyPublishers.noBody()));
  }
}
