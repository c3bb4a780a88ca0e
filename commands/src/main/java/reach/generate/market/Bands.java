package reach.generate.market;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import reach.generate.market.Layer.Design;
import reach.generate.market.Layer.Scale;
import reach.generate.random.Dice;
import reach.generate.random.Permutation;

/// Segments that are sold in disjoint sets: bands of a model's score, of age and of income, owners
/// and renters, and regions.
///
/// Each trait ranks its households once. A provider's *version* blurs that ranking, cuts it in its
/// own places, and covers its own share of the households. So one version's bands never overlap,
/// and each overlaps a few bands of every other version.
public final class Bands {
  /// How far a provider may misplace a household, as a share of the ranking.
  private static final double SCORE_BLUR = 0.15;

  private static final double DEMOGRAPHIC_BLUR = 0.06;
  private static final double REGION_BLUR = 0.005;

  /// The least and most of a trait's households that a version covers.
  private static final double LEAST_COVERAGE = 0.4;

  private static final double MOST_COVERAGE = 0.95;

  /// Half of all scores are sold as deciles. The last kind is the top 1%, the next 4%, and so on.
  private static final List<Sizes> SCORE_CUTS =
      List.of(
          Sizes.equal(10, 1, 0),
          Sizes.equal(10, 1, 0),
          Sizes.equal(10, 1, 0),
          Sizes.equal(10, 1, 0),
          Sizes.equal(5, 1, 0),
          Sizes.equal(20, 1, 0),
          Sizes.equal(100, 1, 0),
          new Sizes(new double[] {0, 0.01, 0.05, 0.1, 0.25, 0.5, 1}, 0));

  private final SortedMap<String, List<Design>> shelves = new TreeMap<>();
  private final Dice dice;

  private Bands(Dice dice) {
    this.dice = dice;
  }

  /// The layers on each shelf. They hold about a fifth of a short row, and a twentieth of a long
  /// one.
  public static SortedMap<String, List<Design>> design(
      Profiles profiles, double meanDegree, Dice dice) {
    var bands = new Bands(dice);
    bands.addTraits(profiles, Math.clamp((long) meanDegree / 16, 2, 8));
    bands.addScores(profiles, Math.min(0.12 * meanDegree, 10 + 0.04 * meanDegree));
    return bands.shelves;
  }

  private void addTraits(Profiles profiles, int versions) {
    Population known = profiles.known();
    sell("age/%s/", known, scale(DEMOGRAPHIC_BLUR), versions, () -> uneven(6 + dice.below(8)));
    sell("income/%s/", known, scale(DEMOGRAPHIC_BLUR), versions, () -> uneven(5 + dice.below(10)));
    sell("tenure/%s/", known, scale(DEMOGRAPHIC_BLUR), versions, this::ownersAndRenters);
    var map = new Scale(dice.bits(), REGION_BLUR, /* geographic= */ true);
    List<Integer> counts = List.of(9, 50, 210);
    sell("region/%s/", profiles.located(), map, versions, () -> uneven(any(counts)));
  }

  /// Adds models until they give the mean household `degree` segments. Each scores the households
  /// that have shown some interest in its category.
  private void addScores(Profiles profiles, double degree) {
    for (double left = degree; left > 0; ) {
      int category = dice.below(Market.CATEGORIES.size());
      Population scored = profiles.interested(category, StrictMath.pow(30, -dice.unit()), dice);
      String shelf = "score/%s/" + Market.CATEGORIES.get(category) + "/";
      left -= sell(shelf, scored, scale(SCORE_BLUR), 2 + dice.below(4), () -> any(SCORE_CUTS));
    }
  }

  /// Adds some providers' versions of a trait, and returns what they add to the mean degree.
  ///
  /// @param shelf a format that takes the provider
  private double sell(
      String shelf, Population population, Scale scale, int versions, Supplier<Sizes> cuts) {
    var sellers = new Permutation(Market.PROVIDERS.size(), dice.bits());
    double degree = 0;
    for (int version = 0; version < versions; version++) {
      double coverage = LEAST_COVERAGE + (MOST_COVERAGE - LEAST_COVERAGE) * dice.unit();
      var design =
          new Design(
              population, 1, cuts.get(), Variants.covering(coverage), !scale.geographic(), scale);
      String prefix = Market.BANDS + shelf.formatted(Market.PROVIDERS.get(sellers.apply(version)));
      shelves.computeIfAbsent(prefix, _ -> new ArrayList<>()).add(design);
      degree += design.degree();
    }
    return degree;
  }

  private Scale scale(double blur) {
    return new Scale(dice.bits(), blur, /* geographic= */ false);
  }

  private Sizes ownersAndRenters() {
    return new Sizes(new double[] {0, 0.62 + 0.06 * dice.unit(), 1}, 0);
  }

  /// The largest band has up to three times the households of the smallest.
  private Sizes uneven(int bands) {
    double[] ends = new double[bands + 1];
    for (int band = 0; band < bands; band++) {
      ends[band + 1] = ends[band] + StrictMath.pow(3, dice.unit());
    }
    return new Sizes(Arrays.stream(ends).map(end -> end / ends[bands]).toArray(), 0);
  }

  private <T> T any(List<T> choices) {
    return choices.get(dice.below(choices.size()));
  }
}
