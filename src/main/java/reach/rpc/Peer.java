package reach.rpc;

import java.time.Duration;
import reach.base.Deadline;
import reach.cluster.Address;

/// What a [Hedger] has learned of one replica: its load, and whether to avoid it.
final class Peer {
  private static final long PING_GAP_NANOS = Duration.ofMillis(50).toNanos();
  private static final long FIRST_PENALTY_NANOS = Duration.ofMillis(250).toNanos();
  private static final long LAST_PENALTY_NANOS = Duration.ofSeconds(8).toNanos();
  private static final long NEW_CALL_NANOS = Duration.ofMillis(50).toNanos();
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);
  private static final long UNANSWERED = Long.MAX_VALUE / 2;

  /// From best to worst.
  enum Health {
    GOOD,
    /// It lately refused a call, or lost a race that it started well ahead in.
    PENALISED,
    /// It has not answered a ping in good time.
    SILENT
  }

  final Address address;
  private final Transport transport;
  private final Delays delays;
  private int outstanding;
  private long sumOfStarts; // It may overflow, which cancels out in load().
  private boolean pinging;
  private long pingedAt = System.nanoTime() - PING_TIMEOUT.toNanos();
  private long heardAt = pingedAt;
  private long lastPingNanos;
  private long penaltyNanos;
  private long penalisedUntil = System.nanoTime();

  Peer(Address address, Transport transport, Delays delays) {
    this.address = address;
    this.transport = transport;
    this.delays = delays;
  }

  synchronized Health health() {
    if (lastPingNanos > delays.silenceNanos() || quietNanos() > delays.silenceNanos()) {
      return Health.SILENT;
    }
    return penalisedUntil - System.nanoTime() > 0 ? Health.PENALISED : Health.GOOD;
  }

  /// Whether to give up hope of a call that is under way. One that answered its last ping late is
  /// overloaded rather than gone, and a hedge would overload its peers too, so it gets longer.
  synchronized boolean seemsGone(int weight) {
    long patience = Math.max(Math.min(weight, 2) * delays.silenceNanos(), 2 * lastPingNanos);
    return lastPingNanos == UNANSWERED || quietNanos() > patience;
  }

  private long quietNanos() {
    long now = System.nanoTime();
    return pinging ? Math.min(now - pingedAt, now - heardAt) : 0;
  }

  /// The calls outstanding, each weighted by its age: an old call means a heavy request or a slow
  /// peer, and either is a reason to ask elsewhere. An idle peer has 0.
  synchronized long load() {
    return outstanding * (System.nanoTime() + NEW_CALL_NANOS) - sumOfStarts;
  }

  synchronized long nanosSinceAnswer() {
    return System.nanoTime() - heardAt;
  }

  synchronized void callStarted(long startedAt) {
    outstanding++;
    sumOfStarts += startedAt;
  }

  synchronized void callEnded(long startedAt) {
    outstanding--;
    sumOfStarts -= startedAt;
  }

  /// Each good answer takes a little off the next penalty, so a peer that is slow now and then is
  /// not forgiven at once.
  synchronized void answered() {
    heardAt = System.nanoTime();
    penaltyNanos -= penaltyNanos / 8;
  }

  /// Avoids the peer for a while, twice as long as the last time.
  synchronized void penalise() {
    long now = System.nanoTime();
    if (penalisedUntil - now <= 0) {
      penaltyNanos = Math.clamp(2 * penaltyNanos, FIRST_PENALTY_NANOS, LAST_PENALTY_NANOS);
      penalisedUntil = now + penaltyNanos;
    }
  }

  /// Asks for a sign of life, unless one was asked for just now. All calls share the answer.
  void ping() {
    long gap = Math.max(PING_GAP_NANOS, delays.pingAfterNanos(1));
    synchronized (this) {
      long now = System.nanoTime();
      if (pinging || now - pingedAt < gap) {
        return;
      }
      pinging = true;
      pingedAt = now;
    }
    Timers.whenDone(
        transport.call(address, Transport.PING, new byte[0], Deadline.after(PING_TIMEOUT)),
        (_, failure) -> pingEnded(failure == null));
  }

  private synchronized void pingEnded(boolean answered) {
    long roundTrip = System.nanoTime() - pingedAt;
    pinging = false;
    lastPingNanos = answered ? roundTrip : UNANSWERED;
    if (answered) {
      delays.recordPing(roundTrip);
    }
  }
}
