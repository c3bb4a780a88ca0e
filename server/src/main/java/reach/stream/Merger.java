package reach.stream;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Section;
import reach.question.Step;
import reach.rpc.Refusals;
import reach.runtime.Scheduler;
import reach.runtime.Timing;
import reach.runtime.Watermark;

/// Polls several sections, and gives a snapshot's step once it has every section's part of it.
///
/// Each section has its own cursor, so a step is fetched once. A section that is ahead of the
/// others is not asked for more until its last reply is half used, which bounds the memory.
final class Merger implements StepSource {

  private final StreamRoutes routes;
  private final int turn;
  private final Runnable onReady;
  private final List<Part> parts;

  /// One section's reply makes the others' due.
  private final Watermark newest;

  private Deadline restEnds;
  private Scheduler.Timer timer = () -> {};

  /// @param turn which servers to prefer
  Merger(StreamRoutes routes, List<Section> sections, int turn, long after, Runnable onReady) {
    this.routes = routes;
    this.turn = turn;
    this.onReady = onReady;
    newest = new Watermark(after);
    restEnds = routes.scheduler().after(Duration.ZERO);
    parts = sections.stream().map(section -> new Part(section, after)).toList();
  }

  @Override
  public List<Step> take() {
    parts.forEach(Part::receive);
    int ready = parts.stream().mapToInt(part -> part.steps.size()).min().orElseThrow();
    List<Step> taken = new ArrayList<>();
    for (int i = 0; i < ready; i++) {
      taken.add(Step.merge(parts.stream().map(part -> part.steps.remove()).toList()));
    }
    pollLowParts();
    return taken;
  }

  private void pollLowParts() {
    List<Part> low = parts.stream().filter(Part::isLow).toList();
    if (low.isEmpty()) {
      return;
    }
    timer.cancel();
    if (restEnds.passed()) {
      restEnds = routes.scheduler().after(Timing.SPACING_PER_POLL.multipliedBy(low.size()));
      low.forEach(Part::beginPoll);
    } else {
      timer = routes.scheduler().schedule(restEnds.remaining(), onReady);
    }
  }

  @Override
  public void want(long snapshot) {
    newest.raise(snapshot);
  }

  @Override
  public void close() {
    timer.cancel();
    parts.forEach(Part::cancel);
  }

  private final class Part {
    private final Section section;
    private final Deque<Step> steps = new ArrayDeque<>();
    private long after;
    private int lastReplySteps;
    private @Nullable CompletableFuture<byte[]> poll;

    Part(Section section, long after) {
      this.section = section;
      this.after = after;
    }

    void receive() {
      CompletableFuture<byte[]> ended = poll;
      if (ended == null || !ended.isDone()) {
        return;
      }
      poll = null;
      if (ended.isCompletedExceptionally()) {
        Refusal refusal = Refusals.of(ended.exceptionNow());
        if (!refusal.reason().retryable()) {
          throw refusal;
        }
        return;
      }
      List<Step> received = StepReply.read(ended.resultNow(), section, after);
      steps.addAll(received);
      after += received.size();
      lastReplySteps = received.size();
    }

    boolean isLow() {
      return poll == null && 2 * steps.size() <= lastReplySteps;
    }

    void beginPoll() {
      long from = after;
      poll = routes.poll(section, turn, from, newest);
      var _ = poll.thenAccept(reply -> newest.raise(from + StepReply.count(reply)));
      var _ = poll.whenComplete((_, _) -> onReady.run());
    }

    void cancel() {
      if (poll != null) {
        poll.cancel(false);
      }
    }
  }
}
