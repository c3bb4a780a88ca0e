package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import reach.faults.TestPorts;
import reach.ops.deploy.NodeProcesses;

/// What an operator sees of a running cluster.
class OperatorsIT extends WithCluster {
  private static final Path ROOT = Outcome.LAUNCHER.getParent();

  @Test
  void eachAlertFiresOnItsFaultAndNotBefore() throws Exception {
    Path cases = ROOT.resolve("tests/src/test/resources/reach/ops/alerts-test.yml");
    assertThat(Outcome.ofProcess(temp, "promtool", "test", "rules", cases).succeeded())
        .contains("SUCCESS");
  }

  @Test
  void aLostGroupShowsInTheLogAndInTheMetricsThatAlertsRead() throws Exception {
    Path hosts = Files.writeString(temp.resolve("hosts"), hostList());
    run("configure", "--hosts", hosts).succeeded();
    List<Path> nodes = folder().blueprint().members().stream().map(folder()::node).toList();
    try {
      for (Path node : nodes) {
        NodeProcesses.start(node);
      }
      init();
      await().atMost(WAIT).until(() -> run("status").exit() == 0);
      assertThat(run("status").succeeded()).containsPattern("VERSION\\R.* \\d+\\.\\d+\\.\\d+");
      assertThat(nodes.getFirst().resolve(NodeProcesses.LOG_NAME))
          .content()
          .doesNotContain("No replica can answer");
      ingest("a");
      count("a");
      String metrics = get(0, "/metrics").body() + get(1, "/metrics").body();
      assertThat(metrics.lines()).noneMatch(line -> line.matches("# HELP reach_\\S+\\s*"));
      assertThat(metricsInAlerts()).allMatch(name -> metrics.contains("# TYPE " + name + " "));
      assertThat(metrics).contains("reach_cluster_unavailable_groups 0.0");

      NodeProcesses.stop(List.of(NodeProcesses.running().get(nodes.getLast())));

      await()
          .atMost(WAIT)
          .until(() -> get(0, "/metrics").body().contains("reach_cluster_unavailable_groups 2.0"));
      assertThat(nodes.getFirst().resolve(NodeProcesses.LOG_NAME))
          .content()
          .contains("No answer from " + nodes.getLast().getFileName(), "No replica can answer");
    } finally {
      stopConfigured(nodes);
    }
  }

  @Test
  void aGatewayThatIsToldToStopFinishesItsUploadsAndRefusesNoRequest() throws Exception {
    int port = TestPorts.reserve();
    up("--nodes", 1, "--port", port).succeeded();
    String start = "segment,household\n";
    String end = "a,1\n";
    try (var idle = new Socket(InetAddress.getLoopbackAddress(), port);
        var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String head =
          "POST /v1/batches HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
              .formatted(folder().token(), start.length() + end.length());
      socket.getOutputStream().write((head + start).getBytes(UTF_8));
      await()
          .atMost(WAIT)
          .until(
              () ->
                  get(0, "/metrics").body().contains("reach_http_requests{lane=\"batches\"} 1.0"));
      ProcessHandle node = NodeProcesses.running().get(node(0));

      node.destroy();

      await()
          .atMost(WAIT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(
                          () -> new Socket(InetAddress.getLoopbackAddress(), port).close())
                      .isInstanceOf(ConnectException.class));
      String late =
          "GET /v1/snapshot HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(folder().token());
      idle.getOutputStream().write(late.getBytes(UTF_8));
      assertThat(idle.getInputStream().readAllBytes()).asString(UTF_8).startsWith("HTTP/1.1 200");
      socket.getOutputStream().write(end.getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void statusNamesSpareShardNodesAndADrainedVoterThatIsDown() throws Exception {
    up("--nodes", 4, "--groups", 1, "--port", TestPorts.reserve()).succeeded();
    assertThat(run("status").succeeded()).contains("1 of the 4 shard nodes hold no data");

    kill(2);
    run("drain", "n2").succeeded();

    Outcome status = run("status");
    assertThat(status.exit()).isEqualTo(1);
    assertThat(status.out()).contains("n2 is drained, but is a voter and must keep running");
  }

  @Test
  void aHostNameThatDoesNotResolveIsNamed() throws Exception {
    int port = TestPorts.reserve();
    Path hosts =
        Files.writeString(
            temp.resolve("hosts"),
            "127.0.0.1:%d log,shard\nvoter.invalid:%d catalog,gateway\n".formatted(port, port + 3));
    // Names are then looked up in that file alone.
    String noNames = "-Djdk.net.hosts.file=" + Files.createFile(temp.resolve("no-names"));
    run("configure", "--hosts", hosts, "--java-option=" + noNames).succeeded();
    Path node = folder().node(folder().blueprint().members().getFirst());
    try {
      NodeProcesses.start(node);
      await()
          .atMost(WAIT)
          .untilAsserted(
              () ->
                  assertThat(node.resolve(NodeProcesses.LOG_NAME))
                      .content()
                      .contains("The host name voter.invalid does not resolve"));
      var environment = Map.of("REACH_JAVA_OPTIONS", noNames);
      assertThat(
              Outcome.ofProcess(environment, temp, Outcome.LAUNCHER, "status", "--dir", dir())
                  .err())
          .contains("voter.invalid", "unknown host");
    } finally {
      stopConfigured(List.of(node));
    }
  }

  /// `down` takes only clusters that `up` made.
  private void stopConfigured(List<Path> nodes) throws Exception {
    NodeProcesses.stop(
        nodes.stream().map(NodeProcesses.running()::get).filter(Objects::nonNull).toList());
    Files.delete(dir().resolve("blueprint.json"));
  }

  private static String hostList() throws Exception {
    int port = TestPorts.reserve();
    return "127.0.0.1:%d catalog,log,gateway\n127.0.0.1:%d shard\n".formatted(port, port + 3);
  }

  private static List<String> metricsInAlerts() throws Exception {
    return Pattern.compile("\\b(reach|disk)_\\w+")
        .matcher(Files.readString(ROOT.resolve("deploy/alerts.yml")))
        .results()
        .map(MatchResult::group)
        .toList();
  }
}
