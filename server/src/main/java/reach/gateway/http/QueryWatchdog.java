package reach.gateway.http;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import reach.admission.Offload;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

/// Answers a query by its deadline whatever the solver is doing, and stops work that nobody awaits.
final class QueryWatchdog {
  /// How long it waits past the deadline for the solver's own refusal, which names the cause.
  private static final Duration GRACE = Duration.ofMillis(400);

  private QueryWatchdog() {}

  /// @param checkToken refuses once the query's token is revoked or has expired
  static <A> A run(
      RequestClock clock,
      BooleanSupplier clientHasGone,
      Consumer<Deadline> checkToken,
      Function<Deadline, A> query) {
    Deadline deadline = clock.deadline();
    var answer = new FutureTask<>(() -> query.apply(deadline));
    Thread.startVirtualThread(answer);
    try {
      for (boolean late = false; !late; ) {
        late = deadline.passed();
        try {
          Duration wait = late ? GRACE : deadline.nextCheck();
          A found = answer.get(wait.toNanos(), TimeUnit.NANOSECONDS);
          checkToken.accept(deadline);
          return found;
        } catch (TimeoutException _) {
          if (clientHasGone.getAsBoolean()) {
            throw new Refusal(Reason.UNAVAILABLE, "the client closed its connection");
          }
          stopIfRevoked(checkToken, deadline);
        }
      }
      throw new Refusal(Reason.UNAVAILABLE, "timed out waiting for the query to end");
    } catch (ExecutionException failed) {
      throw Offload.failureOf(failed);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Refusal(Reason.UNAVAILABLE, "the gateway is stopping");
    } finally {
      clock.cancel();
      answer.cancel(true);
    }
  }

  /// While the catalog is silent the work goes on, since its answer is checked in any case.
  private static void stopIfRevoked(Consumer<Deadline> checkToken, Deadline deadline) {
    try {
      checkToken.accept(deadline.atMost(Duration.ZERO));
    } catch (Refusal refusal) {
      if (!refusal.reason().retryable()) {
        throw refusal;
      }
    }
  }
}
