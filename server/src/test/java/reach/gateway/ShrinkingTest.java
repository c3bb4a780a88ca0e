package reach.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.runtime.Versioned;
import tools.jackson.databind.JsonNode;

/// The guard against shrinking judges what a commit would leave, in all and in each segment.
class ShrinkingTest extends WithStores {
  private static final int SIZE = 10_000;

  private final AtomicInteger laterAttempts = new AtomicInteger();
  private String load = "";

  @BeforeEach
  void fillASegmentAndOpenALoad() {
    change("/v1/expiry", "{'prefix': 'web/', 'days': 30}");
    change("/v1/batches", rows("web/cars", SIZE));
    server.segmentSize = SIZE;
    load = change("/v1/loads", "{'mode': 'replace'}").get("load").asString();
  }

  private static String rows(String segment, int households) {
    return IntStream.range(0, households)
        .mapToObj(number -> segment + ",h" + number + "\n")
        .collect(joining("", "segment,household\n", ""));
  }

  private void stage(String segment, int households, int daysAgo) {
    change(
        "/v1/batches?load=" + load + "&day=" + server.today.minusDays(daysAgo),
        rows(segment, households));
  }

  private JsonNode size() {
    return json(server.get("/v1/loads/" + load), 200);
  }

  private void beforeNextAppend(Runnable lastMoment) {
    server.beforeAppend =
        () -> {
          server.beforeAppend = () -> {};
          lastMoment.run();
        };
  }

  private HttpResponse<String> commitAfter(Runnable lastMoment) {
    beforeNextAppend(lastMoment);
    return server.post("/v1/loads/" + load + "/commit", "");
  }

  @Test
  void rowsThatBecomeDueAtMidnightNoLongerCount() {
    stage("web/cars", 100, 0);
    stage("web/cars", SIZE, 29);
    assertThat(size().get("distinct_pairs").asInt()).isEqualTo(SIZE);

    server.today = server.today.plusDays(1);

    assertThat(problem(commitAfter(() -> {}), 409)).startsWith("100 distinct rows");
  }

  @Test
  void aRuleThatIsShortenedJustBeforeTheCommitIsJudgedToo() {
    stage("web/cars", SIZE, 10);
    problem(commitAfter(() -> change("/v1/expiry", "{'prefix': 'web/', 'days': 10}")), 409);
  }

  @Test
  void rowsThatAreErasedAfterTheyWereCountedNoLongerCount() {
    stage("web/cars", 6_000, 0);
    change("/v1/batches?load=" + load, rows("web/cars", 1_000).replace("cars,h", "cars,gone"));
    assertThat(size().get("distinct_pairs").asInt()).isEqualTo(7_000);

    change(
        "/v1/erasures",
        IntStream.range(0, 1_000)
            .mapToObj("'gone%d'"::formatted)
            .collect(joining(",", "{'households': [", "]}")));

    assertThat(problem(commitAfter(() -> {}), 409)).startsWith("6,000 distinct rows");
  }

  @Test
  void droppedRowsHideNoRepeats() {
    stage("web/cars", SIZE, 40);
    IntStream.range(0, 5).forEach(daysAgo -> stage("web/cars", 2_000, daysAgo));
    assertThat(problem(commitAfter(() -> {}), 409)).startsWith("2,000 distinct rows");
  }

  @Test
  void eachSegmentIsCountedByItsOwnRule() throws IOException {
    change("/v1/expiry", "{'prefix': 'app/', 'days': 90}");
    stage("web/cars", SIZE, 29);
    stage("app/games", SIZE, 89);
    stage("crm/owners", SIZE, 400);

    assertThat(size().get("distinct_pairs").asInt()).isEqualTo(3 * SIZE);
    json(commitAfter(() -> {}), 200);
    assertThat(contents(stores)).hasSize(3 * SIZE);
  }

  @Test
  void aSegmentIsJudgedByItselfThoughTheTotalHolds() {
    stage("web/bikes", 2 * SIZE, 0);
    stage("web/cars", 1, 0);

    assertThat(size().at("/most_shrunk/segment").asString()).isEqualTo("web/cars");
    assertThat(problem(commitAfter(() -> {}), 409)).contains("segment \"web/cars\"");
    change("/v1/loads/" + load + "/commit?allow_shrink=true", "");
  }

  @Test
  void pairsThatComeJustBeforeTheCommitAreJudgedToo() {
    stage("web/bikes", 7_000, 0);
    assertThat(problem(commitAfter(() -> change("/v1/batches", rows("web/bikes", 2 * SIZE))), 409))
        .contains("20,000 pairs");
  }

  @Test
  void soAreThoseOfABatchThatSharesItsTurn() {
    stage("web/bikes", 7_000, 0);
    problem(commitAfter(waiting("web/bikes", 2 * SIZE)), 409);
  }

  @Test
  void soAreThoseOfASecondBatchThatSharesItsTurn() {
    stage("web/bikes", 7_000, 0);
    Runnable first = waiting("web/boats", 1);
    Runnable second = waiting("web/bikes", 2 * SIZE);
    int status =
        commitAfter(
                () -> {
                  first.run();
                  beforeNextAppend(second);
                })
            .statusCode();
    assertThat(status).isEqualTo(409);
  }

  @Test
  void soAreThoseOfACommitThatSharesItsTurn() {
    stage("web/bikes", 7_000, 0);
    problem(commitInOneTurnWith("web/bikes"), 409);
  }

  @Test
  void aPrefixsCommitIsJudgedAgainAfterOneThatMayAddUnderIt() {
    server.segmentSize = 1;
    load = change("/v1/loads", "{'mode': 'replace', 'prefix': 'app/'}").get("load").asString();
    stage("app/games", 7_000, 0);
    json(commitInOneTurnWith("app/music"), 200);
    assertThat(laterAttempts).hasValue(1);
  }

  @Test
  void commitsOfOtherSegmentsShareATurnWithoutStartingOver() {
    stage("web/bikes", 7_000, 0);
    json(commitInOneTurnWith("web/boats"), 200);
    assertThat(laterAttempts).hasValue(0);
  }

  /// Another load's commit, which bars no fence, comes between this one's guard and its block.
  private HttpResponse<String> commitInOneTurnWith(String segment) {
    server.machine.apply(Versioned.write(new Envelope(0, new Command.Found("first"))));
    JsonNode other = change("/v1/loads", "{'mode': 'replace'}");
    change("/v1/batches?load=" + other.get("load").asString(), rows(segment, 1));
    var closing = new CloseLoad(other.get("snapshot").asLong(), Fate.COMMITTED);
    Runnable commit = waiting(segment, 2 * SIZE, closing);
    return commitAfter(
        () -> {
          commit.run();
          server.machine.restore(server.machine.save());
          server.beforeAppend = laterAttempts::incrementAndGet;
        });
  }

  private Runnable waiting(String segment, int households) {
    return waiting(segment, households, null);
  }

  /// Returns what commits a change that the catalog has long known of, and that so bars no fence.
  private Runnable waiting(String segment, int households, CloseLoad closing) {
    change("/v1/batches", rows(segment, households));
    BlockParts parts = server.blocks.getLast();
    change("/v1/deletions", "{'segments': ['%s']}".formatted(segment));
    var request = new ChangeRequest(null, closing, List.of(ChangeRequest.Kind.ADDS), null, null);
    Deadline deadline = Deadline.after(Duration.ofMinutes(5));
    return () ->
        server.backend.blocks().append(parts, request.waitingSince(0), () -> false, deadline);
  }

  @Test
  void anotherTeamsFeedDoesNotHoldUpAGuardedCommit() {
    server.machine.apply(Versioned.write(new Envelope(0, new Command.Found("first"))));
    server.segmentSize = 1;
    String acme = team("acme/");
    String zenith = team("zenith/");
    String own = as(acme, "/v1/loads", "{'mode': 'replace'}").get("load").asString();
    as(acme, "/v1/batches?load=" + own, rows("acme/1", 1));
    var attempts = new AtomicInteger();
    server.beforeAppend =
        () -> {
          server.beforeAppend = () -> {};
          as(zenith, "/v1/batches", rows("zenith/1", 1));
          server.beforeAppend = attempts::incrementAndGet;
        };

    as(acme, "/v1/loads/" + own + "/commit", "");
    assertThat(attempts).hasValue(0);
  }

  @Test
  void norDoesAnotherTeamsCommitHoldUpThatOfAPrefix() {
    server.machine.apply(Versioned.write(new Envelope(0, new Command.Found("first"))));
    server.segmentSize = 1;
    String acme = team("acme/");
    String zenith = team("zenith/");
    String own =
        as(acme, "/v1/loads", "{'mode': 'replace', 'prefix': 'acme/'}").get("load").asString();
    as(acme, "/v1/batches?load=" + own, rows("acme/1", 1));
    String other = as(zenith, "/v1/loads", "{'mode': 'replace'}").get("load").asString();
    as(zenith, "/v1/batches?load=" + other, rows("zenith/1", 1));
    server.beforeAppend =
        () -> {
          server.beforeAppend = () -> {};
          as(zenith, "/v1/loads/" + other + "/commit", "");
          server.beforeAppend = laterAttempts::incrementAndGet;
        };

    as(acme, "/v1/loads/" + own + "/commit", "");
    assertThat(laterAttempts).hasValue(0);
  }

  private String team(String prefix) {
    String name = prefix.replace("/", "");
    String wanted =
        "{'name': '%s', 'role': 'producer', 'prefixes': ['%s']}".formatted(name, prefix);
    return json(server.send(keyed(UUID.randomUUID().toString(), "/v1/tokens", wanted)), 201)
        .get("token")
        .asString();
  }

  private JsonNode as(String token, String path, String body) {
    return json(
        server.send(keyed(path, path, body).setHeader("Authorization", "Bearer " + token)), 200);
  }

  @Test
  void aLastBatchOfOnlyExpiredRowsCannotEmptyASegmentUnjudged() {
    stage("web/bikes", 2 * SIZE, 0);
    problem(commitAfter(() -> stage("web/cars", 1, 40)), 409);
  }
}
