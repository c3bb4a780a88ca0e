package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.io.s3.S3Files;

/// A reply of S3 that is missing, cut or an error never passes for an answer.
class BrokenS3Test {
  private final FakeS3 server = new FakeS3();

  BrokenS3Test() throws IOException {
    server.objects.put("t/day=1/a.csv", "segment,household\ns,h1\n");
    server.objects.put("t/day=1/b.csv", "segment,household\ns,h2\n");
  }

  @AfterEach
  void close() throws IOException {
    server.close();
  }

  private void spoilOnce(String word, UnaryOperator<String> how) {
    var done = new AtomicBoolean();
    server.fault =
        (request, reply) ->
            request.contains(word) && !done.getAndSet(true) ? how.apply(reply) : reply;
  }

  private Loaded load(String key) throws IOException {
    try (var files = new S3Files(server.access(), Duration.ofMinutes(1))) {
      return Loaded.file(files.open("s3://b/" + key));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "t/day=1, continuation-token, s>h1 s>h2",
    "t/day=1/a.csv, bytes=0-0, s>h1",
    "t/day=1/a.csv, bytes=0-22, s>h1"
  })
  void aReplyThatIsCutAtAnyByteIsAskedForAgain(String key, String request, String pairs)
      throws IOException {
    var wasCut = new AtomicBoolean(true);
    int cuts = 0;
    while (wasCut.getAndSet(false)) {
      int length = cuts++;
      spoilOnce(
          request,
          reply -> {
            wasCut.set(length < reply.length());
            return reply.substring(0, length);
          });
      assertThat(load(key).saved())
          .as("cut after %d bytes", length)
          .containsExactlyInAnyOrder(pairs.split(" ", -1));
    }
    assertThat(cuts).isGreaterThan(80);
  }

  @ParameterizedTest
  @ValueSource(ints = {408, 429, 500, 503})
  void aPassingErrorDoesNotMakeAnObjectMissing(int status) throws IOException {
    spoilOnce("a.csv", _ -> FakeS3.error(status));
    assertThat(load("t/day=1/a.csv").saved()).containsExactly("s>h1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t/day=1/a.csv", "t/day=1/"})
  void aRefusalForAWrongClockIsNotFinal(String key) throws IOException {
    spoilOnce("GET", _ -> FakeS3.error(403, "RequestTimeTooSkewed"));
    assertThat(load(key).saved()).contains("s>h1");
  }

  @Test
  void aHeaderThatIsCutPrintsNoStackTrace() throws IOException {
    spoilOnce("a.csv", _ -> "HTTP/1.1 206 X\r\nLast-Modified: Sun, 10 Ja");
    var printed = new ByteArrayOutputStream();
    PrintStream err = System.err;
    System.setErr(new PrintStream(printed, true, UTF_8));
    try {
      assertThat(load("t/day=1/a.csv").saved()).containsExactly("s>h1");
    } finally {
      System.setErr(err);
    }
    assertThat(printed.toString(UTF_8)).doesNotContain("awssdk");
  }

  @Test
  void aTablesPartitionIsRefusedThoughTheLookForItsLogFails() {
    server.objects.put("t/_delta_log/0.json", "{}");
    spoilOnce("_delta_log", reply -> reply.substring(0, reply.length() / 2));
    assertThatThrownBy(() -> load("t/day=1")).hasMessageContaining("_delta_log shows a table");

    spoilOnce("_delta_log", _ -> FakeS3.error(403));
    assertThatThrownBy(() -> load("t/day=1"))
        .hasMessageContainingAll("cannot read s3://b/t/_delta_log", "403", "Nothing was saved");
  }

  @Test
  void keysForOnlyAFolderNamedDataSufficeUnlessItsFilesAreLikeIcebergs() throws IOException {
    server.objects.put("acme/data/a.csv", "segment,household\ns,h1\n");
    server.fault = (request, reply) -> request.contains("metadata") ? FakeS3.error(403) : reply;
    assertThat(load("acme/data").saved()).containsExactly("s>h1");

    server.objects.put("acme/data/00000-0-123e4567-e89b-12d3-a456-426614174000-1.parquet", "PAR1");
    assertThatThrownBy(() -> load("acme/data")).hasMessageContainingAll("metadata", "403");
  }

  @Test
  void anOutageIsWaitedForOnceAndNotForEachFile() throws IOException {
    for (int part = 0; part < 200; part++) {
      server.objects.put("many/part-" + part + ".csv", "segment,household\ns,h\n");
    }
    Set<String> asked = ConcurrentHashMap.newKeySet();
    try (var impatient = new S3Files(server.access(), Duration.ZERO)) {
      Path folder = impatient.open("s3://b/many");
      server.fault =
          (request, _) -> {
            asked.add(request.lines().findFirst().orElse(""));
            return "";
          };
      assertThat(Loaded.file(folder).report().errors())
          .isNotEmpty()
          .allMatch(error -> error.contains("no whole answer from S3"));
    }
    assertThat(asked).hasSizeLessThan(100);
  }
}
