package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Reason;
import reach.base.Refusal;
import reach.load.input.Pipe;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowPipeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final List<String> saved = new CopyOnWriteArrayList<>();
  private OutputStream producer = OutputStream.nullOutputStream();

  @AfterEach
  void endThePipe() throws IOException {
    producer.close();
  }

  /// Each first part ends inside a row, which must wait for its end.
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          segment,household/a,1/a,2        | 2/          | --fold-case
          segment,household/a,1/a,2        | 2/          | --trim
          household,segments/1,a/2         | 2,a/        | --fold-case
          segment,household,op/a,1,add/a,2 | 2,add/      | --op-column=op
          1/22                             | /           | --segment=a
          {"segment":"a","household":1}/{" | segment":"a","household":22}/ | --fold-case
          """)
  void rowsAreSavedWhileThePipeStaysOpen(String first, String second, String option)
      throws IOException {
    var load = start((csv, _) -> Loaded.save(csv, saved), option);
    write(first);
    await().atMost(PATIENCE).until(() -> saved.equals(List.of("a>1")));
    write(second);
    await().atMost(PATIENCE).until(() -> saved.equals(List.of("a>1", "a>22")));
    producer.close();
    assertThat(load.join().errors()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"subscriber", "0", "_col0", "V1", "f0_", "column0"})
  void aLoneNameWaitsForTheLineThatShowsItToBeAHeader(String name) throws IOException {
    var load = start((csv, _) -> Loaded.save(csv, saved), "--segment=a");
    write(name + "/");
    linger();
    write("4812/");
    assertThat(load.join().errors()).singleElement().asString().contains(name, "may be a header");
    assertThat(saved).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Export 2027-01-06/", "#a,b/Report:/", "Export 1/Page 1//"})
  void aTitleWaitsForItsHeader(String title) throws IOException {
    var load = start((csv, _) -> Loaded.save(csv, saved), "--segment=a");
    write(title);
    linger();
    write("household/1/");
    await().atMost(PATIENCE).until(() -> !saved.isEmpty());
    producer.close();
    assertThat(load.join().errors()).isEmpty();
    assertThat(saved).containsExactly("a>1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          uid2/               | 41;2027-01-05/ | more columns | --segment=a --household-column=uid2
          segment,household/  | a,1/# old,2/   | comment      | --trim
          household,segments/ | 1,41,a/2,42,a/ | row number   | --trim
          """)
  void rowsThatComeLongAfterTheirHeaderAreJudgedAsAnyOthers(
      String header, String rows, String cause, String options) throws IOException {
    var load = start((csv, _) -> Loaded.save(csv, saved), options.split(" ", -1));
    write(header);
    linger();
    write(rows);
    producer.close();
    assertThat(load.join().errors()).singleElement().asString().contains(cause);
  }

  @Test
  void aBadRowSaysHowMuchWasSaved() throws IOException {
    var load = start((csv, _) -> Loaded.save(csv, saved));
    write("segment,household/a,1/");
    await().atMost(PATIENCE).until(() -> saved.size() == 1);
    write("a,2/a,/");
    assertThat(load.join().errors()).singleElement().asString().contains("through line 3");
    assertThat(saved).containsExactly("a>1", "a>2");
  }

  @Test
  void rowsBeforeABadOneAreSavedThoughTheyCameWithIt() throws IOException {
    var load = start((csv, _) -> Loaded.save(csv, saved));
    write("segment,household/a,1/a,2/a,/");
    assertThat(load.join().errors()).singleElement().asString().contains("through line 3");
    assertThat(saved).containsExactly("a>1", "a>2");
  }

  @Test
  void aLoneRowOfJsonDoesNotWaitForTheNext() throws IOException {
    var load = start((csv, _) -> Loaded.save(csv, saved));
    write("{\"segment\":\"a\",\"household\":1}/");
    await().atMost(PATIENCE).until(() -> saved.equals(List.of("a>1")));
    producer.close();
    assertThat(load.join().errors()).isEmpty();
  }

  /// There are more pipes than cores or readers, and the first stays silent.
  @Test
  void noNamedPipeWaitsForAnother(@TempDir Path folder) throws Exception {
    int count = Math.max(4, Runtime.getRuntime().availableProcessors()) + 2;
    List<Path> pipes = IntStream.range(0, count).mapToObj(i -> folder.resolve("p" + i)).toList();
    List<RandomAccessFile> writers = new ArrayList<>();
    for (Path pipe : pipes) {
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      writers.add(new RandomAccessFile(pipe.toFile(), "rw"));
    }
    var load =
        CompletableFuture.supplyAsync(
            () ->
                new Loader(pipes, InputStream.nullInputStream(), Loaded.options())
                    .load((csv, _) -> Loaded.save(csv, saved), 1, Progress.NONE),
            task -> Thread.ofPlatform().daemon().start(task));
    try {
      for (int pipe = 1; pipe < count; pipe++) {
        writers.get(pipe).writeBytes("segment,household\na," + pipe + "\n");
      }
      await().atMost(PATIENCE).until(() -> saved.size() == count - 1);
      writers.getFirst().writeBytes("segment,household\na,0\n");
      await().atMost(PATIENCE).until(() -> saved.contains("a>0"));
    } finally {
      for (RandomAccessFile writer : writers) {
        writer.close();
      }
    }
    assertThat(load.join().errors()).isEmpty();
  }

  /// One of the others is a stream, and one has been silent.
  @Test
  void aBadRowEndsTheLoadThoughOtherPipesStayOpen(@TempDir Path folder) throws Exception {
    List<Path> pipes = IntStream.range(0, 3).mapToObj(i -> folder.resolve("p" + i)).toList();
    for (Path pipe : pipes) {
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    }
    try (var bad = new RandomAccessFile(pipes.get(0).toFile(), "rw");
        var good = new RandomAccessFile(pipes.get(1).toFile(), "rw");
        var _ = new RandomAccessFile(pipes.get(2).toFile(), "rw")) {
      var load =
          CompletableFuture.supplyAsync(
              () ->
                  new Loader(pipes, InputStream.nullInputStream(), Loaded.options())
                      .load((csv, _) -> Loaded.save(csv, saved), 1, Progress.NONE),
              task -> Thread.ofPlatform().daemon().start(task));
      bad.writeBytes("segment,household\na,1\n");
      good.writeBytes("segment,household\nb,1\nb,2");
      await().atMost(PATIENCE).until(() -> saved.size() == 2);
      bad.writeBytes("a,\n");
      await().atMost(PATIENCE).until(load::isDone);
      assertThat(load.join().errors())
          .anyMatch(error -> error.contains("p0, line 3: the household is empty"))
          .anyMatch(error -> error.matches(".*p1: .*another pipe.*through line 2.*"))
          .anyMatch(error -> error.matches(".*p2: .*another pipe.*"));
      assertThat(saved).containsExactlyInAnyOrder("a>1", "b>1");
    }
  }

  @Test
  void aRefusedBatchEndsTheLoadThoughThePipeIsSilent() throws IOException {
    var load =
        start(
            (_, _) -> {
              throw new Refusal(Reason.UNAUTHENTICATED, "wrong token");
            });
    write("segment,household/a,1/");
    assertThat(load.join().errors()).containsExactly("wrong token. Nothing was saved.");
  }

  @Test
  void aCompressedPipeIsStillCheckedWhole() throws IOException {
    var load = start((csv, _) -> Loaded.save(csv, saved));
    producer.write(Zstd.compress("segment,household\na,1\na,2\n".getBytes(UTF_8)));
    linger();
    producer.write(Zstd.compress("a,\n".getBytes(UTF_8)));
    producer.close();
    assertThat(load.join().errors()).singleElement().asString().endsWith("Nothing was saved.");
  }

  private CompletableFuture<LoadReport> start(Loader.Save save, String... options)
      throws IOException {
    var pipe = java.nio.channels.Pipe.open();
    producer = Channels.newOutputStream(pipe.sink());
    var stdin = Channels.newInputStream(pipe.source());
    return CompletableFuture.supplyAsync(
        () ->
            new Loader(List.of(Path.of("-")), stdin, Loaded.options(options))
                .load(save, 1, Progress.NONE),
        Thread::startVirtualThread);
  }

  /// A slash ends a line.
  private void write(String text) throws IOException {
    producer.write(text.replace('/', '\n').getBytes(UTF_8));
  }

  private static void linger() {
    await().pollDelay(Pipe.LINGER.multipliedBy(3)).until(() -> true);
  }
}
