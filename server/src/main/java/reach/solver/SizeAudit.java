package reach.solver;

import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.question.GroupTotals;
import reach.rpc.Refusals;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Has the standing sizes counted afresh if they do not add up to what the replicas hold. Steps
/// from replicas that differed leave them wrong for good, and a new gateway copies an old one's.
final class SizeAudit implements Loop.Step {
  private static final Logger LOG = LoggerFactory.getLogger(SizeAudit.class);

  /// Each audit calls every replica.
  private static final Duration REST_PER_GROUP = Duration.ofMillis(250);

  private record Claimed(long snapshot, GroupTotals totals) {}

  private final Routes routes;
  private final StandingSizes sizes;

  SizeAudit(Routes routes, StandingSizes sizes) {
    this.routes = routes;
    this.sizes = sizes;
  }

  @Override
  public Duration run() {
    try {
      if (sizes.has(0)) {
        audit();
      }
    } catch (Refusal refusal) {
      LOG.debug("The sizes cannot be checked now: {}", refusal.detail());
    }
    return Timing.IDLE_PERIOD.plus(REST_PER_GROUP.multipliedBy(routes.sharding.groups()));
  }

  private void audit() {
    Claimed own =
        sizes.read(
            (table, at) ->
                new Claimed(at.snapshot(), new GroupTotals(table.pairs(), table.population())));
    var held = new GroupTotals(0, 0);
    for (int group = 0; group < routes.sharding.groups(); group++) {
      held = held.plus(agreedBy(group, own.snapshot));
    }
    if (!held.equals(own.totals)) {
      LOG.warn(
          "Counting the segments' sizes afresh: they give {}, and the shards {}", own.totals, held);
      sizes.recount();
    }
  }

  /// While replicas still differ, a new count would be no better.
  private GroupTotals agreedBy(int group, long snapshot) {
    byte[] request = Versioned.write(new GroupTotals.Request(group, snapshot));
    Deadline deadline = Deadline.after(Timing.ATTEMPT_TIMEOUT);
    List<GroupTotals> answers =
        routes.manifest.replicas(group).stream()
            .map(node -> routes.transport.call(node.rpc(), GroupTotals.METHOD, request, deadline))
            .map(reply -> Versioned.read(Refusals.await(reply), GroupTotals.class))
            .distinct()
            .toList();
    if (answers.size() != 1) {
      throw new Refusal(Reason.UNAVAILABLE, "the replicas of group " + group + " differ");
    }
    return answers.getFirst();
  }
}
