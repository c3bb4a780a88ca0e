package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.singletonMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.api.Headers;
import reach.base.Json;
import reach.base.Reason;
import reach.cluster.Secrets;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.SignOn;
import reach.manifest.Subject;
import reach.manifest.Verdict;
import reach.wire.FormatLevel;
import tools.jackson.databind.JsonNode;

/// JWTs of a provider that runs on loopback.
class SignOnTest extends WithSignOn {
  @Test
  void aGrantOpensTheSameRoutesAsATokenOfItsRole() {
    Map.of(
            "planners", "'planner'",
            "producers", "'producer'",
            "erasers", "'eraser'",
            "backups", "'backup'",
            "acme", "'producer','prefixes':['acme/']",
            "geo", "'planner','prefixes':['geo/']")
        .forEach(
            (group, role) -> {
              String request = "{'name':'%s','role':%s}".formatted(group, role);
              String token =
                  json(asOperator("POST /v1/tokens", request), 201).get("token").asString();
              assertThat(refusedTo(issuer.jwt("ann", group)))
                  .as(group)
                  .contains("POST /v1/sign-on 403")
                  .isEqualTo(refusedTo(token));
            });
    json(call("GET /v1/tokens", issuer.jwt("ann", "operators"), ""), 200);
    assertThat(problem(snapshot(issuer.jwt("ann", "visitors")), 403))
        .contains("no group of oidc:ann");
  }

  @Test
  void staleAndForeignJwtsGet401WithoutACallToTheIssuer() {
    long now = Instant.now().getEpochSecond();
    Map<Map<String, ?>, String> faults =
        Map.of(
            Map.of("exp", now - 1), "has expired",
            singletonMap("exp", null), "has no exp",
            Map.of("nbf", now + 600), "not valid yet",
            Map.of("iat", now + 600), "not valid yet",
            Map.of("aud", List.of("other", "Reach")), "another audience",
            singletonMap("aud", null), "another audience",
            Map.of("iss", issuer.url() + "/"), "another issuer",
            singletonMap("sub", null), "needs a sub");
    issuer.requests.clear();
    faults.forEach(
        (claims, fault) ->
            assertThat(problem(snapshot(issuer.jwtWith(claims)), 401)).contains(fault));
    json(snapshot(issuer.jwtWith(Map.of("aud", List.of("other", "reach"), "nbf", now + 20))), 200);
    // The gateway's own read of each minute may fall within the test.
    assertThat(issuer.requests).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void forgedAndUnsignedJwtsGet401() throws Exception {
    String genuine = issuer.jwt("ann", "planners");
    json(snapshot(genuine), 200);
    String[] parts = genuine.split("\\.", -1);
    SignedJWT wanted = SignedJWT.parse(issuer.jwt("ann", "operators"));
    JWTClaimsSet claims = wanted.getJWTClaimsSet();
    RSAKey own = new RSAKeyGenerator(2048).generate();
    byte[] publicKey =
        JWK.parse(setting().published().keys().getFirst()).toRSAKey().toPublicKey().getEncoded();
    var bringingItsKey =
        new JWSHeader.Builder(JWSAlgorithm.RS256)
            .jwk(own.toPublicJWK())
            .jwkURL(URI.create(issuer.url() + "/bait"));
    for (String forged :
        List.of(
            new PlainJWT(claims).serialize(),
            parts[0] + "." + parts[1] + ".",
            parts[0] + "." + wanted.getPayload().toBase64URL() + "." + parts[2],
            signed(wanted.getHeader(), claims, new RSASSASigner(own)),
            signed(bringingItsKey.build(), claims, new RSASSASigner(own)),
            signed(new JWSHeader(JWSAlgorithm.HS256), claims, new MACSigner(publicKey)),
            encoded("null") + "." + parts[1] + "." + parts[2],
            parts[0] + "." + encoded("[") + "." + parts[2],
            genuine + ".a.b",
            "..")) {
      assertThat(problem(snapshot(forged), 401)).doesNotContain(parts[2]);
    }
    assertThat(issuer.requests).noneMatch(request -> request.contains("bait"));
  }

  @Test
  void aNewKeyCountsAtOnceAndAWithdrawnOneNoLonger() {
    String old = issuer.jwt("ann", "planners");
    json(snapshot(old), 200);
    SignOn.Published first = setting().published();

    issuer.replaceKey("ES256");
    json(snapshot(issuer.jwt("ann", "planners")), 200);
    assertThat(problem(snapshot(old), 401)).contains("no known key");

    SignOn.Published second = setting().published();
    apply(new Command.NoteIssuer(issuer.url(), first, first));
    assertThat(setting().published()).as("after a slow gateway's note").isEqualTo(second);
  }

  @Test
  void aKeyThatCannotBeReadIsPassedOver() {
    String old = issuer.jwt("ann", "planners");
    issuer.oddKeys =
        "{'kty':'EC','crv':'BP-256','x':'AA','y':'AA'}, {'kty':'RSA'}, 7, null,".replace('\'', '"');
    issuer.replaceKey("ES256");
    json(snapshot(issuer.jwt("ann", "planners")), 200);
    problem(snapshot(old), 401);
  }

  @Test
  void whileTheIssuerIsDownANewGatewayAcceptsItsJwtsAndGrantsCanBeEnded() throws IOException {
    issuer.close();
    server.machine.restore(server.machine.save());
    server.switchGateway();
    String planner = issuer.jwt("ann", "planners");
    String producer = issuer.jwt("bob", "producers");
    issuer.replaceKey("RS256");

    problem(snapshot(issuer.jwt("ann", "planners")), 401);
    json(snapshot(planner), 200);
    json(snapshot(producer), 200);

    json(set(PLANNERS, ""), 200);
    problem(snapshot(producer), 403);
    json(snapshot(planner), 200);
    json(asOperator("DELETE /v1/sign-on", ""), 200);
    assertThat(problem(snapshot(planner), 401)).contains("sign-on is off");
    problem(asOperator("GET /v1/sign-on", ""), 404);
    assertThat(server.send(server.anonymous("/sign-in.json")).body()).isEqualTo("{}");
  }

  @Test
  void eachRightHasThePrefixesOfTheGrantsThatGiveIt() {
    String jwt = issuer.jwt("ann", "acme", "zenith", "geo", "cars");
    json(call("POST /v1/batches", jwt, PAIRS + "acme/1,h\nzenith/1,h\n"), 200);
    problem(call("POST /v1/batches", jwt, PAIRS + "geo/1,h\n"), 403);
    json(call("POST /v1/reach", jwt, "{'segments':['geo/1','cars/1']}"), 200);
    problem(call("POST /v1/reach", jwt, "{'segments':['acme/1']}"), 403);
    problem(call("POST /v1/deletions", jwt, "{'prefixes':['geo/']}"), 403);
    assertThat(json(call("GET /v1/segment-ids?id=acme/1", jwt, ""), 200).toString())
        .contains("true");
    json(call("GET /v1/segments?like=geo/1", jwt, ""), 200);
    problem(call("GET /v1/segments?like=acme/1", jwt, ""), 403);
  }

  @Test
  void keysAndLoadsStayASubjectsOwnAcrossItsJwtsAndChangesOfOtherGrants() {
    String opening = "{'mode':'replace'}";
    String[] key = {"Idempotency-Key", "k"};
    JsonNode first = json(call("POST /v1/loads", issuer.jwt("ann", "acme"), opening, key), 200);
    String load = "DELETE /v1/loads/" + first.get("load").asString();
    json(set(GRANTS + ",{'group':'more','role':'planner'}", ""), 200);

    assertThat(json(call("POST /v1/loads", issuer.jwt("ann", "acme"), opening, key), 200))
        .isEqualTo(first);
    assertThat(json(call("POST /v1/loads", issuer.jwt("bob", "acme"), opening, key), 200))
        .isNotEqualTo(first);
    problem(call(load, issuer.jwt("bob", "acme"), ""), 403);
    json(call(load, issuer.jwt("ann", "zenith"), ""), 200);
  }

  @Test
  void onlyGrantsWithSegmentsInCommonOvertakeEachOther() {
    String ann = issuer.jwt("ann", "acme");
    long mark = json(server.get("/v1/fence"), 200).get("mark").asLong();
    String fence = "seen=%d, began=%d, overtaken=0".formatted(mark, mark);
    String removal = "segment,household,op\nacme/1,h,remove\n";
    json(call("POST /v1/batches", issuer.jwt("bob", "zenith"), PAIRS + "zenith/1,h\n"), 200);
    json(call("POST /v1/batches", ann, removal, "Idempotency-Key", "1", Headers.FENCE, fence), 200);
    json(call("POST /v1/batches", issuer.jwt("bob", "zenith", "acme"), PAIRS + "acme/1,h\n"), 200);
    problem(
        call("POST /v1/batches", ann, removal, "Idempotency-Key", "2", Headers.FENCE, fence), 412);
  }

  @Test
  void historyNamesTheSubjectAndShowsItOnlyItsOwn() {
    json(call("POST /v1/batches", issuer.jwt("ann \"é\"\n", "acme"), PAIRS + "acme/1,h\n"), 200);
    json(
        call("POST /v1/erasures", issuer.jwt("(founding)", "erasers"), "{'households':['h']}"),
        200);

    JsonNode all = json(call("GET /v1/history", issuer.jwt("eve", "operators"), ""), 200);
    assertThat(all.findValuesAsString("token"))
        .containsExactly("oidc:(founding)", "oidc:ann%20%22%C3%A9%22%0A", "(founding)");
    assertThat(all.at("/entries/2/detail").asString())
        .contains(issuer.url(), "acme=producer:acme/");
    JsonNode own = json(call("GET /v1/history", issuer.jwt("(founding)", "erasers"), ""), 200);
    assertThat(own.findValuesAsString("action")).containsExactly("erase");
  }

  @Test
  void aChangeWhoseGrantEndsOnItsWayIsRefusedThoughAnotherGrantIsLeft() {
    server.beforeAppend =
        () -> json(set("{'group':'zenith','role':'producer','prefixes':['zenith/']}", ""), 200);
    String jwt = issuer.jwt("ann", "acme", "zenith");
    problem(call("POST /v1/batches", jwt, PAIRS + "acme/1,h\n"), 503);
    problem(call("POST /v1/batches", jwt, PAIRS + "acme/1,h\n"), 403);
    assertThat(server.blocks).isEmpty();
  }

  @Test
  void aChangeWhoseLastGrantEndsOnItsWayIsRefusedForGood() {
    server.beforeAppend = () -> json(set(PLANNERS, ""), 200);
    String jwt = issuer.jwt("ann", "acme", "planners");
    assertThat(problem(call("POST /v1/batches", jwt, PAIRS + "acme/1,h\n"), 401))
        .contains("grant has ended");
    assertThat(server.blocks).isEmpty();
  }

  @Test
  void aChangeWhoseGrantIsWidenedOnItsWayCanBeRetried() {
    server.beforeAppend =
        () -> json(set("{'group':'acme','role':'producer','prefixes':['b/','acme/']}", ""), 200);
    String jwt = issuer.jwt("ann", "acme");
    problem(call("POST /v1/batches", jwt, PAIRS + "acme/1,h\n", "Idempotency-Key", "k"), 503);
    json(call("POST /v1/batches", jwt, PAIRS + "acme/1,h\n", "Idempotency-Key", "k"), 200);
    assertThat(server.blocks).hasSize(1);
  }

  @Test
  void aSubjectInSeveralGroupsOvertakesNoUnrelatedTeam() {
    json(set(GRANTS + ",{'group':'eu','role':'producer','prefixes':['eu/']}", ""), 200);
    long mark = json(server.get("/v1/fence"), 200).get("mark").asLong();
    String fence = "seen=%d, began=%d, overtaken=0".formatted(mark, mark);
    json(call("POST /v1/batches", issuer.jwt("ann", "acme", "eu"), PAIRS + "eu/1,h\n"), 200);
    server.machine.restore(server.machine.save());

    Map.of("zenith", 200, "eu", 412)
        .forEach(
            (group, status) -> {
              String removal = "segment,household,op\n%s/1,h,remove\n".formatted(group);
              String[] headers = {"Idempotency-Key", group, Headers.FENCE, fence};
              assertThat(
                      call("POST /v1/batches", issuer.jwt("bob", group), removal, headers)
                          .statusCode())
                  .isEqualTo(status);
            });
  }

  @Test
  void theCatalogJudgesASubjectAgainAtTheCommit() {
    List<String> held = List.of(setting().grants().getFirst().id());
    List<ChangeRequest> requests =
        Stream.of(
                new Subject("oidc:valid", held, 2_001, true),
                new Subject("oidc:expired", held, 2_000, true),
                new Subject("oidc:ended", List.of(held.getFirst(), "another"), 2_001, true))
            .map(subject -> ChangeRequest.PLAIN.sentWith(subject.name(), subject))
            .toList();
    apply(new Command.Stamp(2_000));
    var block = new Block(new BlockId(0, 1), 1, 100, List.of("n0", "n1", "n2"));
    assertThat(apply(new Command.Commit(block, requests)).verdicts())
        .extracting(Verdict::refused)
        .containsExactly(null, Reason.UNAUTHENTICATED, Reason.UNAUTHENTICATED);
  }

  @Test
  void aJwtThatWasAcceptedStillExpires() {
    long end = Instant.now().getEpochSecond() + 2;
    String jwt = issuer.jwtWith(Map.of("exp", end));
    await().until(() -> snapshot(jwt).statusCode() == 401);
    assertThat(Instant.now().getEpochSecond()).isGreaterThanOrEqualTo(end);
  }

  @Test
  void aSubjectTakesOneTurnHoweverManyJwtsItHas() {
    List<String> senders =
        Stream.of("ann", "ann", "bob")
            .map(subject -> server.gateway.access().senderOf("Bearer " + issuer.jwt(subject)))
            .toList();
    assertThat(senders.get(0)).isEqualTo(senders.get(1)).isNotEqualTo(senders.get(2));
    String forged = issuer.jwt("ann").replaceFirst("\\.[^.]*$", ".AAAA");
    assertThat(server.gateway.access().senderOf("Bearer " + forged)).isNotIn(senders);
  }

  @Test
  void groupsMayBeInAnotherClaimAndThereMayBeHundreds() {
    json(set(PLANNERS, ",'groups_claim':'realm.roles'"), 200);
    problem(snapshot(issuer.jwt("ann", "planners")), 403);
    json(snapshot(issuer.jwtWith(Map.of("realm.roles", "planners"))), 200);
    List<String> many =
        Stream.concat(
                Stream.generate(() -> new UUID(1, 1).toString()).limit(200), Stream.of("planners"))
            .toList();
    json(snapshot(issuer.jwtWith(Map.of("realm", Map.of("roles", many)))), 200);
  }

  @Test
  void aSubjectMakesNothingThatOutlivesItsJwt() {
    String jwt = issuer.jwt("ann", "operators");
    SignOn before = setting();
    problem(call("POST /v1/tokens", jwt, "{'name':'t','role':'operator'}"), 403);
    json(call("POST /v1/tokens", jwt, "{'name':'t','role':'operator','expires_seconds':60}"), 201);
    assertThat(problem(call("POST /v1/sign-on", jwt, body(issuer.url(), PLANNERS, "")), 403))
        .contains("outlive");
    problem(call("DELETE /v1/sign-on", jwt, ""), 403);
    assertThat(setting()).isEqualTo(before);
  }

  @Test
  void badSettingsAreRefusedAndChangeNothing() {
    SignOn before = setting();
    String url = issuer.url();
    Map.of(
            body("http://login.invalid", PLANNERS, ""), "https://",
            body("file:///etc/passwd", PLANNERS, ""), "must be a URL",
            body(url + "/", PLANNERS, ""), "calls itself",
            body("http://127.0.0.1:" + server.gateway.port(), PLANNERS, ""), "status 404",
            body(url, "", ""), "at least one group",
            body(url, "{'group':'a','role':'root'}", ""), "role must be",
            body(url, "{'role':'planner'}", ""), "grants[0].group",
            body(url, "{'group':'a','role':'operator','prefixes':['a/']}", ""),
                "cannot have prefixes",
            body(url, "{'group':'a','role':'planner','prefixes':[]}", ""), "1 to 32 prefixes",
            body(url, PLANNERS, ",'client_id':' '"), "client_id")
        .forEach(
            (body, fault) ->
                assertThat(problem(asOperator("POST /v1/sign-on", body), 400)).contains(fault));
    problem(set("{'group':'a','role':'planner','prefixes':['']}", ""), 400);
    assertThat(setting()).isEqualTo(before);
  }

  @Test
  void aLateCopyOfASettingUndoesNoLaterOne() {
    long decidedOn = server.machine.layout().view().version();
    SignOn old = setting();
    json(asOperator("DELETE /v1/sign-on", ""), 200);
    assertThat(apply(new Command.SetSignOn(decidedOn, old)).refused()).isEqualTo(Reason.STALE);
    assertThat(setting()).isNull();
  }

  @Test
  void itWaitsForTheUpgrade() throws IOException {
    server.close();
    server = new TestGateway(Files.createDirectory(dir.resolve("older")));
    server.found(FormatLevel.SECOND);
    assertThat(problem(set(PLANNERS, ""), 409)).contains("reach upgrade");
    problem(snapshot(issuer.jwt("ann", "planners")), 401);
    assertThat(new String(Json.write(server.machine.layout().view()), UTF_8))
        .doesNotContain("sign");
  }

  private List<String> refusedTo(String token) {
    return OpenApiTest.routes(server)
        .filter(route -> !route.endsWith("/status"))
        .map(route -> route + " " + call(route, token, "").statusCode())
        .filter(answer -> answer.matches(".* 40[13]"))
        .toList();
  }

  private static String signed(JWSHeader header, JWTClaimsSet claims, JWSSigner signer)
      throws Exception {
    var jwt = new SignedJWT(header, claims);
    jwt.sign(signer);
    return jwt.serialize();
  }

  private static String encoded(String text) {
    return Secrets.encode(text.getBytes(UTF_8));
  }
}
