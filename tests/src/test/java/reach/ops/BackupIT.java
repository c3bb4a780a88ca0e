package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.archive.S3Server;
import reach.faults.TestPorts;
import reach.io.SafeFiles;
import reach.runtime.LiveFiles;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.S3Object;

/// Backups in S3, through lost nodes, a lost object and a crash in mid-restore.
class BackupIT extends WithModel {
  private static final String PLACE = "s3://" + S3Server.BUCKET + "/reach/daily";

  private S3Server s3;

  @Test
  void aRestoreThatMeetsDamageRefusesRequestsUntilARepeatFinishesIt() throws Exception {
    try (S3Server server = new S3Server(temp.resolve("s3"))) {
      s3 = server;
      up("--port", TestPorts.reserve(), "--nodes", 4, "--groups", 3).succeeded();
      List<Pair> first = pairs("a/", 20, 50_000);
      launch("load", file(first), file(pairs("gone/", 5, 1_000))).succeeded();
      first.forEach(this::add);
      String older = withS3("backup", "--to", PLACE).succeeded().split("[ :]", -1)[2];

      String olderKey = largestObject();
      launch("delete", "--prefix", "gone/").succeeded();

      // Its groups are saved from other replicas. The voters are n0 to n2.
      kill(3);
      List<Pair> second = pairs("b/", 20, 200_000);
      launch("load", file(second)).succeeded();
      second.forEach(this::add);
      withS3("backup", "--to", PLACE).succeeded();
      assertThat(foldersNamed("pin-")).isEmpty();

      kill(0, 1, 2);
      SafeFiles.deleteTree(dir());
      up("--port", TestPorts.reserve(), "--nodes", 3, "--groups", 1).succeeded();
      assertThat(withS3("restore", "--from", PLACE + "x").err()).contains("there is no backup");
      assertThat(get(0, "/v1/snapshot").statusCode()).isEqualTo(200);

      // What is loaded of the older backup must not outlast the turn to the newer.
      s3.client().deleteObject(delete -> delete.bucket(S3Server.BUCKET).key(olderKey));
      assertThat(withS3("restore", "--from", PLACE, "--snapshot", older).err())
          .contains("is missing");

      // Only the newer backup has chunks this large.
      String key = largestObject();
      byte[] lost =
          s3.client().getObjectAsBytes(get -> get.bucket(S3Server.BUCKET).key(key)).asByteArray();
      s3.client().deleteObject(delete -> delete.bucket(S3Server.BUCKET).key(key));
      assertThat(withS3("restore", "--from", PLACE).err())
          .contains("is damaged", key.substring(key.indexOf("chunks/")) + " is missing");
      assertRefusesRequests();
      kill(0, 1, 2);
      up().succeeded();
      assertRefusesRequests();

      s3.client()
          .putObject(put -> put.bucket(S3Server.BUCKET).key(key), RequestBody.fromBytes(lost));
      assertThat(
              Outcome.ofProcess(
                      s3.environment(), temp, Outcome.LAUNCHER, "prune", PLACE, "--keep", 1)
                  .succeeded())
          .contains("Deleted 1 backups");
      String restored = withS3("restore", "--from", PLACE).succeeded();
      assertMatchesModel();
      assertThat(withS3("restore", "--from", PLACE).succeeded()).isEqualTo(restored);
      assertThat(launch("status").out()).doesNotContain("is being restored");
      assertThat(withS3("restore", "--from", PLACE, "--snapshot", older).err())
          .contains("no backup of snapshot " + older);
      withS3("backup", "--to", PLACE, "--take-over").succeeded();
      assertThat(withS3("restore", "--from", PLACE).err()).contains("not empty");
      assertThat(foldersNamed("restoring")).isEmpty();
    }
  }

  private void assertRefusesRequests() throws Exception {
    for (String path : List.of("/v1/snapshot", "/v1/segments")) {
      var answer = get(0, path);
      assertThat(answer.statusCode()).isEqualTo(503);
      assertThat(answer.body()).contains("is being restored");
    }
    Outcome status = launch("status");
    assertThat(status.out()).contains("is being restored").doesNotContain("Healthy");
    assertThat(status.exit()).isEqualTo(1);
    awaitAddsRefused(true);
  }

  private String largestObject() {
    return s3.client().listObjectsV2(list -> list.bucket(S3Server.BUCKET)).contents().stream()
        .max(Comparator.comparing(S3Object::size))
        .orElseThrow()
        .key();
  }

  private List<Path> foldersNamed(String prefix) throws Exception {
    try (Stream<Path> paths = LiveFiles.walk(dir())) {
      return paths.filter(path -> path.getFileName().toString().startsWith(prefix)).toList();
    }
  }

  private Outcome withS3(String command, Object... options) throws Exception {
    Stream<Object> start = Stream.of(Outcome.LAUNCHER, command, "--dir", dir());
    return Outcome.ofProcess(
        s3.environment(), temp, Stream.concat(start, Stream.of(options)).toArray());
  }
}
