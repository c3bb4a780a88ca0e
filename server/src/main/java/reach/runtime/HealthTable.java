package reach.runtime;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import reach.cluster.Address;
import reach.rpc.Transport;

/// All that one node has learned about the others from calling them.
///
/// Whether a node answers pings holds for every kind of call. Load, refusals and latency are kept
/// for each kind, since a voter that refuses to act as leader may still be a good shard replica.
final class HealthTable {
  private final Transport transport;
  final Scheduler scheduler;
  final DeputyTrust deputies;
  final AtomicReference<@Nullable KnownDeputies> knownDeputies = new AtomicReference<>();
  private final Map<Address, Liveness> nodes = new ConcurrentHashMap<>();
  private final Map<String, Map<Address, Peer>> peers = new ConcurrentHashMap<>();
  private final Map<String, LatencyEstimate> latencies = new ConcurrentHashMap<>();
  private final Liveness.RoundTrips roundTrips = new Liveness.RoundTrips();

  HealthTable(Transport transport, Scheduler scheduler) {
    this.transport = transport;
    this.scheduler = scheduler;
    deputies = new DeputyTrust(scheduler.clock());
  }

  Liveness liveness(Address node) {
    return nodes.computeIfAbsent(node, _ -> new Liveness(node, transport, scheduler, roundTrips));
  }

  Peer peer(String kind, Address node) {
    return peersOf(kind)
        .computeIfAbsent(node, _ -> new Peer(node, liveness(node), scheduler.clock()));
  }

  Collection<Peer> peers(String kind) {
    return peersOf(kind).values();
  }

  LatencyEstimate latency(String kind) {
    return latencies.computeIfAbsent(kind, _ -> new LatencyEstimate(scheduler));
  }

  private Map<Address, Peer> peersOf(String kind) {
    return peers.computeIfAbsent(kind, _ -> new ConcurrentHashMap<>());
  }
}
