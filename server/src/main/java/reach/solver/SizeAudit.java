package reach.solver;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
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
import reach.wire.FormatLevel;

/// Has the standing sizes counted afresh if they do not add up to what the replicas hold. Steps
/// from replicas that differed leave them wrong for good, and a new gateway copies an old one's.
///
/// Only release 0.7.0 left replicas different, and they are made one once no node runs it. From
/// then until an audit passes, the sizes are [in doubt][#isInDoubt].
final class SizeAudit implements Loop.Step {
  private static final Logger LOG = LoggerFactory.getLogger(SizeAudit.class);

  /// Each audit calls every replica.
  private static final Duration REST_PER_GROUP = Duration.ofMillis(250);

  /// Audits come this many times as often while `status` waits for one, or soon may.
  private static final int HASTE = 8;

  private record Claimed(long snapshot, GroupTotals totals) {}

  private final Routes routes;
  private final StandingSizes sizes;
  private final BooleanSupplier hasOldNodes;

  /// Whether an audit has passed and none has failed since.
  private volatile boolean confirmed;

  private volatile boolean suspect;
  private volatile boolean rolling;

  /// @param hasOldNodes may refuse
  SizeAudit(Routes routes, StandingSizes sizes, BooleanSupplier hasOldNodes) {
    this.routes = routes;
    this.sizes = sizes;
    this.hasOldNodes = hasOldNodes;
  }

  /// No audit can pass during a roll, so until its end `status` waits for none.
  boolean isInDoubt() {
    return !confirmed && !rolling && (suspect || isBeforeUpgrade());
  }

  private static boolean isBeforeUpgrade() {
    return FormatLevel.current() < FormatLevel.SECOND;
  }

  @Override
  public Duration run() {
    try {
      if (sizes.has(0) && !sizes.isBeingReplaced()) {
        suspect |= isBeforeUpgrade();
        rolling = !confirmed && isBeforeUpgrade() && hasOldNodes.getAsBoolean();
        audit();
      }
    } catch (Refusal refusal) {
      LOG.debug("The sizes cannot be checked now: {}", refusal.detail());
    }
    Duration rest = Timing.IDLE_PERIOD.plus(REST_PER_GROUP.multipliedBy(routes.sharding.groups()));
    return rolling || isInDoubt() ? rest.dividedBy(HASTE) : rest;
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
    confirmed = held.equals(own.totals);
    if (!confirmed) {
      suspect = true;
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
