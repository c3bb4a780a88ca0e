package reach.load;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IORunnable;

/// Passes connections on to a server on the loopback address, and breaks each once the server has
/// sent some number of bytes on it.
final class BreakingProxy implements AutoCloseable {
  final AtomicInteger breaks = new AtomicInteger();
  private final long bytesEach;

  private final URI server;
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

  BreakingProxy(URI server, long bytesEach) throws IOException {
    this.server = server;
    this.bytesEach = bytesEach;
    inBackground(
        () -> {
          while (true) {
            Socket client = listener.accept();
            inBackground(() -> pass(client));
          }
        });
  }

  String endpoint() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  private void pass(Socket client) throws IOException {
    try (client;
        var upstream = new Socket(server.getHost(), server.getPort())) {
      inBackground(
          () -> {
            try (upstream) {
              client.getInputStream().transferTo(upstream.getOutputStream());
            }
          });
      IOUtils.copyLarge(upstream.getInputStream(), client.getOutputStream(), 0, bytesEach);
      // Every other one is reset, and the rest are closed as if all had been sent.
      client.setSoLinger(breaks.incrementAndGet() % 2 == 0, 0);
    }
  }

  private static void inBackground(IORunnable work) {
    Thread.startVirtualThread(
        () -> {
          try {
            work.run();
          } catch (IOException _) {
            // One side has closed.
          }
        });
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
