package reach.catalog.recovery.history;

import java.util.List;
import java.util.Set;
import reach.cluster.Member;
import reach.cluster.Role;

/// Gives the model of recovery the real rule for whom a new era waits without a limit.
public final class AwaitedNodes {
  private AwaitedNodes() {}

  public static List<String> among(List<Member> members, List<String> silent, Set<String> gone) {
    return CommitMarkQuery.indispensable(
            members,
            members.stream().filter(node -> silent.contains(node.name())).toList(),
            members.stream().filter(node -> node.has(Role.CATALOG)).toList(),
            gone)
        .stream()
        .map(Member::name)
        .toList();
  }
}
