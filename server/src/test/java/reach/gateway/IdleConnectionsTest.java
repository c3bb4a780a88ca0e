package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleConnectionsTest extends WithGateway {
  private static final int CONNECTIONS = 400;

  /// At this rate, the most connections that a gateway takes would hold 400 MB.
  private static final long MOST_BYTES_EACH = 40_000;

  @Test
  void aConnectionThatWasUsedTwiceHoldsLittleHeap() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      sockets.add(usedTwice());
      long before = liveBytes();
      for (int i = 0; i < CONNECTIONS; i++) {
        sockets.add(usedTwice());
      }
      assertThat((liveBytes() - before) / CONNECTIONS).isLessThan(MOST_BYTES_EACH);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private Socket usedTwice() throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.gateway.server().port());
    var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    for (int request = 0; request < 2; request++) {
      socket.getOutputStream().write("HEAD /healthz HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(UTF_8));
      assertThat(in.lines().takeWhile(line -> !line.isEmpty()).toList().getFirst())
          .startsWith("HTTP/1.1 ");
    }
    return socket;
  }

  private static long liveBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
