package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.runtime.Versioned;

/// Whom a team's overtaken removal holds up. The catalog's time stands still unless a test moves
/// it, and every command meets a machine that has just been restored from a checkpoint.
class TeamTurnsTest extends WithGateway {
  private String acme;
  private String zenith;
  private long seen;
  private int adds;

  @BeforeEach
  void issueTokens() {
    apply(new Command.Found("first"));
    server.beforeCommand = () -> server.machine.restore(server.machine.save());
    server.beforeAppend = server.beforeCommand;
    acme = issue("acme", "acme/");
    zenith = issue("zenith", "zenith/");
    seen = mark();
  }

  @Test
  void teamsWithNoSegmentInCommonNeitherBarNorWaitForEachOther() {
    add(zenith, "zenith/1");
    assertThat(remove("first", seen)).isEqualTo(200);
    add(acme, "acme/1");
    assertThat(remove("second", seen)).isEqualTo(412);

    assertThat(addWaits(zenith, "zenith/1")).isFalse();
  }

  @Test
  void aTeamWithSegmentsInCommonStillBarsAndWaits() {
    String inner = issue("inner", "acme/1");
    add(inner, "acme/1");

    assertThat(remove("k", seen)).isEqualTo(412);
    assertThat(addWaits(inner, "acme/1")).isTrue();
  }

  @Test
  void aRevokedTokensChangeStillBarsAnEarlierOne() {
    add(issue("inner", "acme/1"), "acme/1");
    json(server.send(server.request("/v1/tokens/inner").DELETE()), 200);

    assertThat(remove("k", seen)).isEqualTo(412);
  }

  @Test
  void aMarkThatIsNotReadAgainEarnsOnlyOneTurn() {
    add(acme, "acme/1");
    assertThat(remove("k", seen)).isEqualTo(412);
    apply(new Command.Tick(0, 1, 60));
    apply(new Command.Tick(1, 20_000, 60));

    assertThat(remove("k", seen)).isEqualTo(412);
    assertThat(remove("another", seen)).isEqualTo(412);

    long fresh = mark();
    assertThat(addWaits(TestGateway.TOKEN, "acme/1")).isFalse();
    assertThat(remove("k", fresh)).isEqualTo(412);
    assertThat(addWaits(TestGateway.TOKEN, "acme/1")).isTrue();
  }

  @Test
  void theWaitForAnAbandonedTurnDoesNotLengthenTheNext() {
    add(acme, "acme/1");
    assertThat(remove("abandoned", seen)).isEqualTo(412);
    server.waiters.clear();
    server.beforeAppend =
        () -> {
          if (!server.waiters.isEmpty()) {
            server.beforeAppend = () -> {};
            assertThat(remove("next", mark())).isEqualTo(200);
          }
        };
    var add =
        row(acme, "acme/1,h1,add")
            .header("Idempotency-Key", "held")
            .header("Reach-Fence", "seen=%d, began=%d, overtaken=0".formatted(mark(), seen));

    long start = System.nanoTime();
    problem(server.send(add), 412);
    long inAll = Duration.ofNanos(System.nanoTime() - start).toMillis();

    long held = server.waiters.stream().mapToLong(Command.Waiter::waitedMillis).max().orElseThrow();
    assertThat(held).isPositive();
    assertThat(server.waiters.getLast().tookMillis()).isLessThanOrEqualTo(inAll - held);
  }

  private boolean addWaits(String token, String segment) {
    var asks = new AtomicInteger();
    server.beforeQueue = asks::incrementAndGet;
    add(token, segment);
    return asks.get() > 0;
  }

  private void add(String token, String segment) {
    json(
        server.send(row(token, segment + ",h1,add").header("Idempotency-Key", "add-" + ++adds)),
        200);
  }

  private int remove(String key, long mark) {
    return server
        .send(
            row(acme, "acme/1,h1,remove")
                .header("Idempotency-Key", key)
                .header("Reach-Fence", "seen=%d, began=%d, overtaken=0".formatted(mark, seen)))
        .statusCode();
  }

  private HttpRequest.Builder row(String token, String row) {
    return server
        .anonymous("/v1/batches")
        .header("Authorization", "Bearer " + token)
        .POST(BodyPublishers.ofString("segment,household,op\n" + row));
  }

  private String issue(String name, String prefix) {
    String wanted =
        "{\"name\": \"%s\", \"role\": \"producer\", \"prefixes\": [\"%s\"]}"
            .formatted(name, prefix);
    return json(server.post("/v1/tokens", wanted), 201).get("token").asString();
  }

  private long mark() {
    return json(server.get("/v1/fence"), 200).get("mark").asLong();
  }

  private void apply(Command command) {
    server.machine.apply(Versioned.write(new Envelope(0, command)));
  }
}
