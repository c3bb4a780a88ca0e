package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.client.ReachClient;
import reach.io.SafeFiles;
import reach.ops.blueprint.Blueprint;
import reach.ops.deploy.ClusterFolder;
import reach.ops.deploy.LocalCluster;
import reach.ops.deploy.NodeProcesses;
import reach.runtime.LiveFiles;
import reach.runtime.SystemDisk;

/// A local cluster whose nodes and disks a test handles one by one.
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class WithCluster {
  static final Duration WAIT = Duration.ofMinutes(2);

  @TempDir Path temp;

  @AfterEach
  void stopCluster() {
    if (ClusterFolder.holdsCluster(dir())) {
      down();
    }
  }

  void start(int... nodes) throws Exception {
    for (int node : nodes) {
      NodeProcesses.start(node(node));
    }
  }

  /// Leaves the nodes no time to save anything.
  void kill(int... nodes) throws Exception {
    Map<Path, ProcessHandle> running = NodeProcesses.running();
    List<ProcessHandle> doomed = new ArrayList<>();
    for (int node : nodes) {
      doomed.add(running.get(node(node)));
    }
    doomed.forEach(ProcessHandle::destroyForcibly);
    NodeProcesses.stop(doomed);
  }

  /// Copies the disks of stopped nodes.
  void backUp(String label, int... nodes) throws Exception {
    for (int node : nodes) {
      Outcome.ofProcess(temp, "cp", "-R", data(node), label + node).succeeded();
    }
  }

  void restore(String label, int... nodes) throws IOException {
    for (int node : nodes) {
      SafeFiles.deleteTree(data(node));
      Files.move(temp.resolve(label + node), data(node));
    }
  }

  void acceptLoss(int voter) throws IOException {
    Files.createFile(
        Files.createDirectories(data(voter).resolve("catalog")).resolve("accept-loss"));
  }

  /// Each waiting voter may begin a history. They are done when every node has heard of the same.
  boolean forksAreSettled() throws IOException {
    var disk = new SystemDisk();
    var newest = new HashSet<String>();
    for (int node = 0; node < 3; node++) {
      List<String> marks = disk.list(marks(node));
      if (Files.exists(data(node).resolve("catalog/accept-loss"))
          || marks.stream().anyMatch(mark -> mark.startsWith("fork"))) {
        return false;
      }
      List<String> histories =
          marks.stream().filter(mark -> mark.matches("(follows|next)-.*")).toList();
      newest.add(histories.isEmpty() ? "" : histories.getLast().split("-", -1)[1]);
    }
    return newest.size() == 1;
  }

  void awaitRefusal(int node, String cause) throws Exception {
    awaitCause(node, cause);
    HttpResponse<String> answer = get(node, "/v1/snapshot");
    assertThat(answer.statusCode()).isEqualTo(503);
    assertThat(answer.body()).contains(cause);
  }

  void awaitCause(int node, String cause) {
    await()
        .atMost(WAIT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(() -> assertThat(get(node, "/readyz").body()).contains(cause));
  }

  HttpResponse<String> get(int node, String path) throws Exception {
    return get(node, path, folder().token());
  }

  HttpResponse<String> get(int node, String path, String token) throws Exception {
    Blueprint blueprint = folder().blueprint();
    var request =
        HttpRequest.newBuilder(blueprint.url(blueprint.members().get(node)).resolve(path))
            .header("Authorization", "Bearer " + token);
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  /// Waits until the first node's metrics say so.
  void awaitAddsRefused(boolean refused) {
    String line = "\nreach_cluster_adds_refused " + (refused ? 1 : 0);
    await().atMost(WAIT).until(() -> get(0, "/metrics").body().contains(line));
  }

  /// Waits until only the replicas hold the batches.
  void awaitStored() throws IOException {
    try (ReachClient client = client()) {
      long snapshot = client.snapshot();
      await().atMost(WAIT).until(() -> StatusCommand.fetch(client).truncated() >= snapshot);
    }
  }

  void ingest(String segment) throws IOException {
    ingest(segment, folder().blueprint().urls());
  }

  /// Makes exactly one snapshot. A client with a second gateway sends a slow batch there too.
  void ingestOnce(String segment) throws IOException {
    ingest(segment, folder().blueprint().urls().subList(0, 1));
  }

  private void ingest(String segment, List<URI> gateways) throws IOException {
    try (ReachClient client = new ReachClient(gateways, folder().token())) {
      String csv = "segment,household\n#,#-1\n#,#-2\n".replace("#", segment);
      client.ingest(csv.getBytes(UTF_8));
    }
  }

  long snapshot() throws IOException {
    try (ReachClient client = client()) {
      return client.snapshot();
    }
  }

  long count(String... segments) throws IOException {
    try (ReachClient client = client()) {
      return client
          .reach(new ReachRequest(List.of(segments), Target.EVERYONE, true, When.NOW))
          .reach();
    }
  }

  List<Path> replicas(int node) throws IOException {
    try (Stream<Path> files = LiveFiles.walk(data(node).resolve("shards"))) {
      // A small store has all its pairs in its change log.
      List<Path> logs =
          files.filter(file -> file.toString().endsWith(".changes")).sorted().toList();
      assertThat(logs).isNotEmpty();
      return logs;
    }
  }

  Outcome up(Object... options) throws Exception {
    return launch("up", options);
  }

  /// Founds a cluster whose nodes were started by hand.
  void init() {
    run("init").succeeded();
  }

  /// Starts and founds a blank cluster in a folder that `up` has not just made.
  void upAndInit() throws Exception {
    LocalCluster.start(folder(), folder().blueprint());
    init();
  }

  void down() {
    run("down").succeeded();
  }

  /// Through the launcher, from another folder, with a relative `--dir`.
  Outcome launch(String command, Object... options) throws Exception {
    Stream<Object> start = Stream.of(Outcome.LAUNCHER, command, "--dir", dir().getFileName());
    return Outcome.ofProcess(temp, Stream.concat(start, Stream.of(options)).toArray());
  }

  /// In this process.
  Outcome run(String command, Object... options) {
    return Outcome.of(
        Stream.concat(Stream.<Object>of(command, "--dir", dir()), Stream.of(options)).toArray());
  }

  /// Its name has a space, which every script and option file must survive.
  Path dir() {
    return temp.resolve("a cluster");
  }

  ReachClient client() throws IOException {
    return new ReachClient(folder().blueprint().urls(), folder().token());
  }

  ClusterFolder folder() throws IOException {
    return ClusterFolder.existing(dir());
  }

  Path node(int number) throws IOException {
    return folder().dir().resolve("nodes/n" + number);
  }

  Path marks(int number) throws IOException {
    return data(number).resolve("history").resolve(folder().blueprint().clusterId());
  }

  Path data(int number) throws IOException {
    return node(number).resolve("data");
  }
}
