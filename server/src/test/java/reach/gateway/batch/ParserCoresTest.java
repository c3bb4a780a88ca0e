package reach.gateway.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParserCoresTest {
  private final ParserCores cores = new ParserCores(1);
  private final long start = System.nanoTime();
  private final List<String> served = new ArrayList<>();

  private void ask(String upload, long arrivalMillis, long bytes) {
    var _ =
        cores
            .acquire(start + Duration.ofMillis(arrivalMillis).toNanos(), bytes)
            .thenRun(() -> served.add(upload));
  }

  @Test
  void anUploadThatComesBackFromReadingGoesBeforeYoungerOnes() {
    ask("first", 0, 1_000_000);
    ask("second", 1, 1_000_000);
    ask("third", 2, 1_000_000);
    cores.release();
    ask("first", 0, 1_000_000);
    cores.release();
    cores.release();

    assertThat(served).containsExactly("first", "second", "first", "third");
  }

  @Test
  void aSmallUploadPassesALargeOneThatHasNotWaitedLong() {
    ask("holder", 0, 0);
    ask("large", 0, 5_000_000);
    ask("soon after", 1_000, 100_000);
    ask("long after", 10_000, 100_000);
    for (int i = 0; i < 4; i++) {
      cores.release();
    }
    ask("at once", 20_000, 0);

    assertThat(served).containsExactly("holder", "soon after", "large", "long after", "at once");
  }
}
