package reach.runtime;

import java.time.Duration;
import reach.cluster.Address;
import reach.rpc.Transport;

/// Whether one node answers pings. Its I/O thread answers them however busy its workers are, which
/// tells a paused or cut-off node from one that is working on a heavy request.
final class Liveness {
  private static final long UNANSWERED = Long.MAX_VALUE / 2;

  private static final long SLOW_LINK_MEMORY_NANOS = Duration.ofSeconds(30).toNanos();

  /// The usual round trip of a ping, over all nodes.
  static final class RoundTrips {
    private static final long MIN_SILENCE_NANOS = Duration.ofMillis(80).toNanos();
    private static final long MAX_SILENCE_NANOS = Duration.ofMillis(400).toNanos();

    private double meanNanos;

    /// How long a ping may go unanswered. It grows on a busy or distant cluster.
    synchronized long silenceNanos() {
      return Math.clamp((long) (6 * meanNanos), MIN_SILENCE_NANOS, MAX_SILENCE_NANOS);
    }

    synchronized void record(long nanos) {
      meanNanos += (Math.min(nanos, MAX_SILENCE_NANOS) - meanNanos) / 16;
    }
  }

  private final Address address;
  private final Transport transport;
  private final Scheduler scheduler;
  private final RoundTrips usual;
  private boolean pinging;
  private long pingedAt;
  private long heardAt;
  private long lastPingNanos;
  private long slowLinkUntil;

  Liveness(Address address, Transport transport, Scheduler scheduler, RoundTrips usual) {
    this.address = address;
    this.transport = transport;
    this.scheduler = scheduler;
    this.usual = usual;
    pingedAt = now() - Timing.BRIEF_TIMEOUT.toNanos();
    heardAt = pingedAt;
    slowLinkUntil = pingedAt;
  }

  /// Whether the latest ping failed.
  synchronized boolean isUnreachable() {
    return lastPingNanos == UNANSWERED;
  }

  /// Whether the latest ping failed or was late, or the present one is late.
  synchronized boolean isSilent() {
    return Math.max(lastPingNanos, quietNanos()) > usual.silenceNanos();
  }

  /// Whether to give up on a call that is under way. A node that answered its last ping late is
  /// overloaded rather than gone, and a hedge would overload its peers too, so it gets longer.
  synchronized boolean seemsGone(int weight) {
    long limit = Math.max(Math.min(weight, 2) * usual.silenceNanos(), 2 * lastPingNanos);
    return isUnreachable() || quietNanos() > limit;
  }

  /// Notes a reply to any call.
  synchronized void heard() {
    heardAt = now();
  }

  /// Notes that a message was long in crossing to or from the node.
  synchronized void linkWasSlow() {
    slowLinkUntil = now() + SLOW_LINK_MEMORY_NANOS;
  }

  synchronized boolean hasSlowLink() {
    return slowLinkUntil - now() > 0;
  }

  /// For pings that decide nothing in the present call, and only spare later ones a wait.
  void pingRarely() {
    ping(Timing.CHECK_PERIOD.toNanos());
  }

  /// Sends a ping, unless one is open or was sent within `gapNanos`. All calls share the answer.
  void ping(long gapNanos) {
    synchronized (this) {
      if (pinging || now() - pingedAt < gapNanos) {
        return;
      }
      pinging = true;
      pingedAt = now();
    }
    var _ =
        transport
            .ping(address, scheduler.after(Timing.BRIEF_TIMEOUT))
            .whenComplete((_, failure) -> pingEnded(failure == null));
  }

  private synchronized void pingEnded(boolean answered) {
    pinging = false;
    lastPingNanos = answered ? now() - pingedAt : UNANSWERED;
    if (answered) {
      usual.record(lastPingNanos);
    }
  }

  private long quietNanos() {
    return pinging ? Math.min(now() - pingedAt, now() - heardAt) : 0;
  }

  private long now() {
    return scheduler.clock().nanos();
  }
}
