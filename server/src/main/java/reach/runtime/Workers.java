package reach.runtime;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

/// Platform threads with a bounded queue, for work that would block or hog the carrier of a virtual
/// thread. Tasks start in the order given, and one whose deadline has passed is skipped.
public final class Workers {
  private static final Logger LOG = LoggerFactory.getLogger(Workers.class);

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
    var result = new CompletableFuture<T>();
    execute(() -> complete(result, task, deadline, name));
    return scheduler.get(result, deadline, name);
  }

  public void execute(Runnable task) {
    if (!tryExecute(task)) {
      throw new Refusal(Reason.OVERLOADED, "the queue for " + name + " is full");
    }
  }

  /// Queues a task, unless the queue is full.
  public boolean tryExecute(Runnable task) {
    if (tasks.incrementAndGet() > maxTasks) {
      tasks.decrementAndGet();
      return false;
    }
    pool.execute(
        () -> {
          try {
            task.run();
          } finally {
            tasks.decrementAndGet();
          }
        });
    return true;
  }

  /// How many tasks run or wait.
  public int tasks() {
    return tasks.get();
  }

  /// Runs a task here and now, unless its deadline has passed.
  public static <T> void complete(
      CompletableFuture<T> result, Callable<T> task, Deadline deadline, String subject) {
    try {
      deadline.check(subject);
      result.complete(task.call());
    } catch (Refusal | IOException failure) {
      result.completeExceptionally(failure);
    } catch (Exception bug) {
      LOG.error("{} failed", subject, bug);
      result.completeExceptionally(bug);
    }
  }
}
