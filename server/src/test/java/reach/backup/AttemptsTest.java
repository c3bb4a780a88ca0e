package reach.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AttemptsTest {
  private static final Duration WAIT = Duration.ofMinutes(1);

  private final AtomicLong nanos = new AtomicLong();
  private final Semaphore place = new Semaphore(0);
  private final Attempts attempts =
      new Attempts(nanos::get, place::acquireUninterruptibly, _ -> {});

  @AfterEach
  void endTheThreads() {
    place.release(100);
  }

  @Test
  void thoseWhoAskDuringAnAttemptShareTheNext() {
    CompletableFuture<Void> first = attempts.request();
    CompletableFuture<Void> second = attempts.request();
    assertThat(attempts.request()).isSameAs(second);
    place.release();
    assertThat(first).succeedsWithin(WAIT);
    assertThat(second).isNotDone();
    place.release();
    assertThat(second).succeedsWithin(WAIT);
  }

  @Test
  void aListingThatFailsPartwayIsReportedAndTriedAgain() {
    List<String> reports = new CopyOnWriteArrayList<>();
    var failing =
        new Attempts(
            nanos::get,
            () -> {
              throw new UncheckedIOException(new IOException("Stale file handle"));
            },
            refusal -> reports.add(refusal.detail()));
    assertThat(failing.request()).succeedsWithin(WAIT);
    assertThat(failing.request()).succeedsWithin(WAIT);
    assertThat(reports).hasSize(2).allMatch(report -> report.contains("Stale file handle"));
  }

  @Test
  void anAttemptThatHangsIsLeftBehindAndItsSuccessorGetsLonger() {
    var _ = attempts.request();
    nanos.addAndGet(Attempts.FIRST_PATIENCE.toNanos());
    var _ = attempts.request();
    await().atMost(WAIT).until(() -> place.getQueueLength() == 2);
    nanos.addAndGet(Attempts.FIRST_PATIENCE.toNanos());
    var _ = attempts.request();
    assertThat(attempts.hasRunFor(Attempts.FIRST_PATIENCE)).isTrue();
    nanos.addAndGet(Attempts.FIRST_PATIENCE.toNanos());
    var _ = attempts.request();
    await().atMost(WAIT).until(() -> place.getQueueLength() == 3);
  }
}
