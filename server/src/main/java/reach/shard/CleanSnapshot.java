package reach.shard;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import reach.base.Deadline;
import reach.cluster.GroupSet;
import reach.manifest.GroupSets;
import reach.manifest.client.BootNumber;
import reach.manifest.client.ManifestClient;
import reach.store.Store;

/// The snapshot through which no shard file on this node holds an erased pair.
///
/// A store speaks only for its own folder. So this is 0 while the node has any other: a damaged or
/// spare replica, or a copy that is being made. It is also 0 while the node lacks a replica that it
/// should keep, since the copy may come from a peer that is not clean yet. A copy begins only after
/// a new boot number or a new layout, so either one voids it.
final class CleanSnapshot {
  private static final Duration PERIOD = Duration.ofSeconds(3);

  private record Finding(long boot, long viewVersion, long through) {}

  private final ShardContext node;
  private final BootNumber boot;
  private final Replicas replicas;
  private final ReplicaFolders folders;
  private volatile Finding finding = new Finding(0, 0, 0);
  private Deadline due;

  CleanSnapshot(ShardContext node, BootNumber boot, Replicas replicas, ReplicaFolders folders) {
    this.node = node;
    this.boot = boot;
    this.replicas = replicas;
    this.folders = folders;
    due = node.host().scheduler().after(PERIOD);
  }

  /// Call it on the thread that makes copies, between them.
  ///
  /// @param placed the groups that the layout of this version places here
  void updateIfDue(Set<Integer> placed, long viewVersion) throws IOException {
    if (!due.passed()) {
      return;
    }
    due = node.host().scheduler().after(PERIOD);
    long bootBefore = boot.get();
    List<Replica> open = placed.stream().flatMap(group -> replicas.find(group).stream()).toList();
    long through = 0;
    if (open.size() == placed.size() && folders.countDurably(this::hasExisted) == open.size()) {
      through = Long.MAX_VALUE;
      for (Replica replica : open) {
        through = Math.min(through, replica.store().use(Store::cleanThrough));
      }
    }
    finding = new Finding(bootBefore, viewVersion, through);
  }

  private boolean hasExisted(int group) {
    GroupSets sets = node.manifest().layout().sets();
    return GroupSet.serialOf(group) == 0
        ? group < node.host().config().sharding().groups()
        : GroupSet.serialOf(group) <= sets.lastSerial();
  }

  /// Never blocks.
  long through() {
    Finding last = finding;
    ManifestClient manifest = node.manifest();
    boolean current =
        last.boot() == boot.get()
            && last.viewVersion() == manifest.layout().view().version()
            && !manifest.layoutIsOld();
    return current ? last.through() : 0;
  }
}
