package reach.shard;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import reach.base.Deadline;
import reach.rpc.Transport;
import reach.runtime.Scheduler;
import reach.runtime.Signal;
import reach.runtime.Workers;

/// Runs queries first come, first served, on about one thread a core.
///
/// Nothing tells a heavy query from a light one beforehand. So one that has not started after a few
/// milliseconds also queues in a second lane, which shares the processor with whatever is holding
/// up the first, and it runs in whichever reaches it first.
///
/// Every query waits for its snapshot to be applied, so a replica that queries starve soon serves
/// none. The second lane therefore waits for any applying to end before it starts a query.
///
/// The rounds of long jobs say what they are. They take turns on one thread of their own, which
/// also waits for applying.
final class QueryLanes {
  private static final Duration OVERTAKE_AFTER = Duration.ofMillis(10);
  private static final int OVERTAKERS = 2;
  private static final int MAX_QUEUED = 4_096;

  private final Scheduler scheduler;
  private final int threads;
  private final Workers first;
  private final Workers second;
  private final Workers background;
  private final AtomicInteger applying = new AtomicInteger();
  private final Signal applied = new Signal();

  QueryLanes(Scheduler scheduler, int threads) {
    this.scheduler = scheduler;
    this.threads = threads;
    first = new Workers(scheduler, "shard-query", threads, MAX_QUEUED);
    // A node with few cores still needs several queries under way while they wait for its disk.
    second = new Workers(scheduler, "shard-overtake", OVERTAKERS, MAX_QUEUED);
    background = new Workers(scheduler, "shard-background", 1, MAX_QUEUED);
  }

  /// Runs a replica's applying on this thread, ahead of the second lane.
  void apply(Runnable work) {
    applying.incrementAndGet();
    try {
      work.run();
    } finally {
      applying.decrementAndGet();
      applied.fire();
    }
  }

  /// Queues a query, or refuses if too many wait. It does not block.
  void run(Runnable query, Deadline deadline) {
    var taken = new CompletableFuture<Void>();
    Runnable once =
        () -> {
          if (taken.complete(null)) {
            query.run();
          }
        };
    first.execute(once);
    if (first.tasks() > threads) {
      Runnable overtake =
          () -> {
            if (!taken.isDone()) {
              awaitApplying(deadline);
              once.run();
            }
          };
      var timer = scheduler.schedule(OVERTAKE_AFTER, () -> second.tryExecute(overtake));
      var _ = taken.thenRun(timer::cancel);
    }
  }

  /// The same for a round of a long job.
  void runInBackground(Runnable query, Deadline deadline) {
    background.execute(
        () -> {
          awaitApplying(deadline);
          query.run();
        });
  }

  /// Refuses a query that has no time left when its turn comes.
  static Transport.Handler skippingLate(Transport.Handler query) {
    return (request, deadline) -> {
      deadline.check("a shard's answer");
      return query.handle(request, deadline);
    };
  }

  /// Whether queries leave no core idle. Those of long jobs do not count.
  boolean takeEveryCore() {
    return first.tasks() + second.tasks() >= threads;
  }

  /// Waits until some replica ends the applying that is under way.
  private void awaitApplying(Deadline deadline) {
    var next = applied.next();
    if (applying.get() > 0) {
      scheduler.await(next, deadline.remaining());
    }
  }
}
