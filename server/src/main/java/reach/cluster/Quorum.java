package reach.cluster;

import static reach.base.Checks.require;

import java.util.Collection;

/// How many nodes must have something on disk before it counts as saved, and in how many failure
/// domains. [reach.manifest.Layout#quorum] says what a cluster asks of each role.
public record Quorum(int nodes, int domains) {
  public Quorum {
    require(domains <= nodes, "a quorum has more domains than nodes");
  }

  /// So many nodes, wherever they are.
  public static Quorum ofAny(int nodes) {
    return new Quorum(nodes, 0);
  }

  public static int domainsOf(Collection<Member> members) {
    return (int) members.stream().map(Member::domain).distinct().count();
  }

  /// The fewest nodes that must join these distinct ones.
  public int missing(Collection<Member> members) {
    return Math.max(nodes - members.size(), missingDomains(members));
  }

  public boolean isMetBy(Collection<Member> members) {
    return missing(members) == 0;
  }

  /// Whether these nodes are in enough domains, however few they are.
  public boolean isSpannedBy(Collection<Member> members) {
    return missingDomains(members) == 0;
  }

  /// Names the nodes for a refusal, as in "3 log nodes in 2 failure domains".
  public String describe(String kind) {
    return "%d %s nodes%s"
        .formatted(nodes, kind, domains > 1 ? " in %d failure domains".formatted(domains) : "");
  }

  private int missingDomains(Collection<Member> members) {
    return Math.max(0, domains - domainsOf(members));
  }
}
