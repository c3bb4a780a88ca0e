package reach.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import reach.faults.Recorder.NoProgress;
import reach.faults.Switchboard.Block;

/// Faults that leave a node half working. The cluster must work round each while it lasts.
final class GreyFaults {
  /// Time to find the fault out: a handover, a hung disk's 10 s, or the deputies' 20 s of trust.
  private static final Duration SETTLING = Duration.ofSeconds(30);

  /// For a batch and a question together, once the fault has settled or an outage has ended.
  private static final Duration PROGRESS = Duration.ofSeconds(15);

  /// TCP's pause between attempts has grown to half a minute by then.
  private static final Duration OUTAGE = Duration.ofSeconds(60);

  private static final int LOST_PERCENT = 2;
  private static final int THIN_BYTES_PER_SECOND = 10_000_000 / 8;
  private static final int NODES_FOR_DEPUTIES = 48;
  private static final int DEPUTIES = 3;

  private final LocalCluster cluster;
  private final Workload workload;

  GreyFaults(LocalCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
  }

  void networkOutage() throws Exception {
    try (var _ = new PacketFilter(cluster.nodePorts(cluster.names(), true), 100)) {
      Thread.sleep(OUTAGE);
    }
    workload.demandProgress(cluster.urls().getFirst(), PROGRESS);
  }

  void droppedPackets(Dice dice) throws Exception {
    String node = dice.random().nextBoolean() ? dice.leader() : dice.any();
    try (var _ = new PacketFilter(cluster.nodePorts(List.of(node), true), 100)) {
      demandProgress(dice);
    }
  }

  void lossyNetwork(Dice dice) throws Exception {
    try (var _ = new PacketFilter(cluster.nodePorts(cluster.names(), true), LOST_PERCENT)) {
      demandProgress(dice);
    }
  }

  /// Blocks the calls to a node, those from it, or both. Half the time Raft's port is spared.
  void blockedCalls(Dice dice, String node) throws Exception {
    List<String> one = List.of(node);
    String way = dice.oneOf(List.of("to", "from", "both"));
    boolean raft = dice.random().nextBoolean();
    Block how = dice.oneOf(List.of(Block.values()));
    dice.describe("%s %s%s".formatted(how, way, raft ? "" : ", not Raft"));
    if (!way.equals("from")) {
      cluster.network().block(cluster.others(one), cluster.nodePorts(one, raft), how);
    }
    if (!way.equals("to")) {
      cluster.network().block(one, cluster.nodePorts(cluster.others(one), raft), how);
    }
    demandProgressAndHeal(dice);
  }

  void onlyRaftReachesLeader(Dice dice) throws Exception {
    List<String> leader = List.of(dice.leader());
    blockBetween(leader, cluster.others(leader));
    demandProgressAndHeal(dice);
  }

  /// Another voter reaches every node, so in the end none may count as dead.
  void leaderMissesOne(Dice dice) throws Exception {
    // A leader that follows a handover may hand over itself only after a while in office.
    Thread.sleep(SlowFaults.PROBATION);
    List<String> leader = List.of(dice.leader());
    List<String> logs = new ArrayList<>(cluster.withRole("log"));
    logs.removeAll(leader);
    String log = dice.victim(dice.oneOf(logs));
    blockBetween(leader, List.of(log));
    try {
      demandProgress(dice);
      for (var node : cluster.status(spared(dice)).required("nodes")) {
        if (!node.required("alive").asBoolean()) {
          throw new NoProgress(node.required("name") + " counts as dead, for one broken link");
        }
      }
    } finally {
      cluster.network().heal(false);
    }
  }

  /// Hubs and relays then reach no group but their own.
  void shardsApart(Dice dice) throws Exception {
    List<String> shards = new ArrayList<>(cluster.withRole("shard"));
    shards.removeAll(cluster.withRole("catalog"));
    shards.removeAll(cluster.withRole("log"));
    blockBetween(shards, shards);
    demandProgressAndHeal(dice);
  }

  /// From the voters, or from the shard nodes. The deputies are the first log nodes.
  void deputiesCutOff(Dice dice) throws Exception {
    if (cluster.names().size() < NODES_FOR_DEPUTIES) {
      throw new IllegalArgumentException("there are deputies only from --nodes 48");
    }
    String role = dice.oneOf(List.of("catalog", "shard"));
    dice.describe("from " + role);
    blockBetween(cluster.withRole("log").subList(0, DEPUTIES), cluster.withRole(role));
    demandProgressAndHeal(dice);
  }

  void thinLink(Dice dice) throws Exception {
    List<String> one = List.of(dice.any());
    cluster.network().throttle(one, cluster.others(one), THIN_BYTES_PER_SECOND);
    cluster.network().throttle(cluster.others(one), one, THIN_BYTES_PER_SECOND);
    demandProgressAndHeal(dice);
  }

  /// @param hangs whether writes wait, or fail
  void badDisk(Dice dice, boolean hangs) throws Exception {
    String role = dice.oneOf(Dice.ROLES);
    String node = dice.victim(dice.oneOf(cluster.withRole(role)));
    dice.describe(role);
    cluster.kill(node);
    var disk = new VolatileDisk(cluster.data(node), cluster.scratch());
    try {
      cluster.up();
      if (hangs) {
        try (var _ = disk.freeze()) {
          demandProgressAndWarning(dice, node);
        }
        cluster.up();
      } else {
        if (cluster.withRole("gateway").contains(node)) {
          cluster.allowToStop(node);
        }
        disk.fail();
        demandProgressAndWarning(dice, node);
      }
    } finally {
      cluster.kill(node);
      disk.losePower();
    }
  }

  private void demandProgressAndWarning(Dice dice, String node) throws Exception {
    demandProgress(dice);
    boolean stores =
        cluster.withRole("log").contains(node) || cluster.withRole("shard").contains(node);
    if (stores && cluster.status(spared(dice)).required("healthy").asBoolean()) {
      throw new NoProgress("the status is healthy, though the disk of " + node + " is not");
    }
  }

  private void blockBetween(List<String> some, List<String> others) {
    cluster.network().block(some, cluster.nodePorts(others, false), Block.HOLD);
    cluster.network().block(others, cluster.nodePorts(some, false), Block.HOLD);
  }

  private void demandProgressAndHeal(Dice dice) throws Exception {
    try {
      demandProgress(dice);
    } finally {
      cluster.network().heal(dice.random().nextBoolean());
    }
  }

  private void demandProgress(Dice dice) throws Exception {
    Thread.sleep(SETTLING);
    workload.demandProgress(spared(dice), PROGRESS);
  }

  /// A gateway that the fault has not hit.
  private String spared(Dice dice) {
    return cluster.urls().stream().filter(u -> !dice.urls().contains(u)).findFirst().orElseThrow();
  }
}
