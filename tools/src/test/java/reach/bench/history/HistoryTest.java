package reach.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanAnswer.Effort;
import reach.base.Refusal;
import reach.bench.workload.Mix;
import reach.bench.workload.QueryClass;
import reach.generate.Recipe;
import reach.generate.market.Shape;

class HistoryTest {
  private static final Exchange.Answer ANSWER =
      new Exchange.Answer(
          6, 100, 99, 101, false, 0, false, null, new Effort(1, 2, 3, 4, 5, 6), List.of(7, 8));
  private static final Run RUN =
      new Run(
          new Recipe(Shape.CLASSIC_DEEP, 3, 1000),
          50,
          true,
          0,
          7,
          0,
          1000,
          List.of(new Batch(0, 4, 7, 0, 10), new Batch(1, 5, Batch.NEVER, 10, 20)),
          List.of(
              new Exchange(Mix.CLASSIC, 0, QueryClass.LIST, -50, 20, ANSWER),
              new Exchange(Mix.CLASSIC, 1, QueryClass.ALL, -30, 40, ANSWER),
              new Exchange(Mix.CLASSIC, 2, QueryClass.ALL, 900, 5000, null)),
          List.of("a finding"),
          null);

  @TempDir Path folder;

  @Test
  void batchIsInDoubtFromItsSendingToItsAcknowledgement() {
    History history = new History(List.of(RUN));
    assertThat(history.possiblyIn(4).stream()).isEmpty();
    assertThat(history.possiblyIn(5).stream()).containsExactly(0);
    assertThat(history.certainlyIn(6).stream()).isEmpty();
    assertThat(history.certainlyIn(99).stream()).containsExactly(0);
    assertThat(history.possiblyIn(99).stream()).containsExactly(0, 1);
  }

  @Test
  void waitsThatCrossTheWindowsEdgesAreMeasured() {
    assertThat(RUN.measured()).map(Exchange::question).containsExactly(1L, 2L);
    assertThat(RUN.plansInWindow()).isEqualTo(1);
  }

  @Test
  void warmUpHoldsWhatBeganInItHoweverLateItEnded() {
    Run early =
        new Run(
                RUN.recipe(),
                50,
                true,
                0,
                7,
                55,
                1000,
                RUN.batches(),
                RUN.exchanges(),
                List.of(),
                null)
            .warmUp();
    assertThat(early.measured()).map(Exchange::question).containsExactly(0L, 1L);
    assertThat(early.plansInWindow()).isEqualTo(1);
  }

  @Test
  void readsTheGoldenFile() throws IOException {
    try (InputStream golden = getClass().getResourceAsStream("version1.run.gz")) {
      Files.copy(golden, folder.resolve("golden.run.gz"));
    }
    assertThat(History.read(List.of(folder)).runs()).containsExactly(RUN);
  }

  @Test
  void damageToAnyByteIsRefusedOrHarmless() throws IOException {
    Path file = folder.resolve("one.run.gz");
    RunFile.write(file, RUN);
    byte[] bytes = Files.readAllBytes(file);
    int refused = 0;
    for (int i = 0; i < bytes.length; i++) {
      byte[] damaged = bytes.clone();
      damaged[i] ^= 1;
      try {
        assertThat(RunFile.read(Files.write(file, damaged))).isEqualTo(RUN);
      } catch (Refusal expected) {
        refused++;
      }
    }
    // Seven bytes of gzip's header are hints, such as the time.
    assertThat(refused).isGreaterThanOrEqualTo(bytes.length - 7);
  }
}
