package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static reach.gateway.TestGateway.TOKEN;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import reach.admission.AdmissionQueue;
import reach.admission.HeapShares;
import reach.gateway.http.Queues;
import reach.gateway.http.RequestClock;
import reach.runtime.SystemScheduler;

/// A query has one deadline, which covers every wait, and which ends early if its client goes.
class TimeoutTest extends WithGateway {
  private static final int HOUR_MS = 3_600_000;

  private final CompletableFuture<Void> released = new CompletableFuture<>();

  @Override
  TestGateway open() throws IOException {
    Queues usual = Queues.forHeap(TestGateway.HEAP_BYTES);
    var narrow = new AdmissionQueue("queries", 1, 8, 1 << 20, HeapShares.REQUESTS);
    var queues =
        new Queues(
            narrow,
            usual.longQueries(),
            usual.searches(),
            usual.batches(),
            usual.heldBatches(),
            usual.control());
    return new TestGateway(dir, queues, false);
  }

  @AfterEach
  void release() {
    released.complete(null);
  }

  @Test
  void aFullQueueGives503AtTheTimeoutAndNot429Later() throws IOException {
    try (var _ = occupant();
        Socket socket = plan(TOKEN, 50)) {
      assertThat(answer(socket)).startsWith("HTTP/1.1 503").contains("room in the gateway");
    }
    assertThat(server.asked).hasSize(1);
  }

  @Test
  void theDeadlineRunsFromTheRequestsArrival() throws IOException {
    try (var _ = occupant();
        Socket socket = plan(TOKEN, 60_000)) {
      await().until(() -> server.queues.queries().waiting() == 1);
      long latest = System.nanoTime() + Duration.ofSeconds(60).toNanos();
      release();
      assertThat(answer(socket)).startsWith("HTTP/1.1 200");
      assertThat(server.deadlines.getLast().atNanos()).isLessThan(latest);
    }
  }

  @Test
  void aSolverThatIgnoresItsDeadlineDoesNotDelayTheRefusal() throws IOException {
    server.beforeAnswer = released::join;
    try (Socket socket = plan(TOKEN, 200)) {
      assertThat(answer(socket)).startsWith("HTTP/1.1 503").contains("timed out");
    }
  }

  @Test
  void aClientThatHangsUpEndsItsQuery() throws IOException {
    try (var _ = occupant()) {
      assertThat(server.deadlines.getFirst().passed()).isFalse();
    }
    await().until(() -> server.deadlines.getFirst().passed());
    await().until(() -> server.queues.queries().admitted() == 0);
  }

  @Test
  void aSearchHasTheRequestsClockLikeAnyQuery() throws IOException {
    try (var _ =
        server.raw(
            "GET /v1/segments HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(TestGateway.TOKEN))) {
      await().until(() -> !server.deadlines.isEmpty());
      assertThat(server.deadlines.getFirst().clock()).isInstanceOf(RequestClock.class);
    }
    await().until(() -> server.deadlines.getFirst().passed());
  }

  @Test
  void aClientThatSendsItsNextRequestEarlyStillGetsItsAnswer() throws IOException {
    server.beforeAnswer = released::join;
    try (Socket socket = plan(TOKEN, HOUR_MS, "keep-alive")) {
      await().until(() -> server.asked.size() == 1);
      socket.getOutputStream().write('G');
      await().pollDelay(Duration.ofSeconds(1)).until(() -> true);
      release();
      assertThat(answer(socket)).startsWith("HTTP/1.1 200").contains("Connection: close");
    }
  }

  @Test
  void anOverloadShortensTheTimeOfQueriesThatCameBeforeIt() throws IOException {
    try (var _ = occupant();
        Socket refused = plan(TOKEN, HOUR_MS)) {
      assertThat(answer(refused)).startsWith("HTTP/1.1 429");
      assertThat(server.deadlines.getFirst().remaining())
          .isBetween(Duration.ofMinutes(15), Duration.ofMinutes(20));
    }
  }

  @Test
  void aBatchInAnOverloadHasLessTime() {
    assertThat(server.queues.batches().overload()).hasMessageContaining("no room");
    TestGateway.json(server.upload("segment,household\na,1\n"), 200);
    assertThat(server.leftToAppend).isLessThan(Duration.ofSeconds(25));
  }

  @Test
  void anOverloadEndsAWaitThatHasAlreadyBegun() {
    var overloaded = new AtomicBoolean();
    long now = System.nanoTime();
    var clock =
        new RequestClock(overloaded::get, () -> false, now + Duration.ofHours(1).toNanos(), now);
    var waiting = Thread.currentThread();
    Thread.startVirtualThread(
        () -> {
          await().until(() -> waiting.getState() == Thread.State.TIMED_WAITING);
          overloaded.set(true);
        });
    assertThatThrownBy(() -> new SystemScheduler().get(released, clock.deadline(), "the log"))
        .hasMessage("timed out waiting for the log");
  }

  @Test
  void aTokenCheckEndsAtTheTimeout() throws IOException {
    server.beforeCommand = released::join;
    try (Socket socket = plan("a-token-that-needs-the-catalog", 200)) {
      // Half the token check's own limit.
      socket.setSoTimeout(5_000);
      assertThat(answer(socket)).startsWith("HTTP/1.1 503").contains("the catalog");
    }
  }

  /// A plan that takes the only place, until it is released.
  private Socket occupant() throws IOException {
    server.beforeAnswer = released::join;
    Socket socket = plan(TOKEN, HOUR_MS);
    await().until(() -> server.asked.size() == 1);
    return socket;
  }

  private Socket plan(String token, int timeoutMs) throws IOException {
    return plan(token, timeoutMs, "close");
  }

  private Socket plan(String token, int timeoutMs, String connection) throws IOException {
    String body = "{\"k\": 1, \"timeout_ms\": " + timeoutMs + "}";
    return server.raw(
        "POST /v1/plans HTTP/1.1\r\nHost: x\r\nConnection: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(connection, token, body.length(), body));
  }

  private static String answer(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
