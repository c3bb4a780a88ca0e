package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Json;
import reach.manifest.ClusterStatus;

/// `drain` and `forget`, for a node that the cluster does not have.
class RetireTest {
  private static final String FOUNDER = "127.0.0.1 catalog,log,shard,gateway\n";
  private static final String ADDED = "127.0.0.9";
  private static final String NO_SUCH_NODE =
      "{\"type\": \"not_found\", \"status\": 404, \"detail\": \"there is no such node\"}";

  @TempDir Path temp;
  private HttpServer gateway;

  @BeforeEach
  void addANode() throws IOException {
    configure(FOUNDER).succeeded();
    configure(FOUNDER + ADDED + " catalog\n").succeeded();
    gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    answer("/", 200, "{\"mark\": 1}");
    gateway.start();
  }

  @AfterEach
  void stop() {
    gateway.stop(0);
  }

  @Test
  void anAddedNodeThatNeverJoinedIsKeptOut() throws IOException {
    gateway.createContext(
        "/v1/nodes",
        exchange ->
            ("unjoined=true".equals(exchange.getRequestURI().getQuery())
                    ? HttpHandlers.of(200, new Headers(), "{\"snapshot\": 1}")
                    : HttpHandlers.of(404, new Headers(), NO_SUCH_NODE))
                .handle(exchange));
    haveMembers("127.0.0.1");

    assertThat(run("forget", ADDED).succeeded()).contains("is forgotten");
    assertThat(run("forget", "other").err()).contains("no such node");

    configure(FOUNDER).succeeded();
    assertThat(temp.resolve("prod/cluster.json")).content().doesNotContain(ADDED);
    assertThat(configure(FOUNDER + ADDED + " catalog\n").err()).contains(ADDED + " is forgotten");
    assertThat(temp.resolve("prod/cluster.json")).content().doesNotContain(ADDED);

    configure(FOUNDER + ADDED + ":7500 gateway\n").succeeded();
    assertThat(temp.resolve("prod/cluster.json")).content().contains(ADDED);
  }

  @Test
  void aProxysNotFoundTakesNoMemberOffTheList() {
    answer("/v1/nodes", 404, NO_SUCH_NODE);
    haveMembers("127.0.0.1", ADDED);

    assertThat(run("forget", ADDED).exit()).isEqualTo(1);
    assertThat(temp.resolve("prod/cluster.json")).content().contains(ADDED);
  }

  @Test
  void aDrainEndsWellIfItsNodeIsForgottenMeanwhile() {
    haveMembers("127.0.0.1");

    assertThat(run("drain", ADDED).succeeded()).contains("is drained");
  }

  private void haveMembers(String... names) {
    var nodes =
        Stream.of(names)
            .map(
                name ->
                    new ClusterStatus.Node(
                        name, List.of(), name, true, 1, true, 0, false, false, 0, 0, null, null,
                        null))
            .toList();
    var status =
        new ClusterStatus(
            true, "127.0.0.1", 0, 0, 0, 0, 0, 0, List.of(), nodes, null, List.of(), null);
    answer("/v1/status", 200, Json.MAPPER.writeValueAsString(status));
  }

  private void answer(String path, int status, String body) {
    gateway.createContext(path, HttpHandlers.of(status, new Headers(), body));
  }

  private Outcome configure(String hosts) throws IOException {
    Path list = Files.writeString(temp.resolve("hosts.txt"), hosts);
    return Outcome.of("configure", "--hosts", list, "--dir", temp.resolve("prod"));
  }

  private Outcome run(String command, String node) {
    String url = "http://127.0.0.1:" + gateway.getAddress().getPort();
    return Outcome.of(command, node, "--dir", temp.resolve("prod"), "--url", url);
  }
}
