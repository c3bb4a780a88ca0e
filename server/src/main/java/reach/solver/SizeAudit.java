package reach.solver;

import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Refusal;
import reach.question.GroupTotals;
import reach.runtime.Loop;
import reach.runtime.Timing;

/// Has the standing sizes counted afresh if they do not add up to what the replicas hold. Steps
/// from replicas that differed leave them wrong for good, and a new gateway copies an old one's.
///
/// Replicas that 0.7.0 may have harmed give no steps until they agree, so this finds only what that
/// comparison has missed. From a failed audit until one passes, the sizes are [in
/// doubt][#isInDoubt].
final class SizeAudit implements Loop.Step {
  private static final Logger LOG = LoggerFactory.getLogger(SizeAudit.class);

  /// Each audit calls every replica.
  private static final Duration REST_PER_GROUP = Duration.ofMillis(250);

  /// Audits come this many times as often while `status` waits for one.
  private static final int HASTE = 8;

  private record Claimed(long snapshot, GroupTotals totals) {}

  private final Routes routes;
  private final StandingSizes sizes;

  /// Whether the last audit passed, or one with every replica has and none has failed since.
  private volatile boolean confirmed;

  private boolean confirmedByAll;
  private volatile boolean sawReplicasDiffer;
  private volatile boolean suspect;

  SizeAudit(Routes routes, StandingSizes sizes) {
    this.routes = routes;
    this.sizes = sizes;
  }

  boolean isInDoubt() {
    return !confirmed && suspect;
  }

  /// Whether an audit has found replicas different, and none with every replica has passed since.
  /// The sizes are then likely to be wrong, and no count can mend them until every group is healed.
  boolean sawReplicasDiffer() {
    return sawReplicasDiffer;
  }

  @Override
  public Duration run() {
    try {
      if (sizes.lacksItsRecount()) {
        sizes.recount();
      } else if (sizes.isUsable()) {
        audit();
      }
    } catch (Refusal refusal) {
      LOG.debug("The sizes cannot be checked now: {}", refusal.detail());
    }
    Duration rest =
        Timing.IDLE_PERIOD.plus(REST_PER_GROUP.multipliedBy(routes.sets().serving().size()));
    return isInDoubt() ? rest.dividedBy(HASTE) : rest;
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
    } else {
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
