package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.cluster.Authority;
import reach.cluster.IssuedSecrets;
import reach.cluster.Secrets;
import reach.gateway.admin.KeyedSecret;
import reach.manifest.IdempotencyKey;
import reach.manifest.Token;
import reach.manifest.client.Administration;
import reach.wire.FormatLevel;

/// What a copy of a voter's folder is worth to its holder.
class TokenSecretsTest extends WithGateway {
  private static final String RANDOM_KEY = "6f1c0d52-93ab-4c1e-8d27-5b0e7a41c9f3";

  @Test
  void whatAVoterStoresDoesNotSettleTheSecret() {
    var stored = new IdempotencyKey(1, 2, 3);

    assertThat(new KeyedSecret("Bearer founding", false, RANDOM_KEY + "a", stored).at(4))
        .isNotEqualTo(new KeyedSecret("Bearer founding", false, RANDOM_KEY + "b", stored).at(4));
  }

  @Test
  void aRetryShowsTheSameSecretAfterAnUpgrade() {
    String before = issue(TestGateway.TOKEN, "ann", RANDOM_KEY);
    FormatLevel.learn(FormatLevel.NEWEST);

    assertThat(issue(TestGateway.TOKEN, "ann", RANDOM_KEY)).isEqualTo(before);
  }

  @Test
  void noTokenIsMadeThatAFolderCouldGive() {
    for (String issuer : List.of(TestGateway.TOKEN, issuedByAnEarlierRelease("old", ""))) {
      assertThat(problem(ask(issuer, "guessable", "k"), 400)).contains("random");
    }
    assertThat(server.get("/v1/tokens").body()).doesNotContain("guessable");
  }

  @Test
  void aNewAuthorityEndsJustTheTokensThatAFolderCouldGive() throws IOException {
    String old = issuedByAnEarlierRelease("old", "");
    String safe = issue(TestGateway.TOKEN, "safe", RANDOM_KEY);
    List<String> lasting =
        List.of(
            safe,
            issue(TestGateway.TOKEN, "no-dashes", RANDOM_KEY.replace("-", "")),
            issue(safe, "by-safe", "k1"),
            issue(old, "by-old", RANDOM_KEY + "-2"),
            json(server.post("/v1/tokens", operator("keyless")), 201).get("token").asString());

    replaceAuthority();

    lasting.forEach(secret -> json(use(secret), 200));
    assertThat(problem(use(old), 401)).contains("authority");
  }

  @Test
  void anEarlierReleasesTokenWithAGuessableKeyLastsUntilTheNextAuthority() throws IOException {
    replaceAuthority();
    String secret = issuedByAnEarlierRelease("guessable", IssuedSecrets.read(dir).generation());
    json(use(secret), 200);

    replaceAuthority();

    problem(use(secret), 401);
  }

  private String issuedByAnEarlierRelease(String name, String tag) {
    return new Administration(server.backend.manifest())
        .createToken(
            new Token(name, Token.Role.OPERATOR, ""),
            _ -> tag + Secrets.derive("founding", name),
            () -> {},
            Deadline.after(Duration.ofSeconds(30)));
  }

  private void replaceAuthority() throws IOException {
    byte[] catalog = server.machine.save();
    server.close();
    Authority.replacement("test").issue("n0", "127.0.0.1", dir);
    server = open();
    server.machine.restore(catalog);
  }

  private String issue(String issuer, String name, String key) {
    return json(ask(issuer, name, key), 201).get("token").asString();
  }

  private HttpResponse<String> ask(String issuer, String name, String key) {
    return server.send(
        server
            .anonymous("/v1/tokens")
            .header("Authorization", "Bearer " + issuer)
            .header("Idempotency-Key", key)
            .POST(BodyPublishers.ofString(operator(name))));
  }

  private static String operator(String name) {
    return "{\"name\": \"%s\", \"role\": \"operator\"}".formatted(name);
  }

  private HttpResponse<String> use(String secret) {
    return server.send(
        server.anonymous("/v1/snapshot").header("Authorization", "Bearer " + secret));
  }
}
