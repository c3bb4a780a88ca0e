package reach.catalog.voter;

import java.util.Collection;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntBinaryOperator;
import java.util.stream.Stream;
import reach.cluster.Member;
import reach.cluster.Role;

/// How many nodes one voter can both call and be called by, itself included. Every voter tries the
/// same nodes, so their figures can be compared.
record Links(int total, Map<Role, Integer> byRole) {
  static Links to(Collection<Member> nodes) {
    Map<Role, Integer> byRole = new EnumMap<>(Role.class);
    nodes.forEach(node -> node.roles().forEach(role -> byRole.merge(role, 1, Integer::sum)));
    return new Links(nodes.size(), byRole);
  }

  /// Names a role of which this has at most half of another voter's nodes, if that one also has
  /// more in all. So of any voters, the one with the most is never cut off.
  Optional<String> cutOffBeside(String voter, Links other) {
    return Stream.of(Role.values())
        .filter(role -> total < other.total && other.of(role) > 0 && 2 * of(role) <= other.of(role))
        .findFirst()
        .map(
            role ->
                "its calls work both ways with %d %s nodes, where those of %s work with %d"
                    .formatted(
                        of(role), role.name().toLowerCase(Locale.ROOT), voter, other.of(role)));
  }

  /// Says so if another voter has more in all.
  Optional<String> fewerBeside(String voter, Links other) {
    return total < other.total
        ? Optional.of(
            "its calls work both ways with %d nodes, where those of %s work with %d"
                .formatted(total, voter, other.total))
        : Optional.empty();
  }

  Links combine(Links other, IntBinaryOperator each) {
    Map<Role, Integer> combined = new EnumMap<>(Role.class);
    for (Role role : Role.values()) {
      combined.put(role, each.applyAsInt(of(role), other.of(role)));
    }
    return new Links(each.applyAsInt(total, other.total), combined);
  }

  private int of(Role role) {
    return byRole.getOrDefault(role, 0);
  }
}
