package reach.manifest.client;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.runtime.Coalescer;
import reach.runtime.Scheduler;

/// Has a snapshot's commit marked before an answer shows it, as its acknowledgement may never come.
/// Otherwise voters that go back to old disks could give its number to other contents.
final class AnswerMarks {
  private final LongConsumer mark;
  private final Coalescer<Long, Long> writes;
  private final AtomicLong marked = new AtomicLong();
  private volatile boolean failing;

  /// @param mark marks a snapshot, or refuses
  AnswerMarks(Scheduler scheduler, LongConsumer mark) {
    this.mark = mark;
    writes = new Coalescer<>(scheduler, "a commit mark", Duration.ZERO, this::write);
  }

  /// @param snapshot one that this node has learned of from a reply, so that its mark covers it
  void await(long snapshot, Deadline deadline) {
    if (snapshot > marked.get()) {
      var _ = writes.get(snapshot, 0, deadline);
    }
  }

  /// The newest snapshot that needs no wait.
  long marked() {
    return marked.get();
  }

  /// Notes one that another node has marked.
  void learn(long snapshot) {
    marked.accumulateAndGet(snapshot, Math::max);
  }

  /// Whether the mark that was tried last was refused.
  boolean isFailing() {
    return failing;
  }

  /// Notes that this node has just marked one.
  void succeeded(long snapshot) {
    learn(snapshot);
    failing = false;
  }

  private List<Long> write(List<Long> snapshots) {
    long newest = Collections.max(snapshots);
    if (newest > marked.get()) {
      try {
        mark.accept(newest);
      } catch (Refusal refusal) {
        failing = true;
        throw refusal;
      }
      succeeded(newest);
    }
    return snapshots;
  }
}
