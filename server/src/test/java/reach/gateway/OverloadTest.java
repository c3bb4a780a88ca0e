package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.admission.HeapShares;
import reach.gateway.batch.Batch;

class OverloadTest extends WithGateway {

  private static final int PLANS_IN_BUDGET = TestGateway.HEAP_BYTES / 16 / (49 << 10);
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int LARGE_BYTES = 100_000_000;
  private static final String SMALL_BATCH = "segment,household\na,1\n";

  private final CompletableFuture<Void> released = new CompletableFuture<>();

  /// The gateway's own first request is counted for a moment after its answer.
  @BeforeEach
  void awaitIdle() {
    await().atMost(PATIENCE).until(() -> requestsInProgress() == 0);
  }

  @AfterEach
  void release() {
    released.complete(null);
  }

  @Test
  void hundredsOfPlannersWaitWithoutHoldingUpIngest() {
    server.beforeAnswer = released::join;
    List<CompletableFuture<HttpResponse<String>>> plans = inBackground(300, this::plan);
    await().atMost(PATIENCE).until(() -> server.asked.size() == 300);

    json(server.upload(SMALL_BATCH), 200);
    release();
    plans.forEach(plan -> json(plan.join(), 200));
  }

  @Test
  void aCrowdedGatewayThatFallsBehindRefusesThoughItsQueueHasRoom() throws IOException {
    server.beforeAnswer = released::join;
    List<CompletableFuture<HttpResponse<String>>> plans = inBackground(150, this::plan);
    await().atMost(PATIENCE).until(() -> server.asked.size() == 150);

    assertThat(statusesOfPlansDuringAStall(100)).hasSize(100).containsOnly("HTTP/1.1 429");
    assertThat(server.asked).hasSize(150);
    release();
    plans.forEach(plan -> json(plan.join(), 200));
    json(plan(), 200);
  }

  @Test
  void theWaitForAGatewayThatIsBehindCountsAgainstTheTimeout() throws IOException {
    var left = new CompletableFuture<Duration>();
    server.beforeAnswer = () -> left.complete(server.deadlines.getLast().remaining());
    assertThat(statusesOfPlansDuringAStall(1)).containsExactly("HTTP/1.1 200");
    assertThat(left.join()).isLessThan(Duration.ofSeconds(28));
  }

  /// As on a node so busy that requests which have arrived get no processor time for seconds.
  private List<String> statusesOfPlansDuringAStall(int count) throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      // Every request needs this lock before it is admitted.
      synchronized (HeapShares.REQUESTS) {
        long before = requestsInProgress();
        for (int i = 0; i < count; i++) {
          sockets.add(server.unfinished("/v1/plans", 8, "{\"k\": 1}"));
        }
        await().atMost(PATIENCE).until(() -> requestsInProgress() == before + count);
        await().pollDelay(Duration.ofMillis(2_100)).until(() -> true);
      }
      List<String> statuses = new ArrayList<>();
      for (Socket socket : sockets) {
        statuses.add(statusOf(socket));
      }
      return statuses;
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void inACrowdAFirstRequestsTimeRunsFromItsConnection() throws IOException {
    server.beforeAnswer = released::join;
    var _ = inBackground(150, this::plan);
    await().atMost(PATIENCE).until(() -> server.asked.size() == 150);
    String head = "POST /v1/plans HTTP/1.1\r\nHost: x\r\nContent-Length: 8\r\n";
    try (Socket socket = server.raw(head)) {
      await().pollDelay(Duration.ofSeconds(2)).until(() -> true);
      long sent = System.nanoTime();
      String rest = "Authorization: Bearer " + TestGateway.TOKEN + "\r\n\r\n{\"k\": 1}";
      socket.getOutputStream().write(rest.getBytes(UTF_8));
      await().atMost(PATIENCE).until(() -> server.asked.size() == 151);
      assertThat(server.deadlines.getLast().atNanos() - sent)
          .isLessThan(Duration.ofSeconds(30).toNanos());
    }
  }

  @Test
  void aFloodOfPlansIsRefusedWithoutHoldingUpSearches() {
    server.beforeAnswer = released::join;
    List<CompletableFuture<HttpResponse<String>>> plans =
        inBackground(1_400, () -> server.post("/v1/plans", "{\"k\": 1, \"timeout_ms\": 600000}"));
    await()
        .atMost(PATIENCE)
        .until(() -> plans.stream().filter(Future::isDone).count() >= 1_400 - server.asked.size());
    plans.stream().filter(Future::isDone).forEach(plan -> problem(plan.join(), 429));

    server.beforeAnswer = () -> {};
    json(server.get("/v1/segments"), 200);
    release();
    assertThat(plans)
        .filteredOn(plan -> plan.join().statusCode() == 200)
        .hasSizeBetween(PLANS_IN_BUDGET, 1_024);
    json(plan(), 200);
  }

  @Test
  void aStalledLogGives429WithinTheBudgetAndThenRecovers() {
    server.beforeAppend = released::join;
    var csv = new StringBuilder("segment,household\n");
    for (int row = 0; row < 200_000; row++) {
      csv.append("a,").append(row).append('\n');
    }
    String batch = csv.toString();
    List<CompletableFuture<HttpResponse<String>>> uploads =
        inBackground(12, () -> server.upload(batch));

    await().atMost(PATIENCE).until(() -> uploads.stream().anyMatch(CompletableFuture::isDone));
    assertThat(server.queues.batches().heldBytes())
        .isLessThanOrEqualTo(
            TestGateway.HEAP_BYTES / 16 * 3 + Batch.FIXED_BYTES + 200_000 * Batch.BYTES_PER_ROW);
    json(plan(), 200);
    release();
    List<HttpResponse<String>> refused =
        uploads.stream().map(CompletableFuture::join).filter(a -> a.statusCode() != 200).toList();
    assertThat(refused).isNotEmpty().allSatisfy(answer -> problem(answer, 429));
    assertThat(server.blocks).hasSize(uploads.size() - refused.size());

    json(server.upload(batch), 200);
    await().until(() -> server.queues.batches().heldBytes() == 0);
  }

  @Test
  void clientsThatStopSendingLoseTheirPlaces() throws IOException {
    List<Socket> stalled = new ArrayList<>();
    try {
      stalled.add(server.unfinished("/v1/batches", 100_000_000, SMALL_BATCH));
      stalled.add(server.unfinished("/v1/plans", 60_000_000, "{"));
      await()
          .until(
              () ->
                  server.queues.batches().admitted() + server.queues.longQueries().admitted() == 2);

      json(server.upload("segment,household\nb,2\n"), 200);
      json(longPlan(1000), 200);
      assertThat(server.saved()).containsExactly(TestGateway.Pair.of("b", "2"));
    } finally {
      for (Socket socket : stalled) {
        socket.close();
      }
    }
  }

  @Test
  void aSlowUploadThatLosesItsPlaceIsToldSo() throws IOException {
    try (Socket slow = server.unfinished("/v1/batches", LARGE_BYTES, SMALL_BATCH)) {
      await().until(() -> server.queues.batches().admitted() == 1);
      json(server.upload("segment,household\nb,2\n"), 200);

      assertThat(finish(slow, LARGE_BYTES)).isEqualTo("HTTP/1.1 429");
      assertThat(server.saved()).containsExactly(TestGateway.Pair.of("b", "2"));
    }
  }

  @Test
  void refusalsComeAtOnceAndOutlastAPauseInTheUploads() throws IOException {
    server.obstacle = Optional.of("closed");
    List<Socket> paused = new ArrayList<>();
    try {
      for (int i = 0; i < 300; i++) {
        paused.add(server.unfinished("/v1/batches", LARGE_BYTES / 100, SMALL_BATCH));
      }
      for (Socket socket : paused) {
        await().pollDelay(Duration.ZERO).until(() -> socket.getInputStream().available() > 0);
      }
      for (Socket socket : paused) {
        assertThat(finish(socket, LARGE_BYTES / 100)).isEqualTo("HTTP/1.1 503");
      }
    } finally {
      for (Socket socket : paused) {
        socket.close();
      }
    }
  }

  /// Like most clients, sends all of the body before it looks for an answer.
  private static String finish(Socket upload, int announced) throws IOException {
    byte[] row = "a,1\n".repeat(1000).getBytes(UTF_8);
    for (int left = announced - SMALL_BATCH.length(); left > 0; left -= row.length) {
      upload.getOutputStream().write(row, 0, Math.min(left, row.length));
    }
    return statusOf(upload);
  }

  private static String statusOf(Socket request) throws IOException {
    return new String(request.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
  }

  @Test
  void shortPlansPassLongOnesThatFillTheirQueue() {
    var solving = new CompletableFuture<Void>();
    server.beforeAnswer =
        () -> {
          solving.complete(null);
          released.join();
        };
    var longest = inBackground(1, () -> longPlan(100_000));
    await().atMost(PATIENCE).until(solving::isDone);
    server.beforeAnswer = () -> {};

    problem(longPlan(1000), 429);
    json(plan(), 200);
    release();
    json(longest.getFirst().join(), 200);
  }

  private HttpResponse<String> longPlan(int ids) {
    String list = String.join(",", Collections.nCopies(ids, '"' + "x".repeat(200) + '"'));
    return server.post("/v1/plans", "{\"k\": 1, \"exclude\": {\"segments\": [" + list + "]}}");
  }

  private long requestsInProgress() {
    var jetty = server.gateway.server().jettyServer().server();
    return jetty.getDescendant(GracefulHandler.class).getCurrentRequestCount();
  }

  private HttpResponse<String> plan() {
    return server.post("/v1/plans", "{\"k\": 1}");
  }

  private static <T> List<CompletableFuture<T>> inBackground(int count, Supplier<T> call) {
    var threads = Executors.newVirtualThreadPerTaskExecutor();
    return Stream.generate(() -> CompletableFuture.supplyAsync(call, threads))
        .limit(count)
        .toList();
  }
}
