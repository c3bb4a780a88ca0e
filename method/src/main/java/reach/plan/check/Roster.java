package reach.plan.check;

import java.util.Arrays;
import java.util.Optional;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.SizeTable;

/// The candidates that may add more than a cutoff, before any gain is counted. Costs are in pairs.
///
/// @param segments ascending
/// @param sizes theirs, or none if they were not read
/// @param lists what reading their lists costs
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Roster(long cutoff, int[] segments, int[] sizes, double lists) {
  /// A number and a gain, and the same again while they are ranked.
  private static final int BYTES_EACH = 16;

  /// More would not fit a plan's memory beside a sprint.
  private static final int MOST_LISTED = 12_000_000;

  /// Going through the whole pool costs this much for each candidate, as every group looks it up.
  private static final double LOOK_UP_COST = 150;

  /// By the sizes that the pool has noted, if those reach down to the cutoff. Otherwise it reads
  /// them all, if that may rule out a tail whose lists would cost more than the target's rows.
  static Roster of(Context context, long cutoff, Gains.Rows rows) {
    Candidates pool = context.problem.pool();
    if (isNoted(pool, cutoff)) {
      return sized(context, cutoff, pool.reserves());
    }
    boolean fromSizes = Gains.startsFromSizes(context.problem);
    Optional<int[]> shown = fromSizes ? Optional.empty() : SampledContenders.above(context, cutoff);
    long count = shown.map(some -> (long) some.length).orElse(pool.count());
    context.memory.hold(Memory.Use.RACE, BYTES_EACH * count);
    if (shown.isPresent()) {
      return new Roster(cutoff, shown.get(), new int[0], costOfLists(pool, shown.get()));
    }
    int[] all = pool.all().toArray();
    double bySizes = cost(pool, cutoff) + leastLists(pool, cutoff);
    if (!fromSizes && rows.inPages(context, all.length).cost() < bySizes) {
      return new Roster(cutoff, all, new int[0], Race.costOfLists(pool));
    }
    int[] sizes =
        new Sums(context, rows.degree()).inPages(all, some -> context.source.sizes(some).get());
    return sized(context, cutoff, new SizeTable.Leaders(all, sizes, 0));
  }

  private static Roster sized(Context context, long cutoff, SizeTable.Leaders among) {
    SizeTable.Leaders large = above(among, cutoff);
    context.memory.hold(Memory.Use.RACE, (long) BYTES_EACH * large.segments().length);
    return new Roster(cutoff, large.segments(), large.sizes(), costOfLists(large));
  }

  private static boolean isNoted(Candidates pool, long cutoff) {
    return cutoff >= Candidates.bound(pool.reserves().cutoff());
  }

  /// A size that the table stopped counting at stays, whatever the cutoff.
  private static SizeTable.Leaders above(SizeTable.Leaders among, long cutoff) {
    return among.above((int) Math.min(cutoff, Integer.MAX_VALUE - 1));
  }

  /// What [#of] costs.
  static double cost(Candidates pool, long cutoff) {
    if (isNoted(pool, cutoff)) {
      return 0;
    }
    return pool.count() > MOST_LISTED
        ? Double.POSITIVE_INFINITY
        : LOOK_UP_COST * (double) pool.count();
  }

  /// The least that [#lists] can be, by the sizes that the pool has noted.
  static double leastLists(Candidates pool, long cutoff) {
    return costOfLists(above(pool.reserves(), cutoff));
  }

  /// A guess from the pool's leaders alone at what ranking the contenders costs.
  static double guessRanking(Candidates pool, long cutoff) {
    long count = pool.largerThan((double) cutoff).map(s -> (long) s.length).orElse(pool.count());
    return count > MOST_LISTED ? Double.POSITIVE_INFINITY : Sums.CONTENDER_COST * (double) count;
  }

  /// The same at [#lists].
  static double guessLists(Candidates pool, long cutoff) {
    return pool.largerThan((double) cutoff)
        .map(some -> costOfLists(pool, some))
        .orElseGet(() -> Race.costOfLists(pool));
  }

  private static double costOfLists(SizeTable.Leaders some) {
    double pairs = (double) Arrays.stream(some.sizes()).mapToLong(Candidates::bound).sum();
    return Allowance.costOfColumns(pairs, some.sizes().length);
  }

  private static double costOfLists(Candidates pool, int[] some) {
    double pairs = (double) Arrays.stream(some).mapToLong(pool::sizeBound).sum();
    return Allowance.costOfColumns(pairs, some.length);
  }

  boolean hasSizes() {
    return sizes.length == segments.length;
  }
}
