package reach.ops;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.Layout;

/// Gives hosts their roles so that each role is spread over the failure domains.
///
/// Small domains fill up first. So each role first gets the few places that it needs to ride out
/// the loss of a domain, with the roles that hold data first, and only then the rest of its places.
final class Seating {
  private record Need(Role role, int nodes) {}

  private record Place(Role role, String domain) {}

  private static final List<Need> NEEDS =
      List.of(
          new Need(Role.SHARD, Layout.COPIES),
          new Need(Role.LOG, Layout.COPIES),
          new Need(Role.CATALOG, Integer.MAX_VALUE),
          new Need(Role.GATEWAY, RoleCounts.MIN_GATEWAYS),
          new Need(Role.SHARD, Integer.MAX_VALUE),
          new Need(Role.LOG, Integer.MAX_VALUE),
          new Need(Role.GATEWAY, Integer.MAX_VALUE));

  /// The roles for one host, which it gets unless another host spreads them better.
  private record Hand(List<Role> roles, Member usual) {}

  private final List<Member> free;
  private final Map<String, Integer> freeIn = new HashMap<>();
  private final Map<Place, Integer> taken = new HashMap<>();
  private final Map<String, List<Role>> seated = new HashMap<>();

  private Seating(List<Member> open) {
    free = new ArrayList<>(open);
    open.forEach(host -> freeIn.merge(host.domain(), 1, Integer::sum));
  }

  /// Each open host's roles, by its name.
  ///
  /// @param dealt a set of roles for each open host
  /// @param settled the hosts that have their roles
  static Map<String, List<Role>> of(
      List<Member> open, List<List<Role>> dealt, List<Member> settled) {
    var seating = new Seating(open);
    settled.forEach(host -> seating.count(host.roles(), host));
    List<Hand> hands = new ArrayList<>();
    for (int i = 0; i < open.size(); i++) {
      hands.add(new Hand(dealt.get(i), open.get(i)));
    }
    // A host with several roles takes a scarce place for all of them.
    hands.sort(Comparator.comparingInt(hand -> -hand.roles.size()));
    for (Need need : NEEDS) {
      List<Hand> next =
          hands.stream().filter(hand -> hand.roles.contains(need.role)).limit(need.nodes).toList();
      next.forEach(hand -> seating.seat(hand, need.role));
      hands.removeAll(next);
    }
    return seating.seated;
  }

  private void seat(Hand hand, Role first) {
    Member host =
        free.stream()
            .min(
                Comparator.comparingInt((Member other) -> beside(other, first))
                    .thenComparingInt(
                        other -> hand.roles.stream().mapToInt(role -> beside(other, role)).sum())
                    .thenComparingInt(other -> -freeIn.getOrDefault(other.domain(), 0))
                    .thenComparing(other -> !other.equals(hand.usual)))
            .orElseThrow();
    free.remove(host);
    freeIn.merge(host.domain(), -1, Integer::sum);
    seated.put(host.name(), hand.roles);
    count(hand.roles, host);
  }

  /// How many nodes in a host's domain have a role.
  private int beside(Member host, Role role) {
    return taken.getOrDefault(new Place(role, host.domain()), 0);
  }

  private void count(List<Role> roles, Member host) {
    roles.forEach(role -> taken.merge(new Place(role, host.domain()), 1, Integer::sum));
  }
}
