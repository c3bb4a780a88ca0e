package reach.plan.budget;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Prices;
import reach.plan.Ranking;
import reach.plan.pick.Shortlist;

/// The segments that hold households of the included ones at a lower price. Under `lowest` billing,
/// some win back all that they cost. Those *pay for themselves*, and fit however little money is
/// left, though any number of others may win back or add more. For one plan.
final class Undercutters {
  private static final int BYTES_EACH = 48;

  /// So many columns are copied out of a screen at a time.
  private static final int PAGE = 100_000;

  /// A segment nearly pays for itself if it wins back this share of its cost.
  private static final double NEARLY = 0.5;

  private final Context context;
  private final Prices prices;
  private final Offers offers;

  /// The highest price of an included segment.
  private final int highest;

  private final Int2IntOpenHashMap places;

  /// What each takes off the cost of the included segments.
  private final double[] saved;

  /// @param seen a screen of the included segments' households
  /// @param cheaper the included segments that cost less than `highest`, which it also looked for
  Undercutters(Context context, Prices prices, Sighting seen, int highest, int[] cheaper) {
    this.context = context;
    this.prices = prices;
    this.highest = highest;
    offers = seen.offers();
    int[] segments = offers.segments();
    context.memory.grow(Memory.Use.POOL, (long) BYTES_EACH * segments.length);
    places = new Int2IntOpenHashMap(segments, IntStream.range(0, segments.length).toArray());
    saved = new double[segments.length];
    Arrays.setAll(saved, place -> held(segments[place]) * (highest - offers.prices()[place]));
    if (cheaper.length > 0) {
      seen.columns().ifPresent(columns -> allowFor(columns.apply(cheaper), columns));
    }
  }

  /// Less is saved on a household that a cheaper included segment holds.
  private void allowFor(Shortlist cheaper, Function<int[], Shortlist> columns) {
    int[] paid = new int[cheaper.sample.numbered()];
    Arrays.fill(paid, highest);
    for (int place = 0; place < cheaper.size(); place++) {
      for (int household : cheaper.column(place)) {
        paid[household] = Math.min(paid[household], prices.of(cheaper.segments[place]));
      }
    }
    for (int from = 0; from < saved.length; from += PAGE) {
      int to = Math.min(saved.length, from + PAGE);
      Shortlist page = columns.apply(Arrays.copyOfRange(offers.segments(), from, to));
      for (int place = 0; place < page.size(); place++) {
        int segment = page.segments[place];
        int price = prices.of(segment);
        IntStream each = Arrays.stream(page.column(place)).map(h -> Math.max(0, paid[h] - price));
        saved[places.get(segment)] = held(segment) * each.average().orElse(0);
      }
    }
  }

  /// A segment's households in the included ones.
  private double held(int segment) {
    return places.containsKey(segment) ? offers.households()[places.get(segment)] : 0;
  }

  private double saved(int segment) {
    return places.containsKey(segment) ? saved[places.get(segment)] : 0;
  }

  /// Each with as many households of the highest price as would save as much.
  Offers bySavings() {
    return offers.withHouseholds(segment -> saved(segment) / (highest - prices.of(segment)));
  }

  /// Those of some segments that pay for themselves, by the gains that their sizes suggest.
  ///
  /// @param share of a segment's other households that are likely to be in the target
  Ranking selfPayingBySize(int[] some, double share) {
    long[] sizes = context.source.sizes(some).get();
    return selfPaying(some, place -> share * ((double) sizes[place] - held(some[place])));
  }

  /// The same by a screen of the target, in which a segment may have any share.
  ///
  /// @param withIncluded whether that also counted the included segments' households
  Ranking selfPayingOn(Offers seen, boolean withIncluded) {
    int[] some = seen.segments();
    return selfPaying(
        some, place -> seen.households()[place] - (withIncluded ? held(some[place]) : 0));
  }

  /// Those that nearly pay for themselves come last, by what a household costs. They fit once the
  /// others have won back more than they cost.
  private Ranking selfPaying(int[] some, IntToDoubleFunction gainAt) {
    Ranking ranking = context.ranking();
    for (int place = 0; place < some.length; place++) {
      double gain = gainAt.applyAsDouble(place);
      double savings = saved(some[place]);
      double cost = gain * prices.of(some[place]);
      if (gain > 0 && savings > 0 && savings >= NEARLY * cost) {
        ranking.add(some[place], savings >= cost ? gain : (savings - cost) / gain, 0);
      }
    }
    return ranking;
  }
}
