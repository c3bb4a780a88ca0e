package reach.expiry;

import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import reach.api.ChangeLimits;
import reach.base.Deadline;
import reach.change.Change;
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
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.solver.Queries;

/// Does the catalog's [sweeps][Expiry.Sweep], a small block at a time and each rule in turn.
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

  /// A block takes no more of the disks' room than one part in this many. The rest after it is then
  /// too short for another gateway to join in.
  private static final int BLOCKS_IN_ROOM = 16;

  /// It rests this many times as long as a block took, so a busy cluster is left more time.
  private static final int REST_TO_WORK = 3;

  private static final Duration LONGEST_REST = Duration.ofMillis(300);

  /// A scrape of the metrics waits no longer for the catalog.
  private static final Duration SCRAPE_TIMEOUT = Duration.ofMillis(250);

  /// As [reach.log.BlockWriter#append].
  public interface Log {
    Saved append(BlockParts parts, ChangeRequest request, Deadline deadline);
  }

  /// One step of a sweep.
  ///
  /// @param next the segment that the sweep goes on with
  private record Block(Expiry.Sweep sweep, RoaringBitmap segments, long pairs, int next) {}

  private final Host host;
  private final ManifestClient manifest;
  private final ExpiryClient expiry;
  private final Dictionary dictionary;
  private final Queries queries;
  private final Log log;
  private final DiskRoom room;

  /// By prefix, how many segments the next block of a sweep is likely to take.
  private final Map<String, Integer> strides = new HashMap<>();

  /// How many pairs were under rules when this gateway began to sweep, or 0 while it does not.
  private long coveredPairs;

  private Expiry seen = Expiry.NONE;
  private Deadline standbyEnd;
  private boolean madeLastStep;

  public Sweeper(
      Host host,
      ManifestClient manifest,
      ExpiryClient expiry,
      Dictionary dictionary,
      Queries queries,
      Log log) {
    this.host = host;
    this.manifest = manifest;
    this.expiry = expiry;
    this.dictionary = dictionary;
    this.queries = queries;
    this.log = log;
    room = new DiskRoom(manifest, host.config().sharding().groups());
    standbyEnd = host.scheduler().after(Duration.ZERO);
    Gauge.builder("reach.expiry.lag.seconds", this::lagSeconds)
        .description("How long pairs that are due to expire have waited")
        .register(host.meters());
  }

  private double lagSeconds() {
    return expiry.lag(host.scheduler().after(SCRAPE_TIMEOUT)).toMillis() / 1e3;
  }

  @Override
  public Duration run() {
    long startNanos = host.scheduler().clock().nanos();
    Deadline deadline = host.scheduler().after(Timing.LONG_TIMEOUT);
    Expiry state = expiry.read(deadline);
    if (!state.rules().isEmpty()) {
      state = expiry.dated(deadline);
    }
    if (!state.equals(seen)) {
      seen = state;
      standbyEnd = host.scheduler().after(STANDBY_STEP.multipliedBy(placeInRing()));
    }
    if (state.sweeps().isEmpty() || !(madeLastStep || standbyEnd.passed())) {
      strides.clear();
      coveredPairs = 0;
      return IDLE_PERIOD;
    }
    madeLastStep = false;
    Block block = step(state, deadline);
    madeLastStep = true;
    Duration pace = room.paceOf(block.segments.getCardinality(), block.pairs);
    return Collections.max(List.of(pace, restAfter(startNanos)));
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

  /// The catalog puts a sweep last after each of its steps. One that waits for room on the shards'
  /// disks lets the others pass, since they may make some.
  private Block step(Expiry state, Deadline deadline) {
    dictionary.sync(deadline);
    var coverage = new Coverage(state.rules(), dictionary.names());
    var sweeps = state.sweeps().iterator();
    Block block;
    do {
      block = nextBlock(sweeps.next(), coverage, deadline);
    } while (sweeps.hasNext() && !room.has(block.segments.getCardinality(), block.pairs));
    room.require(block.segments.getCardinality(), block.pairs);
    int days = coverage.daysOf(block.sweep.prefix());
    var expire = new Change.Expire(state.today(), days, block.segments);
    var swept = new ChangeRequest.Swept(block.sweep, block.next);
    log.append(
        BlockParts.sharing(host.config().sharding().groups(), expire),
        new ChangeRequest(null, swept).on(state.datedTerms()),
        deadline);
    room.take(block.segments.getCardinality(), block.pairs);
    return block;
  }

  private Block nextBlock(Expiry.Sweep sweep, Coverage coverage, Deadline deadline) {
    RoaringBitmap left = coverage.under(sweep.prefix());
    left.remove(0L, sweep.next());
    if (coveredPairs == 0) {
      coveredPairs = queries.total(coverage.all(), deadline).pairs();
    }
    long mostPairs = Math.min(mostPairs(), room.mostPairs() / BLOCKS_IN_ROOM);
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
    return new Block(sweep, total.present(), total.pairs(), next);
  }

  /// A node with many replicas reads no more in all than one with a single replica.
  private long mostPairs() {
    int nodesForEachCopy = manifest.shardNodes().size() / manifest.layout().copies(Role.SHARD);
    long shares = Math.clamp(nodesForEachCopy, 1, host.config().sharding().groups());
    return Math.clamp(
        coveredPairs / BLOCKS, shares * FEWEST_PAIRS_A_NODE, shares * MOST_PAIRS_A_NODE);
  }
}
