package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.client.DiskRoom;

class LargeChangesTest extends WithGateway {
  @Test
  void largeChangesThatComeTogetherEachWaitUntilTheLastIsApplied() {
    json(server.upload("segment,household\na,1\nb,1\n"), 200);
    String load =
        json(server.post("/v1/loads", "{\"mode\":\"replace\"}"), 200).get("load").asString();
    json(server.post("/v1/batches?load=" + load, "segment,household\nc,1\n"), 200);
    server.segmentSize = 1_000_000;
    var reads = new AtomicInteger();
    var allMeasured = new CompletableFuture<Void>();
    var unapplied = new AtomicInteger();
    var backlogs = new CopyOnWriteArrayList<Integer>();
    server.onCommit = (_, _) -> backlogs.add(unapplied.incrementAndGet());
    server.beforeTotal =
        () -> {
          unapplied.set(0);
          if (reads.incrementAndGet() == 3) {
            allMeasured.complete(null);
          }
          allMeasured.join();
        };

    List.of(
            inBackground(() -> delete("a")),
            inBackground(() -> delete("b")),
            inBackground(() -> server.post("/v1/loads/" + load + "/commit?allow_shrink=true", "")))
        .forEach(answer -> json(answer.join(), 200));

    assertThat(backlogs).containsExactly(1, 1, 1);
  }

  @Test
  void aSmallDeletionPassesALargeOne() {
    json(server.upload("segment,household\na,1\nb,1\n"), 200);
    server.segmentSize = 1_000_000;
    var hasTurn = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    server.beforeAppend =
        () -> {
          if (hasTurn.complete(null)) {
            released.join();
          }
        };
    var large = inBackground(() -> delete("a"));
    hasTurn.join();
    server.segmentSize = 1_000;

    json(delete("b"), 200);

    released.complete(null);
    json(large.join(), 200);
  }

  @Test
  void changesThatTheDisksHaveNoRoomForAreRefusedUntilTheyHave() {
    json(server.upload("segment,household\na,1\nb,1\n"), 200);
    String load =
        json(server.post("/v1/loads", "{\"mode\":\"replace\"}"), 200).get("load").asString();
    json(server.post("/v1/batches?load=" + load, "segment,household\na,2\n"), 200);
    server.segmentSize = 1_000;
    List<Supplier<HttpResponse<String>>> changes =
        List.of(
            () -> server.post("/v1/loads/" + load + "/commit?allow_shrink=true", ""),
            () -> delete("a"));
    leave(1_000);
    changes.forEach(change -> assertThat(json(change.get(), 503).toString()).contains("disks"));
    leave(1_000_000);
    changes.forEach(change -> json(change.get(), 200));
  }

  @Test
  void aDenseSegmentNeedsLessRoomThanASparseOne() {
    json(server.upload("segment,household\na,1\n"), 200);
    server.segmentSize = 900;
    leave(1_500, 30_000_000);
    json(delete("a"), 503);
    leave(1_500, 300);
    json(delete("a"), 200);
  }

  @Test
  void aChangeThatIsNotYetReportedCountsAgainstTheRoom() {
    json(server.upload("segment,household\na,1\nb,1\n"), 200);
    server.segmentSize = 1_000;
    leave(4_000);
    json(delete("a"), 200);
    json(delete("b"), 429);
  }

  @Test
  void aBatchOfRemovalsNeedsRoomUnlessItIsSavedAlready() {
    leave(0);
    assertThat(problem(remove("k"), 503)).contains("disks");

    leave(1_000);
    String first = json(remove("k"), 200).toString();

    leave(0);
    assertThat(json(remove("k"), 200)).hasToString(first);
  }

  @Test
  void refusedBatchesLeaveTheirRoomToOthers() {
    leave(10);
    server.beforeAppend =
        () -> {
          throw new Refusal(Reason.UNAVAILABLE, "no pairs can be added");
        };
    for (int repeat = 0; repeat < 10; repeat++) {
      assertThat(problem(remove("k"), 503)).contains("no pairs can be added");
    }

    server.beforeAppend = () -> {};
    json(remove("other"), 200);
  }

  @Test
  void anErasureNeedsRoomForItsShareOfThePairs() {
    json(server.upload("segment,household\na,1\n"), 200);
    server.segmentSize = 3_000_000;
    leave(2_000_000, 2_000);

    assertThat(problem(erase(2_000), 503)).contains("disks");
    json(erase(1_000), 200);
  }

  @Test
  void aSmallErasureIsNeverHeldBack() {
    json(server.upload("segment,household\na,1\n"), 200);
    leave(0, 2_000);

    server.segmentSize = 3_000_000;
    json(erase(100), 200);
    server.segmentSize = 30_000;
    json(erase(1_000), 200);
  }

  @Test
  void aChangeThatRanOutOfTimeKeepsItsRoom() {
    leave(1_000);
    var room = new DiskRoom(server.backend.manifest());
    Supplier<Void> unanswered =
        () -> {
          throw new Refusal(Reason.UNAVAILABLE, "timed out");
        };

    assertThatThrownBy(() -> room.reserve(1, 300, Deadline.after(Duration.ZERO), unanswered))
        .hasMessage("timed out");

    assertThat(room.has(1, 300)).isFalse();
  }

  private HttpResponse<String> erase(int households) {
    List<String> ids = IntStream.range(0, households).mapToObj("\"h%d\""::formatted).toList();
    return server.post("/v1/erasures", "{\"households\":" + ids + "}");
  }

  private HttpResponse<String> remove(String key) {
    return server.send(
        server
            .request("/v1/batches")
            .header("Idempotency-Key", key)
            .POST(BodyPublishers.ofString("segment,household,op\na,1,remove\n")));
  }

  private HttpResponse<String> delete(String segment) {
    return server.post("/v1/deletions", "{\"segments\":[\"" + segment + "\"]}");
  }

  private static <T> CompletableFuture<T> inBackground(Supplier<T> call) {
    return CompletableFuture.supplyAsync(call, Thread::startVirtualThread);
  }
}
