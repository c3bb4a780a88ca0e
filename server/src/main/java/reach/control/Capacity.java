package reach.control;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.Block;
import reach.manifest.BlockPage;
import reach.manifest.Bulletin;
import reach.manifest.ClusterStatus;
import reach.manifest.Layout;
import reach.shard.HeldHouseholds;

/// Keeps the shard nodes from being sent more households than their heaps hold. The catalog has
/// their limits. This remembers what they last held, since one that is silent or behind must later
/// take all that its groups have. The rest of a node's tables counts as the households that it
/// [displaces][HeldHouseholds#displacedBy].
final class Capacity {
  /// A slice takes at least a fingerprint for each of its households.
  private static final int SLICE_BYTES_A_HOUSEHOLD = 12;

  private static final int WARNING_PERCENT = 75;

  /// A move for the sake of a heap must gain this share of one. Groups that are alike would
  /// otherwise go to and fro as they grow.
  private static final double LEAST_RELIEF = 0.1;

  /// The limit of a node with a heap of 256 MB, presumed while the catalog knows of none.
  private static final long UNHEARD_LIMIT = 2_500_000;

  /// For a node that the catalog knows no limit of. Its allowance can be added to it.
  private static final long NO_LIMIT = Long.MAX_VALUE / 2;

  /// @param full why no pairs may be added; absent if they may
  /// @param overfull whether not even an erasure or a restore may bring more households
  /// @param mustWait whether the blocks that are not yet applied could overfill a node
  record Verdict(
      @Nullable String full, boolean overfull, boolean mustWait, List<String> warnings) {}

  /// The households of one node's groups.
  private static final class Load {
    final List<Integer> kept = new ArrayList<>();

    /// The most that unapplied blocks can bring to groups with an open replica.
    long coming;

    /// The same for groups with none, whose blocks stay unapplied however long writers wait.
    long stranded;

    /// What the groups that this leader has not heard of are likely to hold.
    long guessed;
  }

  private final Map<Integer, GroupHouseholds> groups = new HashMap<>();
  private Map<String, Long> limits = Map.of();
  private long smallestLimit = UNHEARD_LIMIT;
  private boolean anyFull;
  private boolean filledByRegrouping;
  private long origin;
  private long inheritedLargest;
  private @Nullable Long replicaBytes;

  /// Goes by an earlier leader's figures for the groups that it does not hear of.
  void takeOver(Bulletin.Room room) {
    countFrom(room.origin());
    inheritedLargest = room.largestGroup();
    groups.values().forEach(GroupHouseholds::doubt);
  }

  /// What the next leader should [take over][#takeOver].
  Bulletin.Room room() {
    return new Bulletin.Room(largestGroup(), origin, smallestLimit, replicaBytes);
  }

  /// A restore empties every replica, even one that is silent now.
  private void countFrom(long newOrigin) {
    if (origin != newOrigin) {
      origin = newOrigin;
      groups.clear();
      inheritedLargest = 0;
    }
  }

  Verdict update(Observation observation) {
    countFrom(observation.origin());
    replicaBytes = FullDisks.replicaBytes(observation).orElse(null);
    limits = observation.manifest().householdLimits();
    smallestLimit =
        limits.entrySet().stream()
            .filter(limit -> !observation.layout().isDraining(limit.getKey()))
            .mapToLong(Map.Entry::getValue)
            .min()
            .orElse(UNHEARD_LIMIT);
    groups.keySet().removeIf(observation.layout().sets()::isRetired);
    observation.groups().forEach(group -> of(group).update(observation));
    long expected = observation.shareOfANewGroup(group -> of(group).households());
    List<Integer> building =
        observation.groups().filter(observation::isBeingBuilt).boxed().toList();
    LongStream built = building.stream().mapToLong(group -> of(group).measuredOthers());
    long others = (long) built.filter(each -> each > 0).average().orElse(0);
    building.forEach(group -> of(group).expect(expected, others));
    if (groups.values().stream().allMatch(GroupHouseholds::isKnown)) {
      inheritedLargest = 0;
    }
    long largest = largestGroup();
    SortedMap<String, Load> loads = new TreeMap<>();
    long[] bytesAfter = bytesAfterEach(observation.manifest().log());
    for (int group : observation.groups().toArray()) {
      GroupHouseholds counted = of(group);
      long unapplied =
          observation.isBeingBuilt(group)
              ? 0
              : mostAfter(group, counted.applied(), observation, bytesAfter);
      for (String node : observation.layout().placement(group).keepers()) {
        Load load = loads.computeIfAbsent(node, _ -> new Load());
        load.kept.add(group);
        load.coming += counted.isOpen() ? unapplied : 0;
        load.stranded += counted.isOpen() ? 0 : unapplied;
        load.guessed += counted.isKnown() ? 0 : largest - counted.households();
      }
    }
    Map<String, List<Integer>> served = new HashMap<>();
    loads.forEach(
        (node, load) ->
            served.put(
                node, load.kept.stream().filter(g -> !observation.isBeingBuilt(g)).toList()));
    filledByRegrouping =
        served.entrySet().stream().noneMatch(node -> isFull(node.getKey(), node.getValue()))
            && (loads.entrySet().stream()
                    .anyMatch(node -> isFull(node.getKey(), node.getValue().kept))
                || (others > 0
                    && !haveRoom(observation.layout(), served, building.size(), expected, others)));
    return verdict(loads, observation);
  }

  private boolean isFull(String node, Collection<Integer> kept) {
    return takenBy(node, kept) >= limitOf(node);
  }

  /// Whether the nodes could take every replica of so many new groups. What their sizes take is
  /// known only once one is built.
  private boolean haveRoom(
      Layout layout, Map<String, List<Integer>> served, int count, long households, long others) {
    long replicas = 0;
    for (Member member : layout.ring(Role.SHARD)) {
      long limit = limitOf(member.name());
      List<Integer> kept = served.getOrDefault(member.name(), List.of());
      replicas += Math.min(count, groupsBelow(limit, limit, households, others, kept));
    }
    return replicas >= (long) layout.copies(Role.SHARD) * count;
  }

  /// Whether the groups that are being built are all that stops adds, or cannot all fit.
  boolean isFilledByRegrouping() {
    return filledByRegrouping;
  }

  private Verdict verdict(SortedMap<String, Load> loads, Observation observation) {
    String full = null;
    boolean overfull = false;
    boolean mustWait = false;
    List<String> filling = new ArrayList<>();
    for (Map.Entry<String, Load> entry : loads.entrySet()) {
      String node = entry.getKey();
      Load load = entry.getValue();
      full = full == null ? whyFull(node, load) : full;
      if (limits.containsKey(node)) {
        long limit = limitOf(node);
        long held = takenBy(node, load.kept);
        overfull |= HeldHouseholds.overfill(held, limit);
        mustWait |= overfills(load.coming, held, limit);
        if (held >= limit / 100 * WARNING_PERCENT) {
          filling.add(node);
        }
      }
    }
    anyFull = full != null;
    if (anyFull && observation.layout().sets().served().size() > 1) {
      full += " A shorter pin period drops the groups from before the regrouping sooner.";
    }
    full = anyFull ? full : FullDisks.obstacle(observation).orElse(null);
    List<String> warnings = new ArrayList<>();
    if (full != null) {
      warnings.add(ClusterStatus.FULL + ", because " + full);
    } else if (!filling.isEmpty()) {
      warnings.add(
          "Households take over %d%% of the room for them on %s. No pairs can be added once a node is full."
              .formatted(WARNING_PERCENT, String.join(", ", filling)));
    }
    return new Verdict(full, overfull, mustWait, warnings);
  }

  private @Nullable String whyFull(String node, Load load) {
    long held = takenBy(node, load.kept);
    if (held >= limitOf(node)) {
      long seen = householdsOf(load.kept);
      String beside = seen == held ? "" : " beside their segments' sizes";
      return "the shard groups of %s have seen %d households, and its heap has room for %d%s. Give it a larger heap, or add shard nodes."
          .formatted(node, seen, Math.max(0, limitOf(node) - (held - seen)), beside);
    }
    if (load.stranded > 0 && overfills(load.stranded, held + load.guessed, likelyLimitOf(node))) {
      return "no replica of a shard group of %s is up, and the log may already hold more households than its heap has room for. Start one of that group's nodes."
          .formatted(node);
    }
    return null;
  }

  private static boolean overfills(long more, long held, long limit) {
    return more - Math.max(0, limit - held) > limit / HeldHouseholds.SLACK_DIVISOR;
  }

  /// Whether a node can take a group that must move, beside those that it keeps. It must not fill,
  /// which would stop ingest, unless that has stopped already. One that keeps none can do as well
  /// as a holder whose heap is no larger.
  boolean hasRoom(String node, int group, Collection<Integer> kept, List<String> holders) {
    long limit = limitOf(node);
    if (kept.isEmpty() && holders.stream().anyMatch(holder -> limitOf(holder) <= limit)) {
      return true;
    }
    return fits(node, group, kept) && (anyFull || !isFull(node, with(group, kept)));
  }

  /// Whether a node can take a group that need not move. It must not fill, and may come near that
  /// only if it ends no fuller than the giver is.
  boolean hasRoomToSpare(
      String node, int group, Collection<Integer> kept, String giver, Collection<Integer> givers) {
    double share = shareWith(node, group, kept);
    return fits(node, group, kept)
        && (!wouldBeFilling(node, group, kept) || (share < 1 && share <= shareOf(giver, givers)));
  }

  /// Whether a node would be clearly less full with a group than its giver is.
  boolean relieves(
      String node, int group, Collection<Integer> kept, String giver, Collection<Integer> givers) {
    return fits(node, group, kept)
        && shareWith(node, group, kept) + LEAST_RELIEF <= Math.min(1, shareOf(giver, givers));
  }

  /// Whether its groups bring a node to the warning.
  boolean isFilling(String node, Collection<Integer> kept) {
    return shareOf(node, kept) >= WARNING_PERCENT / 100.0;
  }

  double shareOf(String node, Collection<Integer> kept) {
    return (double) takenBy(node, kept) / (double) limitOf(node);
  }

  /// Whether a group would bring a node to the warning.
  boolean wouldBeFilling(String node, int group, Collection<Integer> kept) {
    return shareWith(node, group, kept) >= WARNING_PERCENT / 100.0;
  }

  private double shareWith(String node, int group, Collection<Integer> kept) {
    return shareOf(node, with(group, kept));
  }

  /// How many groups like one a node can take beside those that it keeps, without filling.
  long roomFor(String node, int group, Collection<Integer> kept) {
    return groupsBelow(limitOf(node), node, group, kept);
  }

  /// The same without coming to the warning, though a node with no group can take any that fits.
  long roomToGrowFor(String node, int group, Collection<Integer> kept) {
    long alone = kept.isEmpty() ? Math.min(1, roomFor(node, group, kept)) : 0;
    return Math.max(alone, groupsBelow(limitOf(node) / 100 * WARNING_PERCENT, node, group, kept));
  }

  private long groupsBelow(long most, String node, int group, Collection<Integer> kept) {
    return groupsBelow(most, limitOf(node), of(group).households(), of(group).others(), kept);
  }

  /// How many groups of these households and others keep a node with this limit under `most`.
  private long groupsBelow(
      long most, long limit, long households, long others, Collection<Integer> kept) {
    long room = most - householdsOf(kept) - 1;
    long forBoth = room + HeldHouseholds.allowanceForOthers(limit) - othersOf(kept);
    return Math.max(
        0, Math.min(room / Math.max(1, households), forBoth / Math.max(1, households + others)));
  }

  private boolean fits(String node, int group, Collection<Integer> kept) {
    List<Integer> all = with(group, kept);
    long numbers = all.stream().mapToLong(each -> of(each).numbers()).sum();
    return !overfills(numbers + displacedBy(node, all), 0, limitOf(node));
  }

  private static List<Integer> with(int group, Collection<Integer> kept) {
    return Stream.concat(kept.stream(), Stream.of(group)).toList();
  }

  /// How much of a node's limit some groups take.
  private long takenBy(String node, Collection<Integer> some) {
    return householdsOf(some) + displacedBy(node, some);
  }

  private long displacedBy(String node, Collection<Integer> some) {
    return HeldHouseholds.displacedBy(othersOf(some), limitOf(node));
  }

  private long othersOf(Collection<Integer> some) {
    return some.stream().mapToLong(group -> of(group).others()).sum();
  }

  /// A node whose limit the catalog lacks is taken to be like the smallest that is known.
  private long likelyLimitOf(String node) {
    return limits.getOrDefault(node, smallestLimit);
  }

  private long largestGroup() {
    return groups.values().stream()
        .mapToLong(GroupHouseholds::households)
        .reduce(inheritedLargest, Math::max);
  }

  private long limitOf(String node) {
    return limits.getOrDefault(node, NO_LIMIT);
  }

  private long householdsOf(Collection<Integer> some) {
    return some.stream().mapToLong(group -> of(group).households()).sum();
  }

  private GroupHouseholds of(int group) {
    return groups.computeIfAbsent(group, GroupHouseholds::new);
  }

  /// The most households that the blocks after a snapshot can bring one group.
  private static long mostAfter(
      int group, long applied, Observation observation, long[] bytesAfter) {
    int done = observation.manifest().log().countThrough(applied);
    int groups = observation.layout().sets().of(group).size();
    long spooled =
        observation
            .manifest()
            .spools()
            .replacedBytesAfter(Math.max(applied, observation.manifest().floor(group)));
    return (spooled + bytesAfter[done]) / groups / SLICE_BYTES_A_HOUSEHOLD;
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
