package reach.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/// Calls that start together and ask for equal work, as those of a round to the groups do. A heavy
/// request is slow in all of them, so one that takes far longer than most is a *straggler*: its
/// replica is paused or busy. Thread-safe. See journal/many-groups.md.
public final class Cohort {
  /// A straggler has taken this many times as long as the median call.
  private static final int TIMES_THE_MEDIAN = 3;

  /// A thread may wait about this long for a core even on a healthy node.
  private static final long LEAST_LIMIT_NANOS = Duration.ofMillis(10).toNanos();

  final int weight;
  private final Scheduler scheduler;
  private final int calls;
  private final long begunAt;
  private final AtomicInteger answers = new AtomicInteger();

  /// True once the limit has passed, or false if every call was answered before.
  private final CompletableFuture<Boolean> late = new CompletableFuture<>();

  private volatile long limitNanos = Long.MAX_VALUE;

  /// @param weight how many times as long as an ordinary call each is expected to take
  public Cohort(Scheduler scheduler, int calls, int weight) {
    this.scheduler = scheduler;
    this.calls = calls;
    this.weight = weight;
    begunAt = scheduler.clock().nanos();
  }

  /// How long a call may take before it is a straggler. There is no limit until half have ended.
  long limitNanos() {
    return limitNanos;
  }

  /// Runs an action, which must not block, if calls are still open when the limit passes.
  void whenLate(Runnable action) {
    var _ =
        late.thenAccept(
            passed -> {
              if (passed) {
                action.run();
              }
            });
  }

  void answered() {
    int answered = answers.incrementAndGet();
    if (answered == calls) {
      late.complete(false);
    } else if (answered == Math.ceilDiv(calls, 2)) {
      long median = scheduler.clock().nanos() - begunAt;
      long limit = Math.max(weight * LEAST_LIMIT_NANOS, TIMES_THE_MEDIAN * median);
      limitNanos = limit;
      var timer = scheduler.schedule(Duration.ofNanos(limit - median), () -> late.complete(true));
      var _ = late.thenRun(timer::cancel);
    }
  }
}
