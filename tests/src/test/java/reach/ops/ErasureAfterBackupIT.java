package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.RandomAccessFile;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.api.Erasure;
import reach.api.ErasureStatus;
import reach.archive.S3Server;
import reach.base.Json;
import reach.client.ReachClient;
import reach.cluster.Role;
import reach.faults.TestPorts;
import reach.io.SafeFiles;
import reach.runtime.LiveFiles;

/// A restore keeps out every erasure that was confirmed as saved for it.
class ErasureAfterBackupIT extends WithCluster {
  private static final String BUCKET = "s3://" + S3Server.BUCKET + "/reach";

  @Test
  void aRestoreKeepsOutAHouseholdThatWasErasedAfterTheLastBackup() throws Exception {
    Path place = temp.resolve("place");
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
    ingest("a");
    ingest("b");
    assertThat(erase("b-1").savedForRestore()).isNull();
    run("backup", "--to", place, "--token-file", tokenFile("backup")).succeeded();
    Path optOuts = Files.writeString(temp.resolve("opt-outs.txt"), "a-1\n");
    assertThat(launch("erase", optOuts, "--token-file", tokenFile("eraser")).succeeded())
        .contains("Found 1 of 1", "Saved with the backups");
    Outcome.of("prune", place, "--keep", 1).succeeded();

    startAfresh();
    String restored = run("restore", "--from", place).succeeded();
    assertThat(restored).contains("the 2 pairs", "no tokens");
    assertThat(run("restore", "--from", place).succeeded()).isEqualTo(restored);
    ingest("a");
    assertThat(count("a")).isOne();

    // A copy that was restored for a trial must not write to the real cluster's place.
    assertThat(erase("a-2").savedForRestore()).isNull();
    assertThat(status()).contains("No place has the 1 erasure");
    await().atMost(WAIT).until(() -> get(0, "/metrics").body().contains("erasures_unsaved 1"));
    run("backup", "--to", place, "--take-over").succeeded();
    assertThat(erase("b-2").savedForRestore()).isTrue();
    Outcome.of("prune", place, "--keep", 1).succeeded();
    assertThat(place.resolve("erasures").toFile().list()).hasSize(1);

    startAfresh();
    assertThat(run("restore", "--from", place).succeeded()).contains("the 0 pairs");
  }

  @Test
  void aPlaceThatWasAwayGetsItsErasuresThoughEveryGatewayLostItsDisk() throws Exception {
    Path place = temp.resolve("place");
    Path other = temp.resolve("other");
    up("--port", TestPorts.reserve(), "--nodes", 3, "--groups", 3).succeeded();
    ingest("a");
    ingest("b");
    run("backup", "--to", place).succeeded();
    run("backup", "--to", other).succeeded();

    Path away = Files.move(place, temp.resolve("away"));
    Erasure first = erase("a-1");
    assertThat(first.savedForRestore()).isFalse();
    assertThat(erase("b-1").savedForRestore()).isFalse();
    assertThat(count("a", "b")).isEqualTo(2);
    assertThat(place).doesNotExist();
    assertThat(statusOf(first))
        .returns(List.of(other.toString()), ErasureStatus::savedIn)
        .returns(List.of(place.toString()), ErasureStatus::notSavedIn);
    assertThat(status()).contains(place + " lacks 2 erasures");
    await().atMost(WAIT).until(() -> get(0, "/metrics").body().contains("erasures_unsaved 2"));

    awaitStored();
    for (int node : gateways()) {
      kill(node);
      SafeFiles.deleteTree(data(node));
      start(node);
      awaitHealthy();
    }
    Files.move(away, place);
    await().atMost(WAIT).until(() -> !status().contains("lacks"));
    assertThat(erase("a-1")).as("a replay").isEqualTo(first);

    SafeFiles.deleteTree(other);
    assertThat(erase("b-2").savedForRestore()).isFalse();
    assertThat(run("backup", "--to", other + "/", "--forget").succeeded()).contains(place + ".");
    assertThat(status()).doesNotContain("lacks");

    startAfresh();
    assertThat(run("restore", "--from", place).succeeded()).contains("the 1 pairs");
    assertThat(count("a")).isOne();
  }

  /// A named pipe holds the backup after it has chosen its snapshot.
  @Test
  void anErasureDuringTheFirstBackupIsInThePlaceWhenThatEnds() throws Exception {
    up("--port", TestPorts.reserve(), "--nodes", 1, "--groups", 1).succeeded();
    ingest("a");
    Path place = temp.resolve("place");
    Path generations = Files.createDirectories(place.resolve("generations"));
    Path pipe = generations.resolve("0123456789abcdef");
    Outcome.ofProcess(generations, "mkfifo", pipe.toString(), pipe + ".begun").succeeded();
    var backup = CompletableFuture.supplyAsync(() -> run("backup", "--to", place));
    await().atMost(WAIT).ignoreExceptions().until(() -> hasFile(data(0), "pin-"));

    Erasure erasure = erase("a-1");
    assertThat(erasure.savedForRestore()).isNull();
    try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
      assertThat(backup.get().succeeded()).contains("2 pairs");
    }
    await().atMost(WAIT).until(() -> !statusOf(erasure).savedIn().isEmpty());

    startAfresh();
    assertThat(run("restore", "--from", place).succeeded()).contains("the 1 pairs");
  }

  @Test
  void aPlaceThatHangsHoldsUpNoErasureAndNoKeyIsStored() throws Exception {
    try (var s3 = new S3Server(temp.resolve("s3"))) {
      up("--port", TestPorts.reserve(), "--nodes", 3).succeeded();
      ingest("a");
      ingest("b");
      withKeys(s3.environment(), "backup", "--to", BUCKET).succeeded();
      assertThat(erase("a-1").savedForRestore()).isTrue();

      Outcome.ofProcess(temp, "kill", "-STOP", s3.pid()).succeeded();
      Erasure held = erase("a-2");
      assertThat(held.savedForRestore()).isFalse();
      Outcome.ofProcess(temp, "kill", "-CONT", s3.pid()).succeeded();
      await().atMost(WAIT).until(() -> !statusOf(held).savedIn().isEmpty());

      down();
      up().succeeded();
      Erasure keyless = erase("b-1");
      assertThat(keyless.savedForRestore()).isFalse();
      assertThat(node(0).resolve("node.log")).content().contains("no gateway has its keys");
      down();
      withKeys(s3.environment(), "up").succeeded();
      await().atMost(WAIT).until(() -> !statusOf(keyless).savedIn().isEmpty());
      down();
      assertThat(Outcome.ofProcess(dir(), "grep", "-r", s3.access().secretAccessKey(), ".").exit())
          .isOne();

      startAfresh();
      assertThat(withKeys(s3.environment(), "restore", "--from", BUCKET).succeeded())
          .contains("the 1 pairs");
    }
  }

  @Test
  void keysOutliveARestartOfOneGatewayAfterAnother() throws Exception {
    try (var s3 = new S3Server(temp.resolve("s3"))) {
      up("--port", TestPorts.reserve(), "--nodes", 3).succeeded();
      ingest("a");
      withKeys(s3.environment(), "backup", "--to", BUCKET).succeeded();
      for (int node : gateways().reversed()) {
        kill(node);
        start(node);
        awaitHealthy();
        assertThat(erase(node, "erased at " + node).savedForRestore()).isTrue();
      }
    }
  }

  /// No erasure between the restarts makes a gateway fetch them.
  @Test
  void keysOutliveARollThatWaitsOnlyForTheStatus() throws Exception {
    try (var s3 = new S3Server(temp.resolve("s3"))) {
      up("--port", TestPorts.reserve(), "--nodes", 7).succeeded();
      ingest("a");
      withKeys(s3.environment(), "backup", "--to", BUCKET).succeeded();
      for (int node : gateways().reversed()) {
        kill(node);
        start(node);
        awaitHealthy();
      }
      assertThat(erase(gateways().getFirst(), "a-1").savedForRestore()).isTrue();
    }
  }

  private Erasure erase(String household) throws Exception {
    return erase(0, household);
  }

  /// The household is its key too.
  private Erasure erase(int node, String household) throws Exception {
    var blueprint = folder().blueprint();
    var request =
        HttpRequest.newBuilder(blueprint.url(blueprint.members().get(node)).resolve("/v1/erasures"))
            .header("Authorization", "Bearer " + folder().token())
            .header("Idempotency-Key", household)
            .POST(
                HttpRequest.BodyPublishers.ofByteArray(
                    Json.write(Map.of("households", List.of(household)))));
    try (HttpClient http = HttpClient.newHttpClient()) {
      return Json.read(
          http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray()).body(),
          Erasure.class);
    }
  }

  private ErasureStatus statusOf(Erasure erasure) throws Exception {
    try (ReachClient client = client()) {
      return client.erasureStatus(erasure.erasure());
    }
  }

  private String status() throws Exception {
    try (ReachClient client = client()) {
      return String.join("\n", StatusCommand.fetch(client).warnings());
    }
  }

  private void awaitHealthy() throws Exception {
    try (ReachClient client = client()) {
      await().atMost(WAIT).ignoreExceptions().until(() -> StatusCommand.fetch(client).healthy());
    }
  }

  private List<Integer> gateways() throws Exception {
    var members = folder().blueprint().members();
    return members.stream().filter(node -> node.has(Role.GATEWAY)).map(members::indexOf).toList();
  }

  private Outcome withKeys(Map<String, String> keys, String command, Object... options)
      throws Exception {
    Stream<Object> start = Stream.of(Outcome.LAUNCHER, command, "--dir", dir());
    return Outcome.ofProcess(keys, temp, Stream.concat(start, Stream.of(options)).toArray());
  }

  private static boolean hasFile(Path folder, String prefix) throws Exception {
    try (Stream<Path> paths = LiveFiles.walk(folder)) {
      return paths.anyMatch(path -> path.getFileName().toString().startsWith(prefix));
    }
  }

  private void startAfresh() throws Exception {
    down();
    SafeFiles.deleteTree(dir());
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
  }

  private Path tokenFile(String role) throws Exception {
    String secret = Outcome.of("token", "create", role, "--role", role, "--dir", dir()).succeeded();
    return Files.writeString(temp.resolve(role + ".token"), secret);
  }
}
