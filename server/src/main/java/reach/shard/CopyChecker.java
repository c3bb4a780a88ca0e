package reach.shard;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.names.NameLookup;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.runtime.Workers;
import reach.store.DayDigest;
import reach.store.Store;

/// Finds the replicas that release 0.7.0 left unlike their peers. Each that has days is compared
/// with the other holders, once after it is opened, and is rebuilt if one of those is sounder.
///
/// A replica that was opened at format level 7 [answers nothing][Replica#awaitsComparison] until
/// all copies agree, and the level rises only after that. So no answer, backup or gateway's sizes
/// come from a copy that loses. Any other replica answers nothing from when it is seen to lose.
///
/// A loser's files stay until the new copy is installed. So if the sounder one is lost meanwhile,
/// this one is [opened again][Salvage]. They stay longer if the winner cannot be [shown
/// sound][Dispute].
final class CopyChecker {
  private static final Logger LOG = LoggerFactory.getLogger(CopyChecker.class);
  private static final String METHOD = "shard.digest";
  private static final long STEP_PAIRS = 4_000_000;
  private static final int REST_TO_WORK = 10;

  /// A step that took longer than a tenth of this was waiting.
  private static final Duration LONGEST_REST = Duration.ofSeconds(3);

  /// A peer that refuses so often is down, and `status` does not wait for it.
  private static final int MOST_REFUSALS = 3;

  /// These come from a peer that can compare, once it is less busy or this replica has caught up.
  private static final Set<Reason> PASSING = Set.of(Reason.OVERLOADED, Reason.SNAPSHOT_EXPIRED);

  private record Pairing(Replica replica, List<Member> peers) {}

  private final ShardContext node;
  private final Host host;
  private final Replicas replicas;
  private final DoubtedSegments doubts;
  private final AbsentPeers absent;
  private final Map<Pairing, Comparison> comparisons = new ConcurrentHashMap<>();

  /// How many steps in a row each has had refused.
  private final Map<Pairing, Integer> refused = new ConcurrentHashMap<>();

  /// The peers that kept a step waiting in vain, each with its latest probe. No step waits for them
  /// again until one is answered.
  private final Map<Member, CompletableFuture<byte[]>> stalled = new ConcurrentHashMap<>();

  private int turns;

  CopyChecker(ShardContext node, Replicas replicas, DoubtedSegments doubts) {
    this.node = node;
    this.doubts = doubts;
    this.replicas = replicas;
    host = node.host();
    absent = new AbsentPeers(host);
  }

  void serve() {
    var worker = new Workers(host.scheduler(), "shard-digest", 1, 16);
    host.transport()
        .serve(
            METHOD,
            (request, deadline) -> {
              var range = Versioned.read(request, Comparison.Range.class);
              Replica replica = replicas.require(range.group());
              replica.noteDaysElsewhere();
              GuardedStore store = replica.at(range.snapshot(), deadline);
              return worker.call(() -> Versioned.write(store.use(range::digestIn)), deadline);
            });
  }

  /// Whether a replica may not answer, or has been seen to differ from a peer that answers.
  boolean isInDoubt() {
    return withAllHolders().anyMatch(each -> !each.replica.mayAnswer())
        || pairings()
            .filter(each -> refused.getOrDefault(each, 0) < MOST_REFUSALS && !isStalled(each))
            .anyMatch(each -> comparisonOf(each).differs());
  }

  /// Takes one comparison a step further, and returns how long to rest.
  Duration step() throws IOException {
    absent.dropReturned();
    List<Pairing> all = pairings().toList();
    comparisons.keySet().retainAll(Stream.concat(all.stream(), withAllHolders()).toList());
    refused.keySet().retainAll(all);
    stalled.keySet().forEach(peer -> probe(peer, all));
    all.stream().filter(this::agrees).forEach(each -> each.replica.noteAgreement());
    all.forEach(each -> each.replica.setGivingWay(mustGiveWay(each)));
    List<Pairing> open =
        all.stream()
            .filter(each -> (!comparisonOf(each).isDone() || mustGiveWay(each)) && !isStalled(each))
            .toList();
    if (open.isEmpty()) {
      return Timing.CHECK_PERIOD;
    }
    Pairing next = open.get(Math.floorMod(turns++, open.size()));
    Comparison comparison = comparisonOf(next);
    long startNanos = host.scheduler().clock().nanos();
    try {
      next.replica.store().run(store -> work(next, store));
      // The other groups of these peers may wait long for their turns.
      refused.keySet().removeIf(each -> next.peers.containsAll(each.peers));
    } catch (Refusal refusal) {
      absent.addSilent(next.peers);
      if (PASSING.contains(refusal.reason())) {
        refused.remove(next);
      } else {
        refused.merge(next, 1, Integer::sum);
      }
      // It may be down or behind.
      LOG.debug("No comparison yet: {}", refusal.detail());
      return Timing.CHECK_PERIOD.dividedBy(open.size());
    }
    if (comparison.isDone() && comparison.differs() && !mustGiveWay(next)) {
      // The peer may not know yet. So it is compared until it has been rebuilt.
      comparisons.put(next, comparison.again());
      return Timing.CHECK_PERIOD.dividedBy(open.size());
    }
    if (!next.replica.mayAnswer() || mustGiveWay(next)) {
      // The group is short of a copy until this ends.
      return Duration.ZERO;
    }
    long tookNanos = host.scheduler().clock().nanos() - startNanos;
    return Duration.ofNanos(Math.min(REST_TO_WORK * tookNanos, LONGEST_REST.toNanos()));
  }

  private void work(Pairing pairing, Store store) throws IOException {
    Comparison comparison = comparisonOf(pairing);
    if (!comparison.isDone()) {
      comparison.step(store);
    } else if (!comparison.dispute().isDone()) {
      comparison.dispute().step(store.applied(), range -> range.digestIn(store));
    } else {
      giveWay(pairing, comparison, store.applied());
    }
  }

  private void giveWay(Pairing pairing, Comparison comparison, long snapshot) throws IOException {
    int group = pairing.replica.claim().group();
    List<Integer> doubted = comparison.dispute().segments();
    if (!doubted.isEmpty()) {
      List<Member> gateways = node.manifest().layout().ring(Role.GATEWAY);
      doubts.add(
          group, new DoubtedSegments.Note(snapshot, NameLookup.ask(host, gateways, doubted)));
    }
    Member peer = pairing.peers.get(comparison.sounder().orElseThrow());
    replicas.sounderPeers().put(group, peer);
    pairing.replica.store().markUnusable("its pairs or days differ from those on " + peer.name());
  }

  private boolean mustGiveWay(Pairing pairing) {
    return comparisonOf(pairing).sounder().isPresent() && decides(pairing);
  }

  private boolean agrees(Pairing pairing) {
    Comparison comparison = comparisonOf(pairing);
    return (pairing.peers.isEmpty() || (comparison.isDone() && !comparison.differs()))
        && decides(pairing);
  }

  /// An absent holder's vote is waited for until it counts as dead. A replica that has not answered
  /// yet waits until that holder is back or drained, since it may have the only sound copy.
  private boolean decides(Pairing pairing) {
    return pairingOf(pairing.replica).peers.stream()
        .filter(not(pairing.peers::contains))
        .allMatch(peer -> absent.isDead(peer) && !pairing.replica.awaitsComparison());
  }

  private boolean isStalled(Pairing pairing) {
    return pairing.peers.stream().anyMatch(stalled::containsKey);
  }

  private void probe(Member peer, List<Pairing> all) {
    List<Pairing> shared = all.stream().filter(each -> each.peers.contains(peer)).toList();
    Future.State last = requireNonNull(stalled.get(peer)).state();
    if (shared.isEmpty() || last == Future.State.SUCCESS) {
      stalled.remove(peer);
    } else if (last != Future.State.RUNNING) {
      // It may refuse one group for good.
      var any =
          shared.get(Math.floorMod(host.scheduler().drawLot(), shared.size())).replica.claim();
      var range = Comparison.Range.empty(any.group(), any.applied());
      stalled.put(peer, call(peer, range, host.scheduler().after(Timing.LONG_TIMEOUT)));
    }
  }

  private Stream<Pairing> pairings() {
    return withAllHolders().map(each -> comparisonOf(each).isDone() ? each : withoutAbsent(each));
  }

  private Pairing withoutAbsent(Pairing all) {
    List<Member> present = all.peers.stream().filter(not(absent::has)).toList();
    return present.isEmpty() ? all : new Pairing(all.replica, present);
  }

  private Stream<Pairing> withAllHolders() {
    return replicas.working().stream()
        .filter(Replica::mayDiffer)
        .filter(this::isHolder)
        .map(this::pairingOf);
  }

  /// A copy that is incoming or spare has no vote.
  private boolean isHolder(Replica replica) {
    return node.manifest()
        .layout()
        .placement(replica.claim().group())
        .holders()
        .contains(host.name());
  }

  private Pairing pairingOf(Replica replica) {
    List<Member> holders = node.manifest().replicas(replica.claim().group());
    return new Pairing(
        replica,
        holders.stream()
            .filter(peer -> !peer.name().equals(host.name()))
            .sorted(Comparator.comparing(Member::name))
            .toList());
  }

  private Comparison comparisonOf(Pairing pairing) {
    Function<Member, Function<Comparison.Range, DayDigest>> asking =
        peer -> range -> ask(peer, range);
    return comparisons.computeIfAbsent(
        pairing,
        _ ->
            new Comparison(
                pairing.replica.claim().group(),
                STEP_PAIRS,
                pairing.peers.stream().map(asking).toList()));
  }

  private DayDigest ask(Member peer, Comparison.Range range) {
    Deadline deadline = host.scheduler().after(Timing.LONG_TIMEOUT);
    Deadline prompt = host.scheduler().after(Timing.BRIEF_TIMEOUT);
    var reply = call(peer, range, deadline);
    try {
      return Versioned.read(host.scheduler().get(reply, deadline, peer.name()), DayDigest.class);
    } catch (Refusal refusal) {
      if (prompt.passed()) {
        stalled.put(peer, reply);
      }
      throw refusal;
    }
  }

  private CompletableFuture<byte[]> call(Member peer, Comparison.Range range, Deadline deadline) {
    return host.transport().call(peer.rpc(), METHOD, Versioned.write(range), deadline);
  }
}
