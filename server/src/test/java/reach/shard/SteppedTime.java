package reach.shard;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import reach.base.Clock;
import reach.runtime.Scheduler;

/// Has only a clock, which the test and pauses move.
final class SteppedTime implements Scheduler {
  long nanos;

  @Override
  public Clock clock() {
    return () -> nanos;
  }

  @Override
  public void pause(Duration time) {
    nanos += time.toNanos();
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Executor pool(String name, int threads) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int cores() {
    return 1;
  }

  @Override
  public long randomLong() {
    return 0;
  }
}
