package reach.control;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import reach.base.Deadline;
import reach.cluster.GroupSet;
import reach.cluster.Member;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.shard.ExportServer;

/// Asks a replica of every group of two sets for its [checksum][reach.store.Store#checksum] of one
/// snapshot. It never waits for them.
final class SetComparison {

  enum Result {
    PENDING,
    EQUAL,
    DIFFERENT
  }

  private final Host host;
  private final long snapshot;
  private final Map<Integer, CompletableFuture<byte[]>> replies = new HashMap<>();
  private final long startNanos;
  private int turn;

  SetComparison(Host host, long snapshot) {
    this.host = host;
    this.snapshot = snapshot;
    startNanos = host.scheduler().clock().nanos();
  }

  /// Call it in each round. It asks another replica where one has refused or is late.
  Result update(Observation observation, GroupSet one, GroupSet other) {
    turn++;
    OptionalLong first = sum(observation, one);
    OptionalLong second = sum(observation, other);
    if (first.isEmpty() || second.isEmpty()) {
      return Result.PENDING;
    }
    return first.equals(second) ? Result.EQUAL : Result.DIFFERENT;
  }

  Duration age() {
    return Duration.ofNanos(host.scheduler().clock().nanos() - startNanos);
  }

  private OptionalLong sum(Observation observation, GroupSet set) {
    long sum = 0;
    boolean whole = true;
    for (int group : set.groups().toArray()) {
      CompletableFuture<byte[]> reply = replies.get(group);
      if (reply != null && reply.state() == Future.State.SUCCESS) {
        sum += Versioned.read(reply.resultNow(), Long.class);
        continue;
      }
      whole = false;
      if (reply == null || reply.isDone()) {
        ask(observation, group);
      }
    }
    return whole ? OptionalLong.of(sum) : OptionalLong.empty();
  }

  private void ask(Observation observation, int group) {
    List<Member> holders =
        observation.layout().named(observation.layout().placement(group).holders()).stream()
            .filter(node -> observation.copy(node.name(), group).isPresent())
            .toList();
    if (!holders.isEmpty()) {
      Member holder = holders.get(Math.floorMod(turn + group, holders.size()));
      byte[] request = Versioned.write(new ExportServer.ChecksumRequest(group, snapshot));
      // A call may be lost, or wait its turn behind many large groups. So each gets more time.

      Deadline deadline = host.scheduler().after(Timing.LONG_TIMEOUT.plus(age()));
      replies.put(
          group, host.transport().call(holder.rpc(), ExportServer.CHECKSUM, request, deadline));
    }
  }
}
