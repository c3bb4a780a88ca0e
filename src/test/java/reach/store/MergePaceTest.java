package reach.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InterruptedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class MergePaceTest {
  @Test
  void mergeThatGivesWayGoesOnUntilItsStoreCloses() throws InterruptedIOException {
    AtomicBoolean closed = new AtomicBoolean();
    AtomicInteger rests = new AtomicInteger();
    MergePace pace = new MergePace(closed::get, () -> rests.incrementAndGet() > 0);
    long start = System.nanoTime();
    while (rests.get() < 3) {
      pace.step();
    }
    // Three stretches of work would be 30 ms without their rests.
    assertThat(System.nanoTime() - start).isGreaterThan(60_000_000);

    closed.set(true);
    assertThatThrownBy(
            () -> {
              for (int step = 0; step < 2_000; step++) {
                pace.step();
              }
            })
        .isInstanceOf(InterruptedIOException.class);
  }
}
