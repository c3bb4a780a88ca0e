package reach.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.DigestSettings;
import reach.io.s3.S3Access;
import reach.sketch.SketchSpec;
import software.amazon.awssdk.core.sync.RequestBody;

class S3PlaceIT {
  private static S3Server server;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    server = new S3Server(folder);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  private static Archive open(String prefix) {
    return new Location("s3://" + S3Server.BUCKET + prefix, server.access()).open();
  }

  private static Backup backup(long snapshot) {
    return new Backup(
        Backup.FORMAT,
        "a",
        snapshot,
        1,
        SketchSpec.DEFAULT,
        List.of(),
        List.of(),
        List.of(),
        null,
        DigestSettings.NEW,
        List.of(),
        null,
        List.of());
  }

  @Test
  void theNewestBackupIsFoundPastTheFirstPageOfAListing() {
    LongStream.range(0, 1_001)
        .parallel()
        .mapToObj("many/backups/000001-%019d-a.000001.0123456789abcdef"::formatted)
        .forEach(
            key ->
                server
                    .client()
                    .putObject(put -> put.bucket(S3Server.BUCKET).key(key), RequestBody.empty()));
    try (Archive archive = open("/many/")) {
      archive.finish(backup(5_000), BackupGeneration.join(archive), 0, false);
      assertThat(archive.find(null)).isEqualTo(backup(5_000));
    }
  }

  @Test
  void aChunkIsSentOnceAndIsRefusedByNameOnceItHasChangedOrGone() {
    byte[] content = new byte[8 << 20];
    new Random(1).nextBytes(content);
    try (Archive archive = open("/a b/ü+")) {
      var writer = new ChunkWriter(archive, BackupGeneration.join(archive), List.of());
      Chunk chunk = writer.save(content);
      assertThat(writer.save(content)).isEqualTo(chunk);
      assertThat(writer.sentBytes()).isEqualTo(content.length);
      assertThat(archive.load(chunk)).isEqualTo(content);
      assertThatThrownBy(() -> archive.find(null)).hasMessageContaining("is unfinished");

      String key = "a b/ü+/" + chunk.path();
      server
          .client()
          .putObject(put -> put.bucket(S3Server.BUCKET).key(key), RequestBody.fromString("cut"));
      assertThatThrownBy(() -> archive.load(chunk))
          .hasMessageContaining(chunk.path() + " fails its checksum");
      assertThat(archive.load(writer.save(content))).isEqualTo(content);

      byte[] flipped = content.clone();
      flipped[flipped.length / 2] ^= 1;
      server
          .client()
          .putObject(put -> put.bucket(S3Server.BUCKET).key(key), RequestBody.fromBytes(flipped));
      assertThat(archive.load(writer.save(content))).isEqualTo(content);

      server.client().deleteObject(delete -> delete.bucket(S3Server.BUCKET).key(key));
      assertThatThrownBy(() -> archive.load(chunk))
          .hasMessageContaining(chunk.path() + " is missing");
    }
  }

  @Test
  void placesWhoseNamesBeginAlikeAreApart() {
    try (Archive longer = open("/week12");
        Archive shorter = open("/week1");
        Archive root = open("")) {
      longer.finish(backup(1), BackupGeneration.join(longer), 0, false);
      assertThatThrownBy(() -> shorter.find(null)).hasMessageContaining("there is no backup");
      root.finish(backup(2), BackupGeneration.join(root), 0, false);
      assertThat(root.find(null).snapshot()).isEqualTo(2);
      assertThat(longer.find(null).snapshot()).isEqualTo(1);
    }
  }

  @Test
  void aWriteThatMustNotBeRepeatedIsSentOnce() throws IOException {
    var requests = new AtomicInteger();
    var busy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    busy.createContext(
        "/",
        exchange -> {
          requests.incrementAndGet();
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(504, -1);
          exchange.close();
        });
    busy.start();
    String endpoint = "http://127.0.0.1:" + busy.getAddress().getPort();
    try (var place = new S3Place("b", "", new S3Access(endpoint, "us-east-1", "id", "key", ""))) {
      assertThatThrownBy(() -> place.putOnce("a", new byte[0])).isInstanceOf(IOException.class);
      assertThat(requests).hasValue(1);
    } finally {
      busy.stop(0);
    }
  }

  @Test
  void aMissingBucketAndAWrongSecretAreNamed() {
    S3Access right = server.access();
    var wrong = new S3Access(right.endpoint(), right.region(), right.accessKeyId(), "other", "");
    try (Archive missing = new Location("s3://missing/a", right).open();
        Archive refused = new Location("s3://" + S3Server.BUCKET, wrong).open()) {
      assertThatThrownBy(missing::lists)
          .hasMessageContainingAll("cannot use s3://missing/a", "bucket does not exist");
      assertThatThrownBy(refused::lists).hasMessageContaining("signature");
    }
  }
}
