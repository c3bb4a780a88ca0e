package reach.bench.exact;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import reach.api.PlanRequest;
import reach.api.Target;

/// Single-machine lazy greedy and exact counts on one snapshot. Ties go to the smallest ID.
public final class ExactGreedy {
  /// Segment numbers in pick order, and their true reach.
  public record Plan(IntList picks, long reach) {}

  private static final int SMALL_TARGET_DIVISOR = 50;

  private final PairIndex loaded;
  private final LivePairs live;
  private final long[] bySize;
  private final BitSet batches;

  public ExactGreedy(PairIndex loaded) {
    this(loaded, new LivePairs(loaded));
  }

  /// Starts at the snapshot before any live batch.
  public ExactGreedy(PairIndex loaded, LivePairs live) {
    this.loaded = loaded;
    this.live = live;
    batches = new BitSet();
    bySize = Contenders.rank(loaded.source().segments(), this::sizeBound);
  }

  private ExactGreedy(ExactGreedy other, BitSet batches) {
    loaded = other.loaded;
    live = other.live;
    bySize = other.bySize;
    this.batches = batches;
  }

  /// The same data at the snapshot that holds just these live batches.
  public ExactGreedy at(BitSet batches) {
    return new ExactGreedy(this, batches);
  }

  private int sizeBound(int segment) {
    return loaded.members(segment).length + live.entries(segment).length;
  }

  public Audience audience(Target target) {
    return new Audience(loaded, live, batches, target);
  }

  public Plan plan(PlanRequest request) {
    Audience audience = audience(request.target());
    IntArrayList picks = included(request);
    long[] reach = {audience.coverAll(picks.toIntArray())};
    int open = audience.openHouseholds().cardinality();
    long most = reach[0] + open;
    BitSet pool = Pool.of(loaded.source(), request);
    // Sizes bound gains in a small target so loosely that all get counted, and one pass in memory
    // order does that faster than the queue would.
    Contenders contenders =
        open < live.households() / SMALL_TARGET_DIVISOR
            ? new Contenders(pool.stream(), audience::gain)
            : new Contenders(bySize, pool, this::sizeBound);
    contenders.pick(
        request.k(),
        picks,
        audience::gain,
        pick -> {
          reach[0] += audience.coverAll(new int[] {pick});
          return reach[0] < most;
        });
    return new Plan(picks, reach[0]);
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
