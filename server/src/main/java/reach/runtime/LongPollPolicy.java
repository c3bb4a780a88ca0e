package reach.runtime;

import java.util.List;
import java.util.function.Supplier;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.runtime.HedgedCall.Attempt;

/// For a [LongPoll]. It keeps to the first healthy server, which has the reply cached for all who
/// prefer it, and asks one more for each delay that a reply is overdue.
final class LongPollPolicy implements HedgePolicy {

  private final HealthTable health;
  private final Supplier<List<Address>> servers;
  private final LongPoll poll;
  private final LatencyEstimate latency;
  private boolean due;
  private long dueAt;

  LongPollPolicy(HealthTable health, Supplier<List<Address>> servers, LongPoll poll) {
    this.health = health;
    this.servers = servers;
    this.poll = poll;
    latency = health.latency(poll.method());
  }

  @Override
  public List<Peer> candidates() {
    return servers.get().stream().map(server -> health.peer(poll.method(), server)).toList();
  }

  @Override
  public byte[] request(byte[] ofCall) {
    return poll.request().apply(poll.newest().get());
  }

  @Override
  public long nanosUntilOverdue(Progress progress) {
    if (!due && poll.newest().get() > poll.after()) {
      due = true;
      dueAt = progress.now();
    }
    Attempt latest = progress.open().getLast();
    long age = progress.now() - latest.startedAt();
    // An idle poll says nothing of how slow the other servers are, and nobody waits for it.
    long wait = LongPoll.HOLD.plus(Timing.MAX_HEDGE_DELAY).toNanos() - age;
    if (due) {
      long delay = latency.stretch(poll.delay(), Timing.MAX_HEDGE_DELAY).toNanos();
      wait = Math.min(wait, delay - Math.min(age, progress.now() - dueAt));
    }
    if (wait <= 0) {
      latest.peer().liveness.pingRarely();
    }
    return wait;
  }

  @Override
  public Peer choose(List<Peer> free, Progress progress) {
    return Peer.healthyFirst(free, peer -> peer, Liveness::isSilent).getFirst();
  }

  @Override
  public void answered(long tookNanos) {
    if (due) {
      long late = Math.min(tookNanos, health.scheduler.clock().nanos() - dueAt);
      latency.record(Math.min(late, Timing.MAX_HEDGE_DELAY.toNanos()));
    }
  }

  /// The next poll then begins with the servers that this one had no time for.
  @Override
  public void timedOut(Peer peer) {
    peer.penalise();
  }

  @Override
  public boolean refused(Peer peer, Refusal refusal) {
    peer.penalise();
    return true;
  }
}
