package reach.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/// The attempts at one call that have ended. Any thread adds, and one takes.
///
/// The JDK's client hands over responses on the common pool. A caller that waits on that pool's
/// threads must say so, or it keeps its own answer from arriving.
final class Arrivals<A> {
  private final BlockingQueue<A> ended = new LinkedBlockingQueue<>();

  void add(A attempt) {
    ended.add(attempt);
  }

  /// The next attempt, or null if none has ended in time.
  @Nullable A take(Duration patience) throws InterruptedException {
    var wait =
        new ForkJoinPool.ManagedBlocker() {
          @Nullable A attempt;

          @Override
          public boolean isReleasable() {
            return false;
          }

          @Override
          public boolean block() throws InterruptedException {
            attempt = ended.poll(patience.toNanos(), NANOSECONDS);
            return true;
          }
        };
    ForkJoinPool.managedBlock(wait);
    return wait.attempt;
  }
}
