package reach.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Quorum;
import reach.runtime.HedgedCall.Attempt;

/// For calls whose cost the caller knows. It asks nodes in the order given, and one more for each
/// that refuses or takes longer than the call's delay. It gives up when too few are left. A node is
/// passed over if its failure domain brings the [Quorum] no nearer.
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
  private final SequencedMap<Peer, Member> members;
  private final Quorum quorum;
  private final Hedger.Call call;
  private final LatencyEstimate latency;

  /// How long the quickest answer took, or -1 before the first.
  private long quickestNanos = -1;

  /// @param members in order of preference
  QuorumPolicy(
      SequencedMap<Peer, Member> members,
      Quorum quorum,
      Hedger.Call call,
      LatencyEstimate latency) {
    candidates = List.copyOf(members.keySet());
    this.members = members;
    this.quorum = quorum;
    this.call = call;
    this.latency = latency;
  }

  @Override
  public List<Peer> candidates() {
    return candidates;
  }

  @Override
  public boolean suffice(List<Peer> peers) {
    return quorum.isMetBy(membersOf(peers));
  }

  @Override
  public boolean helps(Peer peer, Progress progress) {
    List<Peer> counted = countedOn(progress);
    List<Peer> more = Stream.concat(counted.stream(), Stream.of(peer)).toList();
    return quorum.missing(membersOf(more)) < quorum.missing(membersOf(counted));
  }

  /// An overdue attempt may show a slow link to its whole domain, which further copies would jam.
  /// So other domains come first. If only such a domain will do, the quick answers from near by say
  /// nothing of that link, and each copy that may be on it gets the longest delay.
  @Override
  public @Nullable Peer choose(List<Peer> free, Progress progress) {
    if (quorum.domains() <= 1) {
      return free.getFirst();
    }
    long now = progress.now();
    if (quorum.isSpannedBy(membersOf(countedOn(progress)))) {
      return firstApart(free, progress, attempt -> now - attempt.startedAt() >= delayNanos())
          .orElse(free.getFirst());
    }
    long underWay =
        progress.open().stream().filter(a -> !a.peer().liveness.isUnreachable()).count();
    long wait = Math.max(1, underWay) * call.maxDelay().toNanos();
    return firstApart(free, progress, attempt -> now - attempt.startedAt() < wait).orElse(null);
  }

  /// The first node whose domain has no such attempt open.
  private Optional<Peer> firstApart(List<Peer> free, Progress progress, Predicate<Attempt> such) {
    List<String> busy =
        progress.open().stream().filter(such).map(each -> memberOf(each.peer()).domain()).toList();
    return free.stream().filter(peer -> !busy.contains(memberOf(peer).domain())).findFirst();
  }

  /// The nodes that have answered, and as many of the newest attempts as leave room for one more.
  /// The attempt before those, if there is one, is the one that a further node would replace.
  private List<Peer> countedOn(Progress progress) {
    var peers = new ArrayList<>(progress.answered());
    for (Attempt attempt : progress.open().reversed()) {
      peers.add(attempt.peer());
      if (suffice(peers)) {
        peers.removeLast();
        break;
      }
    }
    return peers;
  }

  private List<Member> membersOf(List<Peer> peers) {
    return peers.stream().map(this::memberOf).toList();
  }

  private Member memberOf(Peer peer) {
    return Objects.requireNonNull(members.get(peer));
  }

  /// The newest attempts are the ones counted on, so the oldest of those decides.
  @Override
  public long nanosUntilOverdue(Progress progress) {
    int newer = countedOn(progress).size() - progress.answered().size();
    Attempt oldest = progress.open().reversed().get(newer);
    long waited = progress.now() - oldest.startedAt();
    long wait = delayNanos() - waited;
    if (wait <= 0) {
      oldest.peer().liveness.pingRarely();
      return wait;
    }
    long most = Timing.MAX_HEDGE_DELAY.toNanos();
    if (quorum.nodes() > 1 || waited + wait <= most) {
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
    if (quorum.nodes() == 1) {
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
