package reach.ops.blueprint;

import static java.util.Comparator.comparing;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reach.cluster.Member;
import reach.cluster.Role;

/// Gives hosts further roles until every role survives the loss of any one failure domain, as far
/// as the hosts allow. Four log nodes are enough in four domains, but three domains take five.
final class DomainSpares {
  /// With fewer, one domain has most of the voters whatever is done.
  private static final int MIN_DOMAINS = 3;

  private final List<Member> members;
  private final Set<String> open;

  private DomainSpares(List<Member> members, Set<String> open) {
    this.members = new ArrayList<>(members);
    this.open = open;
  }

  /// @param open the names of the members whose roles may change
  static List<Member> add(List<Member> members, Set<String> open) {
    var spares = new DomainSpares(members, open);
    if (members.stream().map(Member::domain).distinct().count() >= MIN_DOMAINS) {
      while (spares.moveVoter()) {}
      for (Role role : List.of(Role.SHARD, Role.LOG, Role.GATEWAY)) {
        while (spares.addOne(role)) {}
      }
    }
    return spares.members;
  }

  /// The number of voters is fixed, so one moves. A host that has nothing else holds shards.
  private boolean moveVoter() {
    DomainLoss loss = DomainLoss.worst(members, Role.CATALOG);
    Map<String, Long> voters = DomainLoss.byDomain(members, Role.CATALOG);
    Optional<Member> giver =
        members.stream()
            .filter(host -> host.has(Role.CATALOG) && host.domain().equals(loss.domain()))
            .filter(host -> open.contains(host.name()))
            .findFirst();
    long most = voters.getOrDefault(loss.domain(), 0L);
    Optional<Member> taker =
        taker(Role.CATALOG, loss).filter(host -> voters.getOrDefault(host.domain(), 0L) + 1 < most);
    if (giver.isEmpty() || taker.isEmpty()) {
      return false;
    }
    List<Role> rest = giver.get().roles().stream().filter(role -> role != Role.CATALOG).toList();
    assign(giver.get(), rest.isEmpty() ? List.of(Role.SHARD) : rest);
    give(taker.get(), Role.CATALOG);
    return true;
  }

  private boolean addOne(Role role) {
    Optional<Member> taker = taker(role, DomainLoss.worst(members, role));
    taker.ifPresent(host -> give(host, role));
    return taker.isPresent();
  }

  /// If the role needs one: the least busy host of the domain that has least of it.
  private Optional<Member> taker(Role role, DomainLoss loss) {
    if (loss.isSurvived()) {
      return Optional.empty();
    }
    Map<String, Long> nodes = DomainLoss.byDomain(members, role);
    return members.stream()
        .filter(host -> open.contains(host.name()) && !host.has(role))
        .filter(host -> !host.domain().equals(loss.domain()))
        .min(
            comparing((Member host) -> nodes.getOrDefault(host.domain(), 0L))
                .thenComparingInt(host -> host.roles().size())
                .thenComparing(host -> host.has(Role.GATEWAY)));
  }

  private void give(Member host, Role role) {
    var roles = new ArrayList<>(host.roles());
    roles.add(role);
    assign(host, roles);
  }

  private void assign(Member host, List<Role> roles) {
    members.set(members.indexOf(host), host.withRoles(roles));
  }
}
