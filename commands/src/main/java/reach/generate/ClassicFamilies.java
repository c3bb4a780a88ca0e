package reach.generate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import reach.generate.market.Listing;
import reach.generate.market.Market;
import reach.generate.market.Shape;
import reach.generate.market.Variants;
import reach.generate.random.Dice;
import reach.generate.random.Permutation;

/// Where each of the classic shapes' families is on sale, by its category and rank.
final class ClassicFamilies {
  private static final int PROVIDERS = Market.PROVIDERS.size();

  private final int perCategory;

  /// Scatters popular rows over a shelf, so that ID order says nothing of size.
  private final int[] rowPosition;

  private final List<Listing> categories;

  ClassicFamilies(Market market, Shape shape, Dice dice) {
    perCategory = shape.shelfRows * PROVIDERS;
    rowPosition = new int[shape.shelfRows];
    for (int row = 0; row < rowPosition.length; row++) {
      int other = dice.below(row + 1);
      rowPosition[row] = rowPosition[other];
      rowPosition[other] = row;
    }
    categories =
        Market.CATEGORIES.stream()
            .map(category -> Listing.of(market, category, perCategory, Permutation.IDENTITY))
            .toList();
  }

  int perCategory() {
    return perCategory;
  }

  /// Adds the members of a family that one of its households is in.
  void join(int category, int rank, Dice dice, IntArrayList out) {
    long bits = dice.bits();
    int place = rowPosition[rank / PROVIDERS] * PROVIDERS + (rank + 11 * category) % PROVIDERS;
    for (int member = 0; member < Market.FAMILY; member++) {
      if (Variants.RESOLD.holds(member, bits)) {
        out.add(categories.get(category).segment(place, member));
      }
    }
  }
}
