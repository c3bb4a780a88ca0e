package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.base.Deadline;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.Token;
import reach.runtime.Versioned;

/// A token is revoked while one of its requests is under way.
class RevocationTest extends WithGateway {
  private String secret;

  @BeforeEach
  void issue() {
    String leaver = "{\"name\": \"leaver\", \"role\": \"operator\"}";
    secret = json(server.post("/v1/tokens", leaver), 201).get("token").asString();
  }

  @Test
  void theLogMayAskAfterASenderWhoseRequestHasEnded() {
    json(server.upload("segment,household\na,h\n"), 200);
    json(server.get("/v1/fence"), 200);

    assertThat(server.lastSenderHasGone.getAsBoolean()).isTrue();
  }

  @Test
  void theLogsQuestionAfterEachSenderReadsNothing() {
    var commands = new AtomicInteger();
    server.beforeAppend =
        () -> {
          // Longer than the tokens are trusted.
          await().pollDelay(Duration.ofMillis(1_100)).forever().until(() -> true);
          server.beforeCommand = commands::incrementAndGet;
          assertThat(server.lastSenderHasGone.getAsBoolean()).isFalse();
          server.beforeCommand = () -> {};
        };

    var batch = BodyPublishers.ofString("segment,household\na,h");
    json(server.send(asLeaver("/v1/batches").POST(batch)), 200);

    assertThat(commands).hasValue(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/tokens       | {"name": "again", "role": "operator"}
          /v1/batches      | segment,household\\nlate,h1
          /v1/deletions    | {"prefixes": ["a"]}
          /v1/erasures     | {"households": ["h1"]}
          /v1/sketch-specs | {"seed": 7}
          /v1/backups      | {"id": "1", "place": "/backups"}
          /v1/plans        | {"k": 1}
          /v1/reach        | {"segments": ["a"]}
          """)
  void aBodyThatArrivesAfterTheRevocationIsRefused(String path, String text) throws IOException {
    byte[] body = text.translateEscapes().getBytes(UTF_8);
    String head =
        """
        POST %s HTTP/1.1\r
        Host: x\r
        Authorization: Bearer %s\r
        Idempotency-Key: k\r
        Expect: 100-continue\r
        Content-Length: %d\r
        \r
        """
            .formatted(path, secret, body.length);
    try (Socket socket = server.raw(head)) {
      var answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(answer.readLine()).contains(" 100 ");
      answer.readLine();
      revoke();
      await().until(() -> server.send(asLeaver("/v1/snapshot")).statusCode() == 401);
      socket.getOutputStream().write(body);
      assertThat(answer.readLine()).contains(" 401 ");
    }
    server.assertNothingSaved();
    assertThat(server.asked).isEmpty();
    assertThat(server.machine.layout().view().tokens()).isEmpty();
  }

  @Test
  void noTokenIsMadeAfterItsMakerIsRevoked() {
    server.beforeTokenIsAdded = this::revoke;
    var again = BodyPublishers.ofString("{\"name\": \"again\", \"role\": \"operator\"}");
    problem(server.send(asLeaver("/v1/tokens").POST(again)), 401);
    assertThat(server.machine.layout().view().tokens()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/batches    | segment,household\\nlate,h1
          /v1/deletions  | {"prefixes": ["a"]}
          /v1/erasures   | {"households": ["h1"]}
          /v1/details    | segment,name\\na,Late
          /v1/pin-period | {"pin_seconds": 600}
          """)
  void aChangeThatWaitsUntilAfterTheRevocationIsRefused(String path, String text) {
    json(server.upload("segment,household\na,h1"), 200);
    server.beforeAppend = this::revokeEverywhere;

    problem(
        server.send(asLeaver(path).POST(BodyPublishers.ofString(text.translateEscapes()))), 401);

    assertThat(server.blocks).hasSize(1);
  }

  @Test
  void aQueryThatEndsAfterTheRevocationIsNotAnswered() {
    server.beforeAnswer = this::revokeEverywhere;
    problem(server.send(asLeaver("/v1/segments")), 401);
  }

  @Test
  void aQueryIsStoppedByTheRevocation() {
    server.beforeAnswer =
        () -> {
          revoke();
          while (!Thread.currentThread().isInterrupted()) {
            LockSupport.park();
          }
        };
    problem(server.send(asLeaver("/v1/segments")), 401);
  }

  /// The catalog's time stands still here, so only the revocation can have ended the turn.
  @Test
  void aRevocationWaitsForNoTurn() {
    json(server.post("/v1/pin-period", "{\"pin_seconds\": 600}"), 200);
    var late =
        asLeaver("/v1/pin-period")
            .header("Idempotency-Key", "k")
            .header("Reach-Fence", "seen=0, began=0, overtaken=4")
            .POST(BodyPublishers.ofString("{\"pin_seconds\": 900}"));
    problem(server.send(late), 412);
    var asks = new AtomicInteger();
    server.beforeQueue = asks::incrementAndGet;

    json(server.send(server.request("/v1/tokens/leaver").DELETE()), 200);

    assertThat(asks).hasValue(1);
  }

  private void revokeEverywhere() {
    revoke();
    server.backend.manifest().head(Deadline.after(Duration.ofMinutes(1)));
  }

  private HttpRequest.Builder asLeaver(String path) {
    return server.anonymous(path).header("Authorization", "Bearer " + secret);
  }

  private void revoke() {
    Token token = server.machine.layout().view().tokens().getFirst();
    server.machine.apply(Versioned.write(new Envelope(0, new Command.RevokeToken(token))));
  }
}
