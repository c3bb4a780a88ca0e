package reach.rpc;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.cluster.Address;
import reach.rpc.HedgedCall.Cause;

/// Gets an answer from any one of several replicas, so that a slow, paused or dead one costs a
/// short wait and is then avoided. Requests must be safe to run twice. [HedgedCall] has the rules.
public final class Hedger {
  /// @param weight how many times as long as an ordinary call this one is expected to take
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  public record Call(String method, byte[] request, int weight, Deadline deadline) {}

  final Transport transport;
  final Delays delays = new Delays();
  private final Map<Cause, Counter> hedges = new EnumMap<>(Cause.class);
  private final Map<Address, Peer> peers = new ConcurrentHashMap<>();
  private final AtomicInteger turn = new AtomicInteger();

  public Hedger(Transport transport, MeterRegistry metrics) {
    this.transport = transport;
    for (Cause cause : Cause.values()) {
      String tag = cause.name().toLowerCase(Locale.ROOT);
      hedges.put(cause, metrics.counter("reach.hedges", "cause", tag));
    }
    Gauge.builder("reach.replicas.avoided", peers, Hedger::countAvoided)
        .description("Replicas that are passed over because they are slow, silent or refusing")
        .register(metrics);
  }

  /// Calls the least loaded healthy replica, and others as needed. The future fails with a refusal
  /// that no retry can help, or at the deadline with `UNAVAILABLE` and the last cause. Cancelling
  /// it cancels every call made for it. Its callbacks must not block.
  ///
  /// @param replicas read again before each attempt; it must not block
  public CompletableFuture<byte[]> call(Supplier<List<Address>> replicas, Call call) {
    return new HedgedCall(this, replicas, call).start();
  }

  /// The healthiest replica with the least load. Equals take turns.
  @Nullable Peer choose(List<Address> replicas, Collection<Peer> except) {
    Peer best = null;
    Peer.Health bestHealth = Peer.Health.SILENT;
    // Scrambled, or a round of calls to as many groups as replicas would always start alike.
    int first = (turn.incrementAndGet() * 0x9E3779B9) >>> 16;
    for (int i = 0; i < replicas.size(); i++) {
      Peer peer = peer(replicas.get((first + i) % replicas.size()));
      Peer.Health health = peer.health();
      if (health == Peer.Health.SILENT) {
        peer.ping();
      }
      int order = health.compareTo(bestHealth);
      if (!except.contains(peer)
          && (best == null || order < 0 || (order == 0 && peer.load() < best.load()))) {
        best = peer;
        bestHealth = health;
      }
    }
    return best;
  }

  /// Counts an attempt after a call's first.
  void countHedge(Cause cause) {
    requireNonNull(hedges.get(cause)).increment();
  }

  private Peer peer(Address address) {
    return peers.computeIfAbsent(address, _ -> new Peer(address, transport, delays));
  }

  private static double countAvoided(Map<Address, Peer> peers) {
    return (double) peers.values().stream().filter(p -> p.health() != Peer.Health.GOOD).count();
  }
}
