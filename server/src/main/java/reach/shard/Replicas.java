package reach.shard;

import static reach.base.Checks.invariant;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.runtime.Host;
import reach.shard.legacy.Conversions;

/// A node's replicas by group. Only the [ReplicaManager] adds and removes them.
final class Replicas {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

  private final Host host;
  private final IntFunction<String> shards;
  private final ConcurrentNavigableMap<Integer, Replica> byGroup = new ConcurrentSkipListMap<>();
  private final Map<Integer, Long> tooLarge = new ConcurrentSkipListMap<>();
  private final Map<Integer, Member> sounderPeers = new ConcurrentSkipListMap<>();
  private final Conversions conversions;
  private final long householdLimit;
  private final AtomicBoolean outOfHeap = new AtomicBoolean();
  private boolean closed;

  /// @param shards names a group's shards
  Replicas(Host host, IntFunction<String> shards) {
    this.shards = shards;
    this.host = host;
    conversions = new Conversions(host);
    householdLimit = HeldHouseholds.limitOf(host);
  }

  /// The replicas that cannot be opened until they are converted.
  Conversions conversions() {
    return conversions;
  }

  /// By group, the households of each replica that stays closed because the heap cannot hold it.
  Map<Integer, Long> tooLarge() {
    return tooLarge;
  }

  /// By group, the peer that a replica [gave way to][CopyChecker], until it has been rebuilt.
  Map<Integer, Member> sounderPeers() {
    return sounderPeers;
  }

  /// How many households a further replica may have.
  long roomToOpen() {
    long held =
        byGroup.values().stream()
            .mapToLong(each -> each.store().householdNumbers() + each.store().others())
            .sum();
    return Math.max(0, HeldHouseholds.mostToOpen() - held);
  }

  /// The group's replica, if it has one that is not retired.
  Optional<Replica> find(int group) {
    return findEvenRetired(group).filter(replica -> !replica.store().isRetired());
  }

  Optional<Replica> findEvenRetired(int group) {
    return Optional.ofNullable(byGroup.get(group));
  }

  Replica require(int group) {
    return find(group).orElseThrow(() -> absent(group));
  }

  /// The same, for a caller that uses what it holds.
  Replica requireSound(int group) {
    Replica replica = require(group);
    if (!replica.mayAnswer()) {
      throw new Refusal(
          Reason.UNAVAILABLE,
          "%s is comparing its replica of %s with the other copies, all of which must be up"
              .formatted(host.name(), shards.apply(group)));
    }
    return replica;
  }

  private Refusal absent(int group) {
    String cause = conversions.state().description().map(what -> ", as it is " + what).orElse("");
    return new Refusal(
        Reason.UNAVAILABLE,
        "%s has no whole replica of %s%s".formatted(host.name(), shards.apply(group), cause));
  }

  List<Replica> working() {
    return byGroup.values().stream().filter(replica -> !replica.store().isRetired()).toList();
  }

  /// Whether they hold so many households together that none may apply more.
  boolean exhaustHeap() {
    long households = 0;
    long others = 0;
    for (Replica replica : byGroup.values()) {
      if (!replica.store().isRetired()) {
        households += replica.store().households();
        others += replica.store().others();
      }
    }
    households += HeldHouseholds.displacedBy(others, householdLimit);
    boolean exhausted = HeldHouseholds.exhaustHeap(households, householdLimit);
    if (!outOfHeap.getAndSet(exhausted) && exhausted) {
      LOG.error(
          "Stopped applying batches: this node's replicas take the room of {} households, and its heap has room for {}",
          households,
          householdLimit);
    }
    return exhausted;
  }

  /// The groups with a replica, retired or not.
  List<Integer> groups() {
    return List.copyOf(byGroup.keySet());
  }

  synchronized void add(int group, Replica replica) {
    invariant(byGroup.put(group, replica) == null, "a group has two replicas open on one node");
    if (closed) {
      replica.store().retire();
    }
  }

  void remove(int group) {
    byGroup.remove(group);
  }

  /// Retires every replica, and any added later.
  synchronized List<Replica> close() {
    closed = true;
    byGroup.values().forEach(replica -> replica.store().retire());
    return List.copyOf(byGroup.values());
  }
}
