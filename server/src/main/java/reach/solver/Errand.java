package reach.solver;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.GroupSet;
import reach.cluster.Section;
import reach.plan.Shards;
import reach.question.Reply;
import reach.question.Request;
import reach.question.RequestSplitter;
import reach.rpc.Refusals;
import reach.runtime.Timing;

/// One request on its way to many groups. It knows which of them it is waiting for, so that a
/// refusal names their shards. For one thread.
final class Errand {
  /// What the replies hold.
  enum Kind {
    ANSWERS,
    /// One tally from each group, of which only the total matters. They may be slow to count, and
    /// too large to hold from all groups at once.
    SUMS,
    /// Sums for a long job. Shards count them apart from other queries.
    BACKGROUND_SUMS,
    /// Whole answers for a long job, which shards also work on apart.
    BACKGROUND_ANSWERS;

    boolean isSummed() {
      return this == SUMS || this == BACKGROUND_SUMS;
    }

    boolean isBackground() {
      return this == BACKGROUND_SUMS || this == BACKGROUND_ANSWERS;
    }
  }

  static final int BULK_WINDOW = Shards.TALLIES_AT_ONCE;

  /// A hub's deadline passes early if its caller gives up, which fails none of its own calls.
  private static final Duration DEADLINE_POLL = Duration.ofMillis(250);

  final Kind kind;
  final Merging merging;
  final Deadline deadline;
  final long snapshot;
  private final GroupSet set;
  private final Predicate<GroupSet> retired;
  private final RequestSplitter request;

  /// Of the request, if every group gets the same.
  private final long digest;

  Errand(
      GroupSet set,
      Predicate<GroupSet> retired,
      byte[] request,
      Kind kind,
      Merging merging,
      Deadline deadline) {
    this.set = set;
    this.retired = retired;
    this.request = new RequestSplitter(request, set.sharding());
    this.kind = kind;
    this.merging = merging;
    this.deadline = deadline;
    snapshot = Request.snapshotOf(request);
    digest = Request.digestOf(request);
  }

  /// How long a query waits before it finds out whether some group is missing.
  static Duration beforeRollCall(Deadline deadline) {
    return Collections.min(List.of(deadline.remaining().dividedBy(2), Timing.QUICK_TIMEOUT));
  }

  /// The request, listing only a section's own households.
  byte[] requestFor(Section section) {
    return request.forGroups(section.first() - set.first(), section.end() - set.first());
  }

  private long digestFor(int group) {
    return request.isUniform() ? digest : Request.digestOf(requestFor(Section.of(group)));
  }

  /// Starts a call for each section, and hands the calls on in the same order.
  void visit(
      List<Section> sections,
      Function<Section, CompletableFuture<byte[]>> start,
      BiConsumer<Section, CompletableFuture<byte[]>> finish) {
    int window = kind.isSummed() ? BULK_WINDOW : sections.size();
    Deque<CompletableFuture<byte[]>> calls = new ArrayDeque<>();
    try {
      int started = 0;
      for (Section section : sections) {
        while (started < sections.size() && calls.size() < window) {
          calls.add(start.apply(sections.get(started++)));
        }
        finish.accept(section, calls.getFirst());
        calls.removeFirst().cancel(false);
      }
    } finally {
      calls.forEach(call -> call.cancel(false));
    }
  }

  /// What a call to a section brought, or a refusal that names its shards.
  byte[] await(Section section, CompletableFuture<byte[]> call) {
    try {
      waitFor(call);
      // At the deadline a call ends by itself, and says more about why.
      if (!Refusals.endsWithin(call, DEADLINE_POLL)) {
        throw new Refusal(Reason.UNAVAILABLE, "it is no longer waited for");
      }
      return Refusals.await(call);
    } catch (Refusal refusal) {
      throw blame(section, refusal);
    }
  }

  /// Returns once a call has ended or the deadline has passed. It refuses if the groups have been
  /// dropped, since no node will ever answer for them, while another try can ask another set.
  void waitFor(CompletableFuture<?> call) {
    while (!call.isDone() && !deadline.passed()) {
      if (retired.test(set)) {
        throw new Refusal(Reason.UNAVAILABLE, "the cluster has been regrouped meanwhile");
      }
      Refusals.endsWithin(call, deadline.atMost(DEADLINE_POLL).remaining());
    }
  }

  /// A group's reply, if it is to exactly this request.
  Reply read(int group, byte[] bytes) {
    try {
      Reply reply = Reply.read(bytes);
      if (!reply.store().endsWith("/" + group)
          || reply.snapshot() != snapshot
          || reply.digest() != digestFor(group)) {
        throw new Refusal(
            Reason.MISMATCH,
            "store %s answered at snapshot %d under another seed, threshold, cap or query than was asked at %d"
                .formatted(reply.store(), reply.snapshot(), snapshot));
      }
      return reply;
    } catch (Refusal refusal) {
      throw blame(Section.of(group), refusal);
    }
  }

  private Refusal blame(Section section, Refusal refusal) {
    return refusal.reason() == Reason.SNAPSHOT_EXPIRED
        ? refusal
        : new Refusal(
            refusal.reason().passedOn(),
            "no answer from " + set.describe(section) + ": " + refusal.detail());
  }
}
