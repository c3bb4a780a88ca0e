package reach.host;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;

/// Runs one read at a time for any number of callers. Each gets the result of a read that began
/// after it arrived, so sharing keeps a linearizable read linearizable.
public final class SharedRead<T> {
  private final Scheduler scheduler;
  private final String subject;
  private final Supplier<T> read;
  private final Executor reader;
  private @Nullable CompletableFuture<T> notBegun;
  private volatile CompletableFuture<?> latest = CompletableFuture.completedFuture(null);

  /// @param subject what is read, for thread names and refusals
  /// @param read must end in a bounded time
  public SharedRead(Scheduler scheduler, String subject, Supplier<T> read) {
    this.scheduler = scheduler;
    this.subject = subject;
    this.read = read;
    reader = scheduler.pool(subject.replace(' ', '-'), 1);
  }

  public T get(Deadline deadline) {
    return scheduler.get(join(), deadline, subject);
  }

  /// Waits for the read that is under way, if any, without asking for another.
  public void awaitRunning(Deadline deadline) {
    if (!latest.isDone()) {
      scheduler.await(latest, deadline.remaining());
    }
  }

  private synchronized CompletableFuture<T> join() {
    if (notBegun == null) {
      var result = new CompletableFuture<T>();
      notBegun = result;
      reader.execute(() -> run(result));
    }
    return notBegun;
  }

  private void run(CompletableFuture<T> result) {
    synchronized (this) {
      notBegun = null;
      latest = result;
    }
    try {
      result.complete(read.get());
    } catch (RuntimeException failure) {
      result.completeExceptionally(failure);
    }
  }
}
