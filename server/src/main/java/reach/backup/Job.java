package reach.backup;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.runtime.Retry;
import reach.runtime.Scheduler;
import reach.runtime.Timing;

/// Long work on this node. It has a lease, which each poll renews, so it stops soon after its
/// caller does and gives up what it holds.
final class Job {
  static final Duration LEASE = Timing.STEP_TIMEOUT;

  /// Giving up may lose hours of work, so it outlasts a restart of the whole cluster.
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /// Longer than one attempt to reach S3 may take.
  static final Duration STALL = Duration.ofMinutes(3);

  private final Scheduler scheduler;
  private final CompletableFuture<Void> confirmed = new CompletableFuture<>();
  private volatile boolean answered;
  private volatile long lastStepNanos;
  private volatile Deadline lease;
  private volatile BooleanSupplier mayHang = () -> true;
  private volatile boolean stopped;
  private volatile String progress = "starting";

  Job(Scheduler scheduler) {
    this.scheduler = scheduler;
    lease = scheduler.after(LEASE);
    lastStepNanos = scheduler.clock().nanos();
  }

  /// Refuses once the work should stop. The work calls it between steps.
  void check() {
    if (isAbandoned()) {
      throw new Refusal(Reason.UNAVAILABLE, "the work was given up");
    }
    lastStepNanos = scheduler.clock().nanos();
  }

  /// Whether one step has taken far too long, as on a mount that hangs.
  boolean hasStalled() {
    return sinceLastStep().compareTo(STALL) >= 0 && mayHang.getAsBoolean();
  }

  Duration sinceLastStep() {
    long last = lastStepNanos;
    return Duration.ofNanos(scheduler.clock().nanos() - last);
  }

  /// Says that the rest of the work reads no place, and that its steps may be long. One then counts
  /// as stalled only while the node's own disk is failing.
  void leavePlace(BooleanSupplier diskIsFailing) {
    mayHang = diskIsFailing;
  }

  /// Lets go of something as soon as the job is abandoned, which a thread that hangs cannot.
  ///
  /// @return ends the watch
  Scheduler.Timer whenAbandoned(Runnable letGo) {
    var ended = new CompletableFuture<Void>();
    Thread.startVirtualThread(
        () -> {
          while (!scheduler.await(ended, Timing.CHECK_PERIOD)) {
            if (isAbandoned()) {
              letGo.run();
              return;
            }
          }
        });
    return () -> ended.complete(null);
  }

  /// Repeats a step that may be done twice, while its refusals may pass.
  <T> T insist(Function<Deadline, T> step) {
    return Retry.until(
        scheduler,
        scheduler.after(PATIENCE),
        Retry.LATER,
        reason -> reason.retryable() && !isAbandoned(),
        () -> {
          check();
          return step.apply(scheduler.after(Timing.STEP_TIMEOUT));
        });
  }

  private boolean isAbandoned() {
    return stopped || hasLapsed();
  }

  /// Whether it has lost its lease. It is then never renewed.
  boolean hasLapsed() {
    return lease.passed();
  }

  void renew() {
    lease = scheduler.after(LEASE);
    if (answered) {
      confirmed.complete(null);
    }
  }

  /// Notes that a poll has waited its time, and is about to be answered.
  void noteAnswer() {
    answered = true;
  }

  /// Waits for a poll that comes after another was answered. Polls that were held up on their way
  /// come together, and their caller may have given up long ago.
  void awaitLiveCaller() {
    while (!scheduler.await(confirmed, Timing.CHECK_PERIOD)) {
      check();
    }
  }

  void stop() {
    stopped = true;
  }

  void report(String doing) {
    progress = doing;
  }

  String progress() {
    return progress;
  }
}
