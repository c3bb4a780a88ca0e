package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jetty.server.Connector;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import reach.api.PlanRequest;

/// In a crowd, a connection's first request is timed from when the connection was accepted.
class CrowdsTest {
  @Test
  void aPoolOfUnusedConnectionsKeepsMostOfItsTime() throws IOException {
    var nanos = new AtomicLong();
    var crowds = new Crowds(nanos::get);
    List<SocketChannel> pool = new ArrayList<>();
    while (pool.size() < Crowds.SIZE) {
      try (SocketChannel channel = SocketChannel.open()) {
        pool.add(channel);
        crowds.onAccepting(channel);
      }
    }
    nanos.set(Duration.ofSeconds(50).toNanos());
    assertThat(crowds.hear(pool.getFirst())).isEqualTo(Duration.ofSeconds(10));
  }

  @Nested
  class OverHttp extends Cases {
    @Override
    Socket secure(Socket socket) {
      return socket;
    }
  }

  @Nested
  class OverHttps extends Cases {
    @Override
    TestGateway open() throws IOException {
      return TestGateway.overHttps(dir);
    }

    @Override
    Socket secure(Socket socket) throws IOException, GeneralSecurityException {
      return HttpsTest.trusting(dir)
          .getSocketFactory()
          .createSocket(socket, "127.0.0.1", socket.getPort(), true);
    }
  }

  abstract static class Cases extends WithGateway {
    private static final int DELAY_MS = 50;

    private final List<Socket> sockets = new ArrayList<>();

    abstract Socket secure(Socket socket) throws IOException, GeneralSecurityException;

    @AfterEach
    void hangUp() throws IOException {
      for (Socket socket : sockets) {
        socket.close();
      }
    }

    @Test
    void connectingAheadOfNeedCostsNothing() throws Exception {
      assertThat(post(oneOf(1), "/v1/plans", plan(60_000), "close")).startsWith("HTTP/1.1 200");
      assertThat(timeoutsMs()).containsExactly(60_000);
    }

    @Test
    void onlyTheFirstRequestPaysForTheWaitToBeHeard() throws Exception {
      Socket socket = oneOf(Crowds.SIZE);
      send(socket, "/v1/plans", plan(60_000), "keep-alive");
      post(socket, "/v1/plans", plan(60_000), "close");
      assertThat(timeoutsMs().getFirst()).isLessThanOrEqualTo(60_000 - DELAY_MS);
      assertThat(timeoutsMs()).hasSize(2).endsWith(60_000);
    }

    @Test
    void aPlanThatIsHeardTooLateIsRefusedUnsolved() throws Exception {
      assertThat(post(oneOf(Crowds.SIZE), "/v1/plans", plan(DELAY_MS), "close"))
          .startsWith("HTTP/1.1 503");
      assertThat(server.asked).isEmpty();
    }

    @Test
    void aBatchHasTwentySecondsLessItsWait() throws Exception {
      assertThat(post(oneOf(Crowds.SIZE), "/v1/batches", "segment,household\na,1\n", "close"))
          .startsWith("HTTP/1.1 200");
      assertThat(server.leftToAppend).isLessThan(Duration.ofSeconds(20).minusMillis(DELAY_MS));
    }

    @Test
    void connectionsThatCloseUnheardAreForgotten() throws Exception {
      oneOf(3);
      hangUp();
      await().until(() -> server.unheard() == 0);
    }

    /// One of this many connections, all accepted a while ago.
    private Socket oneOf(int count) throws IOException, GeneralSecurityException {
      for (int i = 0; i < count; i++) {
        sockets.add(server.raw(""));
      }
      Connector listener = server.gateway.server().jettyServer().server().getConnectors()[0];
      await().until(() -> listener.getConnectedEndPoints().size() == count);
      assertThat(server.unheard()).isEqualTo(count);
      await().pollDelay(Duration.ofMillis(DELAY_MS)).until(() -> true);
      return secure(sockets.getLast());
    }

    private List<Integer> timeoutsMs() {
      return server.asked.stream().map(asked -> ((PlanRequest) asked).when().timeoutMs()).toList();
    }

    private static String plan(int timeoutMs) {
      return "{\"k\": 1, \"timeout_ms\": " + timeoutMs + "}";
    }

    private static String post(Socket socket, String path, String body, String connection)
        throws IOException {
      send(socket, path, body, connection);
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    private static void send(Socket socket, String path, String body, String connection)
        throws IOException {
      String request =
          "POST %s HTTP/1.1\r\nHost: x\r\nConnection: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(path, connection, TestGateway.TOKEN, body.length(), body);
      socket.getOutputStream().write(request.getBytes(UTF_8));
    }
  }
}
