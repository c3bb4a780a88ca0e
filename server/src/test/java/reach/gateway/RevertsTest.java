package reach.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.api.ChangeLimits;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.gateway.TestGateway.Pair;
import reach.gateway.replace.RevertPage;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.question.Question;
import reach.runtime.Versioned;

class RevertsTest extends WithStores {
  private static final String TO_FIRST = "{'snapshot': 1, 'prefixes': ['a/']}";

  private final AtomicInteger pagesRead = new AtomicInteger();

  private HttpResponse<String> revert(String key, String body) {
    return server.send(keyed(key, "/v1/reverts", body));
  }

  private void add(String rows) {
    json(server.upload("segment,household\n" + rows), 200);
  }

  private void beforePage(IntConsumer action) {
    beforeAnswer =
        question -> {
          if (question instanceof Question.PastPairs) {
            action.accept(pagesRead.incrementAndGet());
          }
        };
  }

  @Test
  void aRetryGetsTheFirstAnswerWithoutTheShardsAndUndoesNothing() throws IOException {
    add("a/1,x\n");
    add("a/1,y\na/2,y\n");
    String first = revert("k", TO_FIRST).body();
    assertThat(first).endsWith("\"added\":0,\"removed\":2}");
    add("a/1,z\n");
    beforeAnswer =
        _ -> {
          throw new Refusal(Reason.UNAVAILABLE, "the shards are away");
        };

    HttpResponse<String> again = revert("k", TO_FIRST);

    assertThat(again.body()).isEqualTo(first);
    assertThat(again.headers().firstValue("Idempotent-Replayed")).hasValue("true");
    assertThat(contents(stores)).containsOnlyKeys(Pair.of("a/1", "x"), Pair.of("a/1", "z"));
    problem(revert("k", "{'snapshot': 2, 'prefixes': ['a/']}"), 422);
  }

  @Test
  void aRevertThatFailsHalfwayShowsNothingAndItsRetryReadsOnlyTheRest() throws IOException {
    add(
        IntStream.range(0, RevertPage.PAIRS + 1)
                .mapToObj(number -> "a/big,h" + number + "\n")
                .collect(joining())
            + "a/small,x\n");
    Map<Pair, Integer> first = contents(stores);
    change("/v1/deletions", "{'prefixes': ['a/']}");
    beforePage(
        page -> {
          if (page == 3) {
            throw new Refusal(Reason.UNAVAILABLE, "a group is away");
          }
        });

    problem(revert("k", TO_FIRST), 503);
    assertThat(contents(stores)).isEmpty();

    assertThat(json(revert("k", TO_FIRST), 200).get("added").asInt()).isEqualTo(first.size());
    assertThat(pagesRead).hasValue(4);
    assertThat(contents(stores)).isEqualTo(first);
  }

  @Test
  void aRevertThatTheDisksHaveNoRoomForStagesNothingAndItsRepeatWorksOnceTheyHave()
      throws IOException {
    add("a/1,x\n");
    add("a/1,y\n");
    leave(0);

    assertThat(json(revert("k", TO_FIRST), 503).toString()).contains("disks");
    assertThat(snapshot()).isEqualTo(2);

    leave(1_000);
    json(revert("k", TO_FIRST), 200);
    assertThat(contents(stores)).containsOnlyKeys(Pair.of("a/1", "x"));
  }

  @Test
  void aRevertThatLosesItsRoomWhileItStagesLeavesNoOpenLoad() throws IOException {
    add("a/1,x\n");
    add("a/1,y\n");
    beforePage(_ -> leave(0));

    assertThat(problem(revert("k", TO_FIRST), 503)).contains("disks");
    assertThat(server.changes()).endsWith(new Change.Abandon(3));

    beforePage(_ -> {});
    leave(1_000);
    json(revert("k", TO_FIRST), 200);
    assertThat(contents(stores)).containsOnlyKeys(Pair.of("a/1", "x"));
  }

  @Test
  void aRevertNeedsRoomForItsLoadToo() {
    add(IntStream.range(0, 300).mapToObj(id -> "a/1,h" + id + "\n").collect(joining()));
    server.segmentSize = 0;

    leave(1_200);
    assertThat(problem(revert("k", TO_FIRST), 503)).contains("disks");

    leave(1_600);
    json(revert("k", TO_FIRST), 200);
  }

  @Test
  void anOvertakenRevertsTurnDoesNotAllowForFillingItsLoadAgain() {
    add("a/1,x\n");
    var filling = Duration.ofMillis(300);
    beforePage(_ -> await().pollDelay(filling).until(() -> true));
    var stale =
        keyed("k", "/v1/reverts", TO_FIRST).header("Reach-Fence", "seen=0, began=0, overtaken=0");

    long start = System.nanoTime();
    problem(server.send(stale), 412);
    Duration inAll = Duration.ofNanos(System.nanoTime() - start);

    assertThat(server.waiters.getLast().tookMillis())
        .isLessThanOrEqualTo(inAll.minus(filling).toMillis());
  }

  private void stopARevertJustBeforeItsCommit() {
    add("a/1,x\n");
    add("a/1,y\n");
    beforePage(_ -> {});
    server.beforeAppend =
        () -> {
          if (snapshot() == 4) {
            throw new Refusal(Reason.UNAVAILABLE, "the client closed its connection");
          }
        };
    problem(revert("k", TO_FIRST), 503);
    server.beforeAppend = () -> {};
  }

  @Test
  void aRepeatWithAnotherKeyFinishesAStoppedRevertsLoadAndALaterOneStartsAnew() throws IOException {
    stopARevertJustBeforeItsCommit();

    json(revert("second", TO_FIRST), 200);
    assertThat(pagesRead).hasValue(1);
    assertThat(server.changes()).endsWith(new Change.Commit(3));

    add("a/1,z\n");
    json(revert("third", TO_FIRST), 200);
    assertThat(contents(stores)).containsOnlyKeys(Pair.of("a/1", "x"));
  }

  @Test
  void aRevertWhoseLoadAnotherRequestCommitsStillTakesEffect() throws IOException {
    add("a/1,x\n");
    beforePage(
        page -> {
          if (page == 1) {
            json(revert("other", TO_FIRST), 200);
            add("a/1,y\n");
          }
        });

    json(revert("k", TO_FIRST), 200);
    assertThat(contents(stores)).containsOnlyKeys(Pair.of("a/1", "x"));
  }

  @Test
  void aStoppedRevertsLoadEndsWithItsSnapshotAndAProducersDoesNot() {
    stopARevertJustBeforeItsCommit();
    change("/v1/loads", "{'mode': 'replace'}");
    pass(1);
    pass(3_000);
    assertThat(server.machine.dueEndings()).isEmpty();

    server.machine.restore(server.machine.save());
    pass(700);
    assertThat(server.machine.dueEndings()).containsExactly(new CloseLoad(3, Fate.ABANDONED));
  }

  @Test
  void aRevertNeedsNoRoomForHouseholds() {
    add("a/1,x\n");
    String load = change("/v1/loads", "{'mode': 'replace'}").get("load").asString();
    change("/v1/batches?load=" + load, "segment,household\na/1,y\n");
    assertThat(server.requests).filteredOn(ChangeRequest::bringsHouseholds).hasSize(2);
    server.requests.clear();

    json(revert("k", TO_FIRST), 200);
    assertThat(server.requests).hasSize(3).noneMatch(ChangeRequest::bringsHouseholds);
  }

  @Test
  void changesDuringARevertAreUndoneButAnErasureHolds() throws IOException {
    add("a/1,x\na/1,y\na/1,leaves\n");
    beforePage(
        _ -> {
          change("/v1/batches", "segment,household,op\na/1,x,remove\na/1,z,add\n");
          change("/v1/erasures", "{'households': ['leaves']}");
        });

    assertThat(revert("k", TO_FIRST).body()).endsWith("\"added\":1,\"removed\":1}");
    assertThat(contents(stores)).containsOnlyKeys(Pair.of("a/1", "x"), Pair.of("a/1", "y"));
  }

  @Test
  void anErasedHouseholdsPairsNeverCrossTheLogAgain() {
    add("a/1,stays\na/1,leaves\n");
    change("/v1/erasures", "{'households': ['leaves']}");
    server.blocks.clear();

    json(revert("k", TO_FIRST), 200);

    assertThat(server.saved()).containsExactly(Pair.of("a/1", "stays"));
  }

  @Test
  void aRevertBehindAnOldFenceIsOvertakenAndItsRepeatReadsNothingAgain() throws IOException {
    add("a/1,x\n");
    beforePage(_ -> {});
    long began = mark();
    add("a/1,y\n");

    problem(fenced(began, began, 0), 412);
    assertThat(contents(stores)).hasSize(2);

    json(fenced(mark(), began, 1), 200);
    assertThat(contents(stores)).hasSize(1);
    assertThat(pagesRead).hasValue(1);
  }

  private long mark() {
    return json(server.get("/v1/fence"), 200).get("mark").asLong();
  }

  private HttpResponse<String> fenced(long seen, long began, int overtaken) {
    String fence = "seen=%d, began=%d, overtaken=%d".formatted(seen, began, overtaken);
    return server.send(keyed("k", "/v1/reverts", TO_FIRST).header("Reach-Fence", fence));
  }

  @Test
  void aSnapshotThatExpiresDuringItsRevertGets410ForGoodAndLeavesNoOpenLoad() {
    add("a/1,x\n");
    beforePage(
        _ -> {
          throw new Refusal(Reason.SNAPSHOT_EXPIRED, "it is no longer kept");
        });
    problem(revert("k", TO_FIRST), 410);
    assertThat(server.changes()).endsWith(new Change.Abandon(2));

    beforePage(_ -> {});
    problem(revert("k", TO_FIRST), 410);
  }

  @Test
  void aRaisedPinPeriodKeepsSnapshotsLongerButRevivesNone() {
    add("a/1,x\n");
    long second = change("/v1/pin-period", "{'pin_seconds': 60}").get("snapshot").asLong();
    pass(1);
    pass(59);
    assertThat(server.get("/v1/pin-period").body())
        .isEqualTo("{\"pin_seconds\":60,\"oldest_snapshot\":0}");
    pass(1);
    assertThat(problem(revert("k", TO_FIRST), 410)).contains("the oldest is " + second);

    change("/v1/pin-period", "{'pin_seconds': 604800}");
    server.machine.restore(server.machine.save());
    pass(3_600);
    pass(604_799);
    problem(revert("other", TO_FIRST), 410);
    change("/v1/reverts", "{'snapshot': " + second + ", 'prefixes': ['a/']}");
    pass(1);
    assertThat(server.machine.progress().horizon()).isGreaterThan(second);
  }

  @Test
  void aRevertBringsBackNoSecondFormOfADigest() throws IOException {
    upgrade();
    String hex = "ab".repeat(32);
    String base64 = Base64.getEncoder().encodeToString(HexFormat.of().parseHex(hex));
    add("a/1," + hex + "\n");
    change("/v1/deletions", "{'prefixes': ['a/']}");
    add("b/1," + base64 + "\n");
    var _ = revert("k", TO_FIRST);
    assertThat(contents(stores).keySet().stream().map(Pair::household).distinct()).hasSize(1);
  }

  private void pass(int seconds) {
    long now = server.machine.progress().timeMillis();
    server.machine.apply(
        Versioned.write(new Envelope(0, new Command.Tick(now, now + 1_000L * seconds, 3_600))));
  }

  @Test
  void aMistakenRevertOrPinPeriodIsRefusedAndMakesNoSnapshot() {
    add("a/1,x\na/2,x\n");
    problem(revert("k", "{'prefixes': ['a/']}"), 400);
    problem(revert("k", "{'snapshot': 1}"), 400);
    problem(revert("k", "{'snapshot': -1, 'prefixes': ['a/']}"), 400);
    problem(revert("k", "{'snapshot': 1, 'prefixes': ['']}"), 400);
    problem(revert("k", "{'snapshot': 2, 'prefixes': ['a/']}"), 422);
    assertThat(
            json(revert("k", "{'snapshot': 1, 'prefixes': ['A/']}"), 409).get("unknown_segments"))
        .hasToString("[\"A/\"]");
    server.segmentSize = 3 * ChangeLimits.PAIRS_PER_GROUP;
    problem(revert("k", TO_FIRST), 413);
    for (String period : List.of("{}", "{'pin_seconds': 59}", "{'pin_seconds': 604801}")) {
      problem(server.send(keyed("k", "/v1/pin-period", period)), 400);
    }
    assertThat(snapshot()).isOne();

    // One segment always fits.
    change("/v1/reverts", "{'snapshot': 1, 'segments': ['a/1']}");
  }
}
