package reach.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final int PARALLEL = 4;

  private final AtomicLong heldSeconds = new AtomicLong();
  private final Throttle throttle =
      new Throttle(PARALLEL, () -> Duration.ofSeconds(heldSeconds.get()));

  @Test
  void aLoadThatIsNotHeldBackKeepsAllItsBatchesInFlightAndSaysNothing() throws Exception {
    assertThat(mostInFlight()).isEqualTo(PARALLEL);
    assertThat(throttle.isSlowed()).isFalse();
    assertThat(throttle.note()).isEmpty();
  }

  @Test
  void aLoadThatIsHeldBackSlowsDownSaysSoAndSpeedsUpAgain() throws Exception {
    for (int batch = 0; batch < PARALLEL; batch++) {
      throttle.save(() -> heldSeconds.addAndGet(12));
    }

    assertThat(throttle.isSlowed()).isTrue();
    assertThat(throttle.note().orElseThrow()).contains("about 25 s");
    assertThat(mostInFlight()).isOne();
    assertThat(mostInFlight()).isEqualTo(PARALLEL);
  }

  /// Sends batches that the cluster does not hold back, and counts those that go at once.
  private int mostInFlight() throws InterruptedException {
    var answer = new CompletableFuture<Long>();
    var sent = new AtomicInteger();
    Runnable send =
        () ->
            throttle.save(
                () -> {
                  sent.incrementAndGet();
                  return answer.join();
                });
    List<Thread> senders =
        Stream.generate(() -> Thread.ofPlatform().start(send)).limit(2 * PARALLEL).toList();
    while (senders.stream().anyMatch(sender -> sender.getState() != Thread.State.WAITING)) {
      Thread.sleep(1);
    }
    int inFlight = sent.get();
    answer.complete(1L);
    for (Thread sender : senders) {
      sender.join();
    }
    return inFlight;
  }
}
