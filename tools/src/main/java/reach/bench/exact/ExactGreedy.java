package reach.bench.exact;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import reach.api.PlanRequest;
import reach.api.Target;

/// Single-machine lazy greedy and exact counts on one snapshot. Ties go to the smallest ID.
public final class ExactGreedy {
  /// Segment numbers in pick order, and their true reach.
  public record Plan(IntList picks, long reach) {}

  private static final int SMALL_TARGET_DIVISOR = 50;

  /// The queue is for at most one segment in this many.
  private static final int QUEUED_DIVISOR = 256;

  /// A pair read by household costs about this many read by segment.
  private static final int ROW_COST = 50;

  private final PairIndex loaded;
  private final LivePairs live;
  private final Rows rows;
  private final long pairs;

  /// Each segment's pairs, with those of every live batch.
  private final int[] sizeBounds;

  private final long[] bySize;
  private final BitSet batches;
  private final BitSet removing;

  public ExactGreedy(PairIndex loaded) {
    this(loaded, new LivePairs(loaded));
  }

  /// Starts at the snapshot before any live batch.
  public ExactGreedy(PairIndex loaded, LivePairs live) {
    this.loaded = loaded;
    this.live = live;
    batches = new BitSet();
    removing = batches;
    sizeBounds = new int[loaded.source().segments()];
    Arrays.parallelSetAll(sizeBounds, s -> loaded.members(s).length + live.entries(s).length);
    rows = new Rows(loaded.source(), live);
    pairs = Arrays.stream(sizeBounds).asLongStream().sum();
    bySize = Contenders.rank(loaded.source().segments(), this::sizeBound);
  }

  private ExactGreedy(ExactGreedy other, BitSet batches, BitSet removing) {
    loaded = other.loaded;
    live = other.live;
    rows = other.rows;
    pairs = other.pairs;
    sizeBounds = other.sizeBounds;
    bySize = other.bySize;
    this.batches = batches;
    this.removing = removing;
  }

  /// The same data at the snapshot that holds just these live batches.
  public ExactGreedy at(BitSet batches) {
    return at(batches, batches);
  }

  /// With the adds of some batches and the removals of others, to bound a snapshot that is in
  /// doubt.
  public ExactGreedy at(BitSet adding, BitSet removing) {
    return new ExactGreedy(this, adding, removing);
  }

  private int sizeBound(int segment) {
    return sizeBounds[segment];
  }

  public Audience audience(Target target) {
    return new Audience(loaded, live, batches, removing, target);
  }

  /// @param prices each segment's, in thousandths of a CPM, and negative for none
  public Yardstick yardstick(PlanRequest request, int[] prices) {
    return new Yardstick(loaded, audience(request.target()), request, prices);
  }

  public Plan plan(PlanRequest request) {
    Audience audience = audience(request.target());
    IntArrayList picks = included(request);
    long[] reach = {audience.coverAll(picks.toIntArray())};
    int open = audience.openHouseholds().cardinality();
    long most = reach[0] + open;
    BitSet pool = Pool.of(loaded.source(), request);
    IntPredicate onPick =
        pick -> {
          reach[0] += audience.coverAll(new int[] {pick});
          return reach[0] < most;
        };
    // A queue visits memory at random, so it serves only while few segments can be best. In a small
    // target, sizes say too little of gains for that.
    boolean narrow = bySize.length == 0 || pool.cardinality() <= bySize.length / QUEUED_DIVISOR;
    int floor = narrow ? 1 : sizeBound((int) bySize[bySize.length / QUEUED_DIVISOR]);
    boolean more = reach[0] < most;
    if (more && (narrow || open >= live.households() / SMALL_TARGET_DIVISOR)) {
      more =
          new Contenders(bySize, pool, this::sizeBound)
              .pickDownTo(floor, request.k(), picks, audience::gain, onPick);
    }
    if (more && !narrow) {
      sweep(pool, request.k(), picks, audience, onPick);
    }
    return new Plan(picks, reach[0]);
  }

  /// Lazy greedy in rounds. Each halves a floor, counts in memory order the segments whose bound
  /// reaches it, and queues only those whose gain does. The picks are those of a single queue. Once
  /// few households are open, their rows tighten every bound.
  private void sweep(
      BitSet pool, int k, IntArrayList picks, Audience audience, IntPredicate onPick) {
    int[] bounds = new int[sizeBounds.length];
    pool.stream().forEach(segment -> bounds[segment] = sizeBounds[segment]);
    IntUnaryOperator gain = segment -> bounds[segment] = audience.gain(segment);
    boolean more = true;
    boolean rowsRead = false;
    for (int floor = sizeBound((int) bySize[0]); more && floor > 0; floor /= 2) {
      if (!rowsRead) {
        BitSet open = audience.openHouseholds();
        rowsRead = rows.estimatePairs(open) < (double) pairs / ROW_COST;
        if (rowsRead) {
          int[] counts = rows.bounds(open);
          Arrays.setAll(bounds, segment -> Math.min(bounds[segment], counts[segment]));
        }
      }
      IntArrayList queued = new IntArrayList();
      for (int segment = 0; segment < bounds.length; segment++) {
        if (bounds[segment] >= floor && gain.applyAsInt(segment) >= floor) {
          queued.add(segment);
        }
      }
      more =
          new Contenders(queued.intStream(), segment -> bounds[segment])
              .pickDownTo(floor, k, picks, gain, onPick);
    }
  }

  /// The shortcut that plans must beat: the largest candidates, by their size in all households.
  public Plan largest(PlanRequest request) {
    IntArrayList picks = included(request);
    new Contenders(bySize, Pool.of(loaded.source(), request), this::sizeBound)
        .pick(request.k(), picks, audience(Target.EVERYONE)::gain, _ -> true);
    return new Plan(picks, reach(picks.toIntArray(), request.target()));
  }

  private IntArrayList included(PlanRequest request) {
    return new IntArrayList(Pool.known(loaded.source(), request.include()));
  }

  /// The distinct target households in these segments.
  public long reach(int[] segments, Target target) {
    return audience(target).coverAll(segments);
  }

  public long reach(List<String> ids, Target target) {
    return reach(Pool.known(loaded.source(), ids), target);
  }
}
