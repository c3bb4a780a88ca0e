package reach.gateway.batch;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.http.Exchange;
import reach.runtime.Timing;
import reach.solver.CatchUp;

/// Leaves large batches unread while the gateway [catches up][CatchUp]. Those that it has held are
/// then read a few at a time, since together they would overfill their queue.
final class BatchGate {
  /// For less than this, a refusal would cost about as much as the batch.
  private static final long SMALL_BYTES = 64 << 10;

  /// A client prefers the gateway that has the fewest of its calls, so a quicker refusal would draw
  /// all its batches here.
  private static final Duration REFUSAL_DELAY = Duration.ofMillis(500);

  private final Supplier<CatchUp.Batches> rule;
  private final Semaphore turns =
      new Semaphore(Runtime.getRuntime().availableProcessors() + 1, /* fair= */ true);

  BatchGate(Supplier<CatchUp.Batches> rule) {
    this.rule = rule;
  }

  /// Reads a batch once it may, or refuses it.
  <T> T read(Exchange exchange, Supplier<T> reader) {
    long length = exchange.context().req().getContentLengthLong();
    if ((length >= 0 && length <= SMALL_BYTES) || rule.get() == CatchUp.Batches.TAKE) {
      return reader.get();
    }
    boolean hasTurn = exchange.hold(this::awaitTurn);
    try {
      return reader.get();
    } finally {
      if (hasTurn) {
        turns.release();
      }
    }
  }

  /// It goes on without a turn if slow uploads keep them all.
  private boolean awaitTurn(Deadline deadline) {
    Deadline refusal = Deadline.after(REFUSAL_DELAY);
    try {
      for (CatchUp.Batches now = rule.get(); now != CatchUp.Batches.TAKE; now = rule.get()) {
        deadline.check("this gateway to start");
        if (now == CatchUp.Batches.REFUSE && refusal.passed()) {
          throw new Refusal(Reason.UNAVAILABLE, "this gateway is catching up; ask another");
        }
        Thread.sleep(Timing.RETRY_PERIOD);
      }
      return turns.tryAcquire(Timing.ATTEMPT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Refusal(Reason.UNAVAILABLE, "the gateway is stopping");
    }
  }
}
