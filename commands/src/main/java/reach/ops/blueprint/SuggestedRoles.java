package reach.ops.blueprint;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reach.cluster.Member;
import reach.cluster.Role;

/// Chooses roles for the hosts whose lines give none, in the shares that `docs/scale.md` measures.
public final class SuggestedRoles {
  /// Up to this many nodes, a tenth are log nodes.
  private static final int SMALL_CLUSTER = 100;

  /// Every log node follows the catalog, so that role gets a smaller share of further nodes.
  private static final int FURTHER_NODES_PER_LOG = 16;

  /// Past so many, gateways grow slowly, as each follows every change and leaves all with fewer
  /// plans to warm up on. See journal/many-groups.md.
  private static final int AMPLE_GATEWAYS = 24;

  /// With fewer gateways, they are the limit of a large cluster while its spares idle. See
  /// journal/a-test-for-every-size.md.
  private static final int MOST_NODES_PER_GATEWAY = 8;

  /// So many one-core gateways answer about 500 plans a second.
  private static final int MOST_USUAL_GATEWAYS = 64;

  /// The most nodes that hold both the log and shards, as each follows the catalog.
  private static final int MOST_SHARED_LOGS = 80;

  private SuggestedRoles() {}

  /// The list, with roles for every member. A node of the cluster keeps the roles that it has, and
  /// the others fill whatever the whole list is short of.
  ///
  /// @param existing the cluster's members, or none if the list founds it
  /// @param dense whether to favour shard nodes, which then hold the log too
  /// @param gateways how many the whole list should have, or null for the usual number
  public static List<Member> fill(
      List<Member> listed, List<Member> existing, boolean dense, @Nullable Integer gateways) {
    Map<String, List<Role>> roles =
        existing.stream()
            .collect(Collectors.toMap(Member::name, Member::roles, (a, _) -> a, HashMap::new));
    listed.stream().filter(m -> !m.roles().isEmpty()).forEach(m -> roles.put(m.name(), m.roles()));
    List<Role> taken =
        listed.stream().flatMap(m -> roles.getOrDefault(m.name(), List.of()).stream()).toList();
    List<Member> open =
        acrossDomains(listed.stream().filter(m -> !roles.containsKey(m.name())).toList());

    int nodes = listed.size();
    int gatewayCount = requireNonNullElse(gateways, usualGateways(nodes, dense));
    RoleCounts all = dense ? denseCountsFor(nodes, gatewayCount) : countsFor(nodes, gatewayCount);
    boolean votersChosen = !existing.isEmpty() || taken.contains(Role.CATALOG);
    RoleCounts wanted = (votersChosen ? all.withoutCatalog() : all).less(taken);
    List<List<Role>> dealt =
        dense ? wanted.dealWithLogOnShardsTo(open.size()) : wanted.dealTo(open.size());
    List<List<Role>> seated = Seating.improve(open, dealt, withRoles(listed, roles));
    for (int i = 0; i < open.size(); i++) {
      roles.put(open.get(i).name(), seated.get(i));
    }
    return DomainSpares.add(
        withRoles(listed, roles), open.stream().map(Member::name).collect(Collectors.toSet()));
  }

  private static List<Member> withRoles(List<Member> listed, Map<String, List<Role>> roles) {
    return listed.stream().map(m -> m.withRoles(roles.getOrDefault(m.name(), m.roles()))).toList();
  }

  private static int usualGateways(int nodes, boolean dense) {
    int most = Math.clamp(nodes / MOST_NODES_PER_GATEWAY, AMPLE_GATEWAYS, MOST_USUAL_GATEWAYS);
    int gateways = Math.min(most, Math.min(nodes / 4, (nodes - 11) / 2));
    return dense ? Math.ceilDiv(gateways * 3, 5) : gateways;
  }

  private static RoleCounts countsFor(int nodes, int gateways) {
    int first = Math.min(nodes, SMALL_CLUSTER);
    int logs = Math.round(first / 10f) + (nodes - first) / FURTHER_NODES_PER_LOG;
    return RoleCounts.of(nodes, logs, gateways);
  }

  /// Each replica then has fewer pairs to cache, and fewer changes to look up in them. See
  /// journal/dense-replicas.md.
  private static RoleCounts denseCountsFor(int nodes, int gateways) {
    RoleCounts usual = countsFor(nodes, gateways);
    int shards = Math.max(usual.shard(), nodes - usual.catalog() - usual.gateway());
    int logs = Math.max(usual.log(), Math.min(shards, MOST_SHARED_LOGS));
    return new RoleCounts(usual.catalog(), logs, usual.gateway(), shards);
  }

  /// One host from each failure domain in turn, which spreads each role if they are alike in size.
  private static List<Member> acrossDomains(List<Member> hosts) {
    Map<String, Integer> seen = new HashMap<>();
    Map<Member, Integer> rank = new HashMap<>();
    hosts.forEach(host -> rank.put(host, seen.merge(host.domain(), 1, Integer::sum)));
    List<Member> order = new ArrayList<>(hosts);
    order.sort(Comparator.comparing(host -> rank.getOrDefault(host, 0)));
    return order;
  }
}
