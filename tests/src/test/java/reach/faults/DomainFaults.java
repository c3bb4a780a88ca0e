package reach.faults;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/// The loss of a whole failure domain, in a cluster of [#hosts].
record DomainFaults(LocalCluster cluster, Workload workload, DiskFaults disks) {
  private static final int DOMAINS = 3;
  private static final int VOTERS = 5;
  private static final int NODES = 9;

  /// Far above the delay after which a write is hedged.
  private static final Duration UPLINK_DELAY = Duration.ofMillis(600);

  private static final int UPLINK_BYTES_PER_SECOND = 1_000_000 / 8;
  private static final Duration PROGRESS = Duration.ofSeconds(30);

  /// The lines for `configure`. Each domain has a gateway, and enough log nodes for all of a
  /// block's copies.
  static List<String> hosts(int firstPort) {
    return IntStream.range(0, NODES)
        .mapToObj(
            i ->
                "%s:%d log,shard%s%s site%d"
                    .formatted(
                        Switchboard.FRONT.getHostAddress(),
                        firstPort + i * LocalCluster.PORTS_PER_NODE,
                        i < VOTERS ? ",catalog" : "",
                        i >= NODES - DOMAINS ? ",gateway" : "",
                        i % DOMAINS))
        .toList();
  }

  /// The others must serve every acknowledged batch before the domain comes back with empty disks.
  void loseSlowDomain(Dice dice) throws Exception {
    disks.clearSuspect(dice);
    List<String> names = cluster.names();
    int lost = dice.random().nextInt(DOMAINS);
    List<String> inside =
        IntStream.range(0, NODES)
            .filter(i -> i % DOMAINS == lost)
            .mapToObj(i -> dice.victim(names.get(i)))
            .toList();
    List<String> outside = cluster.others(inside);
    inside.forEach(node -> cluster.network().delay(node, outside, UPLINK_DELAY));
    cluster.network().throttle(inside, outside, UPLINK_BYTES_PER_SECOND);
    dice.hold();
    workload.demandBatch(gatewayAmong(inside));
    cluster.isolate(inside);
    disks.replaceDisks(inside.toArray(String[]::new));
    cluster.network().heal(false);
    workload.demandProgress(gatewayAmong(outside), PROGRESS);
  }

  private String gatewayAmong(List<String> nodes) {
    return cluster.url(
        cluster.withRole("gateway").stream().filter(nodes::contains).findFirst().orElseThrow());
  }
}
