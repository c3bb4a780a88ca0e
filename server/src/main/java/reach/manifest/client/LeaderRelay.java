package reach.manifest.client;

import java.util.List;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.Bulletin;
import reach.manifest.ClusterStatus;
import reach.runtime.Deputies;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Brings the leader's [Bulletin] to a gateway that its heartbeats do not reach. Such a gateway can
/// still commit through a follower, but acknowledges no batch without a bulletin.
public final class LeaderRelay {
  /// As [ClusterStatus#METHOD], at a voter that need not lead.
  static final String STATUS = "manifest.relay-status";

  private static final String BULLETIN = "manifest.relay-bulletin";

  private final Host host;
  private final ManifestClient manifest;
  private final List<Member> deputies;

  private LeaderRelay(Host host, ManifestClient manifest) {
    this.host = host;
    this.manifest = manifest;
    deputies = new Deputies(host.config()).of(host.config().self());
  }

  /// Lets this node pass on what the leader itself has just told it.
  public static LeaderRelay serve(Host host, ManifestClient manifest) {
    host.transport()
        .serve(
            BULLETIN,
            (_, _) ->
                Versioned.write(
                    manifest
                        .freshBulletin()
                        .orElseThrow(
                            () ->
                                new Refusal(
                                    Reason.UNAVAILABLE,
                                    host.name() + " has had no heartbeat lately"))));
    host.transport()
        .serve(
            STATUS,
            (request, deadline) -> manifest.askLeader(ClusterStatus.METHOD, request, deadline));
    return new LeaderRelay(host, manifest);
  }

  /// Call it regularly. It does nothing while heartbeats arrive.
  public void fetchIfMissed() {
    if (!host.config().self().has(Role.GATEWAY) || !manifest.missesHeartbeats()) {
      return;
    }
    List<Member> sources = deputies.isEmpty() ? host.voters().all() : deputies;
    Deadline deadline = host.scheduler().after(Timing.QUICK_TIMEOUT);
    var call = new Hedger.Call(BULLETIN, new byte[0], Timing.LEADER_HEDGE_DELAY, deadline);
    try {
      manifest.hearRelayed(
          () -> Versioned.read(host.hedger().callOne(sources, call), Bulletin.class));
    } catch (Refusal _) {
      // Nobody hears a leader, which is not this node's to mend.
    }
  }
}
