package reach.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import reach.faults.Recorder.NoProgress;

/// Faults that leave a node alive but slow, or out of some nodes' reach.
final class SlowFaults {
  private static final Duration LINK_DELAY = Duration.ofMillis(300);
  private static final Duration DISK_STALL = Duration.ofMillis(450);
  private static final Duration LASTS = Duration.ofSeconds(15);

  /// A leader that has just taken over from a slow one must be quick for 30 s before it may hand
  /// over in its turn.
  static final Duration PROBATION = Duration.ofSeconds(40);

  private static final Duration QUICK_REFUSAL = Duration.ofSeconds(10);

  private final LocalCluster cluster;
  private boolean handedOver;

  SlowFaults(LocalCluster cluster) {
    this.cluster = cluster;
  }

  void slowLink(String node) throws Exception {
    delay(node, LINK_DELAY);
    Thread.sleep(LASTS);
    cluster.network().heal(true);
  }

  void slowLeaderLink(Dice dice) throws Exception {
    String leader = settledLeader(dice);
    delay(leader, LINK_DELAY);
    Thread.sleep(LASTS);
    demandHandover(leader);
  }

  /// No voter would be quicker than the leader, so it has no reason to hand over.
  void slowEverywhere(Dice dice) throws Exception {
    String leader = settledLeader(dice);
    for (String node : cluster.names()) {
      delay(node, LINK_DELAY.dividedBy(2));
    }
    Thread.sleep(LASTS);
    cluster.network().heal(true);
    cluster.up();
    if (hasHandedOver(leader) && !cluster.leader().equals(leader)) {
      throw new NoProgress(leader + " handed over, though every link was as slow as its own");
    }
  }

  /// The leader still reaches a majority of the voters, so Raft alone would keep it.
  void leaderCutFromGateways(Dice dice) throws Exception {
    String leader = settledLeader(dice);
    List<String> gateways = new ArrayList<>(cluster.withRole("gateway"));
    gateways.remove(leader);
    cluster.network().cut(List.of(leader), gateways);
    cluster.network().cut(gateways, List.of(leader));
    Thread.sleep(LASTS);
    demandHandover(leader);
  }

  /// Any voter may lead after the restart, so all of them get a disk that can be stalled.
  void slowLeaderDisk(Dice dice) throws Exception {
    List<String> voters = cluster.withRole("catalog");
    List<VolatileDisk> disks = new ArrayList<>();
    cluster.kill(voters.toArray(String[]::new));
    try {
      for (String voter : voters) {
        disks.add(new VolatileDisk(cluster.data(voter), cluster.scratch()));
      }
      cluster.up();
      handedOver = false;
      String leader = settledLeader(dice);
      for (long end = System.nanoTime() + LASTS.toNanos(); System.nanoTime() - end < 0; ) {
        disks.get(voters.indexOf(leader)).stall(DISK_STALL);
      }
      demandHandover(leader);
    } finally {
      cluster.kill(voters.toArray(String[]::new));
      for (VolatileDisk disk : disks) {
        disk.losePower();
      }
    }
  }

  /// One request arrives with the partition, and another once the gateway knows of it.
  void gatewayPartition(Dice dice) throws Exception {
    String gateway = dice.victim(dice.oneOf(cluster.withRole("gateway")));
    cluster.isolate(List.of(gateway));
    try {
      for (Duration limit : List.of(QUICK_REFUSAL, Http.HASTE.multipliedBy(3))) {
        long start = System.nanoTime();
        Reply reply = cluster.http().snapshot(cluster.url(gateway));
        Duration took = Duration.ofNanos(System.nanoTime() - start);
        cluster.log(
            "%s answered %d after %d ms".formatted(gateway, reply.status(), took.toMillis()));
        if (reply.status() != 503 || took.compareTo(limit) > 0) {
          throw new NoProgress(gateway + " was cut off, and after " + took + " gave " + reply);
        }
      }
    } finally {
      cluster.network().heal(true);
    }
  }

  private String settledLeader(Dice dice) throws Exception {
    Thread.sleep(handedOver ? PROBATION : Duration.ZERO);
    handedOver = false;
    return dice.leader();
  }

  private void delay(String node, Duration delay) {
    cluster.network().delay(node, cluster.others(List.of(node)), delay);
  }

  /// Asks while the fault lasts, and then heals the network.
  private void demandHandover(String leader) throws Exception {
    handedOver = true;
    try {
      cluster.log("status warns: " + cluster.status().path("warnings"));
      if (cluster.leader().equals(leader)) {
        throw new NoProgress(leader + " is slow, and has kept the lead");
      }
    } finally {
      cluster.network().heal(true);
    }
  }

  private boolean hasHandedOver(String node) throws Exception {
    return cluster.status().path("warnings").toString().contains(node + " handed over");
  }
}
