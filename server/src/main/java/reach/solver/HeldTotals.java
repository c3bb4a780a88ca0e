package reach.solver;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.question.GroupTotals;
import reach.rpc.Refusals;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Asks the replicas what they hold at one snapshot. Like a query, it goes on without those that
/// are down, paused or being rebuilt.
final class HeldTotals {
  private final Routes routes;
  private final long snapshot;

  /// The nodes that have let a call time out, which they would for each of their groups.
  private final Set<Member> silent = new HashSet<>();

  private boolean hasEveryReplica = true;

  HeldTotals(Routes routes, long snapshot) {
    this.routes = routes;
    this.snapshot = snapshot;
  }

  /// The sum over all groups, unless two replicas differ. It refuses if a group has no answer.
  Optional<GroupTotals> agreed() {
    var sum = new GroupTotals(0, 0);
    for (int group : routes.sets().at(snapshot).groups().toArray()) {
      Set<GroupTotals> answers = answersOf(group);
      if (answers.isEmpty()) {
        throw new Refusal(Reason.UNAVAILABLE, "no replica of group " + group + " answers");
      }
      if (answers.size() > 1) {
        return Optional.empty();
      }
      sum = sum.plus(answers.iterator().next());
    }
    return Optional.of(sum);
  }

  /// Whether all that [#agreed] asked have answered.
  boolean hasEveryReplica() {
    return hasEveryReplica;
  }

  private Set<GroupTotals> answersOf(int group) {
    byte[] request = Versioned.write(new GroupTotals.Request(group, snapshot));
    Deadline deadline = Deadline.after(Timing.ATTEMPT_TIMEOUT);
    Map<Member, CompletableFuture<byte[]>> calls = new HashMap<>();
    for (Member node : routes.manifest.replicas(group)) {
      if (!silent.contains(node)) {
        calls.put(node, routes.transport.call(node.rpc(), GroupTotals.METHOD, request, deadline));
      }
    }
    Set<GroupTotals> answers = new HashSet<>();
    calls.forEach(
        (node, reply) -> {
          try {
            answers.add(Versioned.read(Refusals.await(reply), GroupTotals.class));
          } catch (Refusal _) {
            hasEveryReplica = false;
            if (deadline.remaining().compareTo(Timing.QUICK_TIMEOUT) < 0) {
              silent.add(node);
            }
          }
        });
    return answers;
  }
}
