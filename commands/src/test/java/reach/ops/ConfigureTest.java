package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.cluster.Credentials;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.node.NodeFile;
import reach.ops.deploy.ClusterFolder;

class ConfigureTest {
  private static final String HOSTS =
      """
      # host  roles  domain
      a.example      catalog,log,gateway  rack-1
      192.0.2.7:9000 SHARD                # its own domain
      """;

  @TempDir Path temp;

  @Test
  void nodeFolderWorksWhereverItIsCopied() throws IOException {
    configure(HOSTS, "--shards", 8).succeeded();
    Path moved = Files.move(node("192.0.2.7-9000"), temp.resolve("elsewhere")).toRealPath();

    NodeConfig config = NodeFile.load(moved);

    assertThat(config.self())
        .isEqualTo(
            new Member("192.0.2.7-9000", List.of(Role.SHARD), "192.0.2.7", "192.0.2.7", 9000));
    assertThat(config.firstVoters()).extracting(Member::domain).containsExactly("rack-1");
    assertThat(config.sharding().shards()).isEqualTo(8);
    assertThat(config.data()).isEqualTo(moved.resolve("data")).isEmptyDirectory();
    assertThat(config.secrets().resolve("node.key")).exists().startsWith(moved);
    assertThat(config.secrets().resolve("ca.key")).doesNotExist();
  }

  @Test
  void aNodeFileOfAnEarlierReleaseKeepsItsMembersBesideItsSecrets() throws IOException {
    configure(HOSTS).succeeded();
    Path file = node("a.example").resolve(NodeFile.NAME);
    String moved = Files.readString(file).replace(": \"secrets\"", ": \"/etc/reach/secrets\"");
    Files.writeString(file, moved);
    assertThat(NodeFile.load(node("a.example")).members())
        .isEqualTo(node("a.example").toRealPath().resolve("members"));

    Files.writeString(file, moved.replaceFirst(".*\"members\".*\n", ""));
    assertThat(NodeFile.load(node("a.example")).members()).isEqualTo(Path.of("/etc/reach/members"));
  }

  @Test
  void filesOfAClusterWithNoChosenPinPeriodHaveNoFieldThatTheOlderReleaseLacks()
      throws IOException {
    configure(HOSTS).succeeded();

    assertThat(node("a.example").resolve(NodeFile.NAME)).content().doesNotContain("chosen");
  }

  @Test
  void aGatewaysHeapLeavesRoomForItsNames() throws IOException {
    configure(HOSTS).succeeded();

    assertThat(node("a.example").resolve("jvm.options")).content().contains("-Xmx1792m\n");
    assertThat(node("192.0.2.7-9000").resolve("jvm.options")).content().contains("-Xmx2048m\n");
  }

  @Test
  void httpsIsTheDefaultOnlyBeyondLoopback() throws IOException {
    configure(HOSTS);
    assertThat(NodeFile.load(node("a.example")).https()).isTrue();
    assertThat(dir().resolve("cluster.json")).content().contains("https://a.example:7400");

    Files.move(dir(), temp.resolve("first"));
    configure("127.0.0.1 catalog,log,shard,gateway");
    assertThat(NodeFile.load(node("127.0.0.1")))
        .extracting(NodeConfig::https, NodeConfig::bind)
        .containsExactly(false, "127.0.0.1");
  }

  @Test
  void aFolderThatHasOtherFilesIsMadePrivate() throws IOException {
    Files.writeString(Files.createDirectory(dir()).resolve("notes.txt"), "");
    Files.setPosixFilePermissions(dir(), PosixFilePermissions.fromString("rwxr-xr-x"));
    configure(HOSTS);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir())))
        .isEqualTo("rwx------");
  }

  @Test
  void onlyTheOwnerCanReadAnything() throws IOException {
    Files.createDirectory(dir());
    Outcome outcome = configure(HOSTS);

    try (Stream<Path> files = Files.walk(dir())) {
      for (Path file : files.filter(path -> !path.endsWith("lock")).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .as(file.toString())
            .isEqualTo(Files.isDirectory(file) ? "rwx------" : "rw-------");
      }
    }
    assertThat(outcome.toString()).doesNotContain(Files.readString(dir().resolve("token")).strip());
  }

  @Test
  void addedHostIsSignedByTheSameAuthorityAndOthersStayUntouched() throws Exception {
    configure(HOSTS);
    String key = Files.readString(node("a.example").resolve("secrets/node.key"));

    assertThat(configure("new.example shard rack-2\n" + HOSTS).succeeded())
        .contains("only each new node's folder");

    NodeConfig added = NodeFile.load(node("new.example"));
    assertThat(added.founders()).isEqualTo(NodeFile.load(node("a.example")).founders()).hasSize(2);
    assertThat(node("a.example").resolve("secrets/node.key")).hasContent(key);
    X509Certificate certificate = certificate(added.secrets().resolve("node.pem"));
    certificate.verify(certificate(node("a.example").resolve("secrets/ca.pem")).getPublicKey());
    assertThat(certificate.getSubjectAlternativeNames()).contains(List.of(2, "new.example"));
  }

  @Test
  void plainListGetsRolesAndKeepsThemWhenItGrows() throws IOException {
    assertThat(configure("a\nb\nc").succeeded().toString()).contains("3 catalog", "2 gateway");
    List<Member> founders = NodeFile.load(node("a")).founders();

    configure("d\nc\nb\na").succeeded();

    assertThat(NodeFile.load(node("d")).founders()).isEqualTo(founders);
    assertThat(NodeFile.load(node("d")).self().roles()).containsExactly(Role.LOG, Role.SHARD);
  }

  @Test
  void aLongHostNameGetsItsCertificate() throws Exception {
    String host = ("h".repeat(60) + ".").repeat(3) + "example";
    configure(HOSTS + host + " shard").succeeded();

    assertThat(certificate(node(host).resolve("secrets/node.pem")).getSubjectAlternativeNames())
        .contains(List.of(2, host));
  }

  @Test
  void certificatesAreReissuedByTheSameAuthority() throws Exception {
    configure(HOSTS);
    Path secrets = node("a.example").resolve("secrets");
    String key = Files.readString(secrets.resolve("node.key"));
    X509Certificate authority = certificate(secrets.resolve("ca.pem"));

    assertThat(configure(HOSTS, "--reissue-days", 365).succeeded()).contains("secrets/node.pem");

    assertThat(secrets.resolve("node.key")).content().isNotEqualTo(key);
    certificate(secrets.resolve("node.pem")).verify(authority.getPublicKey());
    assertThat(Duration.between(Instant.now(), Credentials.ofNode(secrets).expiry()).toDays())
        .isBetween(364L, 365L);
  }

  @Test
  void whatIsFixedCannotChange() throws IOException {
    configure(HOSTS);

    assertThat(configure(HOSTS, "--shards", 9).err()).contains("made with --shards 600");

    assertThat(configure(HOSTS.replace("rack-1", "rack-9")).err()).contains("cannot change");
    assertThat(Outcome.of("up", "--dir", dir()).err()).contains("made by `configure`");
  }

  @ParameterizedTest
  @ValueSource(strings = {"z\nb\nc", "a:7400\nb\nc", "z catalog\nb\nc", "b\nc"})
  void aVoterCannotBeRenamedOrRemoved(String edited) throws IOException {
    configure("a\nb\nc").succeeded();

    assertThat(configure(edited).err()).contains("a is a voter", "put it back");
    assertThat(ClusterFolder.existing(dir()).blueprint().added()).isEmpty();
  }

  @Test
  void anAddedCatalogNodeNeedsAVoteAndAForgottenVotersLineMayGo() throws IOException {
    configure("a\nb\nc").succeeded();
    assertThat(configure("a\nb\nc\nd catalog").succeeded())
        .contains("d gets a vote only from `reach voter");

    ClusterFolder folder = ClusterFolder.existing(dir());
    folder.forget(folder.blueprint(), folder.blueprint().founders().getFirst());

    configure("b\nc\nd catalog").succeeded();
    assertThat(dir().resolve("cluster.json")).content().doesNotContain("\"a\"");
  }

  @Test
  void aNodeThatLeavesTheListMustStillBeDrained() throws IOException {
    configure(HOSTS).succeeded();

    assertThat(configure(HOSTS.replace("192.0.2.7", "192.0.2.8")).err())
        .contains("run `reach drain 192.0.2.7-9000`");
  }

  @Test
  void anHttpsClusterCannotBecomePlain() throws IOException {
    configure(HOSTS).succeeded();

    assertThat(configure(HOSTS, "--plain-http").err()).contains("serves HTTPS");
  }

  @Test
  void sevenHostsInThreeRacksAreTheFewestThatGetNoWarning() throws IOException {
    String six = "a auto 1\nb auto 2\nc auto 3\nd auto 1\ne auto 2\nf auto 3\n";

    assertThat(configure(six).err()).contains("2 nodes that do not vote, so 7").hasLineCount(1);
    assertThat(configure(six + "g auto 1").err()).isEmpty();
  }

  @Test
  void aListThatCannotLoseOneRackIsWarnedOf() throws IOException {
    String hosts =
        """
        a catalog,log,shard,gateway 1
        b catalog,log,shard,gateway 2
        c catalog,log,shard 3
        d catalog,log 1
        e catalog,shard 1
        f shard 2
        g gateway 3
        """;

    assertThat(configure(hosts).err())
        .contains(
            "the loss of 1 would leave 2 of the 5 catalog nodes",
            "the loss of 1 would leave 2 of the 4 log nodes")
        .hasLineCount(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "b.example shard rack 2 | line 4: expected",
        "b.example solver | line 4: 'solver' is not a role",
        "b.example log, shard rack-2 | line 4: write the roles with no spaces",
        "../b shard | line 4: ../b is not a host name",
        "node1.2dc shard | line 4: node1.2dc is not a host name",
        "b..example shard | line 4: b..example is not a host name",
        "b.example:70000 shard | line 4: a port must be",
        "a.example:7402 shard | line 4: a.example:7402 is taken",
        "b.example catalog | 1, 3 or 5 nodes",
      })
  void badLineIsRefusedAndMakesNoCluster(String line, String message) throws IOException {
    Outcome outcome = configure(HOSTS + line);

    assertThat(outcome.exit()).isEqualTo(1);
    assertThat(outcome.err()).contains(message);
    assertThat(dir().resolve("token")).doesNotExist();
  }

  @Test
  void moreVotersThanTheCatalogRunsWithAreRefused() throws IOException {
    String sixMore = "b catalog\nc catalog\nd catalog\ne catalog\nf catalog\ng catalog\n";

    assertThat(configure(HOSTS + sixMore).err()).contains("1, 3 or 5 nodes (5 is best), got 7");
  }

  @Test
  void badUsageGetsItsCauseAndNotTheWholeHelp() throws IOException {
    Outcome outcome = configure(HOSTS, "--shards", "many");

    assertThat(outcome.exit()).isEqualTo(2);
    assertThat(outcome.err()).contains("'many'", "reach configure --help").hasLineCount(2);
  }

  @Test
  void someoneElsesTokenFileIsNotReplaced() throws IOException {
    Path token = Files.writeString(Files.createDirectory(dir()).resolve("token"), "mine");

    assertThat(configure(HOSTS).err()).contains("would replace");
    assertThat(token).hasContent("mine");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"version\" : 1 | \"version\" : 2 | has version 2; this build reads 1",
        "\"port\" : 7400 | \"port\" : 7500 | port of a node cannot change",
        "\"bind\" | \"bnid\" | node.json",
        "\"dead_seconds\" : 60 | \"dead_seconds\" : 0 | dead_seconds must be at least 1",
      })
  void badEditOfNodeFileIsRefused(String from, String to, String message) throws IOException {
    configure(HOSTS);
    Path file = node("a.example").resolve(NodeFile.NAME);
    Files.writeString(file, Files.readString(file).replace(from, to));

    assertThatThrownBy(() -> NodeFile.load(node("a.example"))).hasMessageContaining(message);
  }

  private Outcome configure(String hosts, Object... options) throws IOException {
    Path list = Files.writeString(temp.resolve("hosts"), hosts);
    return Outcome.of(
        Stream.concat(
                Stream.<Object>of("configure", "--hosts", list, "--dir", dir()), Stream.of(options))
            .toArray());
  }

  private Path dir() {
    return temp.resolve("cluster");
  }

  private Path node(String name) {
    return dir().resolve("nodes").resolve(name);
  }

  private static X509Certificate certificate(Path pem) throws Exception {
    try (InputStream in = Files.newInputStream(pem)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }
}
