package reach.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.JsonBody.Shape;
import reach.gateway.query.Questions;
import reach.gateway.removal.DeletionRoute;
import reach.gateway.replace.RevertRoute;
import reach.manifest.ClusterStatus;
import reach.manifest.Token;
import reach.manifest.client.Administration;
import reach.runtime.Versioned;
import tools.jackson.databind.JsonNode;

/// Tokens with prefixes, at the gateway. `TeamsIT` has what the solver answers them.
class TeamTokensTest extends WithStores {
  private static final String PAIRS = "segment,household\n";

  /// Their answers have nothing of any one segment.
  private static final List<String> WITHOUT_SEGMENTS =
      List.of(
          "GET /healthz",
          "GET /readyz",
          "GET /openapi.json",
          "GET /sign-in.json",
          "GET /v1/snapshot",
          "GET /v1/history/snapshot",
          "GET /v1/fence",
          "GET /v1/sketch-specs/current",
          "GET /v1/digests",
          "GET /v1/pin-period",
          "GET /v1/voters",
          "GET /metrics");

  private static final Map<String, Fields> WITH_LISTS =
      Map.of(
          "POST /v1/plans", Questions.PLAN,
          "POST /v1/reach", Questions.REACH,
          "POST /v1/deletions", DeletionRoute.DELETION,
          "POST /v1/reverts", RevertRoute.REVERT);

  private static final List<String> WITH_OWN_TESTS =
      List.of(
          "POST /v1/batches",
          "POST /v1/details",
          "GET /v1/feeds/{name}",
          "POST /v1/feeds/{name}",
          "POST /v1/loads",
          "GET /v1/loads/{id}",
          "POST /v1/loads/{id}/commit",
          "DELETE /v1/loads/{id}",
          "GET /v1/history",
          "GET /v1/segments",
          "GET /v1/segment-ids");

  /// A new route must keep to its caller's scope, join `Access.TEAM_ROUTES`, and be tested here.
  @Test
  void everyRouteThatIsNotOnlyForOperatorsHasADecision() {
    List<String> decided =
        Stream.of(WITHOUT_SEGMENTS, WITH_LISTS.keySet(), WITH_OWN_TESTS)
            .flatMap(routes -> routes.stream())
            .toList();
    assertThat(openTo(issue("p", "planner", ""), issue("f", "producer", ""), team("producer")))
        .containsExactlyInAnyOrderElementsOf(decided);
    assertThat(openTo(team("planner"), team("producer")))
        .containsExactlyInAnyOrderElementsOf(decided);
    assertThat(openTo(team("planner"))).doesNotContain("POST /v1/deletions", "POST /v1/reverts");
    assertThat(openTo(team("producer"))).doesNotContain("POST /v1/plans", "POST /v1/reach");
  }

  @Test
  void everyListRefusesAnOutsideSegmentAlikeWhetherOrNotItExists() {
    json(server.upload(PAIRS + "crm/1,h\nacme/1,h\n"), 200);
    String planner = team("planner");
    String producer = team("producer");
    List<String> filters = new ArrayList<>();
    WITH_LISTS.forEach(
        (route, fields) ->
            forEachField(
                fields,
                "%s",
                (body, shape) -> {
                  if (shape instanceof JsonBody.Filter) {
                    filters.add(body);
                  } else if (shape instanceof JsonBody.Ids ids) {
                    String token = route.matches(".*(plans|reach)") ? planner : producer;
                    String named = body.formatted(ids.maxInnerLists() > 0 ? "[['#']]" : "['#']");
                    JsonNode known = json(call(route, token, named.replace("#", "crm/1")), 403);
                    assertThat(known.at("/forbidden_segments/0").asString()).isEqualTo("crm/1");
                    assertThat(call(route, token, named.replace("#", "crm/2")).body())
                        .isEqualTo(known.toString().replace("crm/1", "crm/2"));
                  }
                }));
    assertThat(filters)
        .as("the lists that ScopedPlan narrows")
        .containsExactlyInAnyOrder(
            "{'candidates':{'prefixes':%s}}",
            "{'exclude':{'prefixes':%s}}",
            "{'candidates':[{'words':'w'},{'prefixes':%s}]}",
            "{'exclude':[{'words':'w'},{'prefixes':%s}]}");
    assertThat(server.asked).isEmpty();
    assertThat(server.blocks).hasSize(1);
  }

  @Test
  void aSearchsSeedNeedsAPlannerWhoseSegmentItIs() {
    String planner = team("planner");
    assertThat(
            json(call("GET /v1/segments?like=crm/1", planner, ""), 403).get("forbidden_segments"))
        .hasToString("[\"crm/1\"]");
    problem(call("GET /v1/segments?like=acme/1", team("producer"), ""), 403);
    assertThat(server.asked).isEmpty();
    json(call("GET /v1/segments?like=acme/1", planner, ""), 200);
  }

  @Test
  void aChangeToAWiderPrefixIsRefused() {
    json(server.upload(PAIRS + "acme/1,h\nacme-rival/1,h\n"), 200);
    String token = team("producer");
    problem(call("POST /v1/deletions", token, "{'prefixes':['acme']}"), 403);
    problem(call("POST /v1/reverts", token, "{'snapshot':0,'prefixes':['acme']}"), 403);
    problem(call("POST /v1/loads", token, "{'mode':'replace','prefix':'acme'}"), 403);
    json(call("POST /v1/deletions", token, "{'prefixes':['acme/']}"), 200);
  }

  @Test
  void outsideRowsAreListedAndNothingIsSaved() {
    String token = team("producer");
    String rows = "acme/1,x\nacme,x\né/1,x\n\"crm/\"\"1\",x\n";
    for (String route : List.of("POST /v1/batches?verbatim_ids=true", "POST /v1/details")) {
      String header = route.contains("batches") ? PAIRS : "segment,name\n";
      assertThat(json(call(route, token, header + rows), 403).findValuesAsString("line"))
          .containsExactly("3", "5");
    }
    server.assertNothingSaved();
  }

  @Test
  void theGuardAgainstSwappedColumnsRevealsNoOutsideSegment() {
    json(server.upload(PAIRS + "crm/1,h\nacme/1,h\n"), 200);
    String token = team("producer");
    String rows =
        IntStream.range(0, 2_000).mapToObj("acme/new%d,#\n"::formatted).collect(joining());
    problem(call("POST /v1/batches", token, PAIRS + rows.replace("#", "acme/1")), 400);
    json(call("POST /v1/batches", token, PAIRS + rows.replace("#", "crm/1")), 200);
  }

  @Test
  void aTeamUsesOnlyTheLoadsThatItOpened() {
    String token = team("producer");
    String own = open(token);
    String shared = open(TestGateway.TOKEN);
    String signature = own.substring(own.indexOf('.'));
    for (String load : List.of(shared, shared + signature, open(team("producer")))) {
      problem(call("POST /v1/batches?load=" + load, token, PAIRS + "acme/1,h\n"), 403);
      problem(call("GET /v1/loads/" + load, token, ""), 403);
      problem(call("POST /v1/loads/" + load + "/commit", token, ""), 403);
      problem(call("DELETE /v1/loads/" + load, token, ""), 403);
    }
    problem(call("POST /v1/batches?load=" + own, token, PAIRS + "crm/1,h\n"), 403);
    json(call("POST /v1/batches?load=" + own, token, PAIRS + "acme/1,h\n"), 200);
    assertThat(json(server.get("/v1/loads/" + own), 200).get("rows").asInt()).isOne();
    json(call("POST /v1/loads/" + own + "/commit", token, ""), 200);
  }

  @Test
  void aTeamCommitsNoRowThatAWiderTokenPutOutsideItsPrefixesEvenAtTheLastMoment() {
    String token = team("producer");
    String load = open(token);
    json(call("POST /v1/batches?load=" + load, token, PAIRS + "acme/1,h\n"), 200);
    server.beforeAppend =
        () -> {
          server.beforeAppend = () -> {};
          json(server.post("/v1/batches?load=" + load, PAIRS + "zenith/1,h\n"), 200);
        };

    assertThat(problem(call("POST /v1/loads/" + load + "/commit", token, ""), 403))
        .doesNotContain("zenith");
    problem(call("GET /v1/loads/" + load, token, ""), 403);
    json(call("DELETE /v1/loads/" + load, token, ""), 200);
  }

  @Test
  void aTeamSeesOnlyTheWarningsThatAreMeantForIt() {
    List<String> warnings =
        List.of(
            ClusterStatus.DOUBTED + ": zenith/1",
            "Expiry waits under zenith/2.",
            ClusterStatus.FULL + ". A disk is full.");
    var status =
        new ClusterStatus(true, "n0", 0, 0, 0, 0, 0, 0, List.of(), List.of(), null, warnings, 8);
    server.transport.serve(ClusterStatus.METHOD, (_, _) -> Versioned.write(status));

    assertThat(server.get("/v1/status").body()).contains("zenith/1");
    assertThat(call("GET /v1/status", team("planner"), "").body())
        .contains("A disk is full.")
        .doesNotContain("zenith");
  }

  @Test
  void aFeedsSignsAreKeptAndHiddenFromOtherTeams() {
    String token = team("producer");
    assertThat(json(call("GET /v1/feeds/f", token, ""), 200).get("signs")).isEmpty();

    problem(call("POST /v1/feeds/f", token, "{'signs':['a b']}"), 400);
    json(call("POST /v1/feeds/f", token, "{'signs':['a']}"), 200);
    assertThat(json(call("GET /v1/feeds/f", team("producer"), ""), 200).get("signs")).hasSize(1);
    assertThat(feedUnder("'zenith/'")).contains("\"signs\":[]", "\"withheld\":false");
  }

  @Test
  void aTokenWithOnlySomeOfAFeedsPrefixesLearnsOnlyThatItHasSigns() {
    String token = issue("first", "producer", ",'prefixes':['a/','b/']");
    json(call("POST /v1/feeds/f", token, "{'signs':['x']}"), 200);
    for (String prefixes : List.of("'a/'", "'a/1/'", "'b','c/'")) {
      assertThat(feedUnder(prefixes)).contains("\"signs\":[]", "\"withheld\":true");
    }
    assertThat(feedUnder("'c/','b','a/'")).contains("\"signs\":[\"x\"]", "\"withheld\":false");
  }

  private String feedUnder(String prefixes) {
    String token = issue("t" + prefixes.hashCode(), "producer", ",'prefixes':[" + prefixes + "]");
    return call("GET /v1/feeds/f", token, "").body();
  }

  @Test
  void aFeedKeepsItsSignsWhenItsTokenIsWidened() {
    json(call("POST /v1/feeds/f", team("producer"), "{'signs':['a']}"), 200);
    assertThat(json(server.get("/v1/feeds/f"), 200).get("signs")).hasSize(1);
  }

  @Test
  void oneTeamCannotUseUpTheFeeds() {
    String token = team("producer");
    String signs = "{'signs':['a']}";
    for (int feed = 0; feed < 100; feed++) {
      json(call("POST /v1/feeds/f" + feed, token, signs), 200);
    }
    problem(call("POST /v1/feeds/more", team("producer"), signs), 413);
    json(call("POST /v1/feeds/f0", token, signs), 200);
    json(call("POST /v1/feeds/more", issue("other", "producer", ",'prefixes':['b/']"), signs), 200);
  }

  @Test
  void aTeamsKeysAreItsOwn() {
    List<String> tokens = List.of(TestGateway.TOKEN, team("producer"), team("producer"));
    List<JsonNode> answers = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      for (String token : tokens) {
        answers.add(json(call("POST /v1/batches", token, PAIRS + "acme/1,h\n", "key"), 200));
      }
    }
    assertThat(answers.subList(0, 3)).doesNotHaveDuplicates().isEqualTo(answers.subList(3, 6));
  }

  @Test
  void theAnswerItsReplayAndTheListShowPrefixesAndExpiry() {
    String body = "{'name':'a','role':'planner','prefixes':['x/'],'expires_seconds':600}";
    Instant before = Instant.now();
    String key = UUID.randomUUID().toString();
    JsonNode made = json(call("POST /v1/tokens", TestGateway.TOKEN, body, key), 201);
    assertThat(json(call("POST /v1/tokens", TestGateway.TOKEN, body, key), 201)).isEqualTo(made);

    String end = made.get("expires_at").asString();
    assertThat(Instant.parse(end))
        .isBetween(before.plusSeconds(599), Instant.now().plusSeconds(600));
    assertThat(server.get("/v1/tokens").body().replace('"', '\''))
        .isEqualTo("{'tokens':[" + body.replace("}", ",'expires_at':'" + end + "'}]}"));
    json(call("GET /v1/snapshot", made.get("token").asString(), ""), 200);
  }

  @Test
  void noTokenMakesOneThatOutlivesIt() {
    String brief = issue("brief", "operator", ",'expires_seconds':600");
    for (String term : List.of("", ",'expires_seconds':601")) {
      String wanted = "{'name':'heir','role':'planner'" + term + "}";
      assertThat(problem(call("POST /v1/tokens", brief, wanted), 403)).contains("expires at");
      var keyless =
          server
              .anonymous("/v1/tokens")
              .header("Authorization", "Bearer " + brief)
              .POST(BodyPublishers.ofString(wanted.replace('\'', '"')));
      problem(server.send(keyless), 403);
    }
    assertThat(server.get("/v1/tokens").body()).doesNotContain("heir");

    json(
        call("POST /v1/tokens", brief, "{'name':'heir','role':'planner','expires_seconds':60}"),
        201);
  }

  @Test
  void anExpiredTokenIsRefusedAndFreesItsName() {
    var term = new Token.Term(60, Instant.now().toEpochMilli());
    String old =
        new Administration(server.backend.manifest())
            .createToken(
                new Token("ann", Token.Role.PLANNER, "", null, term),
                () -> {},
                Deadline.after(Duration.ofSeconds(30)));
    assertThat(problem(call("GET /v1/snapshot", old, ""), 401)).contains("expired");
    assertThat(json(server.get("/v1/tokens"), 200).get("tokens")).isEmpty();
    json(call("GET /v1/snapshot", issue("ann", "planner", ""), ""), 200);
  }

  @Test
  void prefixesAndExpiryOutsideTheirLimitsAreRefused() {
    for (String fields :
        List.of(
            "'role':'operator','prefixes':['a']",
            "'role':'planner','prefixes':[]",
            "'role':'planner','prefixes':['']",
            "'role':'planner','prefixes':[" + "'a',".repeat(32) + "'b']",
            "'role':'planner','expires_seconds':59",
            "'role':'planner','expires_seconds':31536001")) {
      problem(call("POST /v1/tokens", TestGateway.TOKEN, "{'name':'a'," + fields + "}"), 400);
    }
  }

  @Test
  void allTokensTogetherStaySmallEnoughToSendToEveryNode() {
    String prefixes = (",'" + "\\u0001".repeat(256) + "'").repeat(32).substring(1);
    assertThat(
            IntStream.range(0, 45)
                .mapToObj(
                    i -> "{'name':'t%d','role':'planner','prefixes':[%s]}".formatted(i, prefixes))
                .map(body -> call("POST /v1/tokens", TestGateway.TOKEN, body).statusCode())
                .distinct())
        .containsExactly(201, 413);
  }

  /// Visits each field with a body that has `%s` for its value.
  private static void forEachField(Shape shape, String body, BiConsumer<String, Shape> visitor) {
    if (shape instanceof Fields(Map<String, Shape> fields)) {
      fields.forEach(
          (name, field) -> forEachField(field, body.formatted("{'" + name + "':%s}"), visitor));
    } else if (shape instanceof JsonBody.OneOrList objects) {
      forEachField(objects.each(), body, visitor);
      forEachField(objects.each(), body.formatted("[{'words':'w'},%s]"), visitor);
    } else {
      visitor.accept(body, shape);
    }
  }

  /// No leader answers for the status here, so that is left to `TeamsIT`.
  private List<String> openTo(String... tokens) {
    return OpenApiTest.routes(server)
        .filter(route -> !route.endsWith("/status"))
        .filter(route -> Stream.of(tokens).anyMatch(t -> call(route, t, "").statusCode() != 403))
        .toList();
  }

  private String open(String token) {
    return json(call("POST /v1/loads", token, "{'mode':'replace'}"), 200).get("load").asString();
  }

  private String team(String role) {
    return issue(UUID.randomUUID().toString(), role, ",'prefixes':['acme/','é/']");
  }

  private String issue(String name, String role, String more) {
    String body = "{'name':'%s','role':'%s'%s}".formatted(name, role, more);
    return json(call("POST /v1/tokens", TestGateway.TOKEN, body), 201).get("token").asString();
  }

  private HttpResponse<String> call(String route, String token, String body) {
    return call(route, token, body, UUID.randomUUID().toString());
  }

  /// @param body with single quotes for JSON's double ones
  private HttpResponse<String> call(String route, String token, String body, String key) {
    String[] parts = route.replaceAll("\\{\\w+}", "nobody").split(" ", -1);
    return server.send(
        server
            .anonymous(parts[1])
            .header("Authorization", "Bearer " + token)
            .header("Idempotency-Key", key)
            .method(parts[0], BodyPublishers.ofString(body.replace('\'', '"'))));
  }
}
