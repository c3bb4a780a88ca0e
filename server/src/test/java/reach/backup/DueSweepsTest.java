package reach.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import reach.manifest.Expiry;
import reach.manifest.Expiry.Sweep;

class DueSweepsTest {
  private static final int TODAY = 20_000;
  private static final Sweep WAITING = new Sweep("web/", TODAY, 5, 0, 5);
  private static final Sweep WORKING = new Sweep("app/", TODAY, 7, 0, 5);

  private int seconds;

  @Test
  void aRestoreEndsThoughASweepNeverGetsRoom() {
    await(_ -> List.of(WAITING));
    assertThat(seconds).isBetween(60, 61);
  }

  @Test
  void itWaitsForRoomThatComesSoon() {
    await(now -> now < 30 ? List.of(WAITING) : List.of());
    assertThat(seconds).isEqualTo(30);
  }

  @Test
  void itWaitsForEverySweepThatStillWorks() {
    await(now -> now <= 500 ? List.of(WAITING, WORKING) : List.of(WAITING));
    assertThat(seconds).isBetween(560, 561);
  }

  private void await(IntFunction<List<Sweep>> sweepsAt) {
    DueSweeps.await(
        () -> new Expiry(TODAY, List.of(), 0, sweepsAt.apply(seconds)),
        () -> Duration.ofSeconds(seconds).toNanos(),
        () -> assertThat(++seconds).isLessThan(3_600));
  }
}
