package reach.faults;

import java.util.List;
import java.util.stream.Stream;

/// What the nemesis can do. Each stays within what three copies and five voters survive.
enum Mishap {
  KILL_ONE,
  KILL_LEADER,
  PAUSE_ONE,
  PAUSE_LEADER,
  KILL_TWO,
  /// Then starts them all again; half the time one has an old disk.
  KILL_ALL,
  /// All are killed, and must serve again while one stays cut off.
  RESTART_WITHOUT_ONE,
  /// Kills a node again and again while it starts and catches up, and a peer with it.
  CRASH_LOOP,
  /// Long enough for its data to be copied elsewhere.
  LONG_DEATH,
  /// Cuts one or two nodes, often the leader among them, from the rest.
  PARTITION,
  ONE_WAY_PARTITION,
  /// Cuts random single links, so that no two nodes see the same cluster.
  FLAKY_LINKS,
  OLD_DISK,
  EMPTY_DISK,
  TWO_EMPTY_DISKS,
  /// Flips bits in, truncates, swaps or deletes a stopped node's files.
  DAMAGED_FILES,
  /// Flips bits in a running node's files.
  SILENT_DAMAGE,
  /// A bare majority commits; one of it forgets, and is left with the voters that never heard.
  FORGETFUL_VOTER,
  /// The same with two on old disks, so that no voter within reach remembers.
  TWO_FORGETFUL_VOTERS,
  /// Every voter runs on an old backup for a while, and then a majority get their disks back.
  OLD_CATALOG,
  /// Needs root, to mount a small disk.
  FULL_DISK,
  /// Drops the writes that were not synced. Needs root, to mount a disk image.
  POWER_LOSS,
  POWER_LOSS_EVERYWHERE,
  /// Half the time the leader dies during it.
  ROLLOUT,
  ADD_NODE,
  /// Another node dies while the shards move.
  DRAIN_NODE,
  OVERLOAD,
  /// More requests than the gateways have room for.
  FLOOD,
  /// Adds a household that is in two million segments, while a node rebuilds an empty disk.
  SKEW,
  /// A gateway sleeps through 24 million new pairs. They slow later faults, so it must be named.
  FAR_BEHIND,
  /// All that one node sends is 300 ms late. This and the rest must be named, so that a seed deals
  /// the same faults as ever.
  SLOW_LINK,
  SLOW_LEADER_LINK,
  /// Needs root, to stall a disk image.
  SLOW_LEADER_DISK,
  LEADER_CUT_FROM_GATEWAYS,
  /// Every link is equally slow.
  SLOW_EVERYWHERE,
  /// A gateway is cut off from all other nodes, and must refuse quickly.
  GATEWAY_PARTITION,
  /// The kernel drops all packets between nodes. This and the next two need a [PacketFilter].
  NETWORK_OUTAGE,
  /// It drops those to and from one node's ports.
  DROPPED_PACKETS,
  /// It drops one packet in fifty.
  LOSSY_NETWORK,
  /// One node cannot be called, cannot call, or both.
  BLOCKED_CALLS,
  BLOCKED_LEADER,
  ONLY_RAFT_REACHES_LEADER,
  LEADER_MISSES_ONE,
  /// Shard nodes cannot call each other.
  SHARDS_APART,
  /// Needs 48 nodes.
  DEPUTIES_CUT_OFF,
  THIN_LINK,
  /// This and the next need root, to mount a disk image.
  HUNG_DISK,
  FAILING_DISK,
  /// A shard node falls behind, and stays dead until spools are written for it. Then one log node
  /// gets an empty or old disk, another's spool is damaged, and the first returns.
  LOST_SPOOLS,
  /// Every voter runs on an old image for a while, and two of the other log nodes have lost their
  /// commit marks with their disks.
  LOST_WITNESSES,
  /// A failure domain's uplink is slow, so that its writes are hedged, and then it is lost with its
  /// disks. A run that names this or the next has the cluster of [DomainFaults#hosts].
  LOSE_SLOW_DOMAIN,
  /// A large batch needs seconds to cross any link between two failure domains.
  THIN_DOMAIN_LINKS;

  boolean needsDomains() {
    return this == LOSE_SLOW_DOMAIN || this == THIN_DOMAIN_LINKS;
  }

  /// All that this user can inject, apart from those that must be named.
  static List<Mishap> possible() {
    boolean root = System.getProperty("user.name").equals("root");
    return Stream.of(values())
        .filter(mishap -> mishap.compareTo(FAR_BEHIND) < 0 && (root || !mishap.needsRoot()))
        .toList();
  }

  private boolean needsRoot() {
    return this == FULL_DISK || this == POWER_LOSS || this == POWER_LOSS_EVERYWHERE;
  }

  /// Whether clients of the other nodes must not notice it.
  boolean unnoticeable() {
    return switch (this) {
      case KILL_ONE,
          KILL_LEADER,
          PAUSE_ONE,
          PAUSE_LEADER,
          LONG_DEATH,
          SLOW_LINK,
          SLOW_LEADER_LINK,
          LEADER_CUT_FROM_GATEWAYS ->
          true;
      default -> false;
    };
  }
}
