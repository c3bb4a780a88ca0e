package reach.manifest;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.rpc.Refusals;
import reach.runtime.Timing;

/// Keeps nodes from going by their old tokens, should the voters stop after a revocation. Each is
/// told, has stopped, or has lost its [TokenTrust] while the voters still ran.
final class RevocationNotice {
  /// For a heartbeat that was on its way at the revocation.
  private static final Duration MARGIN = Duration.ofMillis(200);

  private final ManifestClient manifest;
  private final Deadline trustLapses;

  /// Make it once the revocation is committed.
  RevocationNotice(ManifestClient manifest) {
    this.manifest = manifest;
    trustLapses = manifest.scheduler().after(TokenTrust.TERM.plus(MARGIN));
  }

  void give(Deadline deadline) {
    if (reachesAll(deadline.atMost(trustLapses.remaining()))) {
      return;
    }
    manifest.scheduler().pause(deadline.atMost(trustLapses.remaining()).remaining());
    try {
      deadline.check("the wait for a silent node");
      manifest.head(deadline);
    } catch (Refusal refusal) {
      throw new Refusal(
          Reason.UNAVAILABLE,
          "the token is not in the catalog, but a silent node may still show it metrics. Repeat the revocation; "
              + refusal.detail());
    }
  }

  /// A status takes a round of heartbeats, which tell each node that its tokens are old.
  private boolean reachesAll(Deadline deadline) {
    Set<String> told;
    try {
      told =
          manifest.askStatus(deadline.atMost(Timing.BRIEF_TIMEOUT)).nodes().stream()
              .filter(ClusterStatus.Node::alive)
              .map(ClusterStatus.Node::name)
              .collect(Collectors.toSet());
    } catch (Refusal _) {
      return false;
    }
    List<Member> others =
        manifest.layout().members().stream().filter(node -> !told.contains(node.name())).toList();
    return manifest.ping(others, deadline).values().stream().filter(Refusals::provesStopped).count()
        == others.size();
  }
}
