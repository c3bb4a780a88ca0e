package reach.plan;

import static reach.plan.SetSystem.some;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/// Data on which exact greedy wins a tie that no sample shows, and goes on to a family of segments
/// that hardly overlap. Each returns its questions. They are small only so that they run quickly.
enum HardCatalog {
  /// Three rows cover the target, and a column that crosses them is three households smaller.
  ROWS_AND_COLUMNS {
    @Override
    List<Ask> build(SetSystem data) {
      int row = 130_000;
      data.add("others", data.fresh(2 * row));
      int[] homes = data.fresh(3 * row);
      addBands(data, "m/row/", homes, 3);
      int[] cuts = {0, row / 3 - 1, row * 7 / 12, row * 3 / 4};
      for (int i = 0; i < 3; i++) {
        int column = i;
        data.add(
            "m/column/" + i,
            IntStream.range(0, homes.length)
                .filter(place -> place % row >= cuts[column] && place % row < cuts[column + 1])
                .map(place -> homes[place])
                .toArray());
      }
      data.add("target", homes);
      return List.of(from(3).allOf("target"));
    }
  },
  /// The family fills its city, and towns that each overlap the city a little take most slots.
  FAMILY_AMONG_NEIGHBOURS {
    @Override
    List<Ask> build(SetSystem data) {
      int[] city = addUnrelated(data, 80_000, 800, 4_000);
      addFamily(data, city, 4_000, 4, 22);
      Random random = new Random(2);
      for (int town = 0; town < 300; town++) {
        data.add("m/town/" + town, data.fresh(1_180 - town / 2), some(city, 24, random));
      }
      return List.of(from(130), from(200));
    }
  },
  /// The first picks are no members of the family. With a target, no pick need be one.
  FAMILY_BEHIND_DECOYS {
    @Override
    List<Ask> build(SetSystem data) {
      addFamily(data, addUnrelated(data, 240_000, 3_000, 1_500), 1_500, 20, 70);
      IntStream.range(0, 6).forEach(i -> data.add("m/decoy/" + i, data.fresh(1_600 + 90 * i)));
      data.add("bought", data.fresh(50));
      return List.of(from(76), from(76).noneOf("bought"));
    }
  },
  /// Each region has two halves, and look-alikes whose sizes favour the wrong side.
  HALVES_IN_MANY_REGIONS {
    @Override
    List<Ask> build(SetSystem data) {
      return addRegions(data, 150, 2, 24, 700);
    }
  },
  /// Each region's households are owners or renters by chance, and many models sell its top half.
  OWNERS_AND_RENTERS_IN_MANY_REGIONS {
    @Override
    List<Ask> build(SetSystem data) {
      return addOwnersAndRenters(data, 150, 120, 1_000);
    }
  },
  /// With a slot for each region, no two of a plan's picks overlap. Greedy takes both halves of the
  /// larger regions.
  FEWER_SLOTS_THAN_HALVES {
    @Override
    List<Ask> build(SetSystem data) {
      addTiedHalves(data, 150, 50, region -> 800 + 11 * region, 1);
      return List.of(from(150).noneOf("bought"));
    }
  },
  CROWDED_HALVES {
    @Override
    List<Ask> build(SetSystem data) {
      return addRegions(data, 7, 2, 200, 5_000);
    }
  },
  REGIONAL_QUINTILES {
    @Override
    List<Ask> build(SetSystem data) {
      return addRegions(data, 20, 5, 100, 1_200);
    }
  },
  /// Markets of falling size, each with national segments that just tie with it.
  UNEQUAL_MARKETS {
    @Override
    List<Ask> build(SetSystem data) {
      Random random = new Random(4);
      int[] homes = data.fresh(250_000);
      for (int market = 0, start = 0; market < 100; market++) {
        int size = (int) (4_000 * Math.pow(0.988, market));
        data.add("m/market/" + market, Arrays.copyOfRange(homes, start, start + size));
        for (int i = 0; i < 15 && market < 40; i++) {
          data.add("m/national/" + market + "/" + i, some(homes, size, random));
        }
        start += size;
      }
      return List.of(from(50), from(100));
    }
  },
  /// A tenth of each band's households belong to other bands of its model.
  STALE_BANDS {
    @Override
    List<Ask> build(SetSystem data) {
      return addStaleBands(data, 0.1, 36, 1);
    }
  },
  VERY_STALE_BANDS {
    @Override
    List<Ask> build(SetSystem data) {
      return addStaleBands(data, 0.3, 36, 1);
    }
  },
  /// A probe tells so little here that its list is mostly other models' bands.
  VERY_STALE_BANDS_OF_MANY_MODELS {
    @Override
    List<Ask> build(SetSystem data) {
      return addStaleBands(data, 0.35, 70, 1);
    }
  },
  /// Three sellers have nearly the same copy of each band.
  RESOLD_BANDS {
    @Override
    List<Ask> build(SetSystem data) {
      return addStaleBands(data, 0.02, 12, 3);
    }
  },
  /// Each region has two families of shrinking tiers, and four sellers have every tier.
  RESOLD_TIERS_IN_A_FEW_REGIONS {
    @Override
    List<Ask> build(SetSystem data) {
      int[] sizes = {10_001, 8_770, 7_590, 6_550, 6_550, 6_550, 6_550};
      addResoldTiers(data, 70_000, sizes, /* models= */ 2, /* others= */ 56);
      return List.of(from(28).noneOf("bought"), from(20).noneOf("bought"));
    }
  },
  /// Percentiles of a few models, among unrelated segments of their size.
  THREE_MODELS_IN_A_CROWD {
    @Override
    List<Ask> build(SetSystem data) {
      return addModelsToCrowd(data, 3);
    }
  },
  TWELVE_MODELS_IN_A_CROWD {
    @Override
    List<Ask> build(SetSystem data) {
      return addModelsToCrowd(data, 12);
    }
  },
  /// Percentiles of scores that go with income, beside interests whose sizes follow a power law.
  SCORES_BESIDE_INTERESTS {
    @Override
    List<Ask> build(SetSystem data) {
      Random random = new Random(11);
      int[] homes = data.fresh(70_000);
      double[] incomes = Arrays.stream(homes).mapToDouble(_ -> random.nextGaussian()).toArray();
      for (int topic = 0; topic < 20; topic++) {
        int[] fans = some(homes, homes.length / 8, random);
        for (int rank = topic + 1; rank <= 2_000; rank += 20) {
          int half = (int) (1_000 * Math.pow(rank, -0.4));
          data.add("m/interest/" + rank, some(homes, half, random), some(fans, half, random));
        }
      }
      for (int model = 0; model < 50; model++) {
        double tie = 0.7 * random.nextDouble();
        double[] scores =
            Arrays.stream(incomes).map(i -> tie * i + random.nextGaussian()).toArray();
        int[] order = homes.clone();
        IntArrays.quickSort(order, (a, b) -> Double.compare(scores[a], scores[b]));
        addBands(data, "m/score/" + model + "/", order, 100);
      }
      return besideALargePick(data, homes, 100, random);
    }
  },
  /// Each model has so many bands that two of different models share next to nobody.
  FINE_BANDS {
    @Override
    List<Ask> build(SetSystem data) {
      Random random = new Random(7);
      int[] homes = data.fresh(90_000);
      for (int model = 0; model < 30; model++) {
        addBands(data, "m/" + model + "/", IntArrays.shuffle(homes, random), 300);
      }
      return besideALargePick(data, homes, 250, random);
    }
  };

  abstract List<Ask> build(SetSystem data);

  static Ask from(int k) {
    return Ask.plan(k).from("m/");
  }

  /// Returns the households that the segments were drawn from. Call it first.
  static int[] addUnrelated(SetSystem data, int households, int segments, int size) {
    Random random = new Random(1);
    for (int other = 0; other < segments; other++) {
      data.add("m/other/" + other, random.ints(0, households).distinct().limit(size).toArray());
    }
    return data.fresh(households);
  }

  /// Disjoint bands. Each of the first is just large enough to be greedy's next pick, so a plan
  /// that strays once never comes back to them.
  ///
  /// @param graded the bands shrink for this many steps, as the unrelated segments' gains do
  static void addFamily(SetSystem data, int[] all, int unrelatedSize, int graded, int bands) {
    int covered = 0;
    int size = 0;
    for (int band = 0; band < bands; band++) {
      if (band <= graded) {
        double lost = (double) unrelatedSize * covered / all.length;
        size = (int) (unrelatedSize - lost + 4.5 * Math.sqrt(lost)) + 1;
      }
      data.add("m/band/" + band, Arrays.copyOfRange(all, covered, covered + size));
      covered += size;
    }
  }

  /// Each region is cut into equal parts. Its look-alikes are two households smaller in the target,
  /// and larger through households outside it.
  static List<Ask> addRegions(
      SetSystem data, int regions, int parts, int lookAlikes, int firstSize) {
    Random random = new Random(3);
    int[] bought = data.fresh(50);
    data.add("bought", bought);
    for (int region = 0; region < regions; region++) {
      int size = firstSize + firstSize * region / regions / 2;
      int[] homes = data.fresh(parts * size);
      addBands(data, "m/part/" + region + "/", homes, parts);
      for (int i = 0; i < lookAlikes; i++) {
        int[] own = Arrays.copyOf(IntArrays.shuffle(homes, random), size - 2);
        data.add("m/like/" + region + "/" + i, own, bought);
      }
    }
    return List.of(from(regions * parts).noneOf("bought"));
  }

  static List<Ask> addOwnersAndRenters(SetSystem data, int regions, int models, int firstHalf) {
    Random random = new Random(15);
    data.add("bought", data.fresh(50));
    for (int region = 0; region < regions; region++) {
      int half = firstHalf + firstHalf * region / regions / 2;
      int[] homes = data.fresh(2 * half);
      int owners = random.ints(homes.length, 0, 2).sum();
      data.add("m/owners/" + region, Arrays.copyOf(homes, owners));
      data.add("m/renters/" + region, Arrays.copyOfRange(homes, owners, homes.length));
      addModels(data, region, homes, models, random);
    }
    return List.of(from(2 * regions).noneOf("bought"));
  }

  /// Regions whose models each hold half of the households. One region in `every` also has two
  /// halves, which tie with the models and win by their names.
  static void addTiedHalves(
      SetSystem data, int regions, int models, IntUnaryOperator halfOf, int every) {
    Random random = new Random(16);
    data.add("bought", data.fresh(50));
    for (int region = 0; region < regions; region++) {
      int[] homes = data.fresh(2 * halfOf.applyAsInt(region));
      if (region % every == 0) {
        addBands(data, "m/half/" + region + "/", homes, 2);
      }
      addModels(data, region, homes, models, random);
    }
  }

  private static void addModels(
      SetSystem data, int region, int[] homes, int models, Random random) {
    for (int model = 0; model < models; model++) {
      int[] top = Arrays.copyOf(IntArrays.shuffle(homes, random), homes.length / 2);
      data.add("m/model/" + region + "/" + model, top);
    }
  }

  private static List<Ask> addStaleBands(SetSystem data, double stale, int models, int sellers) {
    Random random = new Random(12);
    int size = 1_200;
    int[] homes = data.fresh(100 * size);
    for (int model = 0; model < models; model++) {
      IntArrays.shuffle(homes, random);
      for (int band = 0; band < 100 * sellers; band++) {
        int start = band % 100 * size;
        int[] kept = Arrays.copyOfRange(homes, start, start + (int) (size * (1 - stale)));
        data.add("m/" + model + "/" + band, kept, some(homes, (int) (size * stale), random));
      }
    }
    return besideALargePick(data, homes, 100, random);
  }

  /// Four regions, each with some models' tiers from four sellers, and unrelated segments.
  static void addResoldTiers(SetSystem data, int households, int[] sizes, int models, int others) {
    Random random = new Random(18);
    for (int region = 0; region < 4; region++) {
      int[] homes = data.fresh(households);
      for (int model = 0; model < models; model++) {
        IntArrays.shuffle(homes, random);
        for (int tier = 0, start = 0; tier < sizes.length; start += sizes[tier++]) {
          for (int seller = 0; seller < 4; seller++) {
            data.add(
                "m/%d/%d/%d/%d".formatted(region, model, tier, seller),
                Arrays.copyOfRange(homes, start, start + sizes[tier]));
          }
        }
      }
      for (int other = 0; other < others; other++) {
        data.add(
            "m/%d/other/%d".formatted(region, other),
            filled(new int[0], sizes[0] - 1, homes, random));
      }
    }
    data.add("bought", data.fresh(50));
  }

  /// Three regions, each with ten bands of which two sellers each know a half, five vaguer models'
  /// bands, and many unrelated segments. A large segment of other households takes the first pick.
  static Ask addFaintFamilies(SetSystem data) {
    Random random = new Random(17);
    int size = 10_000;
    for (int region = 0; region < 3; region++) {
      int[] homes = data.fresh(10 * size);
      for (int model = 0; model < 7; model++) {
        boolean family = model < 2;
        int[] order = family ? homes : IntArrays.shuffle(homes.clone(), random);
        for (int band = 0; band < 10; band++) {
          int[] whole = Arrays.copyOfRange(order, band * size, (band + 1) * size);
          int[] known = Arrays.copyOf(IntArrays.shuffle(whole, random), family ? 5_000 : 3_800);
          int lead = family && band == 0 ? 1 : 0;
          data.add(
              "m/%d/%d/%d".formatted(region, model, band),
              filled(known, size + lead, homes, random));
        }
      }
      for (int other = 0; other < 170; other++) {
        data.add("m/%d/other/%d".formatted(region, other), filled(new int[0], size, homes, random));
      }
    }
    data.add("m/large", data.fresh(6 * size)).add("bought", data.fresh(50));
    return from(28).noneOf("bought");
  }

  /// Eight regions, each with one model's tiers among unrelated segments.
  ///
  /// @param known the share of each tier that the model has right
  static void addSmallFamilies(SetSystem data, int[] sizes, double known) {
    Random random = new Random(19);
    for (int region = 0; region < 8; region++) {
      int[] homes = data.fresh(60_000);
      for (int tier = 0, start = 0; tier < sizes.length; start += sizes[tier++]) {
        int[] right = Arrays.copyOfRange(homes, start, start + (int) (known * sizes[tier]));
        data.add("m/%d/tier/%d".formatted(region, tier), filled(right, sizes[tier], homes, random));
      }
      for (int other = 0; other < 70; other++) {
        data.add(
            "m/%d/other/%d".formatted(region, other),
            filled(new int[0], sizes[0] - 1, homes, random));
      }
    }
    data.add("bought", data.fresh(50));
  }

  /// Disjoint bands among unrelated segments. Each of the first just beats what any of those would
  /// add, so the later ones, which give the family its lead, are far smaller than the crowd's.
  static Ask addShrinkingBands(SetSystem data) {
    Random random = new Random(17);
    int[] homes = data.fresh(200_000);
    int[][] crowd = new int[1_200][];
    for (int other = 0; other < crowd.length; other++) {
      crowd[other] = filled(new int[0], 1_333, homes, random);
      data.add("m/other/" + other, crowd[other]);
    }
    int bands = 0;
    for (int start = 0, size = 0; start < homes.length; start += size) {
      if (start < 140_000) {
        size = (int) (1.005 * mostFrom(homes[start], crowd)) + 1;
      }
      int end = Math.min(homes.length, start + size);
      data.add("m/band/" + bands++, Arrays.copyOfRange(homes, start, end));
    }
    return from(bands);
  }

  /// The most households from `first` on that any of the segments has.
  private static int mostFrom(int first, int[][] segments) {
    return Arrays.stream(segments)
        .mapToInt(segment -> (int) Arrays.stream(segment).filter(home -> home >= first).count())
        .max()
        .orElseThrow();
  }

  /// The known households, and others of `homes` at random, up to exactly `size`.
  private static int[] filled(int[] known, int size, int[] homes, Random random) {
    IntStream drawn = random.ints(0, homes.length).map(place -> homes[place]);
    return IntStream.concat(Arrays.stream(known), drawn).distinct().limit(size).toArray();
  }

  private static List<Ask> addModelsToCrowd(SetSystem data, int models) {
    Random random = new Random(13);
    int[] homes = addUnrelated(data, 130_000, 2_000, 1_300);
    for (int model = 0; model < models; model++) {
      addBands(data, "m/score/" + model + "/", IntArrays.shuffle(homes, random), 100);
    }
    return besideALargePick(data, homes, 100, random);
  }

  /// Questions with and without a target, and with one more slot for a large segment of other
  /// households. That keeps a planner from escaping by a larger sample.
  private static List<Ask> besideALargePick(SetSystem data, int[] homes, int k, Random random) {
    int[] large = data.fresh(homes.length * 5 / 4);
    int[] most = Arrays.copyOf(IntArrays.shuffle(homes, random), homes.length * 4 / 5);
    data.add("m/large", large).add("most", most, large);
    return List.of(from(k + 1), from(k + 1).allOf("most"));
  }

  private static void addBands(SetSystem data, String prefix, int[] order, int bands) {
    for (int band = 0; band < bands; band++) {
      int start = order.length * band / bands;
      data.add(prefix + band, Arrays.copyOfRange(order, start, order.length * (band + 1) / bands));
    }
  }
}
