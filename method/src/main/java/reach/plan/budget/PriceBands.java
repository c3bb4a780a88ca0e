package reach.plan.budget;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Billing;
import reach.plan.Prices;
import reach.plan.Problem;
import reach.plan.SizeTable;
import reach.plan.Tariff;

/// What a plan with a budget noted of its pool while the size table stood still. Immutable.
///
/// The largest segments may all be dear, and the largest cheap ones may each cost more than the
/// budget. So the pool is cut into *bands* of price, and each band into *cells* by the share of the
/// budget that a whole segment costs. Each cell keeps its largest, and a bound on the others.
public final class PriceBands {
  /// A band is a price's `float` without these low bits, so each doubling has four.
  private static final int BAND_SHIFT = 21;

  private static final int BANDS = band(Tariff.MAX_PRICE) + 1;

  /// Each cell's segments cost up to four times as much as the last one's. The first has those that
  /// cost under 1/256 of the budget, and this one is the first that is over it.
  private static final int FIRST_OVER = 5;

  private static final int CELLS_IN_A_BAND = 8;

  /// A cell keeps this many for each slot that the budget could fill from it, and these besides.
  private static final int KEPT_PER_SLOT = 2;

  private static final int KEPT_BESIDES = 200;

  /// A pool of up to this many is noted whole.
  private static final int FEW = 20_000;

  private final Prices table;
  private final float perBudget;

  /// The budget, if a pick's households are all paid for. In a target it is infinite.
  private final double wholeBudget;

  /// A segment that lists at more than this cannot be picked.
  private final double dearest;

  private final int[] segments;
  private final int[] sizes;
  private final int[] prices;

  /// For each band, the most households of a segment that could be picked and is not noted.
  private final int[] cutoffs = new int[BANDS];

  /// For each cell, the same, and the fewest households of any of its segments.
  private final int[] cellCutoffs = new int[BANDS * CELLS_IN_A_BAND];

  private final int[] cellSmallest = new int[BANDS * CELLS_IN_A_BAND];

  /// For each cell, the least price of any of its segments.
  private final int[] cellCheapest = new int[BANDS * CELLS_IN_A_BAND];

  /// The pool's least positive price, and its greatest.
  private int cheapest = Tariff.MAX_PRICE;

  private int costliest = 1;

  PriceBands(SizeTable all, Problem problem, Tariff tariff) {
    RoaringBitmap pool = problem.pool().all();
    table = tariff.prices();
    perBudget = 1f / (float) Math.max(1, tariff.budget());
    boolean few = !pool.cardinalityExceeds(FEW);
    wholeBudget =
        problem.audience().isEveryone() ? (double) tariff.budget() : Double.POSITIVE_INFINITY;
    // Cheaper picks can pay for any share of a segment's households.
    dearest = tariff.billing() == Billing.HIGHEST ? wholeBudget : Double.POSITIVE_INFINITY;
    segments = few ? pool.toArray() : largestOfCells(all, pool, problem);
    sizes = Arrays.stream(segments).map(all::sizeOf).toArray();
    prices = tariff.pricesOf(segments);
    Arrays.stream(prices).forEach(this::notePrice);
  }

  private void notePrice(int price) {
    cheapest = price > 0 ? Math.min(cheapest, price) : cheapest;
    costliest = Math.max(costliest, price);
  }

  /// Those that the yardstick bisects.
  Worths worths() {
    return Worths.of(Math.min(cheapest, costliest), costliest);
  }

  private static int band(int price) {
    return Math.max(0, (Float.floatToRawIntBits((float) price) >> BAND_SHIFT) - (127 << 2) + 1);
  }

  private static int leastPriceIn(int band) {
    return band == 0 ? 0 : (int) Float.intBitsToFloat((band - 1 + (127 << 2)) << BAND_SHIFT);
  }

  private int cell(int price, int size) {
    int exponent = Math.getExponent((float) price * (float) size * perBudget);
    return band(price) * CELLS_IN_A_BAND
        + Math.min(CELLS_IN_A_BAND - 1, Math.max(0, FIRST_OVER + (exponent >> 1)));
  }

  private int[] largestOfCells(SizeTable all, RoaringBitmap pool, Problem problem) {
    Cell[] cells = new Cell[BANDS * CELLS_IN_A_BAND];
    Arrays.setAll(cells, cell -> new Cell(room(cell % CELLS_IN_A_BAND, problem.slots())));
    int[] floors = new int[cells.length];
    Arrays.fill(cellSmallest, Integer.MAX_VALUE);
    Arrays.fill(cellCheapest, Integer.MAX_VALUE);
    all.forEach(
        pool,
        (some, theirSizes, count) -> {
          for (int i = 0; i < count; i++) {
            int price = table.of(some[i]);
            notePrice(price);
            int cell = cell(price, theirSizes[i]);
            cellSmallest[cell] = Math.min(cellSmallest[cell], theirSizes[i]);
            cellCheapest[cell] = Math.min(cellCheapest[cell], price);
            if (theirSizes[i] >= floors[cell] && (double) price * theirSizes[i] <= dearest) {
              floors[cell] = cells[cell].offer(some[i], theirSizes[i]);
            }
          }
        });
    IntArrayList kept = new IntArrayList();
    for (int cell = 0; cell < cells.length; cell++) {
      cells[cell].moveTo(kept);
      int band = cell / CELLS_IN_A_BAND;
      cellCutoffs[cell] = cells[cell].cutoff();
      cutoffs[band] = Math.max(cutoffs[band], cells[cell].cutoff());
    }
    // Where very many tie, these are all that a first list has.
    kept.addAll(IntArrayList.wrap(problem.pool().largest()));
    return RoaringBitmap.bitmapOfUnordered(kept.toIntArray()).toArray();
  }

  /// In a target, a segment costs an unknown part of what it would cost whole.
  private int room(int cellInBand, int slots) {
    boolean bounded = Double.isFinite(wholeBudget) && cellInBand > 0;
    int affordable = bounded ? 1 << (2 * Math.max(0, FIRST_OVER - cellInBand)) : slots;
    return KEPT_PER_SLOT * Math.min(slots, affordable) + KEPT_BESIDES;
  }

  RoaringBitmap noted() {
    return RoaringBitmap.bitmapOf(segments);
  }

  long bytes() {
    return (long) Offers.BYTES_EACH * segments.length;
  }

  /// The noted segments.
  ///
  /// @param share of each one's households that are taken to be in the target
  Offers offers(double share, IntComparator byName) {
    float[] households = new float[segments.length];
    for (int place = 0; place < households.length; place++) {
      households[place] = (float) (share * sizes[place]);
    }
    return new Offers(segments, prices, households, new int[0], byName);
  }

  /// Of every candidate that could be picked, by its whole size. Each cell's bound stands for all
  /// that it left out.
  Headroom headroom() {
    int[] noted =
        IntStream.range(0, sizes.length)
            .filter(place -> (double) prices[place] * sizes[place] <= dearest)
            .toArray();
    int[] cells = IntStream.range(0, cellCutoffs.length).filter(c -> cellCutoffs[c] > 0).toArray();
    return new Headroom(
        joined(noted, sizes, cells, cellCutoffs),
        joined(noted, prices, cells, cellCheapest),
        _ -> 0,
        noted.length);
  }

  private static int[] joined(int[] places, int[] byPlace, int[] cells, int[] byCell) {
    return IntStream.concat(
            Arrays.stream(places).map(place -> byPlace[place]),
            Arrays.stream(cells).map(cell -> byCell[cell]))
        .toArray();
  }

  /// No candidate that could be picked costs less.
  int leastPrice() {
    IntStream unnoted =
        IntStream.range(0, BANDS).filter(band -> cutoffs[band] > 0).map(PriceBands::leastPriceIn);
    return IntStream.concat(Arrays.stream(prices), unnoted).min().orElse(Tariff.MAX_PRICE);
  }

  /// A candidate's size, or a bound on it if it could be picked.
  int sizeAtMost(int segment) {
    int place = Arrays.binarySearch(segments, segment);
    return place >= 0 ? sizes[place] : cutoffs[band(table.of(segment))];
  }

  /// The noted segments that are large enough to pass one of some bars, ascending.
  int[] notedRivals(List<Bar> bars) {
    return IntStream.range(0, segments.length)
        .filter(place -> mayPass(bars, sizes[place], sizes[place], prices[place]))
        .map(place -> segments[place])
        .toArray();
  }

  /// The highest price at which a segment that is not noted might pass, or [Prices#NONE].
  int dearestUnnotedRival(List<Bar> bars) {
    for (int cell = cellCutoffs.length - 1; cell >= 0; cell--) {
      int band = cell / CELLS_IN_A_BAND;
      if (mayPass(bars, cellSmallest[cell], cellCutoffs[cell], leastPriceIn(band))) {
        return leastPriceIn(band + 1);
      }
    }
    return Prices.NONE;
  }

  /// Whether a segment with a size in this range may be large enough for a bar, and still fit.
  private boolean mayPass(List<Bar> bars, int smallest, int largest, int price) {
    for (Bar bar : bars) {
      if (largest > bar.leastSize(price) && bar.leastCost(smallest, price) <= wholeBudget) {
        return true;
      }
    }
    return false;
  }
}
