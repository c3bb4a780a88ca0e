package reach.host;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

/// Answers the requests that are waiting with one step, and runs one step at a time. So the more
/// callers there are, or the slower a step is, the less work each request makes. A request's step
/// begins after it arrived.
public final class Combiner<Q, R> {
  /// A step takes no further request once it has this much.
  private static final int STEP_BYTES = 512 << 10;

  private static final long MAX_WAITING_BYTES = 64 << 20;
  private static final int OVERHEAD_BYTES = 128;

  private record Waiter<Q, R>(
      Q request, int bytes, Deadline deadline, CompletableFuture<R> reply) {}

  private final Scheduler scheduler;
  private final String subject;
  private final Duration spacing;
  private final Function<List<Q>, List<R>> step;
  private final Executor thread;
  private final ArrayDeque<Waiter<Q, R>> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private boolean running;
  private Deadline nextStep;

  /// @param subject what is waited for, for thread names and refusals
  /// @param spacing the least time from the start of one step to that of the next
  /// @param step gives a reply for each request, in order, and must end in a bounded time
  public Combiner(
      Scheduler scheduler, String subject, Duration spacing, Function<List<Q>, List<R>> step) {
    this.scheduler = scheduler;
    this.subject = subject;
    this.spacing = spacing;
    this.step = step;
    thread = scheduler.pool(subject.replace(' ', '-'), 1);
    nextStep = scheduler.after(Duration.ZERO);
  }

  /// Rethrows the refusal of the request's step.
  ///
  /// @param bytes the request's size
  public R get(Q request, int bytes, Deadline deadline) {
    var waiter =
        new Waiter<Q, R>(request, bytes + OVERHEAD_BYTES, deadline, new CompletableFuture<>());
    add(waiter);
    return scheduler.get(waiter.reply(), deadline, subject);
  }

  private synchronized void add(Waiter<Q, R> waiter) {
    if (waitingBytes + waiter.bytes() > MAX_WAITING_BYTES) {
      throw new Refusal(Reason.OVERLOADED, "too many requests wait for " + subject);
    }
    waiting.add(waiter);
    waitingBytes += waiter.bytes();
    if (!running) {
      running = true;
      thread.execute(this::drain);
    }
  }

  private void drain() {
    do {
      if (!nextStep.passed()) {
        scheduler.pause(nextStep.remaining());
      }
      nextStep = scheduler.after(spacing);
      answer(take());
    } while (hasMore());
  }

  private synchronized boolean hasMore() {
    running = !waiting.isEmpty();
    return running;
  }

  private synchronized List<Waiter<Q, R>> take() {
    var taken = new ArrayList<Waiter<Q, R>>();
    for (int bytes = 0; bytes < STEP_BYTES && !waiting.isEmpty(); ) {
      Waiter<Q, R> next = waiting.remove();
      waitingBytes -= next.bytes();
      if (next.deadline().passed()) {
        next.reply()
            .completeExceptionally(
                new Refusal(Reason.UNAVAILABLE, "timed out waiting for " + subject));
      } else {
        taken.add(next);
        bytes += next.bytes();
      }
    }
    return taken;
  }

  private void answer(List<Waiter<Q, R>> waiters) {
    if (waiters.isEmpty()) {
      return;
    }
    try {
      List<R> replies = step.apply(waiters.stream().map(Waiter::request).toList());
      for (int i = 0; i < waiters.size(); i++) {
        waiters.get(i).reply().complete(replies.get(i));
      }
    } catch (RuntimeException failure) {
      waiters.forEach(waiter -> waiter.reply().completeExceptionally(failure));
    }
  }
}
