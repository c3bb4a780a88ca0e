package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.gateway.http.JettySettings;

class StoppingTest {
  @Test
  void aStopDoesNotWaitForAnUnusedConnectionToClose(@TempDir Path dir) throws IOException {
    try (var node = new TestGateway(dir);
        Socket unused = node.raw("")) {
      // Connections are accepted in order, so after this the first one is too.
      assertThat(node.get("/healthz").statusCode()).isEqualTo(200);

      node.gateway.finishRequests(JettySettings.IDLE_TIMEOUT.multipliedBy(2));

      unused.getOutputStream().write("GET /healthz HTTP/1.0\r\n\r\n".getBytes(UTF_8));
      assertThat(unused.getInputStream()).asString(UTF_8).contains("200 OK");
    }
  }
}
