package reach.runtime;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import reach.base.Clock;
import reach.cluster.Address;

/// How one node has handled one kind of call: its load, and whether to avoid it for a while.
final class Peer {
  private static final long FIRST_PENALTY_NANOS = Duration.ofMillis(250).toNanos();
  private static final long LAST_PENALTY_NANOS = Duration.ofSeconds(8).toNanos();
  private static final long NEW_CALL_NANOS = Duration.ofMillis(50).toNanos();

  /// A recent latency fades with this time constant, so a peer that was slow is tried again.
  private static final double FADING_NANOS = 4e9;

  private static final int ANSWERS_PER_HEDGE = 10;
  private static final int MOST_CREDIT = 3 * ANSWERS_PER_HEDGE;

  final Address address;
  final Liveness liveness;
  private final Clock clock;
  private int outstanding;
  private int credit = MOST_CREDIT;
  private long sumOfStarts; // It may overflow, which cancels out in load().
  private long answeredAt;
  private double latencyNanos;
  private long latencyAt;
  private long penaltyNanos;
  private long penalisedUntil;

  Peer(Address address, Liveness liveness, Clock clock) {
    this.address = address;
    this.liveness = liveness;
    this.clock = clock;
    penalisedUntil = clock.nanos();
    latencyAt = penalisedUntil;
    answeredAt = penalisedUntil - LAST_PENALTY_NANOS;
  }

  /// The nodes in their order, but with the penalised later, and those that seem gone last. Those
  /// are pinged, so that their return is noticed.
  static <T> List<T> healthyFirst(
      List<T> nodes, Function<T, Peer> peerOf, Predicate<Liveness> gone) {
    // Ranks are read once, since they can change during a sort.
    Map<T, Integer> ranks = new HashMap<>();
    for (T node : nodes) {
      Peer peer = peerOf.apply(node);
      if (gone.test(peer.liveness)) {
        peer.liveness.pingRarely();
        ranks.put(node, 2);
      } else if (peer.isPenalised()) {
        ranks.put(node, 1);
      }
    }
    return nodes.stream().sorted(Comparator.comparing(n -> ranks.getOrDefault(n, 0))).toList();
  }

  /// The calls outstanding, each weighted by its age: an old call means a heavy request or a slow
  /// peer, and either is a reason to ask elsewhere. An idle peer has 0.
  synchronized long load() {
    return outstanding * (clock.nanos() + NEW_CALL_NANOS) - sumOfStarts;
  }

  /// What a further call is likely to wait: the load, and how long calls have lately taken. Among
  /// many callers, each has too few calls outstanding for the load alone to show a slow peer.
  synchronized long cost() {
    // Rounded down, so that quick peers are equals and share the calls.
    return load() + (long) fadedLatency() / NEW_CALL_NANOS * NEW_CALL_NANOS;
  }

  /// How long its calls have lately taken.
  synchronized long latencyNanos() {
    return (long) fadedLatency();
  }

  private double fadedLatency() {
    return latencyNanos * StrictMath.exp((latencyAt - clock.nanos()) / FADING_NANOS);
  }

  synchronized long nanosSinceAnswer() {
    return clock.nanos() - answeredAt;
  }

  synchronized void callStarted(long startedAt) {
    outstanding++;
    sumOfStarts += startedAt;
  }

  synchronized void callEnded(long startedAt) {
    outstanding--;
    sumOfStarts -= startedAt;
    double before = fadedLatency();
    latencyAt = clock.nanos();
    latencyNanos = before + (latencyAt - startedAt - before) / 4;
  }

  /// Each answer takes only a little off the next penalty, so a peer that is slow now and then is
  /// not forgiven at once.
  synchronized void answered() {
    liveness.heard();
    answeredAt = clock.nanos();
    penaltyNanos -= penaltyNanos / 8;
    credit = Math.min(MOST_CREDIT, credit + 1);
  }

  /// Counts a straggler's hedge against this peer, unless it has had its share. The limit is each
  /// peer's own, or the slowest group would get the hedges of all, and become slower still.
  synchronized boolean takeHedge() {
    boolean room = credit >= ANSWERS_PER_HEDGE;
    credit -= room ? ANSWERS_PER_HEDGE : 0;
    return room;
  }

  /// Avoids the peer for a while, twice as long as the last time.
  synchronized void penalise() {
    if (!isPenalised()) {
      penaltyNanos = Math.clamp(2 * penaltyNanos, FIRST_PENALTY_NANOS, LAST_PENALTY_NANOS);
      penalisedUntil = clock.nanos() + penaltyNanos;
    }
  }

  /// Whether it lately refused a call, or lost a race in which it started well ahead.
  synchronized boolean isPenalised() {
    return penalisedUntil - clock.nanos() > 0;
  }
}
