package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import org.eclipse.jetty.server.AbstractConnector;
import org.eclipse.jetty.server.Connector;
import org.junit.jupiter.api.Test;
import reach.gateway.http.JettySettings;

class StalledUploadTest extends WithGateway {
  @Test
  void anUploadThatStallsMayBeSentAgain() throws IOException {
    for (Connector connector : server.gateway.server().jettyServer().server().getConnectors()) {
      // The least that does not pass for a crowded gateway's.
      ((AbstractConnector) connector)
          .setIdleTimeout(JettySettings.CROWDED_IDLE_TIMEOUT.toMillis() + 1000);
    }
    try (Socket socket = server.unfinished("/v1/batches", 1000, "segment,household\na,1\n")) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 503")
          .contains("the upload stalled");
    }
    server.assertNothingSaved();
  }
}
