package reach.solver;

import java.util.List;
import java.util.stream.Stream;
import reach.cluster.Member;
import reach.cluster.Role;

/// How many plans a solver runs at once: enough to keep its share of the machine busy, and no more.
///
/// Plans that share cores all slow down by the same factor, which stretches the dearest ones most.
/// Their snapshots also age, and the shards must undo every later change for them. A plan that
/// waits in the queue costs nothing. See journal/plans-at-once.md.
public final class Concurrency {
  /// A plan leaves its core idle during each round, so even one core needs several.
  private static final int LEAST = 4;

  private static final int MOST = 16;

  private static final int WAITING_PER_PLAN = 4;

  private Concurrency() {}

  /// A long queue means that planners have come over from a gateway that is dead, paused or idle.
  /// So it also gets that one's places.
  static int withQueue(int plansAtOnce, int waiting) {
    return Math.max(plansAtOnce, Math.min(waiting / WAITING_PER_PLAN, 2 * LEAST));
  }

  /// Gateways on one host divide its cores, and leave half of them to any shard nodes there.
  ///
  /// @param members the cluster's, which need not include `self`
  public static int plansAtOnce(Member self, List<Member> members, int cores) {
    List<Member> here =
        Stream.concat(Stream.of(self), members.stream())
            .filter(member -> member.host().equals(self.host()))
            .distinct()
            .toList();
    long gateways = here.stream().filter(member -> member.has(Role.GATEWAY)).count();
    boolean shared = here.stream().anyMatch(member -> member.has(Role.SHARD));
    return Math.clamp((shared ? cores / 2 : cores) / gateways, LEAST, MOST);
  }
}
