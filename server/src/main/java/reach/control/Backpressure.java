package reach.control;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import reach.manifest.Bulletin;
import reach.manifest.Placement;
import reach.shard.ShardReport.Claim;

/// Decides through which snapshot the producers may count the log as applied. Their
/// [windows][reach.manifest.client.SendWindow] do the rest.
///
/// That is the snapshot of the slowest group's middle replica, or an earlier one while some replica
/// has to [catch up][CatchUp]. A group with no replica does not count: the log keeps its blocks.
final class Backpressure {
  /// By how much more than the middle replica one must lag to be waited for.
  private static final long BEHIND_MILLIS = 2_000;

  /// It is then waited for until it is this near, or if it is incoming until it is as far.
  private static final long LEVEL_MILLIS = 500;

  private final SnapshotAges ages;
  private final Duration dead;
  private Map<ReplicaId, CatchUp> catchingUp = new HashMap<>();
  private Set<ReplicaId> absent = new HashSet<>();

  Backpressure(SnapshotAges ages, Duration dead) {
    this.ages = ages;
    this.dead = dead;
  }

  /// Forgets the trends, after a gap in the rounds.
  void reset() {
    catchingUp.clear();
  }

  /// @param failed the nodes that nobody waits for
  Bulletin.Applied update(Observation observation, Set<String> failed) {
    Map<ReplicaId, CatchUp> behind = new HashMap<>();
    Set<ReplicaId> nowAbsent = new HashSet<>();
    long slowest = observation.progress().snapshot();
    for (int group : observation.groups().toArray()) {
      // The groups that are being built come last, and must catch up with all the others.
      OptionalLong middle =
          observation.isBeingBuilt(group)
              ? OptionalLong.of(slowest)
              : observation.middleApplied(group);
      slowest = Math.min(slowest, middle.orElse(slowest));
      for (String node : observation.layout().placement(group).keepers()) {
        var replica = new ReplicaId(node, group);
        Optional<Claim> claim = observation.claim(node, group);
        if (claim.isEmpty()) {
          nowAbsent.add(replica);
        } else if (middle.isPresent() && !failed.contains(node)) {
          follow(replica, claim.get().applied(), middle.getAsLong(), observation)
              .ifPresent(catchUp -> behind.put(replica, catchUp));
        }
      }
    }
    catchingUp = behind;
    absent = nowAbsent;
    return new Bulletin.Applied(
        behind.values().stream().mapToLong(CatchUp::forLive).reduce(slowest, Math::min),
        behind.values().stream().mapToLong(CatchUp::forBulk).reduce(slowest, Math::min),
        0);
  }

  private Optional<CatchUp> follow(
      ReplicaId replica, long applied, long middle, Observation observation) {
    Placement placement = observation.layout().placement(replica.group());
    boolean incoming = replica.node().equals(placement.incoming());
    long lag = ages.lagMillis(applied);
    CatchUp known = catchingUp.get(replica);
    long slack = known == null ? BEHIND_MILLIS : LEVEL_MILLIS;
    if (incoming ? applied >= middle : lag <= ages.lagMillis(middle) + slack) {
      return Optional.empty();
    }
    if (known == null) {
      long now = observation.progress().timeMillis();
      return Optional.of(
          new CatchUp(applied, lag, middle, now, incoming || absent.contains(replica), dead));
    }
    known.update(observation, applied, lag, middle);
    return known.isFutile() ? Optional.empty() : Optional.of(known);
  }
}
