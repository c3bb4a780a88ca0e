package reach.gateway;

import java.util.concurrent.Executor;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import reach.base.Pools;

/// Jetty's pool, but it starts many threads at once.
///
/// Starting a thread waits until that thread has run, which takes over 10 ms on a busy node. Jetty
/// would start them one by one, on the thread that reads the sockets. The last of a thousand
/// requests would then lie unseen for 15 s, with no timeout running and no chance of a 429.
final class HttpThreads extends QueuedThreadPool {
  private static final int STARTERS = 32;

  private final Executor starters = Pools.fixed("http-starter", STARTERS);

  HttpThreads(int maxThreads) {
    super(maxThreads);
    setName("http");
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
