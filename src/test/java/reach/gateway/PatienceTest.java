package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import reach.api.PlanRequest;

/// `timeout_ms` covers the waits before a query is admitted.
class PatienceTest extends WithGateway {
  @Override
  TestGateway open() throws IOException {
    Lanes usual = Lanes.forHeap(TestGateway.HEAP_BYTES);
    Lane narrow = new Lane("queries", 1, 8, 1 << 20, QueryRoutes::expectedBytes);
    var lanes = new Lanes(narrow, usual.longQueries(), usual.batches(), usual.control());
    return new TestGateway(dir, lanes, false);
  }

  @Test
  void aFullLaneGives503AtTheTimeoutAndNot429Later() throws IOException {
    try (var _ = server.lanes.queries().enter(0, () -> {}, () -> {});
        Socket socket = plan(TestGateway.TOKEN, 50)) {
      assertThat(answer(socket)).startsWith("HTTP/1.1 503").contains("room in the gateway");
    }
    assertThat(server.asked).isEmpty();
  }

  @Test
  void theSolverGetsOnlyTheTimeThatIsLeft() throws IOException {
    Lane.Ticket occupant = server.lanes.queries().enter(0, () -> {}, () -> {});
    try (Socket socket = plan(TestGateway.TOKEN, 60_000)) {
      await().until(() -> server.lanes.queries().waiting() == 1);
      await().pollDelay(Duration.ofMillis(20)).until(() -> true);
      occupant.close();
      assertThat(answer(socket)).startsWith("HTTP/1.1 200");
    }
    assertThat(((PlanRequest) server.asked.getFirst()).when().timeoutMs()).isLessThan(59_990);
  }

  @Test
  void theSolverIsToldWhenTheLaneOverflows() throws IOException {
    try (var _ = server.lanes.queries().enter(0, () -> {}, () -> {});
        Socket socket = plan(TestGateway.TOKEN, 50)) {
      assertThat(answer(socket)).startsWith("HTTP/1.1 503");
    }
    assertThat(server.toldOfFlood).isTrue();
  }

  @Test
  void theSolverIsToldWhenMoreHaveConnectedThanTheLaneHolds() throws IOException {
    try (var _ = server.raw("")) {
      await().until(() -> server.unheard() == 1);
      TestGateway.json(server.post("/v1/plans", "{\"k\": 1}"), 200);
    }
    assertThat(server.toldOfFlood).isTrue();
  }

  @Test
  void aTokenCheckEndsAtTheTimeout() throws IOException {
    var released = new CompletableFuture<Void>();
    server.beforeCommand = released::join;
    try (Socket socket = plan("a-token-that-needs-the-catalog", 200)) {
      // Half the token check's own limit.
      socket.setSoTimeout(5_000);
      assertThat(answer(socket)).startsWith("HTTP/1.1 503").contains("the catalog");
    } finally {
      released.complete(null);
    }
  }

  private Socket plan(String token, int timeoutMs) throws IOException {
    String body = "{\"k\": 1, \"timeout_ms\": " + timeoutMs + "}";
    return server.raw(
        "POST /v1/plans HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(token, body.length(), body));
  }

  private static String answer(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
