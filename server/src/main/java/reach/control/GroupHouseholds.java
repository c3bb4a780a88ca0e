package reach.control;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reach.shard.HeldHouseholds;
import reach.shard.ShardReport;

/// The most households that any keeper of one group holds, or will hold once it has caught up.
///
/// A keeper that is silent or behind must take all that the others gain, and forgets none
/// meanwhile. So the figure falls only while every keeper has caught up.
final class GroupHouseholds {
  private final int group;

  /// The counts of the keepers that had caught up in the last round.
  private Map<String, Long> lastCounts = Map.of();

  /// By keeper, what the figure was when it could last fall, and all that the keeper gained since.
  private final Map<String, Long> owed = new HashMap<>();

  private long households;
  private long numbers;
  private long others;
  private long expectedOthers;
  private long applied;
  private boolean open;
  private boolean known;

  GroupHouseholds(int group) {
    this.group = group;
  }

  void update(Observation observation) {
    List<String> keepers = observation.layout().placement(group).keepers();
    Map<String, Long> counts = new HashMap<>();
    long most = 0;
    open = false;
    for (String node : keepers) {
      ShardReport shard = observation.shard(node).orElse(null);
      ShardReport.Claim claim = shard == null ? null : shard.claim(group).orElse(null);
      if (shard == null || claim == null) {
        continue;
      }
      // A replica from before a restore is about to be emptied.
      HeldHouseholds held =
          claim.applied() < observation.origin()
              ? new HeldHouseholds(shard.households().limit(), Map.of())
              : shard.households();
      long count = held.byGroup().getOrDefault(group, 0L);
      most = Math.max(most, count);
      numbers = Math.max(numbers, held.numbers().getOrDefault(group, 0L));
      others = Math.max(others, held.others().getOrDefault(group, 0L));
      applied = open ? Math.max(applied, claim.applied()) : claim.applied();
      open = true;
      known = true;
      if (observation.hasCaughtUp(node, group)) {
        counts.put(node, count);
      }
    }
    households = counts.size() == keepers.size() ? settle(most, keepers) : grow(most, counts);
    lastCounts = counts;
  }

  /// For a group that is being built, and may have no replica yet.
  void expect(long share, long siblingsOthers) {
    expectedOthers = siblingsOthers;
    households = Math.max(households, share);
    known = true;
  }

  private long settle(long most, List<String> keepers) {
    owed.clear();
    keepers.forEach(node -> owed.put(node, most));
    return most;
  }

  private long grow(long most, Map<String, Long> counts) {
    long grown = Math.max(households, most);
    for (Map.Entry<String, Long> count : counts.entrySet()) {
      long before = lastCounts.getOrDefault(count.getKey(), count.getValue());
      long sum = owed.getOrDefault(count.getKey(), before) + Math.max(0, count.getValue() - before);
      owed.put(count.getKey(), sum);
      grown = Math.max(grown, sum);
    }
    return grown;
  }

  long households() {
    return households;
  }

  /// What a copy of the group takes, with the room of the households that it has forgotten.
  long numbers() {
    return Math.max(numbers, households);
  }

  /// The most that a keeper has told of [HeldHouseholds#others], or 0.
  long measuredOthers() {
    return others;
  }

  /// The same, or what is expected of a group that has no replica yet.
  long others() {
    return others > 0 ? others : expectedOthers;
  }

  /// The snapshot that [#households] is known to include; 0 if none is.
  long applied() {
    return applied;
  }

  /// Whether some keeper had it open in the last round.
  boolean isOpen() {
    return open;
  }

  /// Notes that it may have grown under another leader.
  void doubt() {
    known = false;
  }

  /// Whether any keeper has told this leader of it since it took over.
  boolean isKnown() {
    return known;
  }
}
