package reach.control;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.cluster.VoterSet;
import reach.log.LogNode;
import reach.manifest.Block;
import reach.manifest.ClusterStatus;
import reach.manifest.GroupSets;
import reach.manifest.Layout;
import reach.manifest.Spools;
import reach.shard.ShardReport;

/// Sums up an observation for operators.
final class Statuses {
  private final Observation observation;
  private final Layout layout;
  private final Map<String, List<Integer>> groupsOf = new HashMap<>();

  /// Filled only if a node is draining, since a long log makes it dear.
  private final Set<String> blockHolders = new HashSet<>();

  private Statuses(Observation observation) {
    this.observation = observation;
    layout = observation.layout();
    for (int group : observation.groups().toArray()) {
      for (String node : layout.placement(group).keepers()) {
        groupsOf.computeIfAbsent(node, _ -> new ArrayList<>()).add(group);
      }
    }
    if (!layout.view().draining().isEmpty()) {
      observation.manifest().kept().blocks().forEach(block -> blockHolders.addAll(block.holders()));
    }
  }

  /// @param movesPlanned whether this round has changed any placement
  static ClusterStatus of(
      NodeConfig leader,
      Observation observation,
      boolean movesPlanned,
      Optional<String> unservable) {
    Layout layout = observation.layout();
    var nodes = layout.members().stream().map(new Statuses(observation)::node).toList();
    int wanted = layout.copies(Role.SHARD);
    int missingGroups =
        observation
            .servedGroups()
            .map(g -> Math.max(0, wanted - observation.copies(g).size()))
            .sum();
    int missingBlocks = BlockCopies.missing(observation);
    int moving =
        (int)
            observation.servedGroups().filter(g -> layout.placement(g).incoming() != null).count();
    boolean healthy =
        !movesPlanned
            && unservable.isEmpty()
            && observation.manifest().spools().all().isEmpty()
            && missingGroups + missingBlocks + moving == 0
            && nodes.stream().allMatch(Statuses::needsNothing);
    var status =
        new ClusterStatus(
            healthy,
            leader.self().name(),
            observation.progress().snapshot(),
            observation.progress().truncated(),
            observation.manifest().log().blocks().stream().mapToLong(Block::bytes).sum(),
            missingBlocks,
            missingGroups,
            moving,
            observation
                .servedGroups()
                .filter(group -> observation.copies(group).isEmpty())
                .mapToObj(layout.sets()::describe)
                .toList(),
            nodes,
            unservable.orElse(null),
            Stream.of(
                    restoring(layout).stream(),
                    changingVoters(layout.voters()).stream(),
                    spooled(observation).stream(),
                    failingDisks(observation),
                    fullHeaps(observation),
                    keptForPins(layout.sets()),
                    idleShardNodes(layout, nodes).stream())
                .flatMap(warnings -> warnings)
                .toList(),
            layout.view().level());
    return status.withWarnings(upgrading(status, layout.view().level()));
  }

  private static List<String> upgrading(ClusterStatus status, int level) {
    if (status.newestLevel() == level) {
      return List.of();
    }
    int old = status.oldNodes().size();
    return List.of(
        old == 0
            ? "Every node runs the new release. `reach upgrade` moves the cluster to its formats."
            : "An upgrade is under way. Nodes that are still on the older release: %d."
                .formatted(old));
  }

  private static Optional<String> spooled(Observation observation) {
    Spools spools = observation.manifest().spools();
    long bytes = spools.all().stream().mapToLong(spool -> spool.block().bytes()).sum();
    return spools.all().isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Spools keep %d MB, on three log nodes each, for replicas that are missing or behind. Groups with such a replica: %d."
                .formatted(Math.ceilDiv(bytes, 1_000_000), spools.floors().size()));
  }

  private static Stream<String> keptForPins(GroupSets sets) {
    return sets.served().size() == 1
        ? Stream.empty()
        : Stream.of(
            "%s. They are dropped a minute after the last snapshot before %d has expired, if every new group has a replica."
                .formatted(ClusterStatus.KEPT_FOR_PINS, sets.serving().since()));
  }

  private static Stream<String> failingDisks(Observation observation) {
    return observation.layout().members().stream()
        .map(Member::name)
        .filter(observation::hasFailingDisk)
        .map("The disk of %s is full, fails or hangs."::formatted);
  }

  private static Stream<String> fullHeaps(Observation observation) {
    return observation.layout().members().stream()
        .map(Member::name)
        .filter(observation::isOutOfHeap)
        .map(
            "%s has stopped applying batches, as its heap has no room for more households. Its groups move to nodes that have room. If none has, give it a larger heap."
                ::formatted);
  }

  private static Optional<String> changingVoters(VoterSet voters) {
    return voters
        .changing()
        .map(
            node ->
                "%s is %s the voters."
                    .formatted(node, voters.joining() == null ? "leaving" : "joining"));
  }

  private static Optional<String> restoring(Layout layout) {
    return Optional.ofNullable(layout.view().restore())
        .filter(restore -> !restore.whole())
        .map(
            restore ->
                "%s from %s, and refuses requests until that ends. Saved groups that are loaded: %d."
                    .formatted(ClusterStatus.RESTORING, restore.backup(), restore.loadedCount()));
  }

  private static List<String> idleShardNodes(Layout layout, List<ClusterStatus.Node> nodes) {
    long shardNodes =
        nodes.stream()
            .filter(node -> node.roles().contains(Role.SHARD) && !node.draining())
            .count();
    int groups = layout.sets().all().getLast().size();
    int replicas = groups * Layout.COPIES;
    return shardNodes <= replicas
        ? List.of()
        : List.of(
            "%d of the %d shard nodes hold no data, because %d groups have only %d replicas. They are spares."
                .formatted(shardNodes - replicas, shardNodes, groups, replicas));
  }

  /// A drained node may be off, unless it is one of the catalog's voters.
  private static boolean needsNothing(ClusterStatus.Node node) {
    return node.drained()
        ? node.ready() || !node.roles().contains(Role.CATALOG)
        : node.ready() && !node.draining();
  }

  private ClusterStatus.Node node(Member member) {
    String name = member.name();
    List<Integer> groups = groupsOf.getOrDefault(name, List.of());
    List<Integer> served =
        groups.stream().filter(group -> !observation.isBeingBuilt(group)).toList();
    String converting = observation.shard(name).map(ShardReport::converting).orElse(null);
    boolean ready =
        observation.report(name).filter(Heartbeat.Report::otherRolesReady).isPresent()
            && converting == null
            && !observation.hasFailingDisk(name)
            && (!member.has(Role.LOG) || observation.hasAllBlocks(name))
            && served.stream().allMatch(group -> observation.isCurrent(name, group));
    long newest = observation.progress().snapshot();
    long slowest = served.stream().mapToLong(group -> applied(name, group)).min().orElse(newest);
    boolean draining = layout.isDraining(name);
    return new ClusterStatus.Node(
        name,
        member.roles(),
        member.domain(),
        observation.answers().containsKey(name),
        observation.boot(name),
        ready,
        observation.blocksAfter(slowest),
        draining,
        draining && groups.isEmpty() && !blockHolders.contains(name) && !mayHaveLastCopy(name),
        groups.size(),
        observation.log(name).map(LogNode.Report::bytes).orElse(0L)
            + observation.shard(name).map(ShardReport::bytes).orElse(0L),
        converting,
        Optional.ofNullable(observation.answers().get(name))
            .map(Heartbeat.Report::version)
            .orElse(null),
        observation.manifest().levels().get(name));
  }

  /// Whether a node has a folder of a group whose holders have no current copy, or copies in too
  /// few failure domains.
  private boolean mayHaveLastCopy(String node) {
    return observation.shard(node).stream()
        .flatMap(shard -> shard.folders().stream())
        .filter(group -> layout.sets().find(group).isPresent())
        .anyMatch(
            group -> !observation.hasCurrentCopy(group) || !observation.hasCopiesApart(group));
  }

  /// A node with no replica to speak for is taken to be at the start of the log.
  private long applied(String node, int group) {
    return observation
        .shard(node)
        .flatMap(shard -> shard.claim(group))
        .map(ShardReport.Claim::applied)
        .orElse(observation.manifest().floor(group));
  }
}
