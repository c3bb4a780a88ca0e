package reach.solver;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Refusal;
import reach.question.GroupTotals;
import reach.runtime.Loop;
import reach.runtime.Timing;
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

  /// Whether the last audit passed, or one with every replica has and none has failed since.
  private volatile boolean confirmed;

  private boolean confirmedByAll;
  private volatile boolean sawReplicasDiffer;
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

  /// Whether an audit has found replicas different, and none with every replica has passed since.
  /// The sizes are then likely to be wrong, and no count can mend them until every group is healed.
  boolean sawReplicasDiffer() {
    return sawReplicasDiffer;
  }

  private static boolean isBeforeUpgrade() {
    return FormatLevel.current() < FormatLevel.SECOND;
  }

  @Override
  public Duration run() {
    try {
      if (sizes.lacksItsRecount()) {
        sizes.recount();
      } else if (sizes.isUsable()) {
        suspect |= isBeforeUpgrade();
        rolling = !confirmedByAll && isBeforeUpgrade() && hasOldNodes.getAsBoolean();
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
    var held = new HeldTotals(routes, own.snapshot);
    Optional<GroupTotals> agreed = held.agreed();
    if (agreed.isEmpty()) {
      // While replicas still differ, a new count would be no better.
      confirmed = confirmedByAll;
      sawReplicasDiffer = true;
    } else if (agreed.get().equals(own.totals)) {
      confirmed = true;
      sawReplicasDiffer &= !held.hasEveryReplica();
      confirmedByAll |= held.hasEveryReplica();
    } else if (held.hasEveryReplica() || !(isBeforeUpgrade() && hasOldNodes.getAsBoolean())) {
      // A replica on 0.7.0 gives no totals, but could give the new count.
      confirmed = false;
      confirmedByAll = false;
      suspect = true;
      LOG.warn(
          "Counting the segments' sizes afresh: they give {}, and the shards {}",
          own.totals,
          agreed.get());
      sizes.recount();
    }
  }
}
