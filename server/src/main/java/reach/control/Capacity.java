package reach.control;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reach.manifest.Block;
import reach.manifest.BlockPage;
import reach.shard.ShardReport;

/// Keeps the shard nodes from being sent more households than their heaps hold. It remembers what
/// nodes last said, since one that is silent or behind must later take all that its groups have.
final class Capacity {
  /// A slice takes at least a fingerprint for each of its households.
  private static final int SLICE_BYTES_A_HOUSEHOLD = 12;

  /// A node may pass its limit by one part in this many, since batches are under way as it fills.
  private static final int SLACK_DIVISOR = 16;

  private static final int WARNING_PERCENT = 75;

  /// @param full why no pairs may be added; absent if they may
  /// @param mustWait whether the blocks that are not yet applied could overfill a node
  record Verdict(@Nullable String full, boolean mustWait, List<String> warnings) {}

  private final Map<String, Long> limits = new HashMap<>();

  /// By group. It only grows, as a store forgets no household.
  private final Map<Integer, Long> households = new HashMap<>();

  Verdict update(Observation observation) {
    for (String node : observation.answers().keySet()) {
      observation
          .shard(node)
          .map(ShardReport::households)
          .ifPresent(
              held -> {
                limits.put(node, held.limit());
                held.byGroup().forEach((group, count) -> households.merge(group, count, Math::max));
              });
    }
    SortedMap<String, Long> held = new TreeMap<>();
    Map<String, Long> coming = new HashMap<>();
    long[] bytesAfter = bytesAfterEach(observation.manifest().log());
    for (int group : observation.groups().toArray()) {
      long unapplied = mostUnapplied(observation, group, bytesAfter);
      for (String node : observation.layout().placement(group).keepers()) {
        held.merge(node, householdsOf(group), Long::sum);
        coming.merge(node, unapplied, Long::sum);
      }
    }
    held.keySet().retainAll(limits.keySet());
    return verdict(held, coming);
  }

  private Verdict verdict(SortedMap<String, Long> held, Map<String, Long> coming) {
    String full = null;
    boolean mustWait = false;
    List<String> filling = new ArrayList<>();
    for (Map.Entry<String, Long> node : held.entrySet()) {
      long limit = limitOf(node.getKey());
      long room = Math.max(0, limit - node.getValue());
      mustWait |= coming.getOrDefault(node.getKey(), 0L) > room + limit / SLACK_DIVISOR;
      if (full == null && room == 0) {
        full =
            "the shard groups of %s have seen %d households, and its heap has room for %d. Give it a larger heap, or add shard nodes."
                .formatted(node.getKey(), node.getValue(), limit);
      }
      if (node.getValue() >= limit / 100 * WARNING_PERCENT) {
        filling.add(node.getKey());
      }
    }
    List<String> warnings = new ArrayList<>();
    if (full != null) {
      warnings.add("No pairs can be added, because " + full);
    } else if (!filling.isEmpty()) {
      warnings.add(
          "Households take over %d%% of the room for them on %s. No pairs can be added once a node is full."
              .formatted(WARNING_PERCENT, String.join(", ", filling)));
    }
    return new Verdict(full, mustWait, warnings);
  }

  /// Whether a node's heap can take a group beside those that it keeps. One that keeps none can do
  /// as well as any other.
  boolean hasRoom(String node, int group, Collection<Integer> kept) {
    long limit = limitOf(node);
    long wanted = householdsOf(group) + householdsOf(kept);
    return kept.isEmpty() || wanted - limit <= limit / SLACK_DIVISOR;
  }

  /// Whether a node can take a group that need not move. It must not fill, and may come near that
  /// only if it ends no fuller than the giver is.
  boolean hasRoomToSpare(
      String node, int group, Collection<Integer> kept, String giver, Collection<Integer> givers) {
    double share = (double) (householdsOf(group) + householdsOf(kept)) / (double) limitOf(node);
    double giversShare = (double) householdsOf(givers) / (double) limitOf(giver);
    return share < WARNING_PERCENT / 100.0 || (share < 1 && share <= giversShare);
  }

  private long limitOf(String node) {
    return limits.getOrDefault(node, Long.MAX_VALUE);
  }

  private long householdsOf(Collection<Integer> groups) {
    return groups.stream().mapToLong(group -> householdsOf(group)).sum();
  }

  private long householdsOf(int group) {
    return households.getOrDefault(group, 0L);
  }

  /// The most households that the blocks after a group's furthest replica can bring it. A group
  /// with no replica open is left out, so that its outage does not stop ingest.
  private static long mostUnapplied(Observation observation, int group, long[] bytesAfter) {
    OptionalLong applied =
        observation.layout().placement(group).keepers().stream()
            .map(node -> observation.shard(node).flatMap(shard -> shard.claim(group)))
            .flatMap(Optional::stream)
            .mapToLong(ShardReport.Claim::applied)
            .max();
    if (applied.isEmpty()) {
      return 0;
    }
    long done = applied.getAsLong() - observation.manifest().log().after();
    int groups = observation.layout().view().placements().size();
    return bytesAfter[Math.clamp(done, 0, bytesAfter.length - 1)]
        / groups
        / SLICE_BYTES_A_HOUSEHOLD;
  }

  /// For each number of the log's first blocks, the bytes of the rest.
  private static long[] bytesAfterEach(BlockPage log) {
    long[] bytes = new long[log.blocks().size() + 1];
    int place = log.blocks().size();
    for (Block block : log.blocks().reversed()) {
      place--;
      bytes[place] = bytes[place + 1] + block.bytes();
    }
    return bytes;
  }
}
