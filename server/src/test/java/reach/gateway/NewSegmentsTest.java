package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.api.Fence;
import reach.change.Days;
import reach.gateway.TestGateway.Pair;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.manifest.Verdict;
import reach.runtime.Versioned;

/// A change by name or prefix covers a segment that is first named just before its commit.
class NewSegmentsTest extends WithStores {
  private static final String LATE_BATCH = "segment,household\na/old,late\na/new,late\n";

  @BeforeEach
  void addAPair() {
    change("/v1/batches", "segment,household\na/old,h\n");
  }

  /// @param earlier how many appends go before that
  private void beforeCommit(int earlier, Runnable action) {
    var appends = new AtomicInteger();
    server.beforeAppend =
        () -> {
          if (appends.getAndIncrement() == earlier) {
            action.run();
          }
        };
  }

  private void addLate() {
    json(server.upload(LATE_BATCH), 200);
  }

  private String commitOfThePrefix() {
    String load = change("/v1/loads", "{'mode': 'replace', 'prefix': 'a/'}").get("load").asString();
    change("/v1/batches?load=" + load, "segment,household\na/kept,h\n");
    return "/v1/loads/" + load + "/commit";
  }

  @Test
  void aPrefixsCommitEmptiesIt() throws IOException {
    String commit = commitOfThePrefix();
    beforeCommit(0, this::addLate);
    json(server.post(commit, ""), 200);
    assertThat(contents(stores)).containsOnlyKeys(Pair.of("a/kept", "h"));
  }

  @Test
  void aCommitYieldsToItsOwnSendersBatch() {
    String commit = commitOfThePrefix();
    long mark = json(server.get("/v1/fence"), 200).get("mark").asLong();
    String fence = "seen=%d, began=%d, overtaken=0, sender=7".formatted(mark, mark);
    beforeCommit(
        0,
        () ->
            json(
                server.send(keyed("b", "/v1/batches", LATE_BATCH).header("Reach-Fence", fence)),
                200));
    problem(server.send(keyed("c", commit, "").header("Reach-Fence", fence)), 412);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "reverts   | 2 | {'snapshot': 1, 'segments': ['a/old', 'a/new']}",
        "reverts   | 2 | {'snapshot': 1, 'prefixes': ['a/']}",
        "deletions | 0 | {'segments': ['a/old', 'a/new']}",
        "deletions | 0 | {'prefixes': ['a/']}"
      })
  void aRevertOrDeletionLeavesNoHalfOfItsBatch(String route, int earlier, String body)
      throws IOException {
    beforeCommit(earlier, this::addLate);
    change("/v1/" + route + "?known_only=false", body);
    assertThat(server.saved()).contains(Pair.of("a/new", "late"));
    assertThat(contents(stores))
        .doesNotContainKeys(Pair.of("a/old", "late"), Pair.of("a/new", "late"));
  }

  @Test
  void aDeletionCoversWhatALoadGetsDuringItsCommitsTurn() throws IOException {
    raiseTheLevel();
    String commit = commitOfThePrefix();
    long stale = mark();
    json(server.upload("segment,household\nb/other,h\n"), 200);
    problem(fenced(commit, stale), 412);
    beforeCommit(
        0,
        () -> {
          stageLate(commit);
          json(fenced(commit, mark()), 200);
        });

    change("/v1/deletions", "{'prefixes': ['a/']}");

    assertThat(contents(stores)).containsOnlyKeys(Pair.of("b/other", "h"));
  }

  @Test
  void aCommitGoesOnIfItsLoadGetsASegmentWhileItWaitsForATurn() {
    raiseTheLevel();
    String commit = commitOfThePrefix();
    long stale = mark();
    addLate();
    problem(fenced(commit, stale), 412);
    stageLate(commit);

    byte[] asksAgain = Versioned.write(new Envelope(0, new Command.Queue(server.waiters)));

    assertThat(Versioned.read(server.machine.apply(asksAgain), Outcome.class).verdicts())
        .containsExactly(Verdict.NEW);
  }

  private void raiseTheLevel() {
    server.machine.apply(Versioned.write(new Envelope(0, new Command.Found("first"))));
  }

  private void stageLate(String commit) {
    change("/v1/batches?load=" + commit.split("/", -1)[3], LATE_BATCH);
  }

  private long mark() {
    return json(server.get("/v1/fence"), 200).get("mark").asLong();
  }

  private HttpResponse<String> fenced(String commit, long mark) {
    return server.send(
        keyed("c", commit, "").header("Reach-Fence", new Fence(mark, mark, 0).header()));
  }

  @Test
  void aNewRuleDatesItsPairs() throws IOException {
    beforeCommit(0, this::addLate);
    change("/v1/expiry", "{'prefix': 'a/', 'days': 30}");
    assertThat(contents(stores)).containsEntry(Pair.of("a/new", "late"), Days.of(server.today));
  }

  @Test
  void theEndOfARuleTakesItsDaysAway() throws IOException {
    change("/v1/expiry", "{'prefix': 'a/', 'days': 30}");
    change("/v1/batches", "segment,household\na/old,dated\n");
    beforeCommit(0, this::addLate);
    change("/v1/expiry", "{'prefix': 'a/', 'days': 0}");
    assertThat(contents(stores)).containsEntry(Pair.of("a/new", "late"), Days.NONE);
  }

  @Test
  void aFeedOfNewSegmentsWaitsForTheSecondAttemptAndThenGoesOn() throws IOException {
    String commit = commitOfThePrefix();
    var next = new CompletableFuture<Integer>();
    beforeCommit(
        0,
        () -> {
          addLate();
          beforeCommit(
              0,
              () -> {
                var waits = new CompletableFuture<Boolean>();
                server.beforeQueue = () -> waits.complete(true);
                var _ =
                    next.completeAsync(
                        () -> server.upload("segment,household\na/next,h\n").statusCode(),
                        Thread::startVirtualThread);
                CompletableFuture.anyOf(waits, next).join();
              });
        });

    json(server.post(commit, ""), 200);

    assertThat(next).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(200);
    assertThat(contents(stores)).doesNotContainKey(Pair.of("a/new", "late"));
  }
}
