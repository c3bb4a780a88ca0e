package reach.rpc;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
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

  /// Whether a replica has lately been neither slow, silent nor refusing.
  public boolean trusts(Address replica) {
    return peer(replica).health() == Peer.Health.GOOD;
  }

  /// The healthiest replica with the least load. Equals draw lots.
  @Nullable Peer choose(List<Address> replicas, Collection<Peer> except) {
    record Candidate(Peer peer, Peer.Health health, long load, int lot) {}
    List<Candidate> candidates = new ArrayList<>();
    for (Address replica : replicas) {
      Peer peer = peer(replica);
      Peer.Health health = peer.health();
      if (health == Peer.Health.SILENT) {
        peer.ping();
      }
      if (!except.contains(peer)) {
        candidates.add(
            new Candidate(peer, health, peer.load(), ThreadLocalRandom.current().nextInt()));
      }
    }
    return candidates.stream()
        .min(
            Comparator.comparing(Candidate::health)
                .thenComparingLong(Candidate::load)
                .thenComparingInt(Candidate::lot))
        .map(Candidate::peer)
        .orElse(null);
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
