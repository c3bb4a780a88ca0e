package reach.generate.market;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reach.generate.market.Layer.Design;
import reach.generate.random.Dice;

/// The providers' segments, which are where the shapes differ. Each category is many layers. All
/// draw mostly on the households that favour it, so its segments overlap.
public final class Audiences {
  private static final int CATEGORIES = Market.CATEGORIES.size();
  private static final double JITTER = 0.3;

  /// The narrowest interest's share of all households.
  private static final double NARROWEST = 0.02;

  /// One layer in this many is regional, in up to [#REGIONAL_AREAS] areas.
  private static final int REGIONAL_PERIOD = 4;

  private static final int REGIONAL_AREAS = 40;
  private static final int LEAST_FAMILIES_IN_AREA = 8;

  /// The flat shape's largest families. Nine in ten are in the first few categories, so the best
  /// picks are the others, which are no larger.
  private static final int PLATEAU_FAMILIES = 5_000;

  private static final int CROWDED_CATEGORIES = 3;

  /// The share of all households in one of them. Each member holds half.
  private static final double PLATEAU_SHARE = 0.04;

  /// In the gentle shape, a family's size falls with this power of its interest's rank.
  private static final double GENTLE_SLOPE = 0.1;

  private final Shape shape;
  private final Profiles profiles;
  private final int families;

  /// Layers share these tables, which then fit the processor's cache.
  private final Map<Integer, Sizes> sizesByCount = new HashMap<>();

  /// @param families how many each category has room for
  public Audiences(Shape shape, Profiles profiles, int families) {
    this.shape = shape;
    this.profiles = profiles;
    this.families = families;
  }

  /// The layers of each category, which together give the mean household `degree` segments.
  public List<List<Design>> design(double degree, Dice dice) {
    List<List<Design>> categories = new ArrayList<>();
    for (int category = 0; category < CATEGORIES; category++) {
      categories.add(shape == Shape.FLAT ? plateau(category, dice) : new ArrayList<>());
    }
    double left =
        degree - categories.stream().flatMap(List::stream).mapToDouble(Design::degree).sum();
    for (int category = 0; category < CATEGORIES; category++) {
      List<Design> layers = categories.get(category);
      double wanted = left / (CATEGORIES - category);
      List<Design> more = share(interests(category, wanted, dice), families - layers.size());
      left -= more.stream().mapToDouble(Design::degree).sum();
      layers.addAll(more);
    }
    return categories;
  }

  private List<Design> plateau(int category, Dice dice) {
    int count =
        category < CROWDED_CATEGORIES
            ? PLATEAU_FAMILIES * 9 / 10 / CROWDED_CATEGORIES
            : Math.ceilDiv(PLATEAU_FAMILIES / 10, CATEGORIES - CROWDED_CATEGORIES);
    List<Design> layers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Population fans = profiles.interested(category, 2 * PLATEAU_SHARE, dice);
      Sizes sizes = Sizes.equal(1, Math.min(1, PLATEAU_SHARE / fans.share()), 0.15);
      layers.add(new Design(fans, 1, sizes, Variants.HALVES));
    }
    return layers;
  }

  /// Ever narrower interests, until they give the mean household about `degree` segments.
  private List<Population> interests(int category, double degree, Dice dice) {
    double broadest =
        switch (shape) {
          case DEEP -> 0.5;
          case WIDE -> 0.06;
          default -> 0.03;
        };
    double degreeOfAll = sizes(1).filled() * variants().meanHeld();
    List<Population> interests = new ArrayList<>();
    for (double left = degree / degreeOfAll; interests.isEmpty() || left > NARROWEST / 2; ) {
      double share = Math.max(NARROWEST, broadest * StrictMath.pow(interests.size() + 1, -0.6));
      interests.add(profiles.interested(category, share, dice));
      left -= interests.getLast().share();
    }
    return interests;
  }

  /// Gives each interest one family, and a share of the rest in keeping with its breadth.
  private List<Design> share(List<Population> interests, int room) {
    double slope = shape == Shape.GENTLE ? GENTLE_SLOPE : 0;
    double[] weights = new double[interests.size()];
    Arrays.setAll(weights, rank -> interests.get(rank).share() * StrictMath.pow(rank + 1, slope));
    double total = Arrays.stream(weights).sum();
    List<Design> layers = new ArrayList<>();
    for (Population interest : interests) {
      int count = 1 + (int) ((room - interests.size()) * weights[layers.size()] / total);
      boolean regional = layers.size() % REGIONAL_PERIOD == 1;
      int areas = regional ? Math.clamp(count / LEAST_FAMILIES_IN_AREA, 1, REGIONAL_AREAS) : 1;
      layers.add(new Design(interest, areas, sizes(count / areas), variants()));
    }
    return layers;
  }

  private Sizes sizes(int count) {
    return sizesByCount.computeIfAbsent(
        count, _ -> isEven() ? Sizes.equal(count, 1, 0.2) : Sizes.zipf(count, JITTER));
  }

  private Variants variants() {
    return isEven() ? Variants.HALVES : Variants.RESOLD;
  }

  /// Whether an interest's segments are all of about one size.
  private boolean isEven() {
    return shape == Shape.SMALL || shape == Shape.GENTLE;
  }
}
