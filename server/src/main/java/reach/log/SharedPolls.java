package reach.log;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.runtime.Scheduler;
import reach.runtime.Timing;

/// Lets one poll of the log serve several of a node's replicas. The first that wants its next
/// slices also asks for those of the others that have got as far, and each finds its reply here
/// when it is ready. So none waits for another to apply, and none has more than one reply kept.
final class SharedPolls {
  /// A poll ends by itself. This is what its largest reply takes at 100 kbit/s.
  private static final Duration LONGEST_POLL = Duration.ofMinutes(12);

  /// One group's part in a poll.
  ///
  /// @param reply empty if the log node left the group out
  /// @param expires from the end of the poll, which on a slow link may take any time
  private record Share(
      long after,
      CompletableFuture<Optional<SliceReply>> reply,
      CompletableFuture<Deadline> expires) {
    boolean isStale() {
      return expires.isDone() && expires.resultNow().passed();
    }
  }

  /// What the groups of one poll have in common.
  ///
  /// @param band its first group
  record Position(int band, long after) {}

  private final Scheduler scheduler;
  private final Map<Integer, Share> byGroup = new HashMap<>();

  /// The polls whose first replica is still resting, and which others can join.
  private final Map<Position, Map<Integer, Share>> gathering = new HashMap<>();

  SharedPolls(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /// @param rested when the group may begin a poll. It may join another's before that.
  /// @param others the groups whose next poll would be at the same position
  /// @param poll gives the replies for the first few of some groups, and at least for one
  SliceReply next(
      int group,
      Position position,
      Deadline rested,
      Supplier<List<Integer>> others,
      Function<List<Integer>, List<SliceReply>> poll) {
    Share own;
    boolean begins = false;
    synchronized (this) {
      own = byGroup.get(group);
      if (own == null || own.after != position.after || own.isStale()) {
        begins = !gathering.containsKey(position);
        own = join(group, position);
      }
    }
    try {
      if (begins) {
        run(gather(position, rested, others), poll);
      }
      return scheduler
          .get(own.reply, scheduler.after(LONGEST_POLL), "the log")
          .orElseGet(() -> poll.apply(List.of(group)).getFirst());
    } finally {
      synchronized (this) {
        byGroup.remove(group, own);
      }
    }
  }

  private Map<Integer, Share> gather(
      Position position, Deadline rested, Supplier<List<Integer>> others) {
    if (!rested.passed()) {
      scheduler.pause(rested.remaining());
    }
    synchronized (this) {
      byGroup.values().removeIf(Share::isStale);
      for (int other : others.get()) {
        if (!byGroup.containsKey(other)) {
          Share _ = join(other, position);
        }
      }
      return requireNonNull(gathering.remove(position));
    }
  }

  private Share join(int group, Position position) {
    var reply = new CompletableFuture<Optional<SliceReply>>();
    var expires = reply.handle((_, _) -> scheduler.after(Timing.LONG_TIMEOUT));
    var share = new Share(position.after, reply, expires);
    byGroup.put(group, share);
    gathering.computeIfAbsent(position, _ -> new LinkedHashMap<>()).put(group, share);
    return share;
  }

  private static void run(
      Map<Integer, Share> shares, Function<List<Integer>, List<SliceReply>> poll) {
    try {
      var replies = poll.apply(List.copyOf(shares.keySet())).iterator();
      for (Share share : shares.values()) {
        share.reply.complete(replies.hasNext() ? Optional.of(replies.next()) : Optional.empty());
      }
    } catch (RuntimeException failure) {
      shares.values().forEach(share -> share.reply.completeExceptionally(failure));
      throw failure;
    }
  }
}
