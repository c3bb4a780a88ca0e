package reach.plan;

import static reach.plan.SetSystem.some;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/// A seeded catalog of disjoint blocks in one area, which aims at a bound that a [LocalCatalog]
/// seldom meets. It suits bounds that are a fortieth of the product's.
final class BlockCatalog {
  enum Aim {
    /// The blocks need a sample on which another column is too long to hold.
    LONG_COLUMN,
    /// So many blocks are equal that the sample must outgrow one shortlist.
    NOISY_PICKS,
    /// The largest segments hold little of the area, so the first sample is far too large.
    LATE_RIVALS,
    /// A small pool has more segments than are sent to the shards.
    TINY_SEGMENTS
  }

  final SetSystem data = new SetSystem();
  final Ask ask;

  private final SplittableRandom random;
  private int segments;

  BlockCatalog(long seed) {
    random = new SplittableRandom(seed);
    Aim aim = Aim.values()[(int) (seed % Aim.values().length)];
    int[] area = data.fresh(random.nextInt(110_000, aim == Aim.LONG_COLUMN ? 160_000 : 400_000));
    data.add("geo/0", area).add("geo/1", area).add("geo/2", area);
    data.add("elsewhere", data.fresh(random.nextInt(area.length, 2 * area.length)));
    int k =
        switch (aim) {
          case LONG_COLUMN -> {
            int length = random.nextInt(51_000, 70_000);
            add(Arrays.copyOf(area, length));
            int each = random.nextInt(15, 40);
            addBlocks(area, length, (area.length - length) / each, each, random.nextInt(30));
            yield random.nextInt(300, 600);
          }
          case NOISY_PICKS -> {
            int count = random.nextInt(800, 2_000);
            addBlocks(area, 0, count, area.length / count, 0);
            yield random.nextInt(100, 250);
          }
          case LATE_RIVALS -> {
            int count = random.nextInt(2, 200);
            int each = Math.min(60_000, area.length / count);
            addBlocks(area, 0, count, each, 0);
            int[] outside = data.fresh(each + 100);
            IntStream.range(0, Math.min(600, 2_000_000 / each))
                .forEach(_ -> add(outside, some(area, random.nextInt(1, 4), random)));
            yield random.nextInt(1, Math.min(count, 60) + 1);
          }
          case TINY_SEGMENTS -> {
            int[] home = Arrays.copyOf(area, 1 << random.nextInt(6, 17));
            IntStream.range(0, random.nextInt(5_001, 7_000))
                .forEach(_ -> add(some(home, random.nextInt(1, 3), random)));
            yield random.nextInt(1, 250);
          }
        };
    ask = Ask.plan(k).from("s/");
    if (aim != Aim.TINY_SEGMENTS || random.nextBoolean()) {
      ask.allOf("geo/0", "geo/1", "geo/2");
    }
    if (random.nextInt(4) == 0) {
      ask.including("s/0");
    }
  }

  /// @param outside each block's households outside the area
  private void addBlocks(int[] area, int from, int count, int each, int outside) {
    for (int i = 0; i < count; i++) {
      add(Arrays.copyOfRange(area, from + i * each, from + (i + 1) * each), data.fresh(outside));
    }
  }

  private void add(int[]... parts) {
    data.add("s/" + segments++, parts);
  }
}
