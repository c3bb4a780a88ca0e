package reach.generate;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/// Where each audience is on sale. A *family* is one audience in one category, sold as eight
/// segments: four by its own provider and four by three resellers.
final class Families {
  private static final int PROVIDERS = Market.PROVIDERS.size();

  /// Which provider sells each member, counted from the family's own.
  private static final int[] SELLER = {0, 0, 0, 0, 7, 7, 12, 19};

  /// A member holds the households whose depth, out of 256, is below this. So members nest.
  private static final int[] DEPTH = {256, 256, 192, 96, 256, 160, 256, 224};

  /// A member loses this many households in 128 at random, so that copies are only near-copies.
  private static final int[] LOSS = {0, 6, 0, 0, 10, 10, 16, 6};

  private final int perCategory;

  /// Scatters popular rows over a shelf, so that ID order says nothing of size.
  private final int[] rowPosition;

  private final int[] shelfStart = new int[Market.CATEGORIES.size() * PROVIDERS];

  Families(Market market, Shape shape, Dice dice) {
    perCategory = shape.shelfRows * PROVIDERS;
    rowPosition = new int[shape.shelfRows];
    for (int row = 0; row < rowPosition.length; row++) {
      int other = dice.below(row + 1);
      rowPosition[row] = rowPosition[other];
      rowPosition[other] = row * Market.FAMILY;
    }
    for (int shelf = 0; shelf < shelfStart.length; shelf++) {
      String provider = Market.PROVIDERS.get(shelf % PROVIDERS);
      String category = Market.CATEGORIES.get(shelf / PROVIDERS);
      shelfStart[shelf] = market.start(Market.prefix(provider, category));
    }
  }

  int perCategory() {
    return perCategory;
  }

  /// Adds the members of a family that one of its households is in.
  void join(int category, int rank, Dice dice, IntArrayList out) {
    long bits = dice.bits();
    int depth = (int) (bits >>> 56);
    int position = rowPosition[rank / PROVIDERS];
    int owner = rank + 11 * category;
    for (int member = 0; member < Market.FAMILY; member++, bits >>>= 7) {
      if (depth < DEPTH[member] && (bits & 127) >= LOSS[member]) {
        int shelf = category * PROVIDERS + (owner + SELLER[member]) % PROVIDERS;
        out.add(shelfStart[shelf] + position + member);
      }
    }
  }
}
