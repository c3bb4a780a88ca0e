package reach.runtime;

import java.time.Duration;
import java.util.List;
import reach.base.Reason;
import reach.base.Refusal;
import reach.runtime.HedgedCall.Attempt;

/// For calls whose cost the caller knows. It asks nodes in the order given, and one more for each
/// that refuses or takes longer than the call's delay. It gives up when too few are left.
///
/// Nodes that got one request together are each other's yardstick. While none has answered, the
/// cause is more likely to be congestion than a fault of them all, and further copies would add to
/// it.
///
/// A delay may be longer than a paused node may cost, for a node that has a queue. Pings then tell
/// the two apart.
final class QuorumPolicy implements HedgePolicy {
  private static final long PING_PERIOD_NANOS = Duration.ofMillis(250).toNanos();

  private final List<Peer> candidates;
  private final int needed;
  private final Hedger.Call call;
  private final LatencyEstimate latency;

  /// How long the quickest answer took, or -1 before the first.
  private long quickestNanos = -1;

  QuorumPolicy(List<Peer> candidates, int needed, Hedger.Call call, LatencyEstimate latency) {
    this.candidates = candidates;
    this.needed = needed;
    this.call = call;
    this.latency = latency;
  }

  @Override
  public List<Peer> candidates() {
    return candidates;
  }

  @Override
  public int needed() {
    return needed;
  }

  /// The newest attempts are the ones counted on, so the oldest of those decides.
  @Override
  public long nanosUntilOverdue(Progress progress) {
    Attempt oldest = progress.open().get(progress.open().size() - progress.missing());
    long waited = progress.now() - oldest.startedAt();
    long wait = delayNanos() - waited;
    if (wait <= 0) {
      oldest.peer().liveness.pingRarely();
      return wait;
    }
    long most = Timing.MAX_HEDGE_DELAY.toNanos();
    if (needed > 1 || waited + wait <= most) {
      return wait;
    }
    if (waited < most / 2) {
      return most / 2 - waited;
    }
    return hasStopped(oldest.peer()) ? 0 : Math.min(wait, PING_PERIOD_NANOS);
  }

  /// If the others are silent too, the cause is more likely this node's own link.
  private boolean hasStopped(Peer asked) {
    candidates.forEach(peer -> peer.liveness.ping(PING_PERIOD_NANOS));
    return asked.liveness.seemsGone(2)
        && candidates.stream().anyMatch(peer -> !peer.liveness.isSilent());
  }

  private long delayNanos() {
    long usual = latency.stretch(call.delay(), call.maxDelay()).toNanos();
    if (needed == 1) {
      return usual;
    }
    long most = call.maxDelay().toNanos();
    return Math.max(usual, quickestNanos < 0 ? most : Math.min(most, 2 * quickestNanos));
  }

  @Override
  public boolean persists() {
    return false;
  }

  @Override
  public void answered(long tookNanos) {
    quickestNanos = quickestNanos < 0 ? tookNanos : Math.min(quickestNanos, tookNanos);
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
