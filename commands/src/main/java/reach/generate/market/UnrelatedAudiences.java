package reach.generate.market;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import reach.generate.market.Layer.Design;
import reach.generate.random.Dice;

/// The providers' segments of [Shape#LIKE] and [Shape#CROWD]. They follow no taste or place, so in
/// any target only chance and their sizes tell them apart. That is what a sample shows worst.
///
/// @param families how many each category has
public record UnrelatedAudiences(Shape shape, Profiles profiles, int families) {
  private static final Variants VARIANTS = Variants.FEW_COPIES;

  /// It gives sizes a deviation of 3%.
  private static final double JITTER = 0.1;

  /// A layer's families are disjoint. They hold only about this share of all households, or else
  /// one layer would be the best plan.
  private static final double LAYER_SHARE = 0.05;

  /// In the like shape, one family in this many is larger, by [#TAIL_EXCESS] on average and at most
  /// by [#MOST_EXCESS].
  private static final int TAIL_PERIOD = 5_000;

  private static final double TAIL_EXCESS = 0.2;
  private static final double MOST_EXCESS = 1;

  /// In the crowd, a family's size falls with this power of its rank.
  private static final double SLOPE = 0.03;

  /// The layers of each category, which together give the mean household `degree` segments.
  public List<List<Design>> design(double degree, Dice dice) {
    int categories = Market.CATEGORIES.size();
    double share = degree / categories / VARIANTS.meanHeld() / (1 - JITTER / 2);
    return Stream.generate(() -> layers(share, dice)).limit(categories).toList();
  }

  /// @param total the sum of the families' shares of all households
  private List<Design> layers(double total, Dice dice) {
    double[] weights = DoubleStream.generate(() -> weight(dice)).limit(families).toArray();
    double scale = total / Arrays.stream(weights).sum();
    int count = Math.clamp(Math.round(total / LAYER_SHARE), 1, families);
    List<Design> layers = new ArrayList<>();
    for (int layer = 0; layer < count; layer++) {
      double[] own =
          Arrays.copyOfRange(weights, layer * families / count, (layer + 1) * families / count);
      Population population = profiles.atRandom(scale * Arrays.stream(own).sum(), dice);
      Arrays.setAll(own, family -> scale * own[family] / population.share());
      layers.add(new Design(population, 1, Sizes.of(own, JITTER), VARIANTS));
    }
    return layers;
  }

  /// A family's size beside the smallest.
  private double weight(Dice dice) {
    double rank = 1 - dice.unit();
    if (shape == Shape.CROWD) {
      return StrictMath.pow(rank, -SLOPE);
    }
    return 1 + Math.clamp(-TAIL_EXCESS * StrictMath.log(rank * TAIL_PERIOD), 0, MOST_EXCESS);
  }
}
