package reach.plan;

import static reach.plan.SetSystem.some;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;

/// A seeded catalog of regions, in each of which exact greedy wins a near tie that a sample cannot
/// call, and a plan that loses it reaches far less.
final class TieCatalog {
  private enum Kind {
    /// Equal bands, and random models that are a little smaller.
    BANDS,
    /// Three rows, and a column that is a little smaller than the first. The others are far
    /// smaller.
    ROWS,
    /// A model that is mostly one of two halves.
    LOOK_ALIKE,
    /// Many states, and fewer bands that cross them and are a little smaller.
    GRID
  }

  final SetSystem data = new SetSystem();
  final Ask ask;

  private final Random random;
  private final int[] bought;

  /// Households that one large segment holds. Each other segment holds a different number of them,
  /// so the ties show only once that is picked.
  private final int[] common;

  private int segments;

  /// @param households about how many the regions hold
  TieCatalog(long seed, int households) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    int regions = new int[] {1, 2, 5, 12, 30, 60}[random.nextInt(6)];
    int size = households / regions / 3;
    boolean decoys = random.nextInt(3) == 0 && regions >= 12;
    bought = data.fresh(decoys ? 3 * size / 2 : 100);
    common = data.fresh(random.nextInt(3) == 0 ? 3 * size : 0);
    data.add("bought", bought);
    int k = common.length > 0 ? 1 : 0;
    if (common.length > 0) {
      data.add("s/common", common);
    }
    Kind usual = Kind.values()[random.nextInt(4)];
    boolean mixed = random.nextInt(4) == 0;
    double spread = random.nextBoolean() ? 0 : 0.4;
    for (int region = 0; region < regions; region++) {
      int own = (int) (size * (1 - spread * random.nextDouble()));
      int gap = random.nextBoolean() ? 1 + random.nextInt(3) : 1 + own / 200;
      k +=
          switch (mixed ? Kind.values()[random.nextInt(4)] : usual) {
            case BANDS -> addBands(own, gap);
            case ROWS -> addRows(own, gap);
            case LOOK_ALIKE -> addLookAlike(own, gap);
            case GRID -> addGrid(3 * own, random.nextInt(5, 6 + 200 / regions));
          };
    }
    for (int i = decoys ? Math.max(500, (8 * k + 64)) : 0; i > 0; i--) {
      data.add("s/resold/" + i, bought);
    }
    for (int i = random.nextBoolean() ? 100 : 0; i > 0; i--) {
      add(data.fresh(size / 50 + 1));
    }
    ask = Ask.plan(k + (random.nextInt(4) == 0 ? random.nextInt(1 + k / 4) : 0)).from("s/");
    if (decoys || random.nextInt(3) > 0) {
      ask.noneOf("bought");
    }
  }

  private int addBands(int size, int gap) {
    int bands = random.nextInt(2, 5);
    int[] all = data.fresh(bands * size);
    IntStream.range(0, bands).forEach(i -> add(Arrays.copyOfRange(all, i * size, (i + 1) * size)));
    for (int models = random.nextInt(1, 9); models > 0; models--) {
      add(Arrays.copyOf(IntArrays.shuffle(all, random), size - gap));
    }
    return bands;
  }

  private int addRows(int size, int gap) {
    int later = size * 5 / 6;
    int[] all = data.fresh(size + 2 * later);
    add(Arrays.copyOf(all, size));
    add(Arrays.copyOfRange(all, size, size + later));
    add(Arrays.copyOfRange(all, size + later, all.length));
    IntArrays.shuffle(all, random);
    int lesser = size * 43 / 60;
    int both = lesser + size * 28 / 60;
    add(Arrays.copyOf(all, lesser));
    add(Arrays.copyOfRange(all, lesser, both));
    add(Arrays.copyOfRange(all, both, both + size - gap));
    return 3;
  }

  private int addLookAlike(int size, int gap) {
    int[] women = data.fresh(size);
    int[] men = data.fresh(size * 4 / 5);
    int inside = size * random.nextInt(70, 90) / 100;
    add(women);
    add(men);
    add(Arrays.copyOf(women, inside), Arrays.copyOf(men, size - inside - gap));
    return 2;
  }

  private int addGrid(int households, int states) {
    int size = households / states;
    int[] all = data.fresh(size * states);
    IntStream.range(0, states).forEach(i -> add(Arrays.copyOfRange(all, i * size, (i + 1) * size)));
    IntArrays.shuffle(all, random);
    int band = size - 1 - size / 100;
    IntStream.range(0, states * 2 / 3)
        .forEach(i -> add(Arrays.copyOfRange(all, i * band, (i + 1) * band)));
    return states;
  }

  /// Names are in no order, and sizes say little of gains.
  private void add(int[]... parts) {
    int[] own = Arrays.stream(parts).flatMapToInt(Arrays::stream).toArray();
    data.add(
        "s/" + random.nextInt(1_000) + "/" + segments++,
        own,
        some(common, random.nextInt(1 + common.length / 10), random),
        common.length == 0 ? new int[0] : some(bought, random.nextInt(100), random));
  }
}
