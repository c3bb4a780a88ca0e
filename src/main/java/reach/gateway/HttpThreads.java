package reach.gateway;

import java.time.Duration;
import java.util.concurrent.Executor;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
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
  private static final int LONG_QUEUE = 64;
  private static final Duration PATIENCE = Duration.ofMillis(1_500);
  private static final Duration NEGLIGIBLE = Duration.ofMillis(100);

  private volatile long lastWaitNanos;
  private final Executor starters = Pools.fixed("http-starter", STARTERS);

  /// @param laneThreads the most threads that the lanes can hold
  HttpThreads(int laneThreads) {
    super(laneThreads + SPARE);
    setName("http");
    setMaxEvictCount(SPARE);
    setStopTimeout(1000);
  }

  @Override
  public void execute(Runnable job) {
    long queuedAt = System.nanoTime();
    super.execute(
        () -> {
          lastWaitNanos = System.nanoTime() - queuedAt;
          job.run();
        });
  }

  /// Counts the wait for a thread against a request, and refuses it while a long queue is that
  /// late. A refusal frees its thread for the next request, so one thread can soon answer them all.
  ///
  /// The queue keeps its order, so the latest job's wait stands for the caller's.
  void admit(Patience patience) {
    Duration waited = Duration.ofNanos(lastWaitNanos);
    if (waited.compareTo(NEGLIGIBLE) < 0 || queued() == 0) {
      return;
    }
    if (waited.compareTo(PATIENCE) > 0 && queued() >= LONG_QUEUE) {
      throw new Refusal(Reason.OVERLOADED, "requests come faster than this gateway can take them");
    }
    patience.waited(waited);
  }

  /// Jetty's own count leaves out the jobs whose threads are still starting.
  int queued() {
    return getQueue().size();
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
