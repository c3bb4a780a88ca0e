package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.cluster.Authority;
import reach.cluster.IssuedSecrets;
import reach.manifest.IdempotencyKey;
import reach.wire.FormatLevel;

/// What a copy of a voter's folder is worth to its holder.
class TokenSecretsTest extends WithGateway {
  private static final String RANDOM_KEY = "6f1c0d52-93ab-4c1e-8d27-5b0e7a41c9f3";

  @Test
  void whatAVoterStoresDoesNotSettleTheSecret() {
    FormatLevel.learn(FormatLevel.SECOND);
    var stored = new IdempotencyKey(1, 2, 3);
    var tags = new IssuedSecrets("");

    assertThat(new KeyedSecret(tags, "Bearer founding", false, RANDOM_KEY + "a", stored).at(4))
        .isNotEqualTo(
            new KeyedSecret(tags, "Bearer founding", false, RANDOM_KEY + "b", stored).at(4));
  }

  @Test
  void aRetryShowsTheSameSecretAfterAnUpgrade() {
    String before = issue(TestGateway.TOKEN, "ann", "k");
    FormatLevel.learn(FormatLevel.SECOND);
    String after = issue(TestGateway.TOKEN, "bob", RANDOM_KEY);

    assertThat(issue(TestGateway.TOKEN, "ann", "k")).isEqualTo(before);
    assertThat(issue(TestGateway.TOKEN, "bob", RANDOM_KEY)).isEqualTo(after);
  }

  @Test
  void aNewAuthorityEndsJustTheTokensThatAFolderCouldGive() throws IOException {
    String old = issue(TestGateway.TOKEN, "old", RANDOM_KEY + "-old");
    FormatLevel.learn(FormatLevel.SECOND);
    String safe = issue(TestGateway.TOKEN, "safe", RANDOM_KEY);
    List<String> lasting =
        List.of(
            safe,
            issue(safe, "by-safe", "k1"),
            json(server.post("/v1/tokens", operator("keyless")), 201).get("token").asString());
    List<String> exposed =
        List.of(old, issue(old, "by-old", "k2"), issue(TestGateway.TOKEN, "guessable", "k3"));

    replaceAuthority();

    lasting.forEach(secret -> json(use(secret), 200));
    exposed.forEach(secret -> assertThat(problem(use(secret), 401)).contains("authority"));
  }

  @Test
  void aTokenWithAGuessableKeyLastsUntilTheNextAuthority() throws IOException {
    FormatLevel.learn(FormatLevel.SECOND);
    replaceAuthority();
    String secret = issue(TestGateway.TOKEN, "guessable", "k");
    json(use(secret), 200);

    replaceAuthority();

    problem(use(secret), 401);
  }

  private void replaceAuthority() throws IOException {
    byte[] catalog = server.machine.save();
    server.close();
    Authority.replacement("test").issue("n0", "127.0.0.1", dir);
    server = open();
    server.machine.restore(catalog);
  }

  private String issue(String issuer, String name, String key) {
    var request =
        server
            .anonymous("/v1/tokens")
            .header("Authorization", "Bearer " + issuer)
            .header("Idempotency-Key", key)
            .POST(BodyPublishers.ofString(operator(name)));
    return json(server.send(request), 201).get("token").asString();
  }

  private static String operator(String name) {
    return "{\"name\": \"%s\", \"role\": \"operator\"}".formatted(name);
  }

  private HttpResponse<String> use(String secret) {
    return server.send(
        server.anonymous("/v1/snapshot").header("Authorization", "Bearer " + secret));
  }
}
