package reach.runtime;

import java.util.List;
import reach.cluster.Member;
import reach.cluster.NodeConfig;

/// The [Deputies] that one node goes by. Others may differ for a while, which does no harm, since
/// any log node can do a deputy's work. Safe to share between threads.
public final class KnownDeputies {
  private final Deputies founding;
  private volatile Deputies current;

  KnownDeputies(NodeConfig config) {
    founding = new Deputies(config);
    current = founding;
  }

  public Deputies get() {
    return current;
  }

  /// Those that a node turns to at its start, and which therefore cannot be replaced.
  public Deputies founding() {
    return founding;
  }

  /// Call it only from format level 9, before which only the founding deputies serve.
  public void learn(List<Member> activeMembers) {
    current = founding.grownTo(activeMembers);
  }
}
