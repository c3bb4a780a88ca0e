package reach.shard;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.runtime.Host;
import reach.runtime.Timing;

/// The peers that a [CopyChecker] goes on without, since they answer not even a ping. One thread
/// changes it.
final class AbsentPeers {
  /// @param dead when it will have been silent for `dead_seconds`
  private record Absence(Deadline dead, CompletableFuture<byte[]> ping) {}

  private final Host host;
  private final Map<Member, Absence> absences = new ConcurrentHashMap<>();

  AbsentPeers(Host host) {
    this.host = host;
  }

  boolean has(Member peer) {
    return absences.containsKey(peer);
  }

  boolean isDead(Member peer) {
    Absence absence = absences.get(peer);
    return absence != null && absence.dead.passed();
  }

  void addSilent(List<Member> peers) {
    for (Member peer : peers) {
      var ping = ping(peer);
      try {
        var _ =
            host.scheduler().get(ping, host.scheduler().after(Timing.BRIEF_TIMEOUT), peer.name());
      } catch (Refusal _) {
        Duration patience = Duration.ofSeconds(host.config().deadSeconds());
        absences.putIfAbsent(peer, new Absence(host.scheduler().after(patience), ping));
      }
    }
  }

  /// Never waits.
  void dropReturned() {
    absences.values().removeIf(absence -> absence.ping.state() == Future.State.SUCCESS);
    absences.replaceAll(
        (peer, last) ->
            last.ping.isCompletedExceptionally() ? new Absence(last.dead, ping(peer)) : last);
  }

  private CompletableFuture<byte[]> ping(Member peer) {
    return host.transport().ping(peer.rpc(), host.scheduler().after(Timing.BRIEF_TIMEOUT));
  }
}
