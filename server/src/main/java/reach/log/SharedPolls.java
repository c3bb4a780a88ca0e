package reach.log;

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
  /// One group's part in a poll.
  ///
  /// @param reply empty if the log node left the group out
  /// @param expires after any poll has ended
  private record Share(
      long after, CompletableFuture<Optional<SliceReply>> reply, Deadline expires) {}

  private final Scheduler scheduler;
  private final Map<Integer, Share> byGroup = new HashMap<>();

  SharedPolls(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /// @param others the groups whose next poll would go to the same nodes, for the same snapshots
  /// @param poll gives the replies for the first few of some groups, and at least for one
  SliceReply next(
      int group,
      long after,
      Supplier<List<Integer>> others,
      Function<List<Integer>, List<SliceReply>> poll) {
    var begun = new LinkedHashMap<Integer, Share>();
    Share own;
    synchronized (this) {
      own = byGroup.get(group);
      if (own == null || own.after != after || own.expires.passed()) {
        byGroup.values().removeIf(share -> share.expires.passed());
        own = newShare(after);
        begun.put(group, own);
        for (int other : others.get()) {
          if (!byGroup.containsKey(other)) {
            begun.putIfAbsent(other, newShare(after));
          }
        }
        byGroup.putAll(begun);
      }
    }
    try {
      if (!begun.isEmpty()) {
        run(begun, poll);
      }
      return scheduler
          .get(own.reply, own.expires, "the log")
          .orElseGet(() -> poll.apply(List.of(group)).getFirst());
    } finally {
      synchronized (this) {
        byGroup.remove(group, own);
      }
    }
  }

  private Share newShare(long after) {
    return new Share(after, new CompletableFuture<>(), scheduler.after(Timing.LONG_TIMEOUT));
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
