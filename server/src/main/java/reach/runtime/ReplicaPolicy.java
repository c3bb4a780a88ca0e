package reach.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.runtime.HedgedCall.Attempt;

/// For queries, which cost from microseconds to seconds, so that no fixed delay suits them. It asks
/// the healthiest replica with the least [Peer#cost], but not a far one while a near one is quick.
/// It asks another for one of five causes:
///
/// - **refused:** no attempt is left open.
/// - **silent:** no replica asked so far answers pings.
/// - **straggler:** the call is far behind its [Cohort], and a healthy replica has under half the
///   load and [room for a hedge][Peer#takeHedge].
/// - **slow:** the wait is over twice the 95th percentile, a healthy replica has under half the
///   load, and the budget of hedges allows it. A heavy request looks the same, hence the budget.
/// - **stuck:** the replica has answered no call for a second, and another has under an eighth of
///   its load.
final class ReplicaPolicy implements HedgePolicy {
  private static final long MIN_PING_AFTER_NANOS = Duration.ofMillis(25).toNanos();
  private static final long MAX_PING_AFTER_NANOS = Duration.ofMillis(200).toNanos();
  private static final long FIRST_P95_NANOS = Duration.ofMillis(50).toNanos();
  private static final long BRIEF_PAUSE_NANOS = Duration.ofMillis(50).toNanos();
  private static final long STUCK_NANOS = Duration.ofSeconds(1).toNanos();

  /// A preferred replica may have this much load, which is two new calls, beyond twice another's.
  private static final long PREFERRED_LOAD_NANOS = Duration.ofMillis(125).toNanos();

  private static final List<String> CAUSES =
      List.of("refused", "silent", "straggler", "slow", "stuck");

  /// From best to worst.
  enum Health {
    GOOD,
    PENALISED,
    SILENT
  }

  /// What all of a node's calls to replicas share: their usual time, and the budget of hedges.
  static final class Shared {
    private static final String KIND = "replica";
    private static final long MAX_BUDGET_NANOS = Duration.ofSeconds(2).toNanos();

    private final HealthTable table;
    private final MeterRegistry meters;
    private volatile double p95Nanos = (double) FIRST_P95_NANOS;
    private long budgetNanos = MAX_BUDGET_NANOS;

    Shared(HealthTable table, MeterRegistry meters) {
      this.table = table;
      this.meters = meters;
      CAUSES.forEach(cause -> meters.counter("reach.hedges", "cause", cause));
    }

    Peer peer(Address replica) {
      return table.peer(KIND, replica);
    }

    Health health(Peer peer) {
      if (peer.liveness.isSilent()) {
        return Health.SILENT;
      }
      return peer.isPenalised() ? Health.PENALISED : Health.GOOD;
    }

    double countAvoided() {
      return (double) table.peers(KIND).stream().filter(p -> health(p) != Health.GOOD).count();
    }

    /// The estimate steps up 19 times as far as down, and so settles where one call in 20 is
    /// slower. Hedges of slow calls may add a twentieth to the time that all calls take.
    private synchronized void record(long nanos) {
      p95Nanos = Math.max(1e6, p95Nanos * (nanos > p95Nanos ? 1.095 : 0.995));
      budgetNanos = Math.min(MAX_BUDGET_NANOS, budgetNanos + nanos / 20);
    }

    /// Pays for a hedge as if the request were heavy, and only half done after `waitedNanos`.
    private synchronized boolean spend(long waitedNanos) {
      if (budgetNanos <= 0) {
        return false;
      }
      budgetNanos -= 2 * waitedNanos;
      return true;
    }
  }

  private final Shared shared;
  private final Supplier<List<Address>> replicas;
  private final Cohort cohort;
  private final int weight;
  private final long affinity;
  private boolean begun;

  ReplicaPolicy(Shared shared, Supplier<List<Address>> replicas, Cohort cohort, long affinity) {
    this.affinity = affinity;
    this.shared = shared;
    this.replicas = replicas;
    this.cohort = cohort;
    weight = cohort.weight;
  }

  @Override
  public List<Peer> candidates() {
    return replicas.get().stream().map(shared::peer).toList();
  }

  /// A ping costs as much as a call, so the usual call to a healthy replica ends before its first.
  @Override
  public long nanosUntilOverdue(Progress progress) {
    List<Attempt> open = progress.open();
    boolean usual = open.size() == 1 && shared.health(open.getFirst().peer()) == Health.GOOD;
    long wait = (usual ? pingAfterNanos(weight) : MIN_PING_AFTER_NANOS) - progress.idleNanos();
    if (wait <= 0) {
      open.forEach(attempt -> ping(attempt.peer()));
    }
    return Math.min(wait, cohort.limitNanos() - progress.idleNanos());
  }

  @Override
  public @Nullable Peer choose(List<Peer> free, Progress progress) {
    Peer best = best(free);
    String cause = progress.open().isEmpty() ? "refused" : causeToHedge(best, progress);
    if (cause == null) {
      return null;
    }
    if (begun) {
      shared.meters.counter("reach.hedges", "cause", cause).increment();
    }
    begun = true;
    return best;
  }

  @Override
  public long pauseNanos(int rounds, long ageNanos) {
    return Retry.pause(Retry.SOON, rounds).toNanos();
  }

  @Override
  public void answered(long tookNanos) {
    shared.record(tookNanos / weight);
    cohort.answered();
  }

  /// A straggler that had not waited long most likely met a pause of the collector, which is over
  /// by the next call. If the pause goes on, a ping shows it.
  @Override
  public void outrun(Peer peer, long waitedNanos) {
    if (waitedNanos < BRIEF_PAUSE_NANOS) {
      ping(peer);
    } else {
      peer.penalise();
    }
  }

  @Override
  public boolean refused(Peer peer, Refusal refusal) {
    peer.penalise();
    ping(peer);
    return true;
  }

  /// The healthiest replica with the least cost. Equals draw lots.
  private Peer best(List<Peer> free) {
    record Candidate(Peer peer, Health health, boolean detour, long cost, long lot) {}
    free.stream().filter(peer -> peer.liveness.isSilent()).forEach(this::ping);
    Scheduler scheduler = shared.table.scheduler;
    Peer preferred = Collections.max(free, Comparator.comparingLong(this::rank));
    return free.stream()
        .map(
            peer ->
                new Candidate(
                    peer,
                    shared.health(peer),
                    isDetour(peer, free),
                    costOf(peer, preferred),
                    scheduler.drawLot()))
        .min(
            Comparator.comparing(Candidate::health)
                .thenComparing(Candidate::detour)
                .thenComparingLong(Candidate::cost)
                .thenComparingLong(Candidate::lot))
        .orElseThrow()
        .peer();
  }

  /// Whether a nearer replica has lately answered within twice the round trip that it saves. Once
  /// the near ones are busier than that, all share the calls.
  private boolean isDetour(Peer peer, List<Peer> free) {
    long distance = peer.liveness.distanceNanos();
    return distance > 0
        && free.stream()
            .filter(near -> 2 * near.liveness.distanceNanos() < distance)
            .filter(near -> shared.health(near) == Health.GOOD)
            .anyMatch(near -> near.latencyNanos() < 2 * (distance - near.liveness.distanceNanos()));
  }

  /// Rendezvous hashing: every node ranks the replicas alike for one affinity.
  private long rank(Peer peer) {
    return HashCommon.murmurHash3(affinity + peer.address.hashCode());
  }

  private long costOf(Peer peer, Peer preferred) {
    boolean favoured = affinity != 0 && peer.equals(preferred);
    return favoured ? (peer.cost() - PREFERRED_LOAD_NANOS * Math.max(1, Flags.get("one", 0))) / 2 : peer.cost();
  }

  private @Nullable String causeToHedge(Peer next, Progress progress) {
    List<Attempt> open = progress.open();
    Peer latest = open.getLast().peer();
    Health health = shared.health(next);
    long waited = progress.now() - open.getLast().startedAt();
    if (open.stream().allMatch(attempt -> attempt.peer().liveness.seemsGone(weight))) {
      // If the next is silent too, all may be overloaded, and asking it would make that worse.
      return health != Health.SILENT || waited > STUCK_NANOS * open.size() ? "silent" : null;
    }
    // A heavy request is slow everywhere, so each further replica waits four times as long.
    waited >>= 2 * (open.size() - 1);
    if (waited > STUCK_NANOS * weight
        && health != Health.SILENT
        && latest.nanosSinceAnswer() > STUCK_NANOS
        && 8 * next.load() < latest.load()) {
      return "stuck";
    }
    if (health != Health.GOOD || 2 * next.load() >= latest.load()) {
      return null;
    }
    if (waited >= cohort.limitNanos() && next.takeHedge()) {
      return "straggler";
    }
    return waited > 2 * shared.p95Nanos * weight && shared.spend(waited) ? "slow" : null;
  }

  private long pingAfterNanos(int times) {
    return Math.clamp((long) (times * shared.p95Nanos), MIN_PING_AFTER_NANOS, MAX_PING_AFTER_NANOS);
  }

  private void ping(Peer peer) {
    peer.liveness.ping(Math.max(2 * MIN_PING_AFTER_NANOS, pingAfterNanos(1)));
  }
}
