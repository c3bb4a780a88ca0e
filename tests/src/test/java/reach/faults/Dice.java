package reach.faults;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/// The random choices of one mishap, and the record of what it hit.
final class Dice {
  static final List<String> ROLES = List.of("catalog", "log", "shard", "gateway");
  private static final int MANY_NODES = 20;

  private final LocalCluster cluster;
  private final List<String> drained;
  private final SplittableRandom random;
  private final Set<String> victims = new LinkedHashSet<>();
  private String detail = "";

  /// @param drained nodes that hold nothing, and so are not worth hitting
  Dice(LocalCluster cluster, List<String> drained, SplittableRandom random) {
    this.cluster = cluster;
    this.drained = drained;
    this.random = random;
  }

  SplittableRandom random() {
    return random;
  }

  <T> T oneOf(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  /// Lets a fault last for a while.
  void hold() throws InterruptedException {
    Thread.sleep(random.nextInt(4_000, 8_000));
  }

  String leader() throws IOException, InterruptedException {
    return victim(cluster.leader());
  }

  List<String> undrained() {
    return cluster.others(drained);
  }

  /// A node that this mishap has not hit yet. Where most are shard nodes, a role is drawn first.
  String any() {
    List<String> spared = new ArrayList<>(undrained());
    spared.removeAll(victims);
    if (spared.size() > MANY_NODES) {
      spared.retainAll(cluster.withRole(oneOf(ROLES)));
    }
    return victim(oneOf(spared));
  }

  String victimOrAny(String node) {
    return drained.contains(node) ? any() : victim(node);
  }

  String victim(String node) {
    victims.add(node);
    return node;
  }

  void describe(String how) {
    detail = how;
  }

  List<String> urls() {
    return victims.stream().map(cluster::url).toList();
  }

  @Override
  public String toString() {
    return String.join(",", victims) + " " + detail;
  }
}
