package reach.generate;

import static reach.base.Checks.require;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.SortedMap;
import reach.generate.market.Market;
import reach.generate.market.Shape;
import reach.generate.random.Dice;
import reach.generate.random.Zipf;

/// The classic shapes, which can only be read by household.
///
/// A household's segments depend only on the shape, the seed and its number. The size only says how
/// many households there are, so a smaller data set is a prefix of a larger one.
final class ClassicGenerator extends Generator {
  private static final int LAYOUT = 1;
  private static final int HOUSEHOLD = 2;
  private static final int LOCAL_TASTE = 3;

  private static final int CATEGORIES = Market.CATEGORIES.size();
  private static final int FAVOURITES = 3;
  private static final int GIANT_STRIDE = 20;
  private static final int RANK_BITS = 20;

  /// Only this share of households, the most active, is in mass audiences and customer lists. Were
  /// those independent, a few would cover everyone and any plan would be a good one.
  private static final double ACTIVE_SHARE = 0.55;

  /// The rest have no known address, or the eight regions would cover everyone.
  private static final double LOCATED_SHARE = 0.7;

  private static final int PLACES_IN_PARENT = 8;
  private static final int ZIPS = 4096;
  private static final double[] MASS_DEPTH = {1, 0.95, 0.75, 0.5};
  private static final Zipf ZIP = new Zipf(ZIPS, 450);
  private static final Zipf CATEGORY = new Zipf(CATEGORIES, 8);

  /// @param liveliness its quantile of activity, in `[0, 1)`
  private record Profile(int zip, double liveliness, IntList favourites) {}

  /// @param activity scales the families that a household joins, to give the shape's mean degree
  /// @param flatness the [Zipf] offset that keeps the largest families to a few percent
  /// @param giantPeriod one household in this many is in a twentieth of all segments
  private record Calibration(double activity, double flatness, int giantPeriod) {}

  private final Calibration calibration;
  private final ClassicFamilies families;
  private final Zipf rank;
  private final int[] placeStarts;
  private final int[] panelStarts;
  private final int massStart;
  private final int customerStart;

  ClassicGenerator(Shape shape, long seed, long pairs) {
    super(shape, seed, pairs, new Market(shelfSizes(shape)));
    calibration =
        shape == Shape.CLASSIC_WIDE
            ? new Calibration(10.15, 1.5, 250_000)
            : new Calibration(643, 70, 25_000);
    Market market = market();
    families = new ClassicFamilies(market, shape, new Dice(seed, LAYOUT, 0));
    rank = new Zipf(families.perCategory(), calibration.flatness());
    placeStarts = Market.PLACE_SHELVES.reversed().stream().mapToInt(market::start).toArray();
    panelStarts = Market.PANELS.stream().mapToInt(market::start).toArray();
    massStart = market.start(Market.MASS);
    customerStart = market.start(Market.CUSTOMERS);
  }

  private static SortedMap<String, Integer> shelfSizes(Shape shape) {
    SortedMap<String, Integer> sizes = Market.providerShelves(shape.shelfRows);
    int places = ZIPS;
    for (String shelf : Market.PLACE_SHELVES.reversed()) {
      sizes.put(shelf, places);
      places /= PLACES_IN_PARENT;
    }
    sizes.put(Market.MASS, Market.MASS_ODDS.size() * MASS_DEPTH.length);
    sizes.put(Market.CUSTOMERS, Market.CUSTOMER_LISTS);
    Market.PANELS.forEach(panel -> sizes.put(panel, 2 * Market.PANEL_TWINS));
    return sizes;
  }

  @Override
  public Chunks chunks(Order order, int rows) {
    requireHouseholdOrder(order);
    return new HouseholdChunks(this, rows);
  }

  @Override
  public LiveFeed feed(Order order, int rows) {
    requireHouseholdOrder(order);
    return new ClassicFeed(this, rows);
  }

  private void requireHouseholdOrder(Order order) {
    require(order == Order.HOUSEHOLD, shape() + " data comes only in household order");
  }

  @Override
  public boolean isGiant(int household) {
    return household % calibration.giantPeriod() == calibration.giantPeriod() / 2;
  }

  /// Also defined from [#households()] up, for households that arrive later.
  @Override
  public void segmentsOf(int household, IntArrayList out) {
    out.clear();
    Dice dice = new Dice(seed(), HOUSEHOLD, household);
    Profile profile = profile(dice);
    if (dice.chance(LOCATED_SHARE)) {
      joinPlaces(profile.zip(), out);
    }
    if (isGiant(household)) {
      joinEverywhere(dice, out);
      return;
    }
    if (profile.liveliness() >= 1 - ACTIVE_SHARE) {
      joinMass(dice, out);
    }
    joinPanels(dice, out);
    // A Pareto tail with exponent 2.5, cut off at a hundred times the usual activity.
    double tail = StrictMath.pow(Math.max(1e-5, 1 - profile.liveliness()), -0.4) - 0.85;
    joinFamilies(profile, 1 + (int) (calibration.activity() * tail), dice, out);
  }

  /// Replaces the contents of `out` with segments that the household joins later, in keeping with
  /// its tastes. It may be in some already.
  void laterSegmentsOf(int household, Dice dice, IntArrayList out) {
    out.clear();
    joinFamilies(profile(new Dice(seed(), HOUSEHOLD, household)), 1 + dice.below(2), dice, out);
  }

  private static Profile profile(Dice dice) {
    int zip = ZIP.draw(dice);
    int[] favourites = new int[FAVOURITES];
    for (int i = 0; i < FAVOURITES; i++) {
      favourites[i] = CATEGORY.draw(dice);
    }
    favourites[0] = (favourites[0] + state(zip)) % CATEGORIES;
    return new Profile(zip, dice.unit(), IntArrayList.wrap(favourites));
  }

  private static int state(int zip) {
    return zip / (PLACES_IN_PARENT * PLACES_IN_PARENT);
  }

  private void joinFamilies(Profile profile, int draws, Dice dice, IntArrayList out) {
    int localShift =
        new Dice(seed(), LOCAL_TASTE, state(profile.zip())).below(families.perCategory());
    int[] drawn = new int[draws];
    for (int i = 0; i < draws; i++) {
      int category =
          dice.chance(0.7)
              ? profile.favourites().getInt(dice.below(FAVOURITES))
              : dice.below(CATEGORIES);
      int shift = dice.chance(0.25) ? localShift : 0;
      drawn[i] = (category << RANK_BITS) | ((rank.draw(dice) + shift) % families.perCategory());
    }
    Arrays.sort(drawn);
    for (int i = 0; i < draws; i++) {
      if (i == 0 || drawn[i] != drawn[i - 1]) {
        families.join(drawn[i] >>> RANK_BITS, drawn[i] & ((1 << RANK_BITS) - 1), dice, out);
      }
    }
  }

  private void joinPlaces(int zip, IntArrayList out) {
    int place = zip;
    for (int start : placeStarts) {
      out.add(start + place);
      place /= PLACES_IN_PARENT;
    }
  }

  private void joinMass(Dice dice, IntArrayList out) {
    for (int family = 0; family < Market.MASS_ODDS.size(); family++) {
      double depth = dice.unit() / Market.MASS_ODDS.get(family);
      for (int member = 0; member < MASS_DEPTH.length && depth < MASS_DEPTH[member]; member++) {
        out.add(massStart + family * MASS_DEPTH.length + member);
      }
    }
    for (int list = 0; list < Market.CUSTOMER_LISTS; list++) {
      if (dice.unit() * (list + 1) < 0.3) {
        out.add(customerStart + list);
      }
    }
  }

  /// Panel segments come as twins, and their sizes are spread evenly within 25% of the mean.
  private void joinPanels(Dice dice, IntArrayList out) {
    for (int start : panelStarts) {
      int twin = dice.below(Market.PANEL_TWINS);
      int standing = twin * 617 % Market.PANEL_TWINS;
      if (dice.chance(0.45 + 0.3 * standing / Market.PANEL_TWINS)) {
        out.add(start + 2 * twin);
        if (dice.chance(0.97)) {
          out.add(start + 2 * twin + 1);
        }
      }
    }
  }

  private void joinEverywhere(Dice dice, IntArrayList out) {
    int placesFrom = firstFrom("geo/");
    int placesTo = firstFrom("geo0");
    for (int from = 0; from + GIANT_STRIDE <= segments(); from += GIANT_STRIDE) {
      int segment = from + dice.below(GIANT_STRIDE);
      if (segment < placesFrom || segment >= placesTo) {
        out.add(segment);
      }
    }
  }
}
