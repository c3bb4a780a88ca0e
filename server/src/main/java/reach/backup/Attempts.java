package reach.backup;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reach.base.Clock;
import reach.base.Refusal;
import reach.rpc.Refusals;

/// Runs a task that may hang for good, as on a dead mount, once at a time and on a thread of its
/// own. Those who ask during one attempt share the next.
///
/// An attempt that hangs is left behind in the end, as the place may have been mounted afresh. Its
/// successor gets twice as long, so that a mount which stays hung collects few threads.
final class Attempts {
  static final Duration FIRST_PATIENCE = Duration.ofSeconds(30);

  private record Attempt(long beganNanos, Duration patience, CompletableFuture<Void> end) {}

  private final Clock clock;
  private final Runnable task;
  private final Consumer<Refusal> onFailure;
  private @Nullable Attempt running;
  private @Nullable CompletableFuture<Void> next;

  /// @param onFailure hears of any exception, which would stop the node if it left the thread
  Attempts(Clock clock, Runnable task, Consumer<Refusal> onFailure) {
    this.clock = clock;
    this.task = task;
    this.onFailure = onFailure;
  }

  /// The end of an attempt that begins after this call, whether or not it succeeds.
  synchronized CompletableFuture<Void> request() {
    CompletableFuture<Void> end = next == null ? new CompletableFuture<>() : next;
    next = end;
    if (running == null) {
      begin(end, FIRST_PATIENCE);
    } else if (hasRunFor(running.patience())) {
      begin(end, running.patience().multipliedBy(2));
    }
    return end;
  }

  /// Whether an attempt is under way, and began at least so long ago.
  synchronized boolean hasRunFor(Duration time) {
    return running != null && clock.nanos() - running.beganNanos() >= time.toNanos();
  }

  private synchronized void begin(CompletableFuture<Void> end, Duration patience) {
    var attempt = new Attempt(clock.nanos(), patience, end);
    running = attempt;
    next = null;
    Thread.ofPlatform()
        .name("save-erasures")
        .daemon()
        .start(
            () -> {
              try {
                task.run();
              } catch (RuntimeException failure) {
                onFailure.accept(Refusals.of(failure));
              } finally {
                finish(attempt);
              }
            });
  }

  private synchronized void finish(Attempt attempt) {
    if (attempt.equals(running)) {
      running = null;
      if (next != null) {
        begin(next, FIRST_PATIENCE);
      }
    }
    attempt.end().complete(null);
  }
}
