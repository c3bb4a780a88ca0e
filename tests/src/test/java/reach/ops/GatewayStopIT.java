package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.client.ReachClient;
import reach.faults.TestPorts;
import reach.ops.deploy.NodeProcesses;

/// One of two gateways is restarted, as in the roll that replaces the founding token.
class GatewayStopIT extends WithCluster {
  @Test
  void aBegunRequestIsAnsweredAndTheStatusFailsUntilTheGatewayServesAgain() throws Exception {
    up("--nodes", 2, "--port", TestPorts.reserve()).succeeded();
    ingest("early");
    for (Path secrets : List.of(dir(), node(0).resolve("secrets"), node(1).resolve("secrets"))) {
      Files.writeString(secrets.resolve("token"), "the-next-founding-token\n");
    }
    assertThat(get(0, "/v1/status").statusCode()).isEqualTo(200);
    assertThat(get(0, "/v1/status", "another-token").statusCode()).isEqualTo(401);
    assertThat(get(0, "/v1/tokens").statusCode()).isEqualTo(401);
    List<URI> urls = folder().blueprint().urls();
    ProcessHandle process = NodeProcesses.running().get(node(1));
    try (var other = new ReachClient(urls.subList(0, 1), folder().token());
        var link = new Socket(urls.get(1).getHost(), urls.get(1).getPort())) {
      link.getOutputStream().write("GET /readyz HTTP/1.0\r\n".getBytes(UTF_8));
      // Connections are accepted in order, so after this the first one is too.
      assertThat(get(1, "/readyz").statusCode()).isEqualTo(200);
      process.destroy();
      await()
          .atMost(WAIT)
          .untilAsserted(() -> assertThatIOException().isThrownBy(() -> get(1, "/healthz")));

      assertThat(StatusCommand.fetch(other).nodes().get(1).ready()).isFalse();
      link.getOutputStream().write("\r\n".getBytes(UTF_8));
      assertThat(link.getInputStream()).asString(UTF_8).contains("503", "this node is stopping");

      NodeProcesses.stop(List.of(process));
      start(1);
      await().atMost(WAIT).until(() -> StatusCommand.fetch(other).healthy());
      assertThat(get(1, "/readyz").statusCode()).isEqualTo(200);
    }
  }
}
