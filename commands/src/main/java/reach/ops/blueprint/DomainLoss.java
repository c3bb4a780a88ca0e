package reach.ops.blueprint;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.Layout;

/// What one role keeps if the failure domain that has most of its nodes is lost.
///
/// @param left its nodes in the other domains
/// @param needed the fewest with which nothing stops
public record DomainLoss(String domain, long left, long needed) {
  public static DomainLoss worst(List<Member> members, Role role) {
    long total = Blueprint.count(members, role);
    Map.Entry<String, Long> most =
        byDomain(members, role).entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .orElse(Map.entry("", 0L));
    long needed =
        switch (role) {
          case CATALOG -> total / 2 + 1;
          // The log is cut only behind three replicas, so with fewer shard nodes it fills up.
          case LOG, SHARD -> Layout.COPIES;
          case GATEWAY -> 1;
        };
    return new DomainLoss(most.getKey(), total - most.getValue(), needed);
  }

  /// A role's nodes in each domain that has any.
  static Map<String, Long> byDomain(List<Member> members, Role role) {
    return members.stream()
        .filter(member -> member.has(role))
        .collect(groupingBy(Member::domain, TreeMap::new, counting()));
  }

  public boolean isSurvived() {
    return left >= needed;
  }
}
