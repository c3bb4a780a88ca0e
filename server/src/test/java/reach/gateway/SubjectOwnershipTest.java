package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.api.Headers;
import reach.manifest.Command;
import reach.wire.FormatLevel;
import tools.jackson.databind.JsonNode;

/// Keys, loads and issued secrets are a JWT's subject's, whatever becomes of its grants.
class SubjectOwnershipTest extends WithSignOn {
  private static final String WIDER =
      "{'group':'acme','role':'producer','prefixes':['acme/','b/']}";
  private static final String NARROWER = "{'group':'acme','role':'producer','prefixes':['acme/1']}";
  private static final String[] RANDOM_KEY = {
    "Idempotency-Key", "6f1c0d52-7a3e-4b1c-9d2f-0123456789ab"
  };
  private static final String TOKEN = "{'name':'t','role':'planner','expires_seconds':300}";

  @Test
  void aRetryIsReplayedThroughEveryChangeOfGrantsAndOfSignOn() {
    JsonNode first = json(add("k", "acme"), 200);
    assertThat(json(add("k", "acme", "zenith"), 200)).isEqualTo(first);
    assertThat(json(add("k", "producers"), 200)).isEqualTo(first);
    for (String grants : List.of(WIDER, NARROWER, "{'group':'acme','role':'operator'}")) {
      json(set(grants, ""), 200);
      assertThat(json(add("k", "acme"), 200)).isEqualTo(first);
    }
    turnOffAndOn();
    assertThat(json(add("k", "acme"), 200)).isEqualTo(first);
    assertThat(server.blocks).hasSize(1);
  }

  @Test
  void whatWasSentWithoutPrefixesStaysTheSubjectsOnceItHasSome() {
    JsonNode first = json(add("k", "producers"), 200);
    String load = open("{'mode':'replace'}", "producers");
    assertThat(json(add("k", "acme"), 200)).isEqualTo(first);
    problem(call("DELETE /v1/loads/" + load, issuer.jwt("bob", "acme"), ""), 403);
    json(fillAndCommit(load, "acme"), 200);
  }

  @Test
  void aLoadOutlastsAWiderGrantAndAnEndOfSignOn() {
    String load = open("{'mode':'replace'}", "acme");
    turnOffAndOn();
    json(set(WIDER, ""), 200);
    json(fillAndCommit(load, "acme"), 200);
  }

  @Test
  void aLoadEmptiesNoPrefixThatItsSubjectHasLost() {
    String load = open("{'mode':'replace','prefix':'acme/'}", "acme");
    json(set(NARROWER, ""), 200);
    assertThat(problem(fillAndCommit(load, "acme"), 403)).contains("the load's prefix");
    problem(call("GET /v1/loads/" + load, issuer.jwt("ann", "acme"), ""), 403);
    json(set(GRANTS, ""), 200);
    json(fillAndCommit(load, "acme"), 200);
  }

  @Test
  void aKeptBatchIsNotSavedUnderPrefixesThatItsSubjectHasLost() {
    String stale = fence();
    String removal = "segment,household,op\nacme/2,h,remove\n";
    json(call("POST /v1/batches", TestGateway.TOKEN, removal, "Idempotency-Key", "r"), 200);
    String jwt = issuer.jwt("ann", "acme");
    HttpResponse<String> overtaken =
        call(
            "POST /v1/batches",
            jwt,
            PAIRS + "acme/2,h\n",
            "Idempotency-Key",
            "k",
            Headers.FENCE,
            stale);
    String repeat =
        "POST /v1/batches?kept=" + overtaken.headers().firstValue(Headers.KEPT).orElseThrow();

    json(set(NARROWER, ""), 200);
    assertThat(problem(call(repeat, jwt, "", "Idempotency-Key", "k", Headers.FENCE, fence()), 412))
        .contains("send it whole");
    assertThat(server.blocks).hasSize(1);
  }

  @Test
  void anIssuedSecretIsShownAgainToEveryJwtOfItsSubjectAndToNoOther() {
    JsonNode first = json(issue(issuer.jwt("ann", "operators")), 201);
    turnOffAndOn();
    // This one could not make so long a token itself.
    long soon = Instant.now().getEpochSecond() + 200;
    String brief = issuer.jwtWith(Map.of("sub", "ann", "groups", "operators", "exp", soon));
    assertThat(json(issue(brief), 201)).isEqualTo(first);
    assertThat(json(issue(issuer.jwt("ann", "operators", "geo")), 201)).isEqualTo(first);
    problem(issue(issuer.jwt("bob", "operators")), 409);
  }

  @Test
  void whatASubjectMadeBeforeTheUpgradeStaysItsOwn() throws IOException {
    goBackToTheThirdLevel();
    String operator = issuer.jwt("ann", "operators");
    JsonNode token = json(issue(operator), 201);
    JsonNode inOneGroup = json(add("1", "acme"), 200);
    JsonNode inTwoGroups = json(add("2", "acme", "zenith"), 200);
    JsonNode withoutPrefixes = json(add("3", "producers"), 200);
    String load = open("{'mode':'replace'}", "acme");
    String unsigned = open("{'mode':'replace','prefix':'zenith/'}", "producers");

    upgrade();
    assertThat(json(issue(operator), 201)).isEqualTo(token);
    assertThat(open("{'mode':'replace'}", "acme")).isEqualTo(load);
    assertThat(json(add("1", "acme", "producers"), 200)).isEqualTo(inOneGroup);
    turnOffAndOn();
    json(set(WIDER + ",{'group':'producers','role':'producer','prefixes':['a']}", ""), 200);
    assertThat(json(add("1", "acme"), 200)).isEqualTo(inOneGroup);
    assertThat(json(add("2", "acme"), 200)).isEqualTo(inTwoGroups);
    assertThat(json(add("3", "producers"), 200)).isEqualTo(withoutPrefixes);
    json(fillAndCommit(load, "acme"), 200);
    problem(call("DELETE /v1/loads/" + unsigned, issuer.jwt("bob", "producers"), ""), 403);
    assertThat(json(add("3", "acme"), 200)).as("a team's own key").isNotEqualTo(withoutPrefixes);
  }

  @Test
  void aKeyFromBeforeTheUpgradeOutlastsAMoveToAnotherGroup() throws IOException {
    goBackToTheThirdLevel();
    json(set(GRANTS + ",{'group':'agency','role':'producer','prefixes':['acme/','b/']}", ""), 200);
    JsonNode first = json(add("k", "acme"), 200);
    upgrade();
    assertThat(json(add("k", "agency"), 200)).isEqualTo(first);
  }

  @Test
  @ExpectedToFail("nothing records the grants from before the upgrade's moment")
  void aKeyOutlastsAGrantThatChangedBeforeTheUpgrade() throws IOException {
    goBackToTheThirdLevel();
    JsonNode first = json(add("k", "acme"), 200);
    json(set(WIDER, ""), 200);
    upgrade();
    assertThat(json(add("k", "acme"), 200)).isEqualTo(first);
  }

  @Test
  void aCopyThatTheUpgradeOvertakesIsNotSavedBesideALaterOne() throws IOException {
    goBackToTheThirdLevel();
    server.beforeAppend =
        () -> {
          server.beforeAppend = () -> {};
          upgrade();
          json(add("k", "acme"), 200);
        };
    problem(add("k", "acme"), 503);
    json(add("k", "acme"), 200);
    assertThat(server.blocks).hasSize(1);
  }

  private void goBackToTheThirdLevel() throws IOException {
    server.close();
    server = new TestGateway(Files.createDirectory(dir.resolve("older")));
    server.found(FormatLevel.THIRD);
    json(set(GRANTS, ""), 200);
  }

  private void upgrade() {
    server.machine.layout().members().forEach(node -> apply(new Command.Boot(node, null)));
    assertThat(apply(new Command.RaiseLevel(FormatLevel.FOURTH)).refused()).isNull();
    json(server.get("/v1/fence"), 200);
  }

  private void turnOffAndOn() {
    json(asOperator("DELETE /v1/sign-on", ""), 200);
    server.machine.restore(server.machine.save());
    json(set(GRANTS, ""), 200);
  }

  private String fence() {
    long mark = json(server.get("/v1/fence"), 200).get("mark").asLong();
    return "seen=%d, began=%d, overtaken=0".formatted(mark, mark);
  }

  private HttpResponse<String> add(String key, String... groups) {
    String jwt = issuer.jwt("ann", groups);
    return call("POST /v1/batches", jwt, PAIRS + "acme/1,h\n", "Idempotency-Key", key);
  }

  private HttpResponse<String> issue(String jwt) {
    return call("POST /v1/tokens", jwt, TOKEN, RANDOM_KEY);
  }

  private String open(String body, String group) {
    String jwt = issuer.jwt("ann", group);
    return json(call("POST /v1/loads", jwt, body, "Idempotency-Key", body), 200)
        .get("load")
        .asString();
  }

  private HttpResponse<String> fillAndCommit(String load, String group) {
    String jwt = issuer.jwt("ann", group);
    json(call("POST /v1/batches?load=" + load, jwt, PAIRS + "acme/1,h\n"), 200);
    return call("POST /v1/loads/" + load + "/commit", jwt, "");
  }
}
