package reach.ops.blueprint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import reach.cluster.Role;

/// How many nodes should have each role.
public record RoleCounts(int catalog, int log, int gateway, int shard) {
  /// Three copies, and a node to spare.
  static final int MIN_STORAGE_NODES = 4;

  public static final int MIN_GATEWAYS = 2;

  /// The counts for `nodes` nodes, where all that have no other role hold shards. From 6 nodes up
  /// every role can lose a node unnoticed, and from 15 up each node has one role.
  static RoleCounts of(int nodes, int logs, int gateways) {
    int catalog = nodes >= 5 ? 5 : nodes >= 3 ? 3 : 1;
    int log = Math.max(MIN_STORAGE_NODES, logs);
    int gateway = Math.max(MIN_GATEWAYS, gateways);
    return new RoleCounts(
        catalog, log, gateway, Math.max(MIN_STORAGE_NODES, nodes - catalog - log - gateway));
  }

  /// What is left to fill once some nodes have these roles.
  RoleCounts less(List<Role> taken) {
    return new RoleCounts(
        Math.max(0, catalog - Collections.frequency(taken, Role.CATALOG)),
        Math.max(0, log - Collections.frequency(taken, Role.LOG)),
        Math.max(0, gateway - Collections.frequency(taken, Role.GATEWAY)),
        Math.max(0, shard - Collections.frequency(taken, Role.SHARD)));
  }

  RoleCounts withoutCatalog() {
    return new RoleCounts(0, log, gateway, shard);
  }

  /// Each node's roles. They are dealt in turn around the ring of nodes, so they overlap only as
  /// far as they must. A node that would get none holds shards.
  List<List<Role>> dealTo(int nodes) {
    List<Role> deck = new ArrayList<>();
    deck.addAll(Collections.nCopies(Math.min(catalog, nodes), Role.CATALOG));
    deck.addAll(Collections.nCopies(Math.min(log, nodes), Role.LOG));
    deck.addAll(Collections.nCopies(Math.min(gateway, nodes), Role.GATEWAY));
    deck.addAll(
        Collections.nCopies(
            Math.clamp(shard, Math.max(0, nodes - deck.size()), nodes), Role.SHARD));
    return IntStream.range(0, nodes)
        .mapToObj(
            node ->
                IntStream.iterate(node, card -> card < deck.size(), card -> card + nodes)
                    .mapToObj(deck::get)
                    .toList())
        .toList();
  }

  /// As [#dealTo], but the log goes to nodes that hold shards.
  List<List<Role>> dealWithLogOnShardsTo(int nodes) {
    List<List<Role>> dealt = new ArrayList<>();
    int logs = 0;
    for (List<Role> others : new RoleCounts(catalog, 0, gateway, shard).dealTo(nodes)) {
      List<Role> roles = new ArrayList<>(others);
      if (roles.contains(Role.SHARD) && logs++ < log) {
        roles.add(Role.LOG);
      }
      dealt.add(roles);
    }
    return dealt;
  }
}
