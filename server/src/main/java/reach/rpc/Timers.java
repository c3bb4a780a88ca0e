package reach.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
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

  /// Refuses a call as `UNAVAILABLE` if it is still open at the deadline.
  static void expire(CompletableFuture<byte[]> call, Deadline deadline, Supplier<String> detail) {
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
  static void whenDone(
      CompletableFuture<byte[]> call, BiConsumer<byte[], @Nullable Throwable> callback) {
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
