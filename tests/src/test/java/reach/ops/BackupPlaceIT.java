package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import reach.api.DigestCase;
import reach.archive.Archive;
import reach.archive.Backup;
import reach.archive.Location;
import reach.client.ReachClient;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.faults.TestPorts;
import reach.io.SafeFiles;
import reach.runtime.LiveFiles;
import tools.jackson.databind.JsonNode;

/// What a place must never do: take a backup that is not in it, or undo what its backups hold.
class BackupPlaceIT extends WithCluster {
  /// Each node runs in its own folder, so a link there stands for a mount.
  private static final String MOUNT = "/proc/self/cwd/mount";

  @Test
  @EnabledOnOs(OS.LINUX)
  void aBackupThatOnlyItsWriterCanReadFails() throws Exception {
    up("--port", TestPorts.reserve(), "--nodes", 3, "--groups", 1).succeeded();
    ingest("a");
    Path share = Files.createDirectory(temp.resolve("share"));
    Files.createSymbolicLink(node(1).resolve("mount"), share);
    // n0 then both coordinates and saves the group.
    kill(2);
    assertThat(run("backup", "--to", MOUNT).err()).contains("is not shared");

    SafeFiles.deleteTree(node(0).resolve("mount"));
    Files.createSymbolicLink(node(0).resolve("mount"), share);
    assertThat(run("backup", "--to", MOUNT).succeeded()).contains("2 pairs");
  }

  @Test
  void aNewClusterHidesNoBackupAndGetsLaterErasuresWithAnOlderOne() throws Exception {
    Path place = temp.resolve("place");
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
    ingest("a");
    String older = run("backup", "--to", place).succeeded().split("[ :]", -1)[2];
    run("erase", Files.writeString(temp.resolve("opt-outs.txt"), "a-1\n")).succeeded();
    run("backup", "--to", place).succeeded();

    startAfresh();
    try (ReachClient client = client()) {
      client.ingest("segment,household,op\na,a-2,remove\n".getBytes(UTF_8));
    }
    assertThat(run("backup", "--to", place).err()).contains("belongs to cluster");

    startAfresh();
    // The reason to restore the older backup is that the newer is damaged.
    Backup.Group newer;
    try (Archive archive = new Location(place.toString(), null).open()) {
      newer =
          archive.find(null).groups().stream()
              .filter(group -> !group.erased().isEmpty())
              .findFirst()
              .orElseThrow();
    }
    Files.delete(chunk(place, newer.store().sha256()));
    Path erased = chunk(place, newer.erased().getFirst().sha256());
    Path aside = Files.move(erased, temp.resolve("aside"));
    assertThat(run("restore", "--from", place, "--snapshot", older).err())
        .contains("the erasures of the later backup");
    run("restore", "--from", place, "--snapshot", older, "--skip-unreadable-erasures").succeeded();
    Files.move(aside, erased);
    assertThat(run("restore", "--from", place, "--snapshot", older).err())
        .contains("with other erasures");

    startAfresh();
    run("restore", "--from", place, "--snapshot", older).succeeded();
    assertThat(run("restore", "--from", place, "--snapshot", older).succeeded())
        .contains("the 1 pairs");
    ingest("a");
    assertThat(count("a")).isOne();
  }

  @Test
  void aNewClusterThatProducersReachedFirstDoesNotGetTheRealBackupPruned() throws Exception {
    Path place = temp.resolve("place");
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
    ingest("a");
    ingest("b");
    run("backup", "--to", place).succeeded();

    startAfresh();
    ingest("c");
    assertThat(run("backup", "--to", place).err()).contains("belongs to cluster", "--take-over");
    assertThat(run("backup", "--to", place, "--new-place").err()).contains("--take-over");
    assertThat(Outcome.of("prune", place, "--keep", 1).succeeded()).contains("Deleted 0 backups");

    run("backup", "--to", place, "--take-over").succeeded();
    ingest("d");
    run("backup", "--to", place).succeeded();
    assertThat(Outcome.of("prune", place, "--keep", 1).succeeded()).contains("Deleted 2 backups");
  }

  @Test
  void aFolderThatHasLostItsBackupsIsRefusedUntilItIsDeclaredNew() throws Exception {
    assumeThat(Files.getAttribute(temp, "unix:dev"))
        .isEqualTo(Files.getAttribute(Path.of("/"), "unix:dev"));
    Path place = temp.resolve("place");
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
    ingest("a");
    run("backup", "--to", place).succeeded();

    Files.move(place, temp.resolve("away"));
    assertThat(run("backup", "--to", place).err()).contains("has no backup", "--new-place");
    assertThat(run("backup", "--to", place, "--take-over").err()).contains("--new-place");
    assertThat(place).doesNotExist();
    run("backup", "--to", place, "--new-place").succeeded();
    run("backup", "--to", place).succeeded();
  }

  @Test
  void aRolledBackClusterIsRefusedEvenOnceItHasPassedItsLastBackupsNumber() throws Exception {
    Path place = temp.resolve("place");
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
    ingest("a");
    down();
    backUp("image", 0);
    up().succeeded();
    ingest("b");
    run("backup", "--to", place).succeeded();

    down();
    restore("image", 0);
    up().succeeded();
    for (int batch = 0; batch < 3; batch++) {
      ingest("a");
    }
    assertThat(run("backup", "--to", place).err()).contains("rolled back", "--take-over");
    assertThat(Outcome.of("prune", place, "--keep", 1).succeeded()).contains("Deleted 0 backups");
  }

  @Test
  void aRestoreTellsApartTwoBackupsThatARollBackGaveOneNumber() throws Exception {
    Path place = temp.resolve("place");
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
    ingest("a");
    down();
    backUp("image", 0);
    up().succeeded();
    ingest("b");
    String number = run("backup", "--to", place).succeeded().split("[ :]", -1)[2];

    down();
    restore("image", 0);
    up().succeeded();
    ingest("c");
    Path other = temp.resolve("other");
    assertThat(run("backup", "--to", other).succeeded()).contains(number);
    assertThat(run("backup", "--to", place).err()).contains("rolled back", "--take-over");
    assertThat(run("backup", "--to", place, "--take-over").succeeded()).contains(number);

    startAfresh();
    run("restore", "--from", other).succeeded();
    assertThat(run("restore", "--from", place, "--snapshot", number, "--series", 1).err())
        .contains("not empty");
  }

  @Test
  void erasuresOutliveARollBackAndThePruneOfTheirBackup() throws Exception {
    Path place = temp.resolve("place");
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
    ingest("a");
    down();
    backUp("image", 0);
    up().succeeded();
    run("erase", Files.writeString(temp.resolve("opt-outs.txt"), "a-1\n")).succeeded();
    run("backup", "--to", place).succeeded();

    down();
    restore("image", 0);
    up().succeeded();
    run("backup", "--to", place, "--take-over").succeeded();
    Outcome.of("prune", place, "--keep", 1).succeeded();
    ingest("b");
    run("backup", "--to", place).succeeded();
    Outcome.of("prune", place, "--keep", 1).succeeded();

    startAfresh();
    run("restore", "--from", place).succeeded();
    assertThat(count("a")).isOne();
  }

  /// Otherwise the pairs of purged households would be in the stores' files again.
  @Test
  void aRestoreErasesBeforeItAddsAnyPair() throws Exception {
    Path place = temp.resolve("place");
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
    ingest("a");
    String older = run("backup", "--to", place).succeeded().split("[ :]", -1)[2];
    Path withoutErasures = temp.resolve("copy");
    PathUtils.copyDirectory(place, withoutErasures);
    run("erase", Files.writeString(temp.resolve("opt-outs.txt"), "a-1\n")).succeeded();
    run("backup", "--to", place).succeeded();
    try (Archive archive = new Location(place.toString(), null).open()) {
      Backup first = archive.find(Long.valueOf(older));
      Files.delete(chunk(place, first.segmentNames().getFirst().sha256()));
    }

    startAfresh();
    assertThat(run("restore", "--from", place, "--snapshot", older).err()).contains("is missing");
    run("restore", "--from", withoutErasures).succeeded();
    assertThat(count("a")).isOne();
  }

  @Test
  void aRestoreBringsThePinPeriodAndNamesARuleThatItReplaces() throws Exception {
    Path place = temp.resolve("place");
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
    ingest("a");
    run("rollout", "--pin-seconds", 777).succeeded();
    run("backup", "--to", place).succeeded();

    startAfresh();
    run("expire", "--prefix", "web/", "--days", 30).succeeded();
    assertThat(run("restore", "--from", place).succeeded()).contains("the 2 pairs", "web/");
    assertThat(run("rollout").succeeded()).contains("777");
  }

  @Test
  void aPinPeriodThatWasGivenAtTheStartCountsAsSet() throws Exception {
    Path place = temp.resolve("place");
    up("--port", TestPorts.reserve(), "--nodes", 1, "--pin-seconds", 777).succeeded();
    ingest("a");
    run("backup", "--to", place).succeeded();

    startAfresh();
    run("restore", "--from", place).succeeded();
    assertThat(run("rollout").succeeded()).containsPattern("pin_seconds +777");

    down();
    SafeFiles.deleteTree(dir());
    up("--port", TestPorts.reserve(), "--nodes", 1, "--pin-seconds", 86_400).succeeded();
    run("restore", "--from", place).succeeded();
    assertThat(run("rollout").succeeded()).containsPattern("pin_seconds +86400");

    down();
    SafeFiles.deleteTree(dir());
    up("--port", TestPorts.reserve(), "--nodes", 1, "--pin-seconds", 3_600).succeeded();
    run("restore", "--from", place).succeeded();
    assertThat(run("rollout").succeeded()).containsPattern("pin_seconds +3600");
  }

  @Test
  void aFirstBackupUnderAnAbsentMountIsRefused() throws Exception {
    Path point = Files.createDirectory(temp.resolve("share")).toRealPath();
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();

    Path place = point.resolve("reach");
    assertThat(run("backup", "--to", place).err()).contains(point.toString(), "is not mounted");
    assertThat(point).isEmptyDirectory();
    run("backup", "--to", place, "--new-place").succeeded();
    run("backup", "--to", place).succeeded();
  }

  /// A named pipe holds the backup after it has chosen its snapshot.
  @Test
  void aBackupHasTheCaseOfDigestsThatHeldAtItsSnapshot() throws Exception {
    up("--port", TestPorts.reserve(), "--nodes", 1, "--groups", 1).succeeded();
    run("digests", "--length", 64, "--case", "upper").succeeded();
    ingest("a");
    Path place = temp.resolve("place");
    Path generations = Files.createDirectories(place.resolve("generations"));
    Path pipe = generations.resolve("0123456789abcdef");
    Outcome.ofProcess(generations, "mkfifo", pipe.toString(), pipe + ".begun").succeeded();
    var backup = CompletableFuture.supplyAsync(() -> run("backup", "--to", place));
    await().atMost(WAIT).ignoreExceptions().until(this::hasLinks);

    run("digests", "--length", 64, "--case", "lower", "--force").succeeded();
    try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
      backup.get().succeeded();
    }
    try (Archive archive = new Location(place.toString(), null).open()) {
      assertThat(archive.find(null).digests().caseOf(64)).isEqualTo(DigestCase.UPPER);
    }
  }

  /// Links hold a purge back. A named pipe stands for the mount, since reading one hangs.
  @Test
  void aNodeThatHangsInAPlaceGivesUpItsLinks() throws Exception {
    up("--port", TestPorts.reserve(), "--nodes", 1, "--groups", 1).succeeded();
    ingest("a");
    Path place = temp.resolve("place");
    Path generations = Files.createDirectories(place.resolve("generations"));
    Outcome.ofProcess(generations, "mkfifo", "0123456789abcdef", "0123456789abcdef.begun")
        .succeeded();
    Process backup =
        new ProcessBuilder(
                Stream.of(Outcome.LAUNCHER, "backup", "--dir", dir(), "--to", place)
                    .map(String::valueOf)
                    .toList())
            .start();
    try {
      await().atMost(WAIT).ignoreExceptions().until(this::hasLinks);
    } finally {
      backup.destroyForcibly();
    }
    await().atMost(WAIT.multipliedBy(2)).ignoreExceptions().until(() -> !hasLinks());
    assertThat(run("backup", "--to", temp.resolve("sound")).succeeded()).contains("2 pairs");
  }

  private boolean hasLinks() throws Exception {
    try (Stream<Path> paths = LiveFiles.walk(data(0))) {
      return paths.anyMatch(path -> path.getFileName().toString().startsWith("pin-"));
    }
  }

  /// A proxy or a paused gateway can deliver a request long after its command has stopped.
  @Test
  void aRestoreWhoseSenderHasGoneNeverBegins() throws Exception {
    Path place = temp.resolve("place");
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
    ingest("a");
    long older = Long.parseLong(run("backup", "--to", place).succeeded().split("[ :]", -1)[2]);
    ingest("b");
    run("backup", "--to", place).succeeded();

    startAfresh();
    try (ReachClient client = client()) {
      var order = Map.of("id", "held", "place", place.toString(), "snapshot", older);
      assertThat(client.poll("/v1/restores", order, JsonNode.class, WAIT).has("progress")).isTrue();
    }
    await()
        .atMost(WAIT)
        .untilAsserted(
            () ->
                assertThat(node(0).resolve("node.log"))
                    .content()
                    .containsAnyOf("the work was given up", "Restored snapshot"));
    assertThat(run("restore", "--from", place).succeeded()).contains("the 4 pairs");
    assertThat(count("a", "b")).isEqualTo(4);
  }

  @Test
  void aDrainedGatewayStillBacksUp() throws Exception {
    up("--port", TestPorts.reserve(), "--nodes", 4, "--groups", 1).succeeded();
    ingest("a");
    List<Member> members = folder().blueprint().members();
    List<Member> gateways = members.stream().filter(node -> node.has(Role.GATEWAY)).toList();
    assertThat(gateways).hasSize(2);
    run("drain", gateways.getFirst().name()).succeeded();
    kill(members.indexOf(gateways.getLast()));
    assertThat(run("backup", "--to", temp.resolve("place")).succeeded()).contains("2 pairs");
  }

  private void startAfresh() throws Exception {
    kill(0);
    SafeFiles.deleteTree(dir());
    up("--port", TestPorts.reserve(), "--nodes", 1).succeeded();
  }

  private static Path chunk(Path place, String sha256) throws Exception {
    try (Stream<Path> files = LiveFiles.walk(place)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(sha256))
          .findFirst()
          .orElseThrow();
    }
  }
}
