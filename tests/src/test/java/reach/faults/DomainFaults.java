package reach.faults;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/// Whole failure domains that are slow or lost, in a cluster of [#hosts].
record DomainFaults(LocalCluster cluster, Workload workload, DiskFaults disks) {
  private static final int DOMAINS = 3;
  private static final int VOTERS = 5;
  private static final int NODES = 9;

  /// Far above the delay after which a write is hedged.
  private static final Duration UPLINK_DELAY = Duration.ofMillis(600);

  private static final int UPLINK_BYTES_PER_SECOND = 1_000_000 / 8;
  private static final int THIN_BYTES_PER_SECOND = 2_000_000 / 8;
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
    List<String> inside = domain(dice.random().nextInt(DOMAINS));
    inside.forEach(dice::victim);
    List<String> outside = cluster.others(inside);
    inside.forEach(node -> cluster.network().delay(node, outside, UPLINK_DELAY));
    cluster.network().throttle(inside, outside, UPLINK_BYTES_PER_SECOND);
    dice.hold();
    workload.demandBulkBatch(gatewayAmong(inside));
    cluster.isolate(inside);
    disks.replaceDisks(inside.toArray(String[]::new));
    cluster.network().heal(false);
    workload.demandProgress(gatewayAmong(outside), PROGRESS);
  }

  /// Another domain must answer on the batch's snapshot while the links are still thin.
  void thinLinks(Dice dice) throws Exception {
    for (int from = 0; from < DOMAINS; from++) {
      for (int step = 1; step < DOMAINS; step++) {
        cluster.network().throttle(domain(from), domain(from + step), THIN_BYTES_PER_SECOND);
      }
    }
    try {
      int first = dice.random().nextInt(DOMAINS);
      workload.demandBulkBatch(gatewayAmong(domain(first)));
      workload.demandProgress(gatewayAmong(domain(first + 1)), PROGRESS);
    } finally {
      cluster.network().heal(true);
    }
  }

  private List<String> domain(int number) {
    List<String> names = cluster.names();
    return IntStream.range(0, NODES)
        .filter(i -> i % DOMAINS == number % DOMAINS)
        .mapToObj(names::get)
        .toList();
  }

  private String gatewayAmong(List<String> nodes) {
    return cluster.url(
        cluster.withRole("gateway").stream().filter(nodes::contains).findFirst().orElseThrow());
  }
}
