package reach.gateway;

import java.time.Duration;
import java.util.concurrent.Executor;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Pools;
import reach.base.Reason;
import reach.base.Refusal;

/// Jetty's pool, but it starts many threads at once, and knows when that is not enough.
///
/// Starting a thread waits until that thread has run, which takes over 10 ms on a busy node. Jetty
/// would start them one by one, on the thread that reads the sockets. Even side by side, a
/// saturated node starts only about 200 a second. Requests lie unseen meanwhile, with no timeout
/// running.
final class HttpThreads extends QueuedThreadPool {
  private static final int SPARE = 128;
  private static final int STARTERS = 32;
  private static final int LONG_QUEUE = 256;
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private volatile @Nullable Deadline longQueueTolerated;
  private final Executor starters = Pools.fixed("http-starter", STARTERS);

  /// @param laneThreads the most threads that the lanes can hold
  HttpThreads(int laneThreads) {
    super(laneThreads + SPARE);
    setName("http");
    setMaxEvictCount(SPARE);
    setStopTimeout(1000);
  }

  /// Refuses while a long queue has been waiting for threads. That frees the caller's thread for
  /// the next request, so one thread can soon answer them all.
  void requireRoom() {
    Deadline tolerated = longQueueTolerated;
    if (getQueue().size() < LONG_QUEUE) {
      longQueueTolerated = null;
    } else if (tolerated == null) {
      longQueueTolerated = Deadline.after(PATIENCE);
    } else if (tolerated.passed()) {
      throw new Refusal(Reason.OVERLOADED, "requests come faster than this gateway can take them");
    }
  }

  @Override
  public Thread newThread(Runnable work) {
    Thread thread =
        new Thread(work) {
          @Override
          public void start() {
            starters.execute(super::start);
          }
        };
    thread.setName(getName() + "-" + thread.threadId());
    thread.setDaemon(isDaemon());
    return thread;
  }
}
