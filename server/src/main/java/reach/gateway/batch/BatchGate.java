package reach.gateway.batch;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.http.Exchange;
import reach.runtime.Timing;
import reach.solver.CatchUp;

/// Leaves large batches unread while the gateway [catches up][CatchUp]. They are then read a few at
/// a time until none waits, since together they would overfill their queue.
final class BatchGate {
  /// For less than this, a refusal would cost about as much as the batch.
  private static final long SMALL_BYTES = 64 << 10;

  /// A client prefers the gateway that has the fewest of its calls, so a quicker refusal would draw
  /// all its batches here.
  private static final Duration REFUSAL_DELAY = Duration.ofMillis(500);

  private static final int AT_ONCE = 2 + Runtime.getRuntime().availableProcessors();

  /// One goes on at least this often, so that slow uploads cannot keep every turn.
  private static final Duration LONGEST_GAP = Duration.ofMillis(500);

  private final Supplier<CatchUp.Batches> rule;
  private final Queue<Object> waiting = new ArrayDeque<>();
  private int reading;
  private Deadline nextAnyway = Deadline.after(Duration.ZERO);

  BatchGate(Supplier<CatchUp.Batches> rule) {
    this.rule = rule;
  }

  /// Reads a batch once it may, or refuses it.
  <T> T read(Exchange exchange, Supplier<T> reader) {
    long length = exchange.context().req().getContentLengthLong();
    boolean isSmall = length >= 0 && length <= SMALL_BYTES;
    if (isSmall || (rule.get() == CatchUp.Batches.TAKE && !isBacklogged())) {
      return reader.get();
    }
    awaitTurn(exchange.holdDeadline());
    try {
      return reader.get();
    } finally {
      endTurn();
    }
  }

  private void awaitTurn(Deadline deadline) {
    var place = new Object();
    synchronized (this) {
      waiting.add(place);
    }
    try {
      Deadline refusal = Deadline.after(REFUSAL_DELAY);
      while (true) {
        CatchUp.Batches now = rule.get();
        if (now == CatchUp.Batches.REFUSE && refusal.passed()) {
          throw new Refusal(Reason.UNAVAILABLE, "this gateway is catching up; ask another");
        }
        if (takeTurn(place, now == CatchUp.Batches.TAKE)) {
          return;
        }
        deadline.check("this gateway to catch up");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Refusal(Reason.UNAVAILABLE, "the gateway is stopping");
    } finally {
      synchronized (this) {
        waiting.remove(place);
        notifyAll();
      }
    }
  }

  private synchronized boolean isBacklogged() {
    return !waiting.isEmpty();
  }

  /// Waits a little if it cannot.
  @SuppressWarnings("WaitNotInLoop") // Its caller loops.
  private synchronized boolean takeTurn(Object place, boolean isOpen) throws InterruptedException {
    if (isOpen && place.equals(waiting.peek()) && (reading < AT_ONCE || nextAnyway.passed())) {
      reading++;
      nextAnyway = Deadline.after(LONGEST_GAP);
      return true;
    }
    wait(Timing.RETRY_PERIOD.toMillis());
    return false;
  }

  private synchronized void endTurn() {
    reading--;
    notifyAll();
  }
}
