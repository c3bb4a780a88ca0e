package reach.runtime;

import java.util.List;
import reach.base.Reason;
import reach.base.Refusal;
import reach.runtime.HedgedCall.Attempt;

/// For calls whose cost the caller knows. It asks nodes in the order given, and one more for each
/// that refuses or takes longer than the call's delay. It gives up when too few are left.
record QuorumPolicy(List<Peer> candidates, int needed, Hedger.Call call, LatencyEstimate latency)
    implements HedgePolicy {

  /// The newest attempts are the ones counted on, so the oldest of those decides.
  @Override
  public long nanosUntilOverdue(Progress progress) {
    Attempt oldest = progress.open().get(progress.open().size() - progress.missing());
    long waited = progress.now() - oldest.startedAt();
    long wait = latency.stretch(call.delay(), call.maxDelay()).toNanos() - waited;
    if (wait <= 0) {
      oldest.peer().liveness.pingRarely();
    }
    return wait;
  }

  @Override
  public boolean persists() {
    return false;
  }

  @Override
  public void answered(long tookNanos) {
    latency.record(Math.min(tookNanos, call.maxDelay().toNanos()));
  }

  /// An overloaded node is not sent the same request again.
  @Override
  public boolean refused(Peer peer, Refusal refusal) {
    peer.penalise();
    peer.liveness.pingRarely();
    return refusal.reason() == Reason.UNAVAILABLE;
  }
}
