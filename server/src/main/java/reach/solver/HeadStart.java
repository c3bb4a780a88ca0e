package reach.solver;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.runtime.Scheduler;
import reach.runtime.Signal;
import reach.runtime.Timing;

/// Lets the queries that came while a solver was starting end before batches begin.
///
/// After an outage the producers' whole backlog arrives at once. It would take most of the cores,
/// here and on the shard nodes, from the names, sizes and plans that planners wait for. See
/// journal/outage.md.
final class HeadStart {
  /// A solver that lacks a group never starts, and that must not hold up batches for ever.
  static final Duration LONGEST = Timing.STEP_TIMEOUT;

  private final Scheduler scheduler;
  private final BooleanSupplier started;
  private final Signal allEnded = new Signal();
  private int queries;
  private @Nullable Deadline end;

  HeadStart(Scheduler scheduler, BooleanSupplier started) {
    this.scheduler = scheduler;
    this.started = started;
  }

  <A> A run(Supplier<A> query) {
    if (started.getAsBoolean()) {
      return query.get();
    }
    enter();
    try {
      return query.get();
    } finally {
      leave();
    }
  }

  /// Returns once the head start is over, or the deadline has passed.
  void await(Deadline deadline) {
    CompletableFuture<?> ended = allEnded.next();
    while (lasts() && !ended.isDone() && !deadline.passed()) {
      scheduler.await(ended, deadline.atMost(Timing.CHECK_PERIOD));
    }
  }

  private synchronized void enter() {
    queries++;
    if (end == null) {
      end = scheduler.after(LONGEST);
    }
  }

  private synchronized void leave() {
    if (--queries == 0) {
      allEnded.fire();
    }
  }

  private synchronized boolean lasts() {
    return queries > 0 && end != null && !end.passed();
  }
}
