package reach.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.archive.S3Server;
import reach.io.s3.S3Access;
import reach.io.s3.S3Files;
import software.amazon.awssdk.core.sync.RequestBody;

/// Loads from a real S3 server.
@Timeout(120)
class S3LoadIT {
  private static final String ROOT = "s3://" + S3Server.BUCKET + "/";
  private static final int ROWS = 150_000;

  @TempDir static Path temp;
  private static S3Server server;

  private S3Files files = new S3Files(server.access(), Duration.ofSeconds(30));

  @BeforeAll
  static void startServer() throws Exception {
    server = new S3Server(temp.resolve("s3"));
    try (var database = DriverManager.getConnection("jdbc:duckdb:");
        var sql = database.createStatement()) {
      for (String name : List.of("pairs.csv", "pairs.csv.gz", "pairs.parquet")) {
        sql.execute(
            "COPY (SELECT 's' || i %% 7 AS segment, 'h' || md5(i::TEXT) AS household FROM range(%d) t(i)) TO '%s'"
                .formatted(ROWS, temp.resolve(name)));
        put("large/" + name, RequestBody.fromFile(temp.resolve(name)));
      }
    }
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @AfterEach
  void closeFiles() {
    files.close();
  }

  private static void put(String key, RequestBody body) {
    server.client().putObject(request -> request.bucket(S3Server.BUCKET).key(key), body);
  }

  private static void put(String key, String text) {
    put(key, RequestBody.fromString(text));
  }

  private Loaded load(String key, String... options) throws IOException {
    return Loaded.file(files.open(ROOT + key), options);
  }

  private void connect(String endpoint, String secret, Duration patience) {
    files.close();
    files =
        new S3Files(
            new S3Access(endpoint, "us-east-1", server.access().accessKeyId(), secret, ""),
            patience);
  }

  private BreakingProxy connectThroughProxy(Duration patience) throws IOException {
    var proxy = new BreakingProxy(URI.create(server.access().endpoint()), 300_000);
    connect(proxy.endpoint(), server.access().secretAccessKey(), patience);
    return proxy;
  }

  @Test
  void aPrefixIsAFolderWithEveryPageOfItsListingAndNoneOfItsNeighbours() throws IOException {
    IntStream.range(0, 1_010)
        .parallel()
        .forEach(
            part -> put("day=1/part-" + part + ".csv", "segment,household\ns,h" + part + "\n"));
    put("day=10/part-0.csv", "segment,household\nother,h\n");

    assertThat(load("day=1").saved())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 1_010).mapToObj(part -> "s>h" + part).toList());
    assertThat(load("day=1/part-7.csv").saved()).containsExactly("s>h7");
  }

  @Test
  void partitionsMarksAndOddKeysAreReadAsInALocalFolder() throws IOException {
    put("odd/", "");
    put("odd/_SUCCESS", "");
    put("odd/segment=a%2Fb_$folder$", "");
    put("odd/segment=a%2Fb/é + &?#.csv", "household\nh1\n");
    put("odd/lists/part-0.jsonl", "{\"household\": \"h2\"}\n");
    put("odd/lists/part-1.jsonl", "{\"household\": \"h3\", \"segments\": [\"c\"]}\n");
    put("odd/.hive-staging/part-0.csv", "segment,household\nunfinished,h\n");

    Loaded loaded = load("odd/");

    assertThat(loaded.saved()).containsExactlyInAnyOrder("a/b>h1", "c>h3");
    assertThat(loaded.report().notes())
        .anyMatch(note -> note.startsWith(ROOT + "odd/.hive-staging: skipped"));
  }

  @Test
  void aJobsLeftoversAreJudgedByTheTimesThatS3Lists() throws IOException {
    put("job/day=1/part-0.csv", "segment,household\ns,h1\n");
    put("job/_temporary/0/task_1/day=1/part-0.csv", "segment,household\ns,h2\n");
    put("job/_SUCCESS", "");
    assertThat(load("job/day=1").saved()).containsExactly("s>h1");

    var listing =
        server.client().listObjectsV2(list -> list.bucket(S3Server.BUCKET).prefix("job/_SUCCESS"));
    Path success = files.open(ROOT + "job/").resolve("_SUCCESS");
    assertThat(Files.getLastModifiedTime(success).toInstant())
        .isEqualTo(listing.contents().getFirst().lastModified());

    put("job/_temporary/0/task_2/day=1/part-1.csv", "segment,household\ns,h2\n");
    put("job/_SUCCESS", "");
    assertThatThrownBy(() -> load("job/day=1")).hasMessageContaining("has not finished");
  }

  @Test
  void aFolderThatDescribesItselfIsObeyedOrRefused() {
    put("table/_delta_log/00000000000000000000.json", "{}");
    put("table/day=1/part-0.csv", "segment,household\ns,h\n");
    assertThatThrownBy(() -> load("table/day=1"))
        .hasMessageContaining(ROOT + "table/_delta_log shows a table");

    put("unload/0000_part_00", "segment,household\ns,h\n");
    put("unload/manifest", ROOT + "unload/0000_part_00\n" + ROOT + "unload/0001_part_00\n");
    assertThatThrownBy(() -> load("unload"))
        .hasMessageContaining("0001_part_00, which the folder lacks");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pairs.csv", "pairs.csv.gz", "pairs.parquet"})
  void connectionsThatBreakInTheMiddleOfAFileLoseAndRepeatNoRow(String name) throws IOException {
    try (BreakingProxy proxy = connectThroughProxy(Duration.ofSeconds(30))) {
      assertThat(load("large/" + name).saved())
          .hasSize(ROWS)
          .isEqualTo(Loaded.file(temp.resolve(name)).saved());
      assertThat(proxy.breaks).hasValueGreaterThan(5);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"pairs.csv", "pairs.parquet"})
  void aServerThatGoesAwayInTheMiddleOfAFileFailsTheLoad(String name) throws IOException {
    Path object;
    try (BreakingProxy _ = connectThroughProxy(Duration.ofSeconds(1))) {
      object = files.open(ROOT + "large/" + name);
      try (InputStream start = Files.newInputStream(object)) {
        assertThat(start.read()).isNotNegative();
      }
    }
    assertThat(Loaded.file(object).refusal())
        .contains("cannot read " + object, "no whole answer from S3");
  }

  @Test
  void anObjectThatIsReplacedDuringALoadIsRefused() throws IOException {
    put("replaced/pairs.csv", "segment,household\ns,old\n");
    Path folder = files.open(ROOT + "replaced");
    put("replaced/pairs.csv", "segment,household\ns,new\n");

    assertThat(Loaded.file(folder).refusal()).contains("replaced after the load began");
  }

  @Test
  void aWrongAddressOrSecretIsNamedAtOnce() {
    assertThatThrownBy(() -> load("larg")).hasMessageContaining("no such object or folder");
    assertThatThrownBy(() -> files.open("s3://missing/large"))
        .hasMessageContaining("bucket does not exist");
    connect(server.access().endpoint(), "wrong", Duration.ofMinutes(5));
    assertThatThrownBy(() -> load("large")).hasMessageContaining("S3 answered 403");
  }
}
