package reach.manifest.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.runtime.SystemScheduler;

class EarlyMarkTest {
  @Test
  void aSlowMarkIsWrittenWhileItsAnswerIsBeingFoundAndOnlyOnce() {
    var scheduler = new SystemScheduler();
    var writes = new AtomicInteger();
    var marks =
        new AnswerMarks(
            scheduler,
            _ -> {
              scheduler.pause(Duration.ofMillis(50));
              writes.incrementAndGet();
            },
            _ -> {});
    Deadline deadline = Deadline.after(Duration.ofSeconds(30));
    marks.await(1, deadline);

    marks.begin(2);
    await().until(() -> writes.get() == 2);
    marks.await(2, deadline);

    assertThat(writes).hasValue(2);
  }
}
