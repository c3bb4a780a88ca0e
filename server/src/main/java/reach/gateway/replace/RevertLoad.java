package reach.gateway.replace;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.Resharding;
import reach.change.SliceFormat;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.LoadContents;
import reach.manifest.client.SendWindow;
import reach.question.Question;
import reach.runtime.Parallel;
import reach.runtime.Timing;
import reach.sketch.Sharding;

/// The load that one revert fills with an earlier snapshot's pairs.
///
/// The pairs go through the log like a producer's, so a replica needs no old snapshot to apply the
/// revert, however late it does.
record RevertLoad(
    Backend backend, Sharding sharding, SendWindow window, Exchange exchange, RevertSteps steps) {
  /// One page is read while another is written.
  private static final int PAGES_AT_ONCE = 2;

  /// A pair takes 16 bytes at most, and is held a few times over on its way into a block.
  private static final int BYTES_PER_PAIR = 48;

  /// A page, and the request that stages it.
  private record Step(RevertPage page, ChangeRequest request) {}

  /// The memory that filling a load with these pages takes.
  static long bytesFor(List<RevertPage> pages) {
    long largest = pages.stream().mapToLong(RevertPage::pairs).max().orElse(0);
    return Math.min(pages.size(), PAGES_AT_ONCE) * largest * BYTES_PER_PAIR;
  }

  /// Returns the load's number.
  long open(ChangeRequest opening) {
    long opened = madeAt(opening);
    return opened > 0 ? opened : append(BlockParts.sharing(sharding.groups()), opening).snapshot();
  }

  /// Returns once the load has every page.
  void fill(long load, long snapshot, List<RevertPage> pages) {
    List<Step> left =
        pages.stream().map(page -> stepFor(page, load)).collect(toCollection(ArrayList::new));
    // The last page is staged after all the others, so its key shows that the load is whole.
    if (!left.isEmpty() && madeAt(left.getLast().request) == 0) {
      Step last = left.removeLast();
      // Copies that run at once then seldom work on the same page.
      Collections.shuffle(left);
      stageAll(new ConcurrentLinkedQueue<>(left), snapshot, load);
      stage(last, snapshot, load);
    }
  }

  /// Ends the load if it is open. If that fails, the load ends once its snapshot has expired.
  void abandon() {
    // The request's own time may be what ran out.
    Deadline deadline = Deadline.after(Timing.BRIEF_TIMEOUT);
    try {
      long load = steps.madeAt(steps.opening(deadline), deadline);
      if (load > 0) {
        backend
            .blocks()
            .append(
                BlockParts.sharing(sharding.groups(), new Change.Abandon(load)),
                new ChangeRequest(null, new CloseLoad(load, Fate.ABANDONED)),
                () -> false,
                deadline);
      }
    } catch (Refusal _) {
      // The client must hear why the revert itself was refused.
    }
  }

  private Step stepFor(RevertPage page, long load) {
    var stage = new ChangeRequest.Stage(load, LoadContents.of(page.pairs(), page.segments()));
    return new Step(page, steps.step(load + " " + page.name(), stage));
  }

  private void stageAll(Queue<Step> left, long snapshot, long load) {
    Function<Integer, Boolean> worker =
        _ -> {
          for (Step step; (step = left.poll()) != null; ) {
            if (madeAt(step.request) == 0) {
              stage(step, snapshot, load);
            }
          }
          return true;
        };
    var _ = Parallel.map(Collections.nCopies(PAGES_AT_ONCE, 0), worker, left::clear);
  }

  private void stage(Step step, long snapshot, long load) {
    int[] segments = step.page.segments().toArray();
    var question =
        new Question.PastPairs(snapshot, segments, step.page.part(), step.page.parts(), load);
    var parts =
        new BlockParts(
            SliceFormat.write(new Change.Declare(load, segments)),
            Resharding.of(backend.past().slices(question, exchange.deadline()), sharding));
    try (SendWindow.Permit permit =
        window.acquire(
            parts.bytes(), exchange.tokenName(), exchange::senderHasGone, exchange.deadline())) {
      Saved saved = append(parts, step.request);
      if (!saved.replayed()) {
        permit.savedIn(saved.snapshot());
      }
    }
  }

  private long madeAt(ChangeRequest step) {
    return steps.madeAt(step, exchange.deadline());
  }

  private Saved append(BlockParts parts, ChangeRequest step) {
    ChangeRequest own = exchange.caller().sending(step);
    return backend
        .blocks()
        .append(parts, own, exchange::senderIsKnownToHaveGone, exchange.deadline());
  }
}
