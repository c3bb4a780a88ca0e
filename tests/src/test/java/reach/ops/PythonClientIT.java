package reach.ops;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The Python example, against a server that only plays replies back.
class PythonClientIT {
  private static final String CUTS =
      """
      import socket, sys, threading, time
      sys.path.insert(0, sys.argv[1])
      from reach_client import Reach
      time.sleep = lambda seconds: None

      def reply(status, body):
          head = f"HTTP/1.1 {status} X\\r\\nRetry-After: 1\\r\\nContent-Length: {len(body)}\\r\\n\\r\\n"
          return (head + body).encode()

      good = reply(200, '{"snapshot": 7}')
      replies = good, reply(412, '{"detail": "late"}'), reply(503, '{"detail": "away"}')
      cuts = [whole[:length] for whole in replies for length in range(len(whole))]
      server = socket.create_server(("127.0.0.1", 0))

      def serve():
          for text in [text for cut in cuts for text in (cut, good)]:
              with server.accept()[0] as client, client.makefile("rb") as request:
                  while request.readline().strip():
                      pass
                  client.sendall(text)

      threading.Thread(target=serve, daemon=True).start()
      reach = Reach([f"http://127.0.0.1:{server.getsockname()[1]}"], "token")
      for cut in cuts:
          assert reach.snapshot() == 7, cut
      """;

  @Test
  void aReplyThatIsCutAtAnyByteIsAskedForAgain(@TempDir Path temp) throws Exception {
    assumeTrue(Outcome.ofProcess(temp, "sh", "-c", "command -v python3").exit() == 0);
    String examples = Outcome.LAUNCHER.resolveSibling("docs/examples").toString();
    Outcome.ofProcess(temp, "python3", "-B", "-c", CUTS, examples).succeeded();
  }
}
