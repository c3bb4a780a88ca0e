package reach.runtime;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Refusal;

/// Repeats a step on a platform thread of its own until closed. A failed step is tried again.
///
/// It is never interrupted, because an interrupt closes whichever file the thread is using.
public final class Loop implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Loop.class);
  private static final int RETRY_MILLIS_PER_NODE = 40;

  /// One turn of a loop.
  @FunctionalInterface
  public interface Step {
    /// Returns how long to rest before the next turn, unless woken.
    Duration run() throws IOException;
  }

  private final Scheduler scheduler;
  private final String name;
  private final LongSupplier spreadMillis;
  private final Signal woken = new Signal();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private Deadline quietUntil;
  private volatile boolean closed;

  public Loop(Scheduler scheduler, String name) {
    this(scheduler, name, () -> 0);
  }

  /// For a step that every node makes against the catalog, and that fails on all at once. The more
  /// nodes there are, the longer the time over which their retries are spread.
  public static Loop onEveryNode(Host host, String name) {
    return new Loop(
        host.scheduler(),
        name,
        () -> (long) RETRY_MILLIS_PER_NODE * host.deputies().nodesPerDeputy());
  }

  private Loop(Scheduler scheduler, String name, LongSupplier spreadMillis) {
    this.spreadMillis = spreadMillis;
    this.scheduler = scheduler;
    this.name = name;
    quietUntil = scheduler.after(Duration.ZERO);
  }

  public void start(Step step) {
    scheduler.pool(name, 1).execute(() -> repeat(step));
  }

  /// Makes a turn begin after this call, without the rest.
  public void wake() {
    woken.fire();
  }

  private void repeat(Step step) {
    try {
      for (var wake = woken.next(); !closed; wake = woken.next()) {
        try {
          scheduler.await(wake, step.run());
        } catch (IOException | RuntimeException failure) {
          report(failure);
          scheduler.pause(retry());
        }
      }
    } finally {
      ended.complete(null);
    }
  }

  private Duration retry() {
    long spread = spreadMillis.getAsLong();
    return spread == 0
        ? Timing.RETRY_PERIOD
        : Timing.RETRY_PERIOD.plusMillis(Math.floorMod(scheduler.randomLong(), spread));
  }

  private void report(Exception failure) {
    if (closed || !quietUntil.passed()) {
      return;
    }
    quietUntil = scheduler.after(Timing.LOG_PERIOD);
    if (failure instanceof Refusal || failure instanceof IOException) {
      LOG.info(
          "{} will try again: {}",
          name,
          failure instanceof Refusal refusal ? refusal.detail() : failure.toString());
    } else {
      LOG.error("{} failed and will try again", name, failure);
    }
  }

  /// Lets the current turn be the last, without waiting for it.
  public void stop() {
    closed = true;
    wake();
  }

  /// Stops, and waits briefly for the current turn.
  @Override
  public void close() {
    stop();
    scheduler.await(ended, Timing.BRIEF_TIMEOUT);
  }
}
