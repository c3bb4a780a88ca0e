package reach.ops.blueprint;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.Layout;

/// Spreads the roles over the failure domains, by letting two hosts trade theirs for as long as
/// that lessens the harm that the loss of a domain can do.
final class Seating {
  private record Seat(List<Role> roles, String domain) {}

  private final List<Member> open;
  private final List<List<Role>> dealt;

  /// For each role, its nodes in each domain that has any.
  private final Map<Role, Map<String, Integer>> nodes = new EnumMap<>(Role.class);

  private Seating(List<Member> open, List<List<Role>> dealt) {
    this.open = open;
    this.dealt = new ArrayList<>(dealt);
  }

  /// Each open host's roles.
  ///
  /// @param dealt a first choice of them
  /// @param settled the hosts that have their roles
  static List<List<Role>> improve(List<Member> open, List<List<Role>> dealt, List<Member> settled) {
    var seating = new Seating(open, dealt);
    settled.forEach(host -> seating.count(new Seat(host.roles(), host.domain()), 1));
    for (int host = 0; host < open.size(); host++) {
      seating.count(seating.seat(host), 1);
    }
    while (seating.tradeOnce()) {}
    return seating.dealt;
  }

  /// Makes the trade that helps most, and says whether any does.
  private boolean tradeOnce() {
    var seen = new HashSet<Seat>();
    List<Integer> unlike = new ArrayList<>();
    for (int host = 0; host < open.size(); host++) {
      if (seen.add(seat(host))) {
        unlike.add(host);
      }
    }
    int[] least = harm();
    List<Integer> best = List.of();
    for (int giver : unlike.stream().filter(this::isCrowded).toList()) {
      for (int taker : unlike) {
        trade(giver, taker);
        int[] harm = harm();
        trade(giver, taker);
        if (Arrays.compare(harm, least) < 0) {
          least = harm;
          best = List.of(giver, taker);
        }
      }
    }
    if (!best.isEmpty()) {
      trade(best.getFirst(), best.getLast());
    }
    return !best.isEmpty();
  }

  /// Whether a host's domain has more than its share of one of its roles.
  private boolean isCrowded(int host) {
    long domains = open.stream().map(Member::domain).distinct().count();
    return dealt.get(host).stream()
        .anyMatch(
            role -> {
              int here = of(role).getOrDefault(open.get(host).domain(), 0);
              return here > 1 && here * domains > total(role);
            });
  }

  /// What the loss of a domain can do, worst first: lose copies of data, stop the catalog, stop
  /// ingest, take every gateway, and take more than its share of a role.
  private int[] harm() {
    return new int[] {
      -Math.min(Layout.COPIES, of(Role.SHARD).size()),
      -Math.min(Layout.COPIES, of(Role.LOG).size()),
      -Math.min(total(Role.CATALOG) / 2 + 1, left(Role.CATALOG)),
      -Math.min(Layout.COPIES, left(Role.LOG)),
      -Math.min(1, left(Role.GATEWAY)),
      crowding(Role.SHARD),
      crowding(Role.LOG),
      crowding(Role.CATALOG),
      crowding(Role.GATEWAY)
    };
  }

  private int total(Role role) {
    return of(role).values().stream().mapToInt(count -> count).sum();
  }

  /// A role's nodes outside the domain that has most.
  private int left(Role role) {
    return total(role) - of(role).values().stream().mapToInt(count -> count).max().orElse(0);
  }

  private int crowding(Role role) {
    return of(role).values().stream().mapToInt(count -> count * count).sum();
  }

  private void trade(int one, int other) {
    count(seat(one), -1);
    count(seat(other), -1);
    Collections.swap(dealt, one, other);
    count(seat(one), 1);
    count(seat(other), 1);
  }

  private Seat seat(int host) {
    return new Seat(dealt.get(host), open.get(host).domain());
  }

  private void count(Seat seat, int change) {
    for (Role role : seat.roles) {
      of(role).merge(seat.domain, change, (had, more) -> had + more == 0 ? null : had + more);
    }
  }

  private Map<String, Integer> of(Role role) {
    return nodes.computeIfAbsent(role, _ -> new HashMap<>());
  }
}
