package reach.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

/// Answers all the requests that are waiting with one step. So the more callers there are, or the
/// slower a step is, the less work each request makes.
///
/// A request's step begins after the request arrived, so a shared read stays linearizable.
public final class Coalescer<Q, R> {
  private static final int OVERHEAD_BYTES = 128;

  /// @param steps how many steps may run at once
  /// @param stepBytes a step takes no further request once it has this much
  /// @param heldBytes past this much waiting or running, a request is refused as `OVERLOADED`
  public record Limits(int steps, long stepBytes, long heldBytes) {
    public static final Limits SERIAL = new Limits(1, 512 << 10, 64 << 20);
  }

  /// Holds steps back, so that more requests share each.
  @FunctionalInterface
  public interface Pacing<Q> {
    /// How long the next step must still wait; zero or less if it may begin. It must not block.
    ///
    /// @param sinceLast the time since the last step began
    /// @param full whether enough is waiting to fill a step
    Duration delay(Duration sinceLast, boolean full, Stream<Q> waiting);
  }

  /// A read that concurrent callers share.
  @FunctionalInterface
  public interface Read<T> {
    T get(Deadline deadline);
  }

  private record Waiter<Q, R>(
      Q request, long bytes, Deadline deadline, CompletableFuture<R> reply) {}

  private final Scheduler scheduler;
  private final String subject;
  private final Limits limits;
  private final Pacing<Q> pacing;
  private final Function<List<Q>, List<R>> step;
  private final Executor threads;
  private final ArrayDeque<Waiter<Q, R>> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private long runningBytes;
  private int running;
  private long lastStepAt;
  private Scheduler.Timer timer = () -> {};

  /// Runs one step at a time.
  ///
  /// @param spacing the least time from the start of one step to that of the next
  public Coalescer(
      Scheduler scheduler, String subject, Duration spacing, Function<List<Q>, List<R>> step) {
    this(scheduler, subject, () -> spacing, step);
  }

  /// The same, with a spacing that may change.
  public Coalescer(
      Scheduler scheduler,
      String subject,
      Supplier<Duration> spacing,
      Function<List<Q>, List<R>> step) {
    this(
        scheduler,
        subject,
        Limits.SERIAL,
        (sinceLast, _, _) -> spacing.get().minus(sinceLast),
        step);
  }

  /// @param subject what is waited for, for thread names and refusals
  /// @param step gives a reply for each request, in order, and must end in a bounded time
  public Coalescer(
      Scheduler scheduler,
      String subject,
      Limits limits,
      Pacing<Q> pacing,
      Function<List<Q>, List<R>> step) {
    this.scheduler = scheduler;
    this.subject = subject;
    this.limits = limits;
    this.pacing = pacing;
    this.step = step;
    threads = scheduler.pool(subject.replace(' ', '-'), limits.steps());
    lastStepAt = scheduler.clock().nanos() - Duration.ofDays(1).toNanos();
  }

  /// Runs one read at a time, and gives its result to all who were waiting when it began.
  public static <T> Read<T> sharing(Scheduler scheduler, String subject, Supplier<T> read) {
    var reads =
        new Coalescer<String, T>(
            scheduler, subject, Duration.ZERO, all -> Collections.nCopies(all.size(), read.get()));
    return deadline -> reads.get(subject, 0, deadline);
  }

  /// Rethrows the refusal of the request's step.
  ///
  /// @param bytes the request's size
  public R get(Q request, long bytes, Deadline deadline) {
    var waiter =
        new Waiter<Q, R>(request, bytes + OVERHEAD_BYTES, deadline, new CompletableFuture<>());
    add(waiter);
    return scheduler.get(waiter.reply(), deadline, subject);
  }

  /// The size of the requests that are waiting or running.
  public synchronized long heldBytes() {
    return waitingBytes + runningBytes;
  }

  private synchronized void add(Waiter<Q, R> waiter) {
    if (heldBytes() > 0 && heldBytes() + waiter.bytes() > limits.heldBytes()) {
      throw new Refusal(Reason.OVERLOADED, "too many requests wait for " + subject);
    }
    waiting.add(waiter);
    waitingBytes += waiter.bytes();
    dispatch();
  }

  /// Begins every step that may begin, and sets the timer if one must wait.
  private synchronized void dispatch() {
    timer.cancel();
    for (dropExpired(); !waiting.isEmpty() && running < limits.steps(); dropExpired()) {
      long now = scheduler.clock().nanos();
      Duration sinceLast = Duration.ofNanos(now - lastStepAt);
      Duration delay =
          pacing.delay(
              sinceLast, waitingBytes >= limits.stepBytes(), waiting.stream().map(Waiter::request));
      if (delay.isPositive()) {
        timer = scheduler.schedule(delay, this::dispatch);
        return;
      }
      lastStepAt = now;
      begin();
    }
  }

  private void begin() {
    var taken = new ArrayList<Waiter<Q, R>>();
    long bytes = 0;
    for (; bytes < limits.stepBytes() && !waiting.isEmpty(); dropExpired()) {
      taken.add(take());
      bytes += taken.getLast().bytes();
    }
    running++;
    runningBytes += bytes;
    threads.execute(() -> run(taken));
  }

  private void dropExpired() {
    while (!waiting.isEmpty() && waiting.element().deadline().passed()) {
      var late = new Refusal(Reason.UNAVAILABLE, "timed out waiting for " + subject);
      take().reply().completeExceptionally(late);
    }
  }

  private Waiter<Q, R> take() {
    waitingBytes -= waiting.element().bytes();
    return waiting.remove();
  }

  private void run(List<Waiter<Q, R>> waiters) {
    try {
      List<R> replies = step.apply(waiters.stream().map(Waiter::request).toList());
      for (int i = 0; i < waiters.size(); i++) {
        waiters.get(i).reply().complete(replies.get(i));
      }
    } catch (RuntimeException failure) {
      waiters.forEach(waiter -> waiter.reply().completeExceptionally(failure));
    }
    ended(waiters);
  }

  private synchronized void ended(List<Waiter<Q, R>> waiters) {
    running--;
    runningBytes -= waiters.stream().mapToLong(Waiter::bytes).sum();
    dispatch();
  }
}
