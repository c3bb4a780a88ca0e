package reach.plan.check;

import java.util.Arrays;
import java.util.stream.IntStream;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.pick.Shortlist;
import reach.wire.Radix;

/// Thins a crowd of like segments to those that overlap each other least, whatever their sizes.
/// That finds a family which has no pick to probe. For one thread.
///
/// [Peeling] would go by sampled lengths too, and among thousands of columns the chance in those
/// drowns what a family's members lack in overlaps.
final class Thinning {
  /// The share of the columns that each sweep keeps. All the sweeps then cost about seven passes.
  private static final double KEPT = 0.85;

  /// The first sweeps know least, and drop many members. So the dropped columns that overlap the
  /// kept ones least come back this many times, and each time more of the family is among them.
  private static final int RETURNS = 3;

  /// Seeds start with less of the family, and fewer columns come back at a time.
  private static final int GROWTH_RETURNS = 6;

  /// The logarithm of a household's holders, so that one in many segments counts for little more.
  /// Whole numbers, so that the order of a column's households cannot matter.
  private static final int[] CROWDING =
      IntStream.range(0, 4_096).map(n -> (int) (0x1p20 * StrictMath.log1p(n))).toArray();

  private final Context context;
  private final Shortlist list;
  private final int[] holders;

  /// The columns that are not empty. The first `kept` count among the holders.
  private final int[] places;

  private int kept;

  private Thinning(Context context, Shortlist list) {
    this.context = context;
    this.list = list;
    context.memory.hold(Memory.Use.SCREEN, Peeling.bytesFor(list));
    holders = new int[list.sample.numbered()];
    places =
        IntStream.range(0, list.size()).filter(place -> list.column(place).length > 0).toArray();
  }

  /// Up to `count` of the list's segments. Their order breaks ties, so it must be one that every
  /// cluster shares.
  static int[] of(Context context, Shortlist list, int count) {
    Thinning thinning = new Thinning(context, list);
    thinning.keep(thinning.places.length);
    return thinning.exchanged(count, 3 * count, RETURNS);
  }

  /// The same, starting from the list's first `seeds` segments. If a tenth of those belong to one
  /// family, it grows, even where its members lack too little for [#of] or for [Peeling].
  static int[] grownFrom(Context context, Shortlist list, int seeds, int count) {
    Thinning thinning = new Thinning(context, list);
    thinning.keep((int) Arrays.stream(thinning.places).filter(place -> place < seeds).count());
    return thinning.exchanged(count, 2 * count, GROWTH_RETURNS);
  }

  /// @param room how many are kept once the dropped columns have come back
  private int[] exchanged(int count, int room, int returns) {
    thinTo(count);
    for (int turn = 0; turn < returns && places.length > room; turn++) {
      sort(kept, places.length);
      keep(room);
      thinTo(count);
    }
    return Arrays.stream(places, 0, kept).map(place -> list.segments[place]).toArray();
  }

  private void thinTo(int count) {
    while (kept > count) {
      sort(0, kept);
      keep(Math.max(count, (int) (KEPT * kept)));
    }
  }

  private void keep(int count) {
    while (kept < count) {
      Peeling.change(holders, list.column(places[kept++]), 1);
    }
    while (kept > count) {
      Peeling.change(holders, list.column(places[--kept]), -1);
    }
  }

  /// Sorts a stretch of the places by the mean crowding of their households. Equal ones keep their
  /// order.
  private void sort(int from, int to) {
    context.memory.checkpoint();
    long[] keys = new long[to - from];
    for (int i = from; i < to; i++) {
      int[] households = list.column(places[i]);
      long sum = 0;
      for (int household : households) {
        sum += CROWDING[Math.min(holders[household], CROWDING.length - 1)];
      }
      keys[i - from] = (sum / households.length) << Integer.SIZE | places[i];
    }
    long[] sorted = Radix.sortByHighHalf(keys, keys.length);
    for (int i = from; i < to; i++) {
      places[i] = (int) sorted[i - from];
    }
  }
}
