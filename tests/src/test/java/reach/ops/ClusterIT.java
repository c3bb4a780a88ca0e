package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.base.Json;
import reach.base.Refusal;
import reach.client.ReachClient;
import reach.faults.TestPorts;
import reach.node.FolderLock;
import reach.ops.deploy.ClusterFolder;
import reach.ops.deploy.NodeProcesses;
import reach.runtime.LiveFiles;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The operator's commands on real processes.
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterIT extends WithCluster {
  private static final int ROWS = 2_000;

  @Test
  void killingEveryProcessLosesNoAcknowledgedBatchAndRepeatsPinnedPlan() throws Exception {
    up("--nodes", 6, "--shards", 1, "--port", TestPorts.reserve()).succeeded();
    AtomicInteger acknowledged = new AtomicInteger();
    long pinned;
    String plan;
    try (ReachClient client = client()) {
      client.ingest(batch(0));
      pinned = client.ingest(batch(1)).snapshot();
      plan = picks(launch("plan", "-k", 20, "--snapshot", pinned, "--json"));
      acknowledged.set(2);
      CompletableFuture<Void> producer =
          CompletableFuture.runAsync(
              () -> {
                while (true) {
                  client.ingest(batch(acknowledged.get()), Duration.ofSeconds(5));
                  acknowledged.incrementAndGet();
                }
              });
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> acknowledged.get() >= 20 || producer.isDone());
      assertThat(producer).as("after %s batches", acknowledged).isNotDone();

      pids().forEach(pid -> ProcessHandle.of(pid).orElseThrow().destroyForcibly());

      assertThatThrownBy(producer::join).hasCauseInstanceOf(Refusal.class);
    }
    up().succeeded();

    try (ReachClient client = client()) {
      assertThat(households(client, acknowledged.get()))
          .isEqualTo((long) ROWS * acknowledged.get());
    }
    assertThat(picks(launch("plan", "-k", 20, "--snapshot", pinned, "--json"))).isEqualTo(plan);
  }

  @Test
  void clusterGrowsDrainsRestartsAndStopsAsDocumented() throws Exception {
    up("--nodes", 3, "--shards", 8, "--port", TestPorts.reserve()).succeeded();
    try (ReachClient client = client()) {
      client.ingest(batch(0));
    }
    assertThat(listing().at("/nodes/0/roles").toString())
        .isEqualTo("[\"catalog\",\"log\",\"shard\",\"gateway\",\"solver\"]");
    assertThat(run("up", "--shards", 9).err()).contains("made with --shards 8");
    assertThat(Outcome.of("check", node(0)).err()).contains("in use by another");

    List<Long> before = pids();
    ProcessHandle.of(before.get(1)).orElseThrow().destroyForcibly();
    await().until(() -> !NodeProcesses.running().containsKey(node(1)));
    up("--nodes", 4).succeeded();
    assertThat(pids()).hasSize(4).contains(before.get(0), before.get(2));
    assertThat(pids()).doesNotContain(before.get(1));

    assertThat(run("drain", "n2").succeeded()).contains("n2 is drained");
    assertThat(run("rollout", "--seed", 7).succeeded()).containsPattern("seed +7");
    assertThat(run("status").out()).containsPattern("n2 .* drained +0");
    try (ReachClient client = client()) {
      assertThat(households(client, 1)).isEqualTo(ROWS);
    }
    plannersTokenWorksUntilRevoked();
    assertThat(
            Files.readString(node(0).resolve("node.log"))
                + Files.readString(node(1).resolve("node.log")))
        .contains("Made the planner token", "Revoked the token");
    assertThat(run("undrain", "n2").succeeded()).contains("n2 may hold blocks and shards again");
    assertThat(run("status").out()).doesNotContain("drain");

    Outcome.ofProcess(temp, "sh", "-c", "kill -STOP " + pids().getFirst()).succeeded();
    assertThat(run("down").succeeded()).contains("Nodes stopped: 4");
    assertThat(NodeProcesses.running()).doesNotContainKeys(node(0), node(1), node(2), node(3));
    assertThat(listing().get("stopped").booleanValue()).isTrue();
    aReusedPidIsLeftAlone();
    String token = Files.readString(dir().resolve("token")).strip();
    for (int node = 0; node < 4; node++) {
      assertThat(node(node).resolve("node.log")).content().isNotEmpty().doesNotContain(token);
    }
    checkFindsDamage(node(3));
  }

  @Test
  void busyPortIsNamedAndNothingIsMade() throws IOException {
    int first = TestPorts.reserve();
    try (var _ = new ServerSocket(first + 4, 1, InetAddress.getLoopbackAddress())) {
      Outcome outcome = run("up", "--nodes", 2, "--port", first);

      assertThat(outcome.exit()).isEqualTo(1);
      assertThat(outcome.err()).contains("n1 needs port " + (first + 4), "--port");
      assertThat(ClusterFolder.holdsCluster(dir())).isFalse();
    }
  }

  @Test
  void upAndDownKnowANodeThatWasStartedByARelativePath() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    run("down").succeeded();
    Path link = Files.createSymbolicLink(temp.resolve("current"), node(0));
    Process byHand =
        new ProcessBuilder(Path.of("reach").toAbsolutePath().toString(), "node", "./current/")
            .directory(temp.toFile())
            .redirectErrorStream(true)
            .redirectOutput(temp.resolve("by-hand.log").toFile())
            .start();
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> Files.readString(temp.resolve("by-hand.log")).contains("is listening"));
      Files.delete(link);
      Files.createSymbolicLink(link, temp);
      up().succeeded();
      assertThat(pids()).containsExactly(byHand.pid());
      assertThat(run("down").succeeded()).contains("Nodes stopped: 1");
      assertThat(byHand.waitFor(Duration.ofMinutes(1))).isTrue();
    } finally {
      byHand.destroyForcibly();
    }
  }

  @Test
  void downFailsWhileAProcessThatItCannotFindHoldsANodesData() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    run("down").succeeded();
    try (var _ = FolderLock.take(node(0).resolve("data"), Duration.ZERO)) {
      assertThat(run("down").err()).contains("in use by another process");
    }
  }

  @Test
  void upThatGivesUpQuotesTheLogOfANodeThatIsNotReady() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    run("down").succeeded();

    Outcome outcome = up("--wait-seconds", 0);

    assertThat(outcome.exit()).isEqualTo(1);
    assertThat(outcome.err())
        .contains("not ready: n0 (n0: this node does not answer yet)")
        .containsPattern("n0 last logged: \\S+");
  }

  @Test
  void nodeThatRunsOutOfMemoryStopsAndUpSaysWhy() throws Exception {
    Outcome outcome =
        up(
            "--nodes",
            1,
            "--port",
            TestPorts.reserve(),
            "--java-option=-Xms4m",
            "--java-option=-Xmx4m");

    assertThat(outcome.exit()).isEqualTo(1);
    assertThat(outcome.err()).contains("n0 has stopped", "OutOfMemoryError");
  }

  private void aReusedPidIsLeftAlone() throws IOException {
    Process stranger = new ProcessBuilder("sleep", "600").start();
    try {
      JsonNode listing = listing();
      listing.get("nodes").forEach(node -> ((ObjectNode) node).put("pid", stranger.pid()));
      Files.writeString(dir().resolve("cluster.json"), listing.toString());
      assertThat(run("down").succeeded()).contains("Nodes stopped: 0");
      assertThat(stranger.isAlive()).isTrue();
    } finally {
      stranger.destroy();
    }
  }

  private static void checkFindsDamage(Path node) throws IOException {
    assertThat(Outcome.of("check", node).succeeded()).contains("log: ok", "Found no damage");
    Path largest;
    try (Stream<Path> files = LiveFiles.walk(node.resolve("data"))) {
      largest =
          files
              .filter(Files::isRegularFile)
              .max(Comparator.comparingLong(file -> file.toFile().length()))
              .orElseThrow();
    }
    byte[] bytes = Files.readAllBytes(largest);
    bytes[bytes.length / 2] ^= 1;
    Files.write(largest, bytes);

    Outcome outcome = Outcome.of("check", node);

    assertThat(outcome.exit()).isEqualTo(1);
    assertThat(outcome.out()).contains("Found damage");
    assertThat(largest).hasBinaryContent(bytes);
  }

  private void plannersTokenWorksUntilRevoked() throws IOException {
    String secret =
        Outcome.of("token", "create", "ann", "--role", "planner", "--dir", dir()).succeeded();
    Path file = Files.writeString(temp.resolve("ann"), secret);
    assertThat(Outcome.of("token", "list", "--dir", dir()).succeeded()).contains("ann   planner");
    run("rollout", "--token-file", file).succeeded();
    assertThat(run("rollout", "--seed", 8, "--token-file", file).err()).contains("may not");

    Outcome.of("token", "revoke", "ann", "--dir", dir()).succeeded();

    await().until(() -> run("rollout", "--token-file", file).err().contains("revoked"));
  }

  /// Each batch has households of its own, all in the segment `batch/N` and some others.
  private static byte[] batch(int number) {
    Random random = new Random(number);
    StringBuilder csv = new StringBuilder("segment,household\n");
    for (int row = 0; row < ROWS; row++) {
      csv.append("batch/%d,%d-%d\n".formatted(number, number, row));
      csv.append("topic/%d,%d-%d\n".formatted(random.nextInt(1 + random.nextInt(99)), number, row));
    }
    return csv.toString().getBytes(UTF_8);
  }

  private static long households(ReachClient client, int batches) {
    List<String> segments = IntStream.range(0, batches).mapToObj(n -> "batch/" + n).toList();
    return client.reach(new ReachRequest(segments, Target.EVERYONE, true, When.NOW)).reach();
  }

  private static String picks(Outcome plan) {
    JsonNode answer = Json.MAPPER.readTree(plan.succeeded());
    assertThat(answer.get("segments").size()).isPositive();
    return answer.get("reach") + " " + answer.get("segments");
  }

  private JsonNode listing() {
    return Json.MAPPER.readTree(dir().resolve("cluster.json"));
  }

  private List<Long> pids() {
    return listing().get("nodes").valueStream().map(node -> node.get("pid").longValue()).toList();
  }
}
