package reach.runtime;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import reach.base.Clock;
import reach.base.Deadline;
import reach.base.Pools;
import reach.rpc.Timers;

/// The real clock and real threads.
public final class SystemScheduler implements Scheduler {
  private final SecureRandom random = new SecureRandom();

  @Override
  public Clock clock() {
    return Clock.SYSTEM;
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    var scheduled = Timers.after(delay.toNanos(), task);
    return () -> scheduled.cancel(false);
  }

  @Override
  public long drawLot() {
    return ThreadLocalRandom.current().nextLong();
  }

  @Override
  public Executor pool(String name, int threads) {
    return Pools.fixed(name, threads);
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    return Timers.await(future, timeout);
  }

  /// A gateway brings a request's deadline forward in an overload, so a wait looks at it again.
  @Override
  public boolean await(CompletableFuture<?> future, Deadline deadline) {
    boolean done;
    do {
      done = await(future, deadline.nextCheck());
    } while (!done && !deadline.passed());
    return done;
  }

  @Override
  public int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public long randomLong() {
    return random.nextLong();
  }
}
