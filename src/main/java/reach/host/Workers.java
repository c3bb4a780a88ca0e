package reach.host;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

/// Platform threads with a bounded queue, for work that would block or hog the carrier of a virtual
/// thread. Tasks start in the order given, and one whose deadline has passed is skipped.
public final class Workers {
  private final Scheduler scheduler;
  private final String name;
  private final Executor pool;
  private final int maxTasks;
  private final AtomicInteger tasks = new AtomicInteger();

  /// @param maxTasks how many may run or wait before more are refused as `OVERLOADED`
  public Workers(Scheduler scheduler, String name, int threads, int maxTasks) {
    this.scheduler = scheduler;
    this.name = name;
    this.maxTasks = maxTasks;
    pool = scheduler.pool(name, threads);
  }

  public <T> T call(Callable<T> task, Deadline deadline) {
    return scheduler.get(submit(task, deadline), deadline, name);
  }

  public <T> CompletableFuture<T> submit(Callable<T> task, Deadline deadline) {
    if (tasks.incrementAndGet() > maxTasks) {
      tasks.decrementAndGet();
      return CompletableFuture.failedFuture(
          new Refusal(Reason.OVERLOADED, "the queue for " + name + " is full"));
    }
    var result = new CompletableFuture<T>();
    pool.execute(
        () -> {
          try {
            deadline.check(name);
            result.complete(task.call());
          } catch (Exception failure) {
            result.completeExceptionally(failure);
          } finally {
            tasks.decrementAndGet();
          }
        });
    return result;
  }
}
