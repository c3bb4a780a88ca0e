package reach.shard;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import reach.base.Deadline;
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
  private final Workers first;
  private final Workers second;
  private final Workers background;
  private final AtomicInteger applying = new AtomicInteger();
  private final Signal applied = new Signal();

  QueryLanes(Scheduler scheduler, int threads) {
    this.scheduler = scheduler;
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

  byte[] run(Callable<byte[]> query, Deadline deadline) {
    var taken = new AtomicBoolean();
    var answer = new CompletableFuture<byte[]>();
    Runnable once =
        () -> {
          if (!taken.getAndSet(true)) {
            Workers.complete(answer, query, deadline, "a shard's answer");
          }
        };
    first.execute(once);
    if (!scheduler.await(answer, OVERTAKE_AFTER) && !taken.get()) {
      second.tryExecute(
          () -> {
            awaitApplying(answer, deadline);
            once.run();
          });
    }
    return scheduler.get(answer, deadline, "a shard's answer");
  }

  byte[] runInBackground(Callable<byte[]> query, Deadline deadline) {
    var answer = new CompletableFuture<byte[]>();
    background.execute(
        () -> {
          awaitApplying(answer, deadline);
          Workers.complete(answer, query, deadline, "a shard's answer");
        });
    return scheduler.get(answer, deadline, "a shard's answer");
  }

  /// Waits until some replica ends the applying that is under way.
  private void awaitApplying(CompletableFuture<?> answer, Deadline deadline) {
    var next = applied.next();
    if (applying.get() > 0 && !answer.isDone()) {
      scheduler.await(next, deadline.remaining());
    }
  }
}
