package reach.manifest.client;

import java.util.List;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.Audit;
import reach.manifest.BlockPage;
import reach.manifest.Bulletin;
import reach.manifest.ClusterStatus;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Serves nodes that are cut off from the leader alone. It brings the leader's [Bulletin] to a
/// gateway, which can still commit through a follower but acknowledges no batch without one. And it
/// passes on the calls by which nodes follow the log and are audited.
public final class LeaderRelay {
  /// As [ClusterStatus#METHOD], at a voter that need not lead.
  static final String STATUS = "manifest.relay-status";

  private static final String BULLETIN = "manifest.relay-bulletin";

  /// The methods that have a [#relayed] form, from format level 8 on.
  static final List<String> METHODS =
      List.of(BlockPage.METHOD, BlockPage.POLL_METHOD, Audit.METHOD, LeaderLinks.METHOD);

  private final Host host;
  private final ManifestClient manifest;

  private LeaderRelay(Host host, ManifestClient manifest) {
    this.host = host;
    this.manifest = manifest;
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
    for (String method : METHODS) {
      host.transport()
          .serve(
              relayed(method),
              (request, deadline) -> {
                Member leader = manifest.leaderFirst().getFirst();
                var reply = host.transport().call(leader.rpc(), method, request, deadline);
                return host.scheduler().get(reply, deadline, leader.name());
              });
    }
    return new LeaderRelay(host, manifest);
  }

  static String relayed(String method) {
    return method + "-relayed";
  }

  /// Call it regularly. It does nothing while heartbeats arrive.
  public void fetchIfMissed() {
    if (!host.config().self().has(Role.GATEWAY) || !manifest.missesHeartbeats()) {
      return;
    }
    List<Member> deputies = host.deputies().of(host.config().self());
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
