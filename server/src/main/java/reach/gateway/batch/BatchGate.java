package reach.gateway.batch;

import java.time.Duration;
import java.util.function.Supplier;
import reach.base.Clock;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.http.Exchange;
import reach.runtime.Timing;
import reach.solver.CatchUp;

/// Leaves large batches unread while the gateway [catches up][CatchUp]. They then pass through a
/// [Backlog] until none waits, since together they would overfill their queue. Thread-safe.
final class BatchGate {
  /// For less than this, a refusal would cost about as much as the batch.
  private static final long SMALL_BYTES = 64 << 10;

  /// A client prefers the gateway that has the fewest of its calls, so a quicker refusal would draw
  /// all its batches here.
  private static final Duration REFUSAL_DELAY = Duration.ofMillis(500);

  private final Supplier<CatchUp.Batches> rule;
  private final Backlog backlog;

  BatchGate(Supplier<CatchUp.Batches> rule, ParserCores parsers) {
    this.rule = rule;
    int atOnce = 2 + Runtime.getRuntime().availableProcessors();
    backlog = new Backlog(Clock.SYSTEM, atOnce, parsers::areAllTaken);
  }

  /// Reads a batch once it may, or refuses it.
  <T> T read(Exchange exchange, Supplier<T> reader) {
    long length = exchange.context().req().getContentLengthLong();
    boolean isSmall = length >= 0 && length <= SMALL_BYTES;
    if (isSmall || isOpen()) {
      return reader.get();
    }
    Backlog.Ticket ticket = join();
    try {
      awaitTurn(ticket, exchange.holdDeadline());
      return reader.get();
    } finally {
      leave(ticket);
    }
  }

  private synchronized boolean isOpen() {
    return backlog.isEmpty() && rule.get() == CatchUp.Batches.TAKE;
  }

  private synchronized Backlog.Ticket join() {
    return backlog.join();
  }

  private synchronized void awaitTurn(Backlog.Ticket ticket, Deadline deadline) {
    Deadline refusal = Deadline.after(REFUSAL_DELAY);
    try {
      while (true) {
        CatchUp.Batches now = rule.get();
        if (now == CatchUp.Batches.REFUSE && refusal.passed()) {
          throw new Refusal(Reason.UNAVAILABLE, "this gateway is catching up; ask another");
        }
        if (now == CatchUp.Batches.TAKE && backlog.tryStart(ticket)) {
          notifyAll();
          return;
        }
        deadline.check("this gateway to catch up");
        wait(Timing.UPKEEP_PERIOD.toMillis());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Refusal(Reason.UNAVAILABLE, "the gateway is stopping");
    }
  }

  private synchronized void leave(Backlog.Ticket ticket) {
    backlog.leave(ticket);
    notifyAll();
  }
}
