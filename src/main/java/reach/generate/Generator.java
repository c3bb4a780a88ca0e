package reach.generate;

import static reach.base.Checks.require;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/// A data set: power-law, and correlated by topic, place and resale.
///
/// A household's segments depend only on the shape, the seed and its number. The size only says how
/// many households there are, so a smaller data set is a prefix of a larger one.
public final class Generator implements PairSource {
  public static final long MAX_PAIRS = 20_000_000_000L;

  private static final int LAYOUT = 1;
  private static final int HOUSEHOLD = 2;
  private static final int LOCAL_TASTE = 3;

  private static final int CATEGORIES = Market.CATEGORIES.size();
  private static final int FAVOURITES = 3;
  private static final int HEAVY_STRIDE = 20;
  private static final int RANK_BITS = 20;

  /// Only this share of households, the most active, is in giants and customer lists. Were those
  /// independent, a few would cover everyone and any plan would be a good one.
  private static final double ACTIVE_SHARE = 0.55;

  /// The rest have no known address, or the eight regions would cover everyone.
  private static final double LOCATED_SHARE = 0.7;

  private static final double[] GIANT_ODDS = {0.6, 0.45, 0.3, 0.2, 0.15, 0.1};
  private static final double[] GIANT_DEPTH = {1, 0.95, 0.75, 0.5};
  private static final Zipf ZIP = new Zipf(Market.ZIPS, 450);
  private static final Zipf CATEGORY = new Zipf(CATEGORIES, 8);

  /// @param liveliness its quantile of activity, in `[0, 1)`
  private record Profile(int zip, double liveliness, IntList favourites) {}

  private final Shape shape;
  private final long seed;
  private final int households;
  private final Market market;
  private final Families families;
  private final Zipf rank;
  private final int[] placeStarts;
  private final int[] panelStarts;
  private final int giantStart;
  private final int customerStart;

  /// @param pairs about how many pairs to make; households are whole, so the count is not exact
  public Generator(Shape shape, long seed, long pairs) {
    require(pairs > 0 && pairs <= MAX_PAIRS, "pairs must be 1 to " + MAX_PAIRS + ", got " + pairs);
    this.shape = shape;
    this.seed = seed;
    households = (int) Math.ceil(pairs / shape.meanDegree);
    market = new Market(shape);
    families = new Families(market, shape, new Dice(seed, LAYOUT, 0));
    rank = new Zipf(families.perCategory(), shape.flatness);
    placeStarts = Market.PLACE_SHELVES.reversed().stream().mapToInt(market::start).toArray();
    panelStarts = Market.PANELS.stream().mapToInt(market::start).toArray();
    giantStart = market.start(Market.GIANTS);
    customerStart = market.start(Market.CUSTOMERS);
  }

  public long seed() {
    return seed;
  }

  public double meanDegree() {
    return shape.meanDegree;
  }

  Market market() {
    return market;
  }

  @Override
  public int households() {
    return households;
  }

  @Override
  public int segments() {
    return market.segments();
  }

  @Override
  public String name(int segment) {
    return market.name(segment);
  }

  @Override
  public int find(String id) {
    return market.find(id);
  }

  public static String householdId(int household) {
    return "hh" + household;
  }

  /// Whether this is one of the rare households that are in a twentieth of all segments.
  public boolean isHeavy(int household) {
    return household % shape.heavyPeriod == shape.heavyPeriod / 2;
  }

  /// Also defined from [#households()] up, for households that arrive later.
  @Override
  public void segmentsOf(int household, IntArrayList out) {
    out.clear();
    Dice dice = new Dice(seed, HOUSEHOLD, household);
    Profile profile = profile(dice);
    if (dice.chance(LOCATED_SHARE)) {
      joinPlaces(profile.zip(), out);
    }
    if (isHeavy(household)) {
      joinEverywhere(dice, out);
      return;
    }
    if (profile.liveliness() >= 1 - ACTIVE_SHARE) {
      joinGiants(dice, out);
    }
    joinPanels(dice, out);
    // A Pareto tail with exponent 2.5, cut off at a hundred times the usual activity.
    double tail = StrictMath.pow(Math.max(1e-5, 1 - profile.liveliness()), -0.4) - 0.85;
    joinFamilies(profile, 1 + (int) (shape.activity * tail), dice, out);
  }

  /// Replaces the contents of `out` with segments that the household joins later, in keeping with
  /// its tastes. It may be in some already.
  void laterSegmentsOf(int household, Dice dice, IntArrayList out) {
    out.clear();
    joinFamilies(profile(new Dice(seed, HOUSEHOLD, household)), 1 + dice.below(2), dice, out);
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
    return zip / (Market.PLACES_IN_PARENT * Market.PLACES_IN_PARENT);
  }

  private void joinFamilies(Profile profile, int draws, Dice dice, IntArrayList out) {
    int localShift =
        new Dice(seed, LOCAL_TASTE, state(profile.zip())).below(families.perCategory());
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
      place /= Market.PLACES_IN_PARENT;
    }
  }

  private void joinGiants(Dice dice, IntArrayList out) {
    for (int family = 0; family < Market.GIANT_FAMILIES; family++) {
      double depth = dice.unit() / GIANT_ODDS[family];
      for (int member = 0; member < Market.GIANT_FAMILY && depth < GIANT_DEPTH[member]; member++) {
        out.add(giantStart + family * Market.GIANT_FAMILY + member);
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
    for (int from = 0; from + HEAVY_STRIDE <= segments(); from += HEAVY_STRIDE) {
      int segment = from + dice.below(HEAVY_STRIDE);
      if (segment < placesFrom || segment >= placesTo) {
        out.add(segment);
      }
    }
  }
}
