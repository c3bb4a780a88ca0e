package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.change.Days;
import reach.gateway.TestGateway.Pair;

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
