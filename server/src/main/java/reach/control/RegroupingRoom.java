package reach.control;

import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import reach.cluster.GroupSet;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.log.LogNode;
import reach.manifest.Layout;
import reach.shard.ShardReport;

/// The room that a regrouping needs in order to begin, and that it must leave on the disks, so that
/// it is given up before a change is refused.
final class RegroupingRoom {
  /// New groups are placed so as to leave a shard disk this part of what its replicas take. Half of
  /// that may go to growth.
  private static final int SHARD_HEADROOM_DIVISOR = 10;

  /// A build keeps the whole log. A log node must have this part of its share of that left.
  private static final int LOG_HEADROOM_DIVISOR = 4;

  private RegroupingRoom() {}

  /// Both sets grow until the old one is dropped, and after the switch nothing can be given up.
  static boolean suffices(GroupSet target, Observation observation, Capacity capacity) {
    Layout layout = observation.layout();
    long bytes = Math.max(1, observation.roomFor(target.first()));
    Map<String, Long> byDomain = new HashMap<>();
    for (Member node : layout.ring(Role.SHARD)) {
      if (observation.hasWorkingShardDisk(node.name())) {
        ShardReport report = observation.shard(node.name()).orElseThrow();
        List<Integer> kept = report.replicas().stream().map(ShardReport.Claim::group).toList();
        long inHeap = capacity.roomToGrowFor(node.name(), target.first(), kept);
        long onDisk = (report.spareBytes() - headroom(report)) / bytes;
        long fit = Math.clamp(Math.min(inHeap, onDisk), 0, target.size());
        byDomain.merge(node.domain(), fit, Long::sum);
      }
    }
    long copies = layout.copies(Role.SHARD);
    long mostInADomain = (copies - layout.quorum(Role.SHARD).domains() + 1) * target.size();
    return byDomain.values().stream().mapToLong(fit -> Math.min(fit, mostInADomain)).sum()
        >= copies * target.size();
  }

  /// What a new group must leave free on a shard node's disk.
  static long headroom(ShardReport node) {
    return node.bytes() / SHARD_HEADROOM_DIVISOR;
  }

  /// Whether adds are about to [stop][FullDisks#stoppingAdds] because of nodes that have new
  /// groups. If the others would stop them anyway, the regrouping may be the remedy.
  static boolean fillsShardDisks(GroupSet target, Observation observation) {
    Layout layout = observation.layout();
    List<String> builders =
        target
            .groups()
            .boxed()
            .flatMap(g -> layout.placement(g).keepers().stream())
            .distinct()
            .toList();
    long feed = recentBytes(observation);
    Predicate<String> filling =
        node ->
            observation
                .shard(node)
                .filter(it -> it.spareBytes() < headroom(it) / 2 + feedOf(it, feed, observation))
                .isPresent();
    return isMostOfAGroup(filling, observation)
        && !isMostOfAGroup(filling.and(node -> !builders.contains(node)), observation);
  }

  /// A node's part of some changes, by its share of each set's groups.
  private static long feedOf(ShardReport node, long bytes, Observation observation) {
    return node.replicas().stream()
        .flatMap(claim -> observation.layout().sets().find(claim.group()).stream())
        .mapToLong(set -> bytes / set.size())
        .sum();
  }

  private static boolean isMostOfAGroup(Predicate<String> test, Observation observation) {
    return observation
        .servedGroups()
        .anyMatch(group -> !FullDisks.mostHolders(group, observation, test).isEmpty());
  }

  /// Whether the log nodes that answer could take a block, but those with room to spare could not.
  ///
  /// @param neededAfter the regrouping keeps the log after this snapshot
  static boolean fillsTheLog(long neededAfter, Observation observation) {
    long kept = observation.bytesBetween(neededAfter, Long.MAX_VALUE);
    long feed = Math.min(kept, recentBytes(observation));
    Predicate<LogNode.Report> hasRoom =
        log ->
            requireNonNullElse(log.spareBytes(), Long.MAX_VALUE)
                >= Math.min(kept, log.bytes()) / LOG_HEADROOM_DIVISOR + feed;
    Layout layout = observation.layout();
    return kept > 0
        && layout.hasQuorum(Role.LOG, node -> observation.log(node).isPresent())
        && !layout.hasQuorum(Role.LOG, node -> observation.log(node).filter(hasRoom).isPresent());
  }

  /// As much again may come before giving up has freed anything.
  private static long recentBytes(Observation observation) {
    return observation.bytesBetween(observation.recentSnapshot(), Long.MAX_VALUE);
  }
}
