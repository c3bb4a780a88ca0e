package reach.generate.market;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import reach.generate.random.Dice;
import reach.generate.random.Permutation;

/// The kinds of household. Household `h` has profile `h % COUNT`, which gives its activity, its
/// favourite categories and whether its address is known.
public final class Profiles {
  public static final int COUNT = 4096;

  /// One household in this many has just moved in, and is in very few segments.
  private static final int NEWCOMER_PERIOD = 32;

  /// One household in this many is in no layer of audiences. [reach.generate.market.Giants] are
  /// among these.
  public static final int BARE_PERIOD = 64;

  public static final int FIRST_BARE = 1;

  private static final int CATEGORIES = Market.CATEGORIES.size();
  private static final int FAVOURITES = 3;

  /// The share of a household's audiences that it draws from its favourite categories.
  private static final double FOCUS = 0.65;

  /// About how many audiences a newcomer is in.
  private static final double NEWCOMER_DEGREE = 3;

  /// The rest have no known address, age or income, or a few picks would cover everyone.
  private static final double KNOWN_SHARE = 0.7;

  /// The activity that 55% of households reach. Only they are in mass audiences and customer lists.
  private static final double ACTIVE = 0.52;

  private final int households;
  private final double[] activity = new double[COUNT];
  private final boolean[] known = new boolean[COUNT];

  /// For each category and profile, the odds of joining it. Their mean is about 1.
  private final double[][] odds = new double[CATEGORIES][COUNT];

  public Profiles(int households, double meanDegree, Dice dice) {
    this.households = households;
    Permutation quantiles = new Permutation(COUNT, dice.bits());
    for (int profile = 0; profile < COUNT; profile++) {
      // A Pareto tail with exponent 2.5, scaled to a mean of 1.
      double tail = (StrictMath.pow((quantiles.apply(profile) + 0.5) / COUNT, -0.4) - 0.85) / 0.81;
      activity[profile] =
          isNewcomer(profile) ? NEWCOMER_DEGREE / meanDegree : isBare(profile) ? 0 : tail;
      known[profile] = dice.chance(KNOWN_SHARE);
      for (double[] category : odds) {
        category[profile] = activity[profile] * (1 - FOCUS);
      }
      for (int i = 0; i < FAVOURITES; i++) {
        odds[dice.below(CATEGORIES)][profile] +=
            activity[profile] * FOCUS * CATEGORIES / FAVOURITES;
      }
    }
  }

  private static boolean isNewcomer(int profile) {
    return profile % NEWCOMER_PERIOD == 0;
  }

  private static boolean isBare(int profile) {
    return profile % BARE_PERIOD == FIRST_BARE;
  }

  Population newcomers() {
    return where(Profiles::isNewcomer);
  }

  Population settled() {
    return where(profile -> !isNewcomer(profile));
  }

  Population located() {
    return where(profile -> known[profile] || isNewcomer(profile));
  }

  Population known() {
    return where(profile -> known[profile] && !isNewcomer(profile));
  }

  Population active() {
    return where(profile -> activity[profile] >= ACTIVE);
  }

  /// Draws the households with one interest in a category: up to `share` of all, and mostly those
  /// who are active and favour it.
  Population interested(int category, double share, Dice dice) {
    return where(profile -> dice.chance(share * odds[category][profile]));
  }

  /// Draws at least this share of all households, whatever their activity and tastes.
  Population atRandom(double share, Dice dice) {
    Permutation order = new Permutation(COUNT, dice.bits());
    int[] drawn =
        IntStream.range(0, COUNT)
            .map(order::apply)
            .filter(profile -> !isNewcomer(profile) && !isBare(profile))
            .limit((long) Math.ceil(share * COUNT))
            .sorted()
            .toArray();
    return new Population(drawn, households);
  }

  private Population where(IntPredicate wanted) {
    IntArrayList profiles = new IntArrayList();
    for (int profile = 0; profile < COUNT; profile++) {
      if (wanted.test(profile)) {
        profiles.add(profile);
      }
    }
    return new Population(profiles.toIntArray(), households);
  }
}
