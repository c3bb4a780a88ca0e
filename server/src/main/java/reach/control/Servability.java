package reach.control;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import reach.cluster.Member;
import reach.manifest.Block;
import reach.manifest.BlockPage;
import reach.manifest.Layout;
import reach.manifest.Restore;
import reach.shard.ShardReport;

/// Decides from one observation whether a batch that is acknowledged now could ever be served.
///
/// That needs, for every group, a replica that the blocks in the log can bring up to date. Disks
/// that were copied at different moments can leave none, although every file on them is whole.
///
/// After the voters have restarted, only nodes that answer count, until one observation has shown
/// it. From then on a silent node is presumed to keep its data, so that an outage does not stop
/// ingest.
///
/// @param shownBefore whether the previous observation found batches servable
record Servability(Observation observation, boolean shownBefore) {
  private static final String SEE = " See docs/catalog.md, \"Restoring from backups\".";

  /// Why a new batch could not be served, or empty if it could.
  Optional<String> obstacle() {
    return replicaAhead().or(this::gap).or(this::awaitedNotice);
  }

  /// Whether the log has all that each serving group's best replica lacks.
  boolean hasLogForItsReplicas() {
    return gap().isEmpty();
  }

  private Optional<String> gap() {
    long slowest = observation.progress().snapshot();
    for (int group : observation.layout().sets().serving().groups().toArray()) {
      OptionalLong start = bestStart(group);
      if (start.isEmpty()) {
        return Optional.of(withoutReplica(group));
      }
      slowest = Math.min(slowest, start.getAsLong());
    }
    return lostBlock(observation.manifest().kept().from(slowest));
  }

  /// No commit could be marked; see [reach.manifest.View#toNotify].
  private Optional<String> awaitedNotice() {
    List<String> nodes = observation.layout().view().toNotify();
    long answering = nodes.stream().filter(observation.answers()::containsKey).count();
    return nodes.isEmpty() || answering >= Layout.COPIES
        ? Optional.empty()
        : Optional.of(
            "the members have changed, and three of %s must hear of that first. Start them, with an empty data folder where a disk is gone. If one has stopped for good, and is not merely paused or cut off, run `touch data/catalog/stopped-NAME` with its name in the folder of each voter that runs."
                .formatted(String.join(", ", nodes)));
  }

  private String withoutReplica(int group) {
    String shards = observation.layout().sets().describe(group);
    return awaiting(
            shards, observation.layout().placement(group).keepers(), this::hasOpenedReplicas)
        .orElse(
            "no node is known to hold %s as of snapshot %d, where the log begins.%s"
                .formatted(shards, observation.manifest().floor(group), SEE));
  }

  private String withoutBlock(long snapshot, Block block) {
    String name = "the block of snapshot " + snapshot;
    return awaiting(name, block.holders(), node -> observation.log(node).isPresent())
        .orElse(
            "no node is known to hold %s, which %s should keep.%s"
                .formatted(name, String.join(", ", block.holders()), SEE));
  }

  /// Nothing suggests a loss while some holder has yet to look at its disk.
  private static Optional<String> awaiting(
      String data, List<String> holders, Predicate<String> hasLooked) {
    List<String> awaited = holders.stream().filter(hasLooked.negate()).toList();
    return awaited.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the cluster is waiting for a node with %s to start: %s."
                .formatted(data, String.join(", ", awaited)));
  }

  private boolean hasOpenedReplicas(String node) {
    return observation.shard(node).filter(shard -> !shard.starting()).isPresent()
        && !observation.isOutOfHeap(node);
  }

  /// Such a replica is not used. But it may hold acknowledged batches, which only an operator may
  /// give up, even if its group has moved to other nodes.
  private Optional<String> replicaAhead() {
    for (Member member : observation.layout().members()) {
      String node = member.name();
      Optional<ShardReport.Stray> stray =
          observation.shard(node).flatMap(shard -> shard.strays().stream().findFirst());
      if (stray.isPresent()) {
        int group = stray.get().group();
        String advice =
            observation.copies(group).isEmpty()
                ? "Keep its data folder, which may hold the last copy of those shards."
                : "To give that up, stop %s, move %s away and start it."
                    .formatted(node, stray.get().folder());
        return Optional.of(
            "the replica of %s on %s is ahead of the catalog, which has lost its snapshot %d. %s%s"
                .formatted(
                    observation.layout().sets().describe(group),
                    node,
                    stray.get().newest().snapshot(),
                    advice,
                    SEE));
      }
    }
    return Optional.empty();
  }

  /// The newest snapshot from which some replica of the group can follow the log.
  private OptionalLong bestStart(int group) {
    // An empty replica will do until the log is first truncated.
    long floor = observation.manifest().floor(group);
    long best = Restore.isOrigin(floor) ? floor : 0;
    for (String node : observation.layout().placement(group).keepers()) {
      if (shownBefore && observation.shard(node).isEmpty()) {
        return OptionalLong.of(observation.progress().snapshot());
      }
      best =
          Math.max(best, observation.claim(node, group).map(ShardReport.Claim::applied).orElse(0L));
    }
    return best >= floor ? OptionalLong.of(best) : OptionalLong.empty();
  }

  private Optional<String> lostBlock(BlockPage needed) {
    for (int i = 0; i < needed.blocks().size(); i++) {
      Block block = needed.blocks().get(i);
      long at = needed.snapshotAt(i);
      if (block.addsPairs() && block.holders().stream().noneMatch(node -> keeps(node, at))) {
        return Optional.of(withoutBlock(at, block));
      }
    }
    return Optional.empty();
  }

  /// A node that is being given further blocks lacks those, and still has its others. What its
  /// report leaves open is presumed as for a silent node.
  private boolean keeps(String node, long snapshot) {
    return observation
        .log(node)
        .map(
            log ->
                !log.lacking().contains(snapshot)
                    && (shownBefore || log.missing() == log.lacking().size()))
        .orElse(shownBefore);
  }
}
