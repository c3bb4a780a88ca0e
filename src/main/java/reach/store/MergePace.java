package reach.store;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/// Stops a merge when its store closes, and slows it while that helps queries.
///
/// All replicas get their pairs together and so merge together. At full speed that takes a core for
/// each of them at once, and those bursts set the worst waits.
final class MergePace {
  private static final int STEPS_PER_CHECK = 1024;
  private static final Duration WORK = Duration.ofMillis(10);
  private static final Duration REST = Duration.ofMillis(30);

  private final BooleanSupplier cancelled;
  private final BooleanSupplier givesWay;
  private long workingSince = System.nanoTime();
  private int steps;

  MergePace(BooleanSupplier cancelled, BooleanSupplier givesWay) {
    this.cancelled = cancelled;
    this.givesWay = givesWay;
  }

  /// Call after each row or list.
  void step() throws InterruptedIOException {
    if (++steps % STEPS_PER_CHECK != 0) {
      return;
    }
    if (cancelled.getAsBoolean()) {
      throw new InterruptedIOException("the store was closed during a merge");
    }
    long worked = System.nanoTime() - workingSince;
    if (worked > WORK.toNanos()) {
      if (givesWay.getAsBoolean()) {
        LockSupport.parkNanos(REST.toNanos());
      }
      workingSince = System.nanoTime();
    }
  }
}
