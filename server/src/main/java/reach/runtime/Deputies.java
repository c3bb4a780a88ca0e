package reach.runtime;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;

/// The few log nodes that stand between the catalog and the rest of a large cluster, so that the
/// voters' work does not grow with the number of nodes. A small cluster has none. Every node
/// computes the same ones from the founders, and then from the members as the cluster grows.
public final class Deputies {
  /// The smallest cluster that has deputies.
  public static final int MIN_NODES = 48;

  /// How long deputies may fail before nodes and voters call each other directly. The cause may be
  /// only overload, which opening a thousand connections would make worse.
  static final Duration TRUST = Duration.ofSeconds(20);

  private static final int NODES_PER_DEPUTY = 64;
  private static final int PER_NODE = 3;
  private static final int MAX_DEPUTIES = 12;

  /// All deputies together then call the leader 500 times a second at most, for each kind of call.
  private static final Duration SPACING_PER_DEPUTY = Duration.ofMillis(2);

  private final List<Member> ring;
  private final Map<String, Integer> places;
  private final int nodes;

  /// The founders' deputies, which a node goes by until it has heard from the catalog.
  public Deputies(NodeConfig config) {
    this(List.of(), config.founders());
  }

  private Deputies(List<Member> kept, List<Member> members) {
    nodes = members.size();
    List<Member> logs =
        members.stream().filter(node -> node.has(Role.LOG) && !node.has(Role.CATALOG)).toList();
    Map<String, Integer> inDomain = ranks(logs, Member::domain);
    int wanted = Math.clamp(Math.ceilDiv(nodes, NODES_PER_DEPUTY), PER_NODE, MAX_DEPUTIES);
    List<Member> inTurn =
        logs.stream()
            .sorted(
                Comparator.comparing((Member log) -> inDomain.getOrDefault(log.name(), 0))
                    .thenComparing(Member::domain))
            .toList();
    // A deputy would slow its replica. Groups are placed in about this order, so spares come last.
    Stream<Member> candidates =
        Stream.concat(
            inTurn.stream().filter(log -> !log.has(Role.SHARD)),
            inTurn.reversed().stream().filter(log -> log.has(Role.SHARD)));
    ring =
        Stream.concat(kept.stream(), candidates)
            .distinct()
            .limit(Math.max(kept.size(), nodes < MIN_NODES || logs.size() < PER_NODE ? 0 : wanted))
            .toList();
    places = ranks(members, Member::roles);
  }

  /// These founders' deputies, and as many more as a cluster with these members needs.
  ///
  /// @param members those that are not draining, in the order of their joining
  public Deputies grownTo(List<Member> members) {
    var grown = new Deputies(ring, members);
    return grown.ring.size() > ring.size() ? grown : this;
  }

  /// Every deputy, with neighbours in different failure domains as far as possible.
  public List<Member> all() {
    return ring;
  }

  /// The deputies that a node deals with. Each role is spread evenly, and a voter has none.
  public List<Member> of(Member node) {
    int place = places.getOrDefault(node.name(), node.name().hashCode() >>> 2);
    return IntStream.range(0, ring.isEmpty() || node.has(Role.CATALOG) ? 0 : PER_NODE)
        .mapToObj(step -> ring.get((place + step) % ring.size()))
        .toList();
  }

  /// The least time between a deputy's calls of one kind to the catalog.
  public Duration spacing() {
    return SPACING_PER_DEPUTY.multipliedBy(ring.size());
  }

  /// How many nodes share one deputy, or the catalog itself if there are none.
  public int nodesPerDeputy() {
    return nodes / Math.max(1, ring.size());
  }

  /// Each node's place among those with the same key.
  private static Map<String, Integer> ranks(List<Member> nodes, Function<Member, ?> key) {
    var counts = new HashMap<Object, Integer>();
    var ranks = new HashMap<String, Integer>();
    nodes.forEach(
        node -> ranks.put(node.name(), counts.merge(key.apply(node), 1, Integer::sum) - 1));
    return ranks;
  }
}
