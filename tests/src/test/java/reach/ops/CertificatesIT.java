package reach.ops;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Deadline;
import reach.cluster.Address;
import reach.cluster.Authority;
import reach.cluster.NodeConfig;
import reach.faults.TestPorts;
import reach.node.NodeFile;
import reach.rpc.NettyTransport;
import reach.rpc.Refusals;
import reach.rpc.Transport;

/// A node that `configure` made, run from a copy of its folder as on a machine of its own.
class CertificatesIT {

  @TempDir static Path temp;
  private static Process process;
  private static NodeConfig node;

  /// Trusts the node, so it is the node that has to refuse.
  private static Path stranger;

  @BeforeAll
  static void start() throws IOException {
    Path hosts = Files.writeString(temp.resolve("hosts"), "127.0.0.1 catalog,log,shard,gateway");
    Path dir = temp.resolve("cluster");
    Outcome.of("configure", "--hosts", hosts, "--dir", dir, "--port", TestPorts.reserve())
        .succeeded();
    Path folder = Files.move(dir.resolve("nodes/127.0.0.1"), temp.resolve("machine"));
    node = NodeFile.load(folder);
    process =
        new ProcessBuilder(Outcome.LAUNCHER.toString(), "node", folder.toString())
            .redirectErrorStream(true)
            .redirectOutput(temp.resolve("log").toFile())
            .start();
    Outcome.of("init", "--dir", dir).succeeded();
    stranger = temp.resolve("stranger");
    Authority.create(node.clusterId()).issue("n0", "127.0.0.1", stranger);
    Files.copy(dir.resolve("ca.pem"), stranger.resolve("ca.pem"), REPLACE_EXISTING);
    await()
        .atMost(Duration.ofMinutes(3))
        .until(() -> Outcome.of("status", "--dir", dir).exit() == 0);
  }

  @AfterAll
  static void stop() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  @Test
  void onlyTheClustersCertificateIsAnswered() throws IOException {
    assertThat(ping(node.secrets())).isEmpty();
    assertThatThrownBy(() -> ping(stranger)).hasMessageContaining("cannot reach");
  }

  @Test
  void neitherPortSendsOneByteWithoutTheClustersCertificate() throws IOException {
    for (Address port : List.of(node.self().rpc(), node.self().raft())) {
      assertThat(speaks(port, showing(node.secrets()))).as("%s to a member", port).isTrue();
      assertThat(speaks(port, showing(stranger))).as("%s to a stranger", port).isFalse();
      assertThat(speaks(port, SslContextBuilder.forClient())).as("%s to nobody", port).isFalse();
    }
  }

  private static byte[] ping(Path secrets) throws IOException {
    try (NettyTransport transport = new NettyTransport(node.clusterId(), secrets)) {
      Deadline deadline = Deadline.after(Duration.ofSeconds(30));
      return Refusals.await(
          transport.call(node.self().rpc(), Transport.PING, new byte[0], deadline));
    }
  }

  private static SslContextBuilder showing(Path secrets) {
    return SslContextBuilder.forClient()
        .keyManager(secrets.resolve("node.pem").toFile(), secrets.resolve("node.key").toFile());
  }

  /// Both ports greet first: with a HELLO, and with HTTP/2's settings.
  private static boolean speaks(Address port, SslContextBuilder identity) throws IOException {
    var tls =
        (JdkSslContext)
            identity
                .trustManager(node.secrets().resolve("ca.pem").toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    try (var socket =
        (SSLSocket) tls.context().getSocketFactory().createSocket(port.host(), port.port())) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {"h2"});
      socket.setSSLParameters(parameters);
      socket.setSoTimeout(30_000);
      return socket.getInputStream().read() >= 0;
    } catch (SSLException | SocketException _) {
      return false;
    }
  }
}
