package reach.shard;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.runtime.SystemScheduler;

class QueryLanesTest {
  private final QueryLanes lanes = new QueryLanes(new SystemScheduler(), 1);
  private final Deadline generous = Deadline.after(Duration.ofMinutes(1));
  private final AtomicInteger runs = new AtomicInteger();

  private byte[] light() {
    return new byte[] {(byte) runs.incrementAndGet()};
  }

  @Test
  void aLightQueryOvertakesAHeavyOneAndRunsOnce() {
    var started = new CompletableFuture<Void>();
    var finish = new CompletableFuture<byte[]>();
    var heavy =
        CompletableFuture.supplyAsync(
            () ->
                lanes.run(
                    () -> {
                      started.complete(null);
                      return finish.join();
                    },
                    generous),
            Thread::startVirtualThread);
    started.join();
    assertThat(lanes.run(this::light, generous)).containsExactly(1);
    finish.complete(new byte[0]);
    assertThat(heavy.join()).isEmpty();
    assertThat(lanes.run(this::light, generous)).containsExactly(2);
  }

  @Test
  void nothingOvertakesWhileAReplicaIsApplying() {
    var started = new CompletableFuture<Void>();
    var finish = new CompletableFuture<byte[]>();
    Thread.startVirtualThread(
        () ->
            lanes.run(
                () -> {
                  started.complete(null);
                  return finish.join();
                },
                generous));
    started.join();
    lanes.apply(
        () ->
            assertThatThrownBy(() -> lanes.run(this::light, Deadline.after(Duration.ofMillis(100))))
                .isInstanceOf(Refusal.class));
    assertThat(lanes.run(this::light, generous)).containsExactly(1);
    finish.complete(new byte[0]);
  }

  @Test
  void backgroundQueriesTakeTurnsAndLeaveEveryOtherThreadFree() {
    var started = new CompletableFuture<Void>();
    var finish = new CompletableFuture<byte[]>();
    var begun = new AtomicInteger();
    Callable<byte[]> heavy =
        () -> {
          begun.incrementAndGet();
          started.complete(null);
          return finish.join();
        };
    Executor threads = Thread::startVirtualThread;
    var answers =
        IntStream.range(0, 8)
            .mapToObj(_ -> supplyAsync(() -> lanes.runInBackground(heavy, generous), threads))
            .toList();
    started.join();
    Deadline soon = Deadline.after(Duration.ofMillis(100));
    assertThatThrownBy(() -> lanes.runInBackground(this::light, soon)).isInstanceOf(Refusal.class);

    assertThat(lanes.run(this::light, generous)).containsExactly(1);
    assertThat(begun).hasValue(1);

    finish.complete(new byte[0]);
    answers.forEach(CompletableFuture::join);
    // The query whose caller gave up was skipped.
    assertThat(lanes.runInBackground(this::light, generous)).containsExactly(2);
  }

  @Test
  void aQueryPastItsDeadlineIsSkipped() {
    assertThatThrownBy(() -> lanes.run(this::light, Deadline.after(Duration.ZERO)))
        .isInstanceOf(Refusal.class);
    assertThat(lanes.run(this::light, generous)).containsExactly(1);
  }
}
