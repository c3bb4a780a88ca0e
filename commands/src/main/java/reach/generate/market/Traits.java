package reach.generate.market;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import reach.generate.market.Layer.Design;
import reach.generate.random.Dice;

/// The segments that no provider sells: places, demographics, purchases, mass audiences, customer
/// lists, panels and local businesses. They are the same in every shape.
public final class Traits {
  /// How many there are of each kind in [Market#PLACE_SHELVES].
  private static final List<Integer> PLACES = List.of(4, 40, 400, 10_000);

  private static final int BANDS = 8;
  private static final int PURCHASES = 10;

  private Traits() {}

  /// The layers on each shelf.
  public static SortedMap<String, List<Design>> design(Profiles profiles, Dice dice) {
    SortedMap<String, List<Design>> shelves = new TreeMap<>();
    addPlaces(profiles.located(), dice, shelves);
    Population known = profiles.known();
    for (String shelf : Market.DEMOGRAPHICS) {
      shelves.put(shelf, List.of(new Design(known, 1, Sizes.equal(BANDS, 1, 0), Variants.SINGLE)));
    }
    shelves.put(
        Market.PURCHASES,
        IntStream.range(0, PURCHASES).mapToObj(_ -> one(known, 0.07, Variants.SINGLE)).toList());
    shelves.put(Market.NEWCOMERS, List.of(one(profiles.newcomers(), 1, Variants.SINGLE)));
    Population active = profiles.active();
    shelves.put(
        Market.MASS,
        Market.MASS_ODDS.stream().map(odds -> one(active, odds, Variants.NESTED)).toList());
    shelves.put(
        Market.CUSTOMERS,
        IntStream.rangeClosed(1, Market.CUSTOMER_LISTS)
            .mapToObj(list -> one(active, 0.3 / list, Variants.SINGLE))
            .toList());
    Population settled = profiles.settled();
    Sizes panel = Sizes.equal(Market.PANEL_TWINS, 0.4, 0.4);
    for (String shelf : Market.PANELS) {
      shelves.put(shelf, List.of(new Design(settled, 1, panel, Variants.TWINS)));
    }
    // Each holds 3% to 30% of an area as wide as 1 to 30 zip codes.
    Sizes local = Sizes.equal(2, 0.6, 0.9);
    shelves.put(
        Market.LOCAL,
        IntStream.of(330, 1_000, 3_000, 10_000)
            .mapToObj(areas -> new Design(settled, areas, local, Variants.SINGLE))
            .toList());
    return shelves;
  }

  private static Design one(Population population, double share, Variants variants) {
    return new Design(population, 1, Sizes.equal(1, share, 0), variants);
  }

  /// The largest zip codes have twenty times the households of the smallest.
  private static void addPlaces(Population located, Dice dice, Map<String, List<Design>> shelves) {
    int zips = PLACES.getLast();
    double[] ends = new double[zips + 1];
    for (int zip = 0; zip < zips; zip++) {
      ends[zip + 1] = ends[zip] + StrictMath.pow(20, dice.unit());
    }
    for (int kind = 0; kind < PLACES.size(); kind++) {
      int zipsEach = zips / PLACES.get(kind);
      double[] cuts = new double[PLACES.get(kind) + 1];
      Arrays.setAll(cuts, place -> ends[place * zipsEach] / ends[zips]);
      Design places =
          new Design(located, 1, new Sizes(cuts, 0), Variants.SINGLE, /* shuffled= */ false, null);
      shelves.put(Market.PLACE_SHELVES.get(kind), List.of(places));
    }
  }
}
