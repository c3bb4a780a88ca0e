package reach.manifest.client;

import java.util.List;
import reach.base.Deadline;
import reach.base.Reason;
import reach.cluster.Member;
import reach.rpc.Transport;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Finds out whether the leader itself can call a node, as Raft must. That the node counts as alive
/// does not show it, since heartbeats may be passed on. From format level 8 on.
public final class LeaderLinks {
  public static final String METHOD = "control.reaches";

  record Answer(boolean reached) {}

  private LeaderLinks() {}

  /// The leader's side. It keeps trying for a moment, since the node may have only just started.
  public static Transport.Handler handler(ManifestClient manifest) {
    return (request, _) -> {
      List<Member> node = List.of(Versioned.read(request, Member.class));
      Deadline patience = manifest.scheduler().after(Timing.BRIEF_TIMEOUT);
      while (!patience.passed()) {
        if (manifest.ping(node, patience).isEmpty()) {
          return Versioned.write(new Answer(true));
        }
        manifest.scheduler().pause(Timing.RETRY_PERIOD);
      }
      return Versioned.write(new Answer(false));
    };
  }

  static boolean reaches(ManifestClient manifest, Member node, Deadline deadline) {
    return manifest.retrying(
        deadline,
        Reason.UNAVAILABLE,
        () -> {
          String method =
              manifest.leaderIsOutOfReach(deadline) ? LeaderRelay.relayed(METHOD) : METHOD;
          byte[] reply = manifest.askLeader(method, Versioned.write(node), deadline);
          return Versioned.read(reply, Answer.class).reached();
        });
  }
}
