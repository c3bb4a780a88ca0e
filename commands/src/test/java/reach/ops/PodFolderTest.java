package reach.ops;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.cluster.Credentials;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.ops.deploy.ClusterFolder;
import reach.ops.deploy.PodFolder;

class PodFolderTest {
  private static final String FIRST = "all-0.nodes.ads.svc catalog,log,shard,gateway\n";

  @TempDir Path temp;

  private Outcome configure(String hosts, String... options) throws IOException {
    Path list = Files.writeString(temp.resolve("hosts.txt"), hosts);
    Stream<Object> start = Stream.of("configure", "--hosts", list, "--dir", temp.resolve("prod"));
    return Outcome.of(Stream.concat(start, Stream.of(options)).toArray());
  }

  @Test
  void aPodIsRefusedUntilItIsListedAndHasItsVolume() throws IOException {
    configure(FIRST, "--kubernetes").succeeded();
    var pods = new PodFolder(temp.resolve("prod/pods"));
    assertThatThrownBy(() -> pods.configOf("store-10", temp, "0.0.0.0"))
        .hasMessageContaining("has no pod store-10");

    configure(FIRST + "store-10.nodes.ads.svc shard\n").succeeded();
    assertThatThrownBy(() -> pods.configOf("store-10", temp, "0.0.0.0"))
        .hasMessageContaining("no volume is mounted");

    Files.createDirectory(temp.resolve("data"));
    assertThat(pods.configOf("store-10", temp, "0.0.0.0").self().roles())
        .containsExactly(Role.SHARD);
    assertThat(temp.resolve("prod/pods/store.options"))
        .content()
        .contains("MaxRAMPercentage=50.0")
        .doesNotContain("-Xmx");
  }

  @Test
  void editedOptionsOutlastTheNextConfigure() throws IOException {
    configure(FIRST, "--kubernetes").succeeded();
    Path options = Files.writeString(temp.resolve("prod/pods/all.options"), "-Xmx6g\n");

    configure(FIRST, "--reissue-days", "365").succeeded();

    assertThat(options).hasContent("-Xmx6g");
  }

  @Test
  void aPodWhoseLineChangedIsTheNewNodeOnceTheOldIsForgotten() throws IOException {
    String corrected = FIRST + "store-0.nodes.ads.svc shard\n";
    configure(FIRST + "store-0.node.ads.svc shard\n", "--kubernetes").succeeded();
    configure(corrected).succeeded();
    Files.createDirectory(temp.resolve("data"));
    var pods = new PodFolder(temp.resolve("prod/pods"));
    Member old = pods.configOf("store-0", temp, "0.0.0.0").self();
    assertThat(old.host()).isEqualTo("store-0.node.ads.svc");

    ClusterFolder folder = ClusterFolder.existing(temp.resolve("prod"));
    folder.forget(folder.blueprint(), old);
    configure(corrected).succeeded();

    assertThat(pods.configOf("store-0", temp, "0.0.0.0").self().host())
        .isEqualTo("store-0.nodes.ads.svc");
  }

  @Test
  void checkReadsAPodsVolumes() throws IOException {
    configure(FIRST + "store-0.nodes.ads.svc log,shard\n", "--kubernetes").succeeded();
    Files.createDirectory(temp.resolve("data"));

    var check =
        Outcome.of("check", temp.resolve("prod/pods"), "--pod", "store-0", "--volumes", temp);

    assertThat(check.succeeded()).contains("log: ok", "Found no damage").doesNotContain("catalog");
  }

  @Test
  void laterCertificatesLastAsLongAsTheReissuedOnes() throws IOException {
    String grown = FIRST + "store-0.nodes.ads.svc shard\n";
    configure(FIRST, "--kubernetes", "--reissue-days", "365").succeeded();

    for (String option : List.of("--kubernetes", "--new-authority")) {
      configure(grown, option).succeeded();
      for (String secrets : List.of("prod/pods", "prod/nodes/store-0.nodes.ads.svc/secrets")) {
        assertThat(Credentials.ofNode(temp.resolve(secrets)).expiry())
            .isCloseTo(Instant.now().plus(365, DAYS), within(1, DAYS));
      }
    }
  }

  @Test
  void forgetWritesNothingIntoTheSecret() throws IOException {
    configure(FIRST + "store-0.nodes.ads.svc shard\n", "--kubernetes").succeeded();
    Path secret = temp.resolve("prod/pods");
    var gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext("/", HttpHandlers.of(200, new Headers(), "{\"mark\": 1}"));
    gateway.start();
    try {
      String url = "http://127.0.0.1:" + gateway.getAddress().getPort();
      Outcome.of("forget", "store-0.nodes.ads.svc", "--dir", secret, "--url", url).succeeded();
    } finally {
      gateway.stop(0);
    }
    assertThat(secret).isDirectoryNotContaining("glob:**/{lock,forgotten}");
  }

  @Test
  void aNewAuthorityReplacesADamagedCertificate() throws IOException {
    String hosts = "127.0.0.1\n127.0.0.2\n127.0.0.3\n";
    configure(hosts, "--reissue-days", "365").succeeded();
    Path secrets = temp.resolve("prod/nodes/127.0.0.1/secrets");
    Files.writeString(secrets.resolve("node.pem"), "");

    configure(hosts, "--new-authority").succeeded();

    assertThat(Credentials.ofNode(secrets).expiry())
        .isCloseTo(Instant.now().plus(365, DAYS), within(1, DAYS));
  }

  @Test
  void aListThatCannotBeStatefulSetsMakesNoCluster() throws IOException {
    assertThat(configure(FIRST + "10.0.0.1 shard\n", "--kubernetes").err())
        .contains("POD.SERVICE.NAMESPACE.svc");
    assertThat(configure(FIRST + "all-1.nodes.ads.svc shard\n", "--kubernetes").err())
        .contains("the same roles");
    assertThat(temp.resolve("prod")).doesNotExist();
  }
}
