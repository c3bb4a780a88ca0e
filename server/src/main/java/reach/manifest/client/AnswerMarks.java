package reach.manifest.client;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.Executor;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.runtime.Coalescer;
import reach.runtime.Scheduler;
import reach.runtime.Timing;

/// Has a snapshot's commit marked before an answer shows it, as its acknowledgement may never come.
/// Otherwise voters that go back to old disks could give its number to other contents.
///
/// Plans must go on without log nodes. Then those that run get the mark, and this node's own disk
/// or [any three nodes][reach.manifest.Layout#marksAnswersOnThreeNodes].
final class AnswerMarks {
  /// A mark that takes this long is worth a thread that writes it while its answer is being found.
  private static final long SLOW_NANOS = Duration.ofMillis(40).toNanos();

  private final Scheduler scheduler;
  private final Consumer<Deadline> onLogNodes;
  private final Consumer<Deadline> elsewhere;
  private final Coalescer<Long, Long> writes;
  private final Executor early;
  private final AtomicLong begun = new AtomicLong();
  private volatile long marked;
  private volatile boolean slow;

  AnswerMarks(Scheduler scheduler, Consumer<Deadline> onLogNodes, Consumer<Deadline> elsewhere) {
    this.scheduler = scheduler;
    this.onLogNodes = onLogNodes;
    this.elsewhere = elsewhere;
    writes = new Coalescer<>(scheduler, "a commit mark", Duration.ZERO, this::write);
    early = scheduler.pool("early-mark", 1);
  }

  /// Starts on what [#await] will need, if marks are slow, as they are between sites. Never blocks.
  void begin(long snapshot) {
    if (slow && snapshot > marked && begun.getAndAccumulate(snapshot, Math::max) < snapshot) {
      early.execute(this::writeBegun);
    }
  }

  private void writeBegun() {
    try {
      await(begun.get(), scheduler.after(Timing.QUICK_TIMEOUT));
    } catch (Refusal _) {
      // The answer's own wait reports the cause.
    }
  }

  /// @param snapshot one that this node has learned of from a reply, so that its mark covers it
  void await(long snapshot, Deadline deadline) {
    if (snapshot > marked) {
      var _ = writes.get(snapshot, 0, deadline);
    }
  }

  private List<Long> write(List<Long> snapshots) {
    long newest = Collections.max(snapshots);
    if (newest > marked) {
      long start = scheduler.clock().nanos();
      try {
        onLogNodes.accept(scheduler.after(Timing.QUICK_TIMEOUT));
      } catch (Refusal _) {
        elsewhere.accept(scheduler.after(Timing.ATTEMPT_TIMEOUT));
      }
      marked = newest;
      slow = scheduler.clock().nanos() - start >= SLOW_NANOS;
    }
    return snapshots;
  }
}
