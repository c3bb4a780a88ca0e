package reach.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import reach.base.Clock;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.rpc.Refusals;
import reach.rpc.StallClock;

/// The source of time, threads and chance.
public interface Scheduler {
  /// A task that has been scheduled.
  @FunctionalInterface
  interface Timer {
    /// Keeps the task from running, unless it has begun.
    void cancel();
  }

  Clock clock();

  /// Runs a task after a delay. One thread runs all such tasks, so they must not block.
  Timer schedule(Duration delay, Runnable task);

  /// Runs tasks in the order given on at most `threads` platform threads, which end when idle.
  /// Callers bound how many tasks wait.
  Executor pool(String name, int threads);

  /// Blocks until the future is done or the timeout has passed, and says whether it is done.
  boolean await(CompletableFuture<?> future, Duration timeout);

  /// Blocks until the future is done or the deadline has passed, and says whether it is done.
  default boolean await(CompletableFuture<?> future, Deadline deadline) {
    boolean done;
    do {
      done = await(future, deadline.remaining());
    } while (!done && !deadline.passed());
    return done;
  }

  int cores();

  /// A random number that is fit for secrets.
  long randomLong();

  /// A random number that only has to spread load, and costs much less.
  default long drawLot() {
    return randomLong();
  }

  default Deadline after(Duration timeout) {
    return Deadline.after(clock(), timeout);
  }

  /// A deadline for calls that may carry megabytes. It does not count the time in which their bytes
  /// are crossing a link, so a slow link costs time, and nothing is sent twice.
  default Deadline afterStall(Duration timeout) {
    return StallClock.after(clock(), timeout);
  }

  default void pause(Duration duration) {
    await(new CompletableFuture<Void>(), duration);
  }

  /// The future's value. Rethrows its refusal, and refuses as `UNAVAILABLE` at the deadline.
  default <T> T get(CompletableFuture<T> future, Deadline deadline, String waitingFor) {
    if (!await(future, deadline)) {
      throw new Refusal(Reason.UNAVAILABLE, "timed out waiting for " + waitingFor);
    }
    if (future.isCompletedExceptionally()) {
      throw Refusals.of(future.exceptionNow());
    }
    return future.resultNow();
  }
}
