package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.base.Refusal;
import reach.base.SafeFiles;
import reach.client.ReachClient;
import reach.host.SystemDisk;

/// A catalog that has lost commits is never mixed with the nodes that remember them.
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HistoryIT {
  private static final Duration WAIT = Duration.ofMinutes(2);

  @TempDir Path temp;

  @AfterEach
  void stopCluster() {
    down();
  }

  @Test
  void aBlankCatalogIsRefusedUntilItsDiskIsRestored() throws Exception {
    up("--nodes", 2, "--port", Ports.findFree(2)).succeeded();
    ingest("old");
    awaitStored();
    List<Path> replicas = replicas(1);

    NodeProcesses.stop(List.of(NodeProcesses.running().get(node(0))));
    Files.move(data(0), temp.resolve("lost"));
    assertThat(up().err()).contains("the catalog has lost its data", "n1 still holds");
    for (int node = 0; node < 2; node++) {
      awaitRefusal(node, "the catalog has lost its data");
    }

    // Forced to go on, the blank catalog's snapshot 1 and segment 0 would be others than n1's.
    down();
    Files.createFile(Files.createDirectories(marks(0)).resolve("fork-0123"));
    assertThat(up().err()).contains("n1 belongs to history");
    awaitRefusal(1, "n1 belongs to history");
    assertThat(replicas(1)).isEqualTo(replicas);

    down();
    SafeFiles.deleteTree(data(0));
    Files.move(temp.resolve("lost"), data(0));
    up().succeeded();
    assertThat(count("old")).isEqualTo(2);
  }

  @Test
  void restoringTheCatalogNeedsNoRestartOfTheOtherNodes() throws Exception {
    up("--nodes", 2, "--port", Ports.findFree(2)).succeeded();
    ingest("old");
    awaitStored();
    NodeProcesses.stop(List.of(NodeProcesses.running().get(node(0))));
    Files.move(data(0), temp.resolve("lost"));
    assertThat(up().err()).contains("the catalog has lost its data");
    awaitRefusal(1, "the catalog has lost its data");

    NodeProcesses.stop(List.of(NodeProcesses.running().get(node(0))));
    SafeFiles.deleteTree(data(0));
    Files.move(temp.resolve("lost"), data(0));
    up().succeeded();
    assertThat(count("old")).isEqualTo(2);
  }

  @Test
  void acceptingALossStrandsOnlyTheReplicasThatAreAhead() throws Exception {
    up("--nodes", 3, "--port", Ports.findFree(3)).succeeded();
    ingest("kept");
    awaitStored();
    down();
    Outcome.ofProcess(temp, "cp", "-R", data(0), "backup").succeeded();
    up().succeeded();
    ingest("lost");
    awaitStored();
    down();

    // n0 is old, n1 is empty, and n2 has lost its catalog but not its newer replicas.
    SafeFiles.deleteTree(data(0));
    Files.move(temp.resolve("backup"), data(0));
    for (Path lost : List.of(data(1), data(2).resolve("catalog"))) {
      SafeFiles.deleteTree(lost);
    }
    List<Path> ahead = replicas(2);
    for (int node = 0; node < 3; node++) {
      Files.createFile(
          Files.createDirectories(data(node).resolve("catalog")).resolve("accept-loss"));
    }
    assertThat(up().err()).contains("goes on from snapshot 1. Restart");
    awaitRefusal(0, "Restart n0");
    awaitCause(2, "Restart n2");
    await().atMost(WAIT).until(this::forksAreSettled);

    down();
    assertThat(up().exit()).isEqualTo(1);
    awaitCause(2, "n2 holds snapshot 2, but the catalog lost everything after snapshot 1");
    assertThat(replicas(2)).isEqualTo(ahead);

    down();
    Files.move(data(2).resolve("shards"), temp.resolve("ahead"));
    up().succeeded();
    ingest("new");
    assertThat(count("kept", "new")).isEqualTo(4);
    assertThatThrownBy(() -> count("lost"))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("no pair");
  }

  /// Each waiting voter may begin a history. They are done when every node has heard of the same.
  private boolean forksAreSettled() throws IOException {
    var disk = new SystemDisk();
    var newest = new HashSet<String>();
    for (int node = 0; node < 3; node++) {
      List<String> marks = disk.list(marks(node));
      if (Files.exists(data(node).resolve("catalog/accept-loss"))
          || marks.stream().anyMatch(mark -> mark.startsWith("fork"))) {
        return false;
      }
      newest.add(marks.isEmpty() ? "" : marks.getLast().split("-", -1)[1]);
    }
    return newest.size() == 1;
  }

  private void awaitRefusal(int node, String cause) throws Exception {
    awaitCause(node, cause);
    HttpResponse<String> answer = get(node, "/v1/snapshot");
    assertThat(answer.statusCode()).isEqualTo(503);
    assertThat(answer.body()).contains(cause);
  }

  private void awaitCause(int node, String cause) {
    await()
        .atMost(WAIT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(() -> assertThat(get(node, "/readyz").body()).contains(cause));
  }

  private HttpResponse<String> get(int node, String path) throws Exception {
    Blueprint blueprint = folder().blueprint();
    var request =
        HttpRequest.newBuilder(blueprint.url(blueprint.members().get(node)).resolve(path))
            .header("Authorization", "Bearer " + folder().token());
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  /// Waits until only the replicas hold the batches.
  private void awaitStored() throws IOException {
    try (ReachClient client = client()) {
      long snapshot = client.snapshot();
      await().atMost(WAIT).until(() -> StatusCommand.fetch(client).truncated() == snapshot);
    }
  }

  private void ingest(String segment) throws IOException {
    try (ReachClient client = client()) {
      String csv = "segment,household\n#,#-1\n#,#-2\n".replace("#", segment);
      client.ingest(csv.getBytes(UTF_8));
    }
  }

  private long count(String... segments) throws IOException {
    try (ReachClient client = client()) {
      return client
          .reach(new ReachRequest(List.of(segments), Target.EVERYONE, true, When.NOW))
          .reach();
    }
  }

  private List<Path> replicas(int node) throws IOException {
    try (Stream<Path> files = Files.walk(data(node).resolve("shards"))) {
      List<Path> runs = files.filter(file -> file.toString().endsWith(".run")).sorted().toList();
      assertThat(runs).isNotEmpty();
      return runs;
    }
  }

  private Outcome up(Object... options) throws Exception {
    Stream<Object> start = Stream.of(Outcome.LAUNCHER, "up", "--dir", "cluster");
    return Outcome.ofProcess(temp, Stream.concat(start, Stream.of(options)).toArray());
  }

  private void down() {
    Outcome.of("down", "--dir", temp.resolve("cluster")).succeeded();
  }

  private ReachClient client() throws IOException {
    return new ReachClient(folder().blueprint().urls(), folder().token());
  }

  private ClusterFolder folder() throws IOException {
    return ClusterFolder.existing(temp.resolve("cluster"));
  }

  private Path node(int number) throws IOException {
    return folder().dir().resolve("nodes/n" + number);
  }

  private Path marks(int number) throws IOException {
    return data(number).resolve("history").resolve(folder().blueprint().clusterId());
  }

  private Path data(int number) throws IOException {
    return node(number).resolve("data");
  }
}
