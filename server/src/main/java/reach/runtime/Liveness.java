package reach.runtime;

import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalDouble;
import reach.cluster.Address;
import reach.rpc.Transport;

/// Whether one node answers pings. Its I/O thread answers them however busy its workers are, which
/// tells a paused or cut-off node from one that is working on a heavy request, and a far node from
/// a busy one.
final class Liveness {
  private static final long UNANSWERED = Long.MAX_VALUE / 2;

  private static final long SLOW_LINK_MEMORY_NANOS = Duration.ofSeconds(30).toNanos();

  /// A node is far once this many pings in a row have each taken this long.
  private static final int PINGS_FOR_DISTANCE = 5;

  private static final long FAR_NANOS = Duration.ofMillis(10).toNanos();

  /// Between the pings that measure a node which seems near, is in doubt, and seems far.
  private static final long NEAR_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long DOUBT_PERIOD_NANOS = Duration.ofMillis(200).toNanos();
  private static final long FAR_PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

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
  private double slowLinkNanosPerByte;
  private final long[] roundTrips = new long[PINGS_FOR_DISTANCE];
  private int oldestRoundTrip;
  private volatile long distanceNanos;
  private volatile boolean lastPingWasFar;
  private volatile long measureAt;

  Liveness(Address address, Transport transport, Scheduler scheduler, RoundTrips usual) {
    this.address = address;
    this.transport = transport;
    this.scheduler = scheduler;
    this.usual = usual;
    pingedAt = now() - Timing.BRIEF_TIMEOUT.toNanos();
    heardAt = pingedAt;
    slowLinkUntil = pingedAt;
    measureAt = pingedAt;
  }

  /// Whether the latest ping failed.
  synchronized boolean isUnreachable() {
    return lastPingNanos == UNANSWERED;
  }

  /// Whether the latest ping failed or was late, or the present one is late.
  synchronized boolean isSilent() {
    return Math.max(lastPingNanos, quietNanos()) > silenceNanos();
  }

  /// Whether to give up on a call that is under way. A node that answered its last ping late is
  /// overloaded rather than gone, and a hedge would overload its peers too, so it gets longer.
  synchronized boolean seemsGone(int weight) {
    long limit = Math.max(Math.min(weight, 2) * silenceNanos(), 2 * lastPingNanos);
    return isUnreachable() || quietNanos() > limit;
  }

  /// Near nodes may be all that the usual round trip knows of.
  private long silenceNanos() {
    return Math.clamp(2 * distanceNanos, usual.silenceNanos(), RoundTrips.MAX_SILENCE_NANOS);
  }

  /// The round trip to a far node, or 0 for one that is near or not yet known. Asking follows up a
  /// slow ping, which a call to a far node soon causes.
  long distanceNanos() {
    if (lastPingWasFar) {
      measure();
    }
    return distanceNanos;
  }

  /// Keeps the distance current for a node whose calls cause no pings.
  void measure() {
    if (now() - measureAt >= 0) {
      ping(0);
    }
  }

  /// Notes a reply to any call.
  synchronized void heard() {
    heardAt = now();
  }

  /// Notes that a message was long in crossing to or from the node.
  synchronized void linkWasSlow(double nanosPerByte) {
    slowLinkNanosPerByte = nanosPerByte;
    slowLinkUntil = now() + SLOW_LINK_MEMORY_NANOS;
  }

  /// The pace of its link, if that was lately slow.
  synchronized OptionalDouble slowLinkNanosPerByte() {
    return slowLinkUntil - now() > 0
        ? OptionalDouble.of(slowLinkNanosPerByte)
        : OptionalDouble.empty();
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
      roundTrips[oldestRoundTrip] = lastPingNanos;
      oldestRoundTrip = (oldestRoundTrip + 1) % roundTrips.length;
      long least = Arrays.stream(roundTrips).min().orElseThrow();
      distanceNanos = least < FAR_NANOS ? 0 : least;
    }
    lastPingWasFar = answered && lastPingNanos >= FAR_NANOS;
    long ifFar = distanceNanos > 0 ? FAR_PERIOD_NANOS : DOUBT_PERIOD_NANOS;
    measureAt = now() + (lastPingWasFar ? ifFar : NEAR_PERIOD_NANOS);
  }

  private long quietNanos() {
    return pinging ? Math.min(now() - pingedAt, now() - heardAt) : 0;
  }

  private long now() {
    return scheduler.clock().nanos();
  }
}
