package reach.rpc;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

/// Timeouts and callbacks for calls. One thread runs every timer, so tasks must not block.
public final class Timers {
  private static final Logger LOG = LoggerFactory.getLogger(Timers.class);
  private static final ScheduledThreadPoolExecutor THREAD =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("rpc-timer").daemon().factory());

  static {
    THREAD.setRemoveOnCancelPolicy(true);
  }

  private Timers() {}

  public static Future<?> after(long nanos, Runnable task) {
    return THREAD.schedule(() -> logFailure(task), nanos, TimeUnit.NANOSECONDS);
  }

  /// Blocks until the future is done or the timeout has passed, and says whether it is done. It
  /// refuses if the thread is interrupted.
  public static boolean await(CompletableFuture<?> future, Duration timeout) {
    if (future.isDone()) {
      return true;
    }
    try {
      if (Thread.currentThread().isVirtual() && timeout.isPositive()) {
        awaitOnOwnTimer(future, timeout);
      } else {
        future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      }
    } catch (ExecutionException | CancellationException | TimeoutException _) {
      // The future itself tells which.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Refusal(Reason.UNAVAILABLE, "interrupted");
    }
    return future.isDone();
  }

  /// A virtual thread's timed wait would wake the JDK's timer thread twice, to begin and to cancel.
  private static void awaitOnOwnTimer(CompletableFuture<?> future, Duration timeout)
      throws ExecutionException, InterruptedException {
    var late = new CompletableFuture<Void>();
    Future<?> timer = after(timeout.toNanos(), () -> late.complete(null));
    try {
      CompletableFuture.anyOf(future, late).get();
    } finally {
      timer.cancel(false);
      late.complete(null);
    }
  }

  /// Refuses a call as `UNAVAILABLE` if it is still open at the deadline.
  static void expire(CompletableFuture<?> call, Deadline deadline, Supplier<String> detail) {
    Future<?> timer =
        after(
            deadline.remaining().toNanos(),
            () -> {
              if (deadline.passed()) {
                call.completeExceptionally(new Refusal(Reason.UNAVAILABLE, detail.get()));
              } else {
                expire(call, deadline, detail);
              }
            });
    whenDone(call, (_, _) -> timer.cancel(false));
  }

  /// Like [CompletableFuture#whenComplete], but a failure of the callback is logged, not lost.
  @SuppressWarnings("FutureReturnValueIgnored")
  static <T> void whenDone(CompletableFuture<T> call, BiConsumer<T, @Nullable Throwable> callback) {
    call.handle(
        (reply, failure) -> {
          logFailure(() -> callback.accept(reply, failure));
          return reply;
        });
  }

  private static void logFailure(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOG.error("a call's callback failed", e);
    }
  }
}
