package reach.expiry;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.roaringbitmap.RoaringBitmap;
import reach.api.ChangeLimits;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Role;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.Expiry;
import reach.manifest.Restore;
import reach.manifest.client.DiskRoom;
import reach.manifest.client.ManifestClient;
import reach.names.Dictionary;
import reach.plan.SizeQuery;
import reach.question.Question;
import reach.question.Tally;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.sketch.Arc;
import reach.solver.Queries;
import reach.wire.FormatLevel;

/// Does the catalog's [sweeps][Expiry.Sweep], a small block at a time and each rule in turn.
///
/// A sweep first passes the segments whose due pairs do not fit the shards' disks, so that they
/// hold up no other. It then goes back, and takes them in parts. When not even a part fits, it
/// passes them again, and waits for room.
///
/// Every gateway has one. The first in the ring works, and each other joins in once nothing has
/// moved for a while. Of two that make the same step the catalog takes one, and the other stands
/// back.
public final class Sweeper implements Loop.Step {
  private static final Duration IDLE_PERIOD = Duration.ofSeconds(1);

  /// How much longer each gateway waits than the one before it.
  private static final Duration STANDBY_STEP = Duration.ofSeconds(2);

  /// Plans wait while a replica reads a block's pairs, so blocks are as small as lets all the
  /// sweeps end in about this many. See journal/expiry.md.
  private static final int BLOCKS = 3_000;

  private static final int FEWEST_PAIRS_A_NODE = 60_000;
  private static final int MOST_PAIRS_A_NODE = 1_000_000;

  /// It rests this many times as long as a block took, so a busy cluster is left more time.
  private static final int REST_TO_WORK = 3;

  private static final Duration LONGEST_REST = Duration.ofMillis(300);

  /// A sweep that only waits for room tries again after so long, or once the room has grown by one
  /// part in [#RETRY_GROWTH].
  private static final Duration RETRY_PERIOD = Duration.ofMinutes(5);

  private static final int RETRY_GROWTH = 8;

  /// A scrape of the metrics waits no longer for the catalog.
  private static final Duration SCRAPE_TIMEOUT = Duration.ofMillis(250);

  /// As [reach.log.BlockWriter#append].
  public interface Log {
    Saved append(BlockParts parts, ChangeRequest request, Deadline deadline);
  }

  /// As [reach.solver.PastReader#due].
  public interface Shards {
    Tally due(Question.Due question, Deadline deadline);
  }

  private final Host host;
  private final ManifestClient manifest;
  private final ExpiryClient expiry;
  private final Dictionary dictionary;
  private final Queries queries;
  private final Shards shards;
  private final Log log;
  private final DiskRoom room;

  /// By prefix, how many segments the next block of a sweep is likely to take.
  private final Map<String, Integer> strides = new HashMap<>();

  private final Map<String, SegmentSplitter> splitters = new HashMap<>();

  /// How many pairs were under rules when this gateway began to sweep, or 0 while it does not.
  private long coveredPairs;

  private Expiry seen = Expiry.NONE;
  private Deadline standbyEnd;
  private boolean madeLastStep;

  /// The disks' room at the last run.
  private long lastRoomPairs;

  /// By prefix, the last step that any gateway made of a sweep.
  private final Map<String, Tried> tried = new HashMap<>();

  /// @param roomPairs the disks' room before it
  private record Tried(Deadline retryTime, long roomPairs) {
    boolean isWorthRepeating(long roomPairsNow) {
      return retryTime.passed() || roomPairsNow - roomPairs > roomPairs / RETRY_GROWTH;
    }
  }

  public Sweeper(
      Host host,
      ManifestClient manifest,
      ExpiryClient expiry,
      Dictionary dictionary,
      Queries queries,
      Shards shards,
      Log log,
      DiskRoom room) {
    this.host = host;
    this.manifest = manifest;
    this.expiry = expiry;
    this.dictionary = dictionary;
    this.queries = queries;
    this.shards = shards;
    this.log = log;
    this.room = room;
    standbyEnd = host.scheduler().after(Duration.ZERO);
    Gauge.builder("reach.expiry.lag.seconds", this::lagSeconds)
        .description("How long pairs that are due to expire have waited")
        .register(host.meters());
    Gauge.builder("reach.expiry.unconfirmed.days", this::unconfirmedDays)
        .description(
            "How far the date has jumped, while expiry waits for an operator to confirm it")
        .register(host.meters());
  }

  private double unconfirmedDays() {
    Deadline deadline = host.scheduler().after(SCRAPE_TIMEOUT);
    return expiry.dateForReport(deadline).map(VotedDate::unconfirmedDays).orElse(0);
  }

  private double lagSeconds() {
    return expiry.lag(host.scheduler().after(SCRAPE_TIMEOUT)).toMillis() / 1e3;
  }

  @Override
  public Duration run() {
    long startNanos = host.scheduler().clock().nanos();
    Deadline deadline = host.scheduler().after(Timing.LONG_TIMEOUT);
    Expiry state = expiry.read(deadline);
    VotedDate date =
        state.rules().isEmpty() ? new VotedDate(state.today(), state) : expiry.date(deadline);
    state = date.state();
    if (!state.equals(seen)) {
      if (!seen.sweeps().isEmpty()) {
        state.sweeps().stream()
            .filter(not(Set.copyOf(seen.sweeps())::contains))
            .forEach(this::putRetryOff);
      }
      tried.keySet().retainAll(state.sweeps().stream().map(Expiry.Sweep::prefix).collect(toSet()));
      seen = state;
      standbyEnd = host.scheduler().after(STANDBY_STEP.multipliedBy(placeInRing()));
    }
    lastRoomPairs = room.mostPairs();
    Optional<Expiry.Sweep> sweep = nextSweep(state);
    if (sweep.isEmpty() || !(madeLastStep || standbyEnd.passed())) {
      strides.clear();
      splitters.clear();
      coveredPairs = 0;
      return IDLE_PERIOD;
    }
    madeLastStep = false;
    SweepBlock block = step(date, sweep.get(), deadline);
    madeLastStep = true;
    putRetryOff(sweep.get());
    Duration pace = room.paceOf(block.changedSegments(), block.pairs());
    return Collections.max(List.of(pace, restAfter(startNanos)));
  }

  /// The catalog puts a sweep last after each of its steps.
  private Optional<Expiry.Sweep> nextSweep(Expiry state) {
    return state.sweeps().stream()
        .filter(sweep -> !state.onlyWaits(sweep) || isWorthRetrying(sweep))
        .findFirst();
  }

  private boolean isWorthRetrying(Expiry.Sweep sweep) {
    Tried last = tried.get(sweep.prefix());
    return last == null || last.isWorthRepeating(lastRoomPairs);
  }

  private void putRetryOff(Expiry.Sweep sweep) {
    tried.put(sweep.prefix(), new Tried(host.scheduler().after(RETRY_PERIOD), lastRoomPairs));
  }

  private Duration restAfter(long startNanos) {
    // A cluster that is being restored has no plans to leave time for.
    Restore restore = manifest.layout().view().restore();
    long tookNanos = host.scheduler().clock().nanos() - startNanos;
    return restore != null && !restore.whole()
        ? Duration.ZERO
        : Duration.ofNanos(Math.min(REST_TO_WORK * tookNanos, LONGEST_REST.toNanos()));
  }

  private long placeInRing() {
    return manifest.gateways().stream().takeWhile(each -> !each.name().equals(host.name())).count();
  }

  private SweepBlock step(VotedDate date, Expiry.Sweep sweep, Deadline deadline) {
    Expiry state = date.state();
    dictionary.sync(deadline);
    var coverage = new Coverage(state.rules(), dictionary.names());
    int days = coverage.daysOf(sweep.prefix());
    SweepBlock block =
        fitting(nextBlock(sweep, coverage, deadline), sweep, state.today() - days, deadline);
    var expire = date.expire(days, block.segments()).within(block.arc());
    boolean splitsNext =
        partPairs() > 0 && (sweep.position() != null || block.next() == Expiry.Sweep.END);
    Long position = splitsNext || block.nextPosition() > 0 ? block.nextPosition() : null;
    var swept = new ChangeRequest.Swept(sweep, block.next(), block.waiting(), position);
    Saved _ =
        room.reserve(
            block.changedSegments(),
            block.pairs(),
            deadline,
            () ->
                log.append(
                    BlockParts.sharing(host.config().sharding().groups(), expire),
                    new ChangeRequest(null, swept).on(state.datedTerms()),
                    deadline));
    return block;
  }

  /// As much of a block as the disks have room for.
  ///
  /// @param lastDay the latest whose pairs are due
  private SweepBlock fitting(SweepBlock whole, Expiry.Sweep sweep, int lastDay, Deadline deadline) {
    if (!room.isKnown()) {
      throw new Refusal(Reason.UNAVAILABLE, "the shard nodes have not told their disks' room yet");
    }
    if (whole.fits(room)) {
      return whole;
    }
    long partPairs = partPairs();
    boolean splits = sweep.position() != null && partPairs > 0;
    int first = whole.segments().first();
    // The segment that it was in may have been emptied, or have passed to another rule.
    long from = splits && first == sweep.next() ? requireNonNull(sweep.position()) : 0;
    if (from == 0) {
      Tally due = shards.due(new Question.Due(whole.segments().toArray(), lastDay), deadline);
      SweepBlock cut = whole.cutTo(room, due, splits);
      if (cut.next() != first) {
        return cut;
      }
    }
    ToLongFunction<Arc> due =
        arc -> shards.due(new Question.Due(new int[] {first}, lastDay, arc), deadline).total();
    return splitters
        .computeIfAbsent(sweep.prefix(), _ -> new SegmentSplitter())
        .partOf(first, from, partPairs, due);
  }

  /// The most pairs that a part of a segment may change, or 0 if none can be split.
  private long partPairs() {
    return manifest.layout().view().level() >= FormatLevel.THIRD ? SweepBlock.smallPairs(room) : 0;
  }

  private SweepBlock nextBlock(Expiry.Sweep sweep, Coverage coverage, Deadline deadline) {
    RoaringBitmap left = coverage.under(sweep.prefix());
    left.remove(0L, sweep.next());
    if (coveredPairs == 0) {
      coveredPairs = queries.total(coverage.all(), deadline).pairs();
    }
    long mostPairs = mostPairs();
    RoaringBitmap taken;
    SizeQuery.Total total;
    do {
      taken = left.limit(strides.getOrDefault(sweep.prefix(), ChangeLimits.SEGMENTS));
      // This also waits until the shards have applied the last block.
      total = queries.total(taken, deadline);
      long fitting = taken.getLongCardinality() * mostPairs * 3 / 4 / Math.max(1, total.pairs());
      strides.put(sweep.prefix(), Math.clamp(fitting, 1, ChangeLimits.SEGMENTS));
    } while (total.pairs() > mostPairs && taken.getCardinality() > 1);
    int next =
        taken.getCardinality() == left.getCardinality() ? Expiry.Sweep.END : taken.last() + 1;
    return new SweepBlock(
        total.present(), Arc.ALL, total.present().getCardinality(), total.pairs(), next, null);
  }

  /// A node with many replicas reads no more in all than one with a single replica.
  private long mostPairs() {
    int nodesForEachCopy = manifest.shardNodes().size() / manifest.layout().copies(Role.SHARD);
    long shares = Math.clamp(nodesForEachCopy, 1, manifest.layout().sets().coarsest().groups());
    return Math.clamp(
        coveredPairs / BLOCKS, shares * FEWEST_PAIRS_A_NODE, shares * MOST_PAIRS_A_NODE);
  }
}
