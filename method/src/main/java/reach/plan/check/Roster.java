package reach.plan.check;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Problem;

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

  /// Where the pool has not noted every size that matters, it reads them all if they may rule out a
  /// tail of small segments, whose lists would cost more than the target's rows.
  static Roster of(Context context, long cutoff, Gains.Rows rows) {
    Candidates pool = context.problem.pool();
    boolean fromSizes = Gains.startsFromSizes(context.problem);
    Optional<int[]> named =
        pool.largerThan((double) cutoff)
            .or(() -> fromSizes ? Optional.empty() : SampledContenders.above(context, cutoff));
    long count = named.map(some -> (long) some.length).orElse(pool.count());
    context.memory.hold(Memory.Use.RACE, BYTES_EACH * count);
    if (named.isPresent()) {
      return new Roster(cutoff, named.get(), new int[0], costOfLists(pool, named.get()));
    }
    int[] all = pool.all().toArray();
    double bySizes = cost(context.problem, cutoff) + leastLists(pool, cutoff);
    if (!fromSizes && rows.inPages(context, all.length).cost() < bySizes) {
      return new Roster(cutoff, all, new int[0], Race.costOfLists(pool));
    }
    int[] sizes =
        new Sums(context, rows.degree()).inPages(all, some -> context.source.sizes(some).get());
    int[] places = IntStream.range(0, all.length).filter(at -> sizes[at] > cutoff).toArray();
    int[] large = Arrays.stream(places).map(at -> sizes[at]).toArray();
    double pairs = (double) Arrays.stream(large).asLongStream().sum();
    return new Roster(
        cutoff,
        Arrays.stream(places).map(at -> all[at]).toArray(),
        large,
        Allowance.costOfColumns(pairs, large.length));
  }

  /// What [#of] costs.
  static double cost(Problem problem, long cutoff) {
    Candidates pool = problem.pool();
    long count = pool.largerThan((double) cutoff).map(s -> (long) s.length).orElse(pool.count());
    return count > MOST_LISTED ? Double.POSITIVE_INFINITY : Sums.CONTENDER_COST * (double) count;
  }

  /// The least that [#lists] can be, by the sizes that the pool has noted.
  static double leastLists(Candidates pool, long cutoff) {
    return costOfLists(pool, pool.notedLargerThan((double) cutoff));
  }

  /// The most that it can be.
  static double mostLists(Candidates pool, long cutoff) {
    return cutoff < pool.cutoff() ? Race.costOfLists(pool) : leastLists(pool, cutoff);
  }

  private static double costOfLists(Candidates pool, int[] some) {
    double pairs = (double) Arrays.stream(some).mapToLong(pool::sizeBound).sum();
    return Allowance.costOfColumns(pairs, some.length);
  }

  /// Whether [#knownSizes] need not read much.
  boolean hasSizes(Candidates pool) {
    return sizes.length == segments.length || cutoff >= pool.cutoff();
  }

  int[] knownSizes(Context context, Sums sums) {
    return sizes.length == segments.length ? sizes : sums.inPages(segments, context::sizes);
  }
}
