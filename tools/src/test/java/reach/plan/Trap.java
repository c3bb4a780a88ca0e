package reach.plan;

import static reach.plan.SetSystem.some;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;

/// Data that is built to mislead one of the planner's short cuts. Each returns its question.
enum Trap {
  /// Every piece is in 16 large segments that share a core, and in one smaller segment of 20
  /// pieces. A cap that keeps the largest hides the smaller ones.
  SHARED_CORE {
    @Override
    Ask build(SetSystem data) {
      return sharedCore(data, 1);
    }
  },
  SHARED_CORE_SAMPLED {
    @Override
    Ask build(SetSystem data) {
      return sharedCore(data, 6);
    }
  },
  /// Every household is in 40 large segments that may not be picked. Capping before filtering would
  /// leave no candidate.
  CANDIDATES_BELOW_THE_CAP {
    @Override
    Ask build(SetSystem data) {
      int[] all = data.fresh(100_000);
      Random random = new Random(1);
      IntStream.range(0, 40).forEach(i -> data.add("giant/" + i, all));
      IntStream.range(0, 3_000).forEach(i -> data.add("small/" + i, some(all, 20 + i / 5, random)));
      return Ask.plan(100).from("small/");
    }
  },
  /// More copies of one segment than any ranking holds, above small disjoint segments.
  COPIES_ABOVE_SMALL_SEGMENTS {
    @Override
    Ask build(SetSystem data) {
      int[] core = data.fresh(200);
      IntStream.range(0, 30_000).forEach(i -> data.add("copy/" + i, core, data.fresh(1)));
      IntStream.range(0, 2_000).forEach(i -> data.add("small/" + i, data.fresh(20 + i % 150)));
      return Ask.plan(300);
    }
  },
  /// The same with exact copies, so that the first sketch cannot fill the plan.
  EXACT_COPIES_ABOVE_SMALL_SEGMENTS {
    @Override
    Ask build(SetSystem data) {
      int[] core = data.fresh(200);
      IntStream.range(0, 30_000).forEach(i -> data.add("copy/" + i, core));
      IntStream.range(0, 20_000).forEach(i -> data.add("small/" + i, data.fresh(1 + i % 40)));
      return Ask.plan(300);
    }
  },
  /// Copies in layers of falling size, so that each widening uncovers only the next few layers.
  LAYERS_OF_COPIES {
    @Override
    Ask build(SetSystem data) {
      for (int layer = 0; layer < 40; layer++) {
        int[] members = data.fresh(100 - layer);
        for (int copy = 0; copy < 2_100; copy++) {
          data.add("layer/" + layer + "/" + copy, members);
        }
      }
      return Ask.plan(30);
    }
  },
  /// Each hidden segment holds what one pick adds and half as much again. It would be a poor
  /// addition to the picks, but a far better choice in that pick's place.
  HIDDEN_SUPERSETS {
    @Override
    Ask build(SetSystem data) {
      hiddenSupersets(data);
      return Ask.plan(300);
    }
  },
  HIDDEN_SUPERSETS_ON_TOP {
    @Override
    Ask build(SetSystem data) {
      data.add("bought", hiddenSupersets(data));
      return Ask.plan(300).noneOf("bought");
    }
  },
  /// The same on the shortlist, where the cap does the hiding.
  CAPPED_SUPERSETS {
    @Override
    Ask build(SetSystem data) {
      int[] core = data.fresh(3_000);
      for (int i = 0; i < 30; i++) {
        int[] piece = data.fresh(2_000);
        for (int copy = 0; copy < 40; copy++) {
          data.add("large/" + copy + "/" + i, core, piece);
        }
        data.add("better/" + i, piece, data.fresh(1_000));
      }
      return Ask.plan(30);
    }
  },
  /// The segments that suit a target are the smallest of all, and too many for a pilot to rank.
  NICHE_TARGET {
    @Override
    Ask build(SetSystem data) {
      Random random = new Random(2);
      int[] niche = data.fresh(100_000);
      int[] others = data.fresh(200_000);
      data.add("niche", niche);
      for (int i = 0; i < 26_000; i++) {
        data.add("broad/" + i, some(others, 100, random), some(niche, 5, random));
      }
      for (int i = 0; i < 60_000; i++) {
        data.add("narrow/" + i, some(niche, i % 100 == 0 ? 60 : 30, random));
      }
      return Ask.plan(300).allOf("niche");
    }
  },
  /// A few households are in every segment, and each would fill a sketch alone.
  HOUSEHOLDS_IN_EVERYTHING {
    @Override
    Ask build(SetSystem data) {
      int[] heavy = data.fresh(12);
      int[] light = data.fresh(60_000);
      Random random = new Random(3);
      data.add("target", heavy, some(light, 600, random));
      for (int i = 0; i < 300_000; i++) {
        data.add("s/" + i, heavy, some(light, i % 500 == 0 ? 100 : 1, random));
      }
      return Ask.plan(50).allOf("target");
    }
  },
  /// Sampling noise is far larger than the differences between segments.
  NEARLY_EQUAL {
    @Override
    Ask build(SetSystem data) {
      int[] all = data.fresh(1_000_000);
      Random random = new Random(4);
      data.add("half", some(all, 700_000, random));
      for (int i = 0; i < 40_000; i++) {
        data.add("s/" + i, some(all, 90 + i % 21, random));
      }
      return Ask.plan(300).allOf("half");
    }
  },
  /// One pick, among segments whose order in the target is the reverse of their order by size.
  SINGLE_PICK {
    @Override
    Ask build(SetSystem data) {
      int[] bought = data.fresh(300);
      int[] rest = data.fresh(500_000);
      Random random = new Random(5);
      data.add("bought", bought);
      for (int i = 0; i < 27_000; i++) {
        data.add("s/" + i, bought, some(rest, 100, random));
      }
      data.add("best", some(rest, 130, random));
      return Ask.plan(1).noneOf("bought");
    }
  },
  LARGEST_PLAN {
    @Override
    Ask build(SetSystem data) {
      int[] all = data.fresh(600_000);
      Random random = new Random(6);
      for (int i = 0; i < 80_000; i++) {
        data.add("s/" + i, some(all, 25 + 20_000 / (i + 10), random));
      }
      return Ask.plan(10_000);
    }
  },
  /// A giant leaves 3% to segments too small to be seen twice in a sample.
  GIANT_AND_DUST {
    @Override
    Ask build(SetSystem data) {
      int[] giant = data.fresh(600_000);
      Random random = new Random(7);
      data.add("giant", giant);
      IntStream.range(0, 30_000).forEach(i -> data.add("inside/" + i, some(giant, 60, random)));
      IntStream.range(0, 200_000)
          .forEach(i -> data.add("dust/" + i, data.fresh(i % 40 == 0 ? 8 : 1)));
      return Ask.plan(5_000);
    }
  },
  /// Plain random segments of one size, of which an exclusion leaves very unequal parts.
  RANDOM_ON_TOP {
    @Override
    Ask build(SetSystem data) {
      int[] all = data.fresh(120_000);
      Random random = new Random(8);
      data.add("bought", Arrays.copyOf(all, 60_000));
      IntStream.range(0, 70_000).forEach(i -> data.add("s/" + i, some(all, 13, random)));
      return Ask.plan(300).noneOf("bought");
    }
  },
  /// Small places partition a target, below many broad segments in a pool too large to send.
  PLACES_IN_A_HUGE_POOL {
    @Override
    Ask build(SetSystem data) {
      int[] state = data.fresh(2_000);
      int[] elsewhere = data.fresh(500);
      Random random = new Random(9);
      data.add("state", state);
      for (int i = 0; i < 250; i++) {
        data.add("zip/" + i, Arrays.copyOfRange(state, 8 * i, 8 * i + 8));
      }
      for (int i = 0; i < 300_000; i++) {
        data.add("s/" + i, some(state, 3, random), some(elsewhere, i % 8 == 0 ? 7 : 0, random));
      }
      return Ask.plan(250).allOf("state");
    }
  },
  /// Disjoint segments of one size, of which a few have more of the target.
  NEEDLES {
    @Override
    Ask build(SetSystem data) {
      int[][] inside = new int[60_000][];
      for (int i = 0; i < inside.length; i++) {
        inside[i] = data.fresh(i % 6_000 == 77 ? 24 : 20);
        data.add("s/" + i, inside[i], data.fresh(30 - inside[i].length));
      }
      data.add("target", inside);
      return Ask.plan(10).allOf("target");
    }
  },
  /// The same with long rows and too many segments to read by columns. A first screen can see
  /// little, and must not pass for having found little.
  NEEDLES_IN_A_HUGE_POOL {
    @Override
    Ask build(SetSystem data) {
      Random random = new Random(15);
      int[] bought = data.fresh(20_000);
      int[] open = data.fresh(60_000);
      for (int i = 0; i < 210_000; i++) {
        int inside = i % 2_100 == 177 ? 60 : 50;
        data.add("s/" + i, some(open, inside, random), some(bought, inside > 50 ? 0 : 12, random));
      }
      data.add("bought", bought);
      return Ask.plan(100).noneOf("bought");
    }
  },
  /// A resold copy of what is already bought suggests a sample that holds next to nothing else.
  RESOLD_PURCHASE {
    @Override
    Ask build(SetSystem data) {
      int[] bought = data.fresh(700_000);
      data.add("bought", bought).add("resold", bought);
      data.add("worse", data.fresh(210)).add("better", data.fresh(290));
      return Ask.plan(1).noneOf("bought");
    }
  },
  /// The mean row is long, but the target's rows hold one place each.
  SHORT_ROWS {
    @Override
    Ask build(SetSystem data) {
      int[] old = data.fresh(1_000);
      Random random = new Random(10);
      IntStream.range(0, 220_000).forEach(i -> data.add("s/" + i, some(old, 8, random)));
      int[][] places = new int[500][];
      Arrays.setAll(places, _ -> data.fresh(4));
      IntStream.range(0, 500).forEach(i -> data.add("zip/" + i, places[i]));
      data.add("new", places);
      return Ask.plan(300).allOf("new");
    }
  },
  /// Every region has many versions, and one is a little better. Each step can lose only a little.
  VERSIONS {
    @Override
    Ask build(SetSystem data) {
      Random random = new Random(11);
      int[] outside = data.fresh(10_000);
      int[][] regions = new int[100][];
      Arrays.setAll(regions, _ -> data.fresh(2_000));
      for (int i = 0; i < 100 * 30; i++) {
        boolean better = i % 30 == 1;
        double share = better ? 0.903 : 0.86;
        data.add(
            "s/" + i,
            Arrays.stream(regions[i / 30]).filter(_ -> random.nextDouble() < share).toArray(),
            some(outside, better ? 0 : 200, random));
      }
      data.add("target", regions);
      return Ask.plan(100).allOf("target");
    }
  },
  /// Two hidden rollups hold all of the first picks, and free slots that must be screened again.
  ROLLUPS_FREE_SLOTS {
    @Override
    Ask build(SetSystem data) {
      return rollups(data, 20, 20, 10, 80, 26);
    }
  },
  /// One spare slot must not excuse the earlier steps from the screen.
  SPARE_SLOT_HIDES_ROLLUPS {
    @Override
    Ask build(SetSystem data) {
      return rollups(data, 100, 99, 11, 6, 9);
    }
  },
  /// A rival barely beats two picks and takes half of each, so smaller segments now matter.
  RIVAL_LOWERS_LATER_BARS {
    @Override
    Ask build(SetSystem data) {
      int[] core = data.fresh(200);
      int[] both = data.fresh(2_000);
      for (int copy = 0; copy < 300; copy++) {
        data.add("left/" + copy, core, Arrays.copyOf(both, 1_000));
        data.add("right/" + copy, core, Arrays.copyOfRange(both, 1_000, 2_000));
      }
      data.add("middle", Arrays.copyOfRange(both, 495, 1_505));
      data.add("other", data.fresh(900)).add("bought", core);
      return Ask.plan(2).noneOf("bought");
    }
  },
  /// Bands partition the households. A model is 4% smaller than the largest, and a plan that starts
  /// with one never comes back to the bands.
  UNEVEN_BANDS {
    @Override
    Ask build(SetSystem data) {
      unevenBands(data, new int[0]);
      data.add("optout", data.fresh(10));
      return Ask.plan(10).noneOf("optout");
    }
  },
  /// The same race at the second step, among segments that all overlap the first pick.
  UNEVEN_BANDS_AFTER_A_GIANT {
    @Override
    Ask build(SetSystem data) {
      int[] giant = data.fresh(80_000);
      unevenBands(data, giant);
      data.add("giant", giant);
      return Ask.plan(11);
    }
  },
  /// Each small segment is under half a sampled household, and together they add 1%.
  DUST_BELOW_THE_SAMPLE {
    @Override
    Ask build(SetSystem data) {
      int[] giant = data.fresh(1_000_000);
      data.add("giant", giant);
      IntStream.range(0, 2_900)
          .forEach(i -> data.add("in/" + i, Arrays.copyOfRange(giant, i, i + 37)));
      IntStream.range(1, 300).forEach(i -> data.add("small/" + i, data.fresh(36)));
      return Ask.plan(300);
    }
  },
  /// The best segment shares half of its households with many copies of a larger one, most of which
  /// is already bought. A cap on rows would hide that half.
  BEST_BEHIND_COPIES {
    @Override
    Ask build(SetSystem data) {
      int[] bought = data.fresh(9_000);
      int[] shared = data.fresh(9_000);
      data.add("bought", bought).add("best", shared, data.fresh(8_800));
      IntStream.range(0, 70).forEach(i -> data.add("copy/" + i, bought, shared));
      IntStream.range(0, 3).forEach(i -> data.add("other/" + i, data.fresh(8_900)));
      return Ask.plan(1).noneOf("bought");
    }
  },
  /// A few of a small target's households are in every segment of a huge pool, and alone there.
  GIANT_HOUSEHOLDS {
    @Override
    Ask build(SetSystem data) {
      int[] giants = data.fresh(5);
      int[][] places = new int[400][];
      Arrays.setAll(places, _ -> data.fresh(4));
      IntStream.range(0, 250_000).forEach(i -> data.add("giant/" + i, giants));
      IntStream.range(0, 400).forEach(i -> data.add("place/" + i, places[i]));
      data.add("target", giants, Arrays.stream(places).flatMapToInt(Arrays::stream).toArray());
      int[] others = data.fresh(50_000);
      Random random = new Random(14);
      IntStream.range(0, 3_000).forEach(i -> data.add("s/" + i, some(others, 60, random)));
      return Ask.plan(250).allOf("target");
    }
  },
  /// Any near-copies make a best plan, and their columns are far longer than a census suggests.
  NEAR_COPIES_BESIDE_A_CENSUS {
    @Override
    Ask build(SetSystem data) {
      int[] core = data.fresh(700);
      IntStream.range(0, 4_000).forEach(i -> data.add("copy/" + i, core, data.fresh(3)));
      data.add("census", data.fresh(700_000));
      return Ask.plan(500).from("copy/");
    }
  },
  /// Each large segment is a core and one place. Each county is a little smaller, and has three.
  COUNTIES_BELOW_PLACES_WITH_A_CORE {
    @Override
    Ask build(SetSystem data) {
      int[] core = data.fresh(190);
      int[][] places = new int[2_700][];
      Arrays.setAll(places, i -> data.fresh(i < 330 ? 90 : 89));
      IntStream.range(0, places.length).forEach(i -> data.add("place/" + i, core, places[i]));
      IntStream.range(0, 110)
          .forEach(i -> data.add("county/" + i, Arrays.copyOfRange(places, 3 * i, 3 * i + 3)));
      return Ask.plan(330);
    }
  },
  /// A few picks cover their whole sample, long before they cover everyone.
  SAMPLE_COVERED_EARLY {
    @Override
    Ask build(SetSystem data) {
      int[] all = data.fresh(60_000);
      Random random = new Random(12);
      IntStream.range(0, 400).forEach(i -> data.add("model/" + i, some(all, 4_000, random)));
      return Ask.plan(300);
    }
  };

  abstract Ask build(SetSystem data);

  private static Ask sharedCore(SetSystem data, int scale) {
    int[] core = data.fresh(500 * scale);
    for (int small = 0; small < 10; small++) {
      int[][] pieces = new int[20][];
      for (int piece = 0; piece < pieces.length; piece++) {
        pieces[piece] = data.fresh(10 * scale);
        for (int copy = 0; copy < 16; copy++) {
          data.add("large/%d/%d/%d".formatted(small, piece, copy), core, pieces[piece]);
        }
      }
      data.add("small/" + small, pieces);
    }
    return Ask.plan(11);
  }

  private static Ask rollups(SetSystem data, int k, int count, int group, int other, int copies) {
    int[] core = data.fresh(1_200);
    int[][] pieces = new int[count][];
    Arrays.setAll(pieces, _ -> data.fresh(100));
    for (int i = 0; i < count * copies; i++) {
      data.add("large/" + i / count + "/" + i % count, core, pieces[i % count]);
    }
    for (int i = 0; i < count; i += group) {
      data.add("rollup/" + i, Arrays.copyOfRange(pieces, i, i + group));
    }
    IntStream.range(0, k).forEach(i -> data.add("other/" + i, data.fresh(other)));
    data.add("bought", core);
    return Ask.plan(k).noneOf("bought");
  }

  /// Each segment also has some of `others`, if there are any.
  private static void unevenBands(SetSystem data, int[] others) {
    Random random = new Random(13);
    int[][] bands = new int[10][];
    Arrays.setAll(bands, i -> data.fresh(15_000 - 1_150 * i));
    int[] all = Arrays.stream(bands).flatMapToInt(Arrays::stream).toArray();
    for (int i = 0; i < bands.length; i++) {
      data.add(
          "age/" + i, bands[i], some(others, Math.min(others.length, bands[i].length), random));
    }
    for (int i = 0; i < 100; i++) {
      int[] model = random.ints(0, all.length).distinct().limit(14_400).map(h -> all[h]).toArray();
      data.add("model/" + i, model, some(others, Math.min(others.length, 14_400), random));
    }
  }

  private static int[] hiddenSupersets(SetSystem data) {
    int[] core = data.fresh(400);
    for (int i = 0; i < 300; i++) {
      int[] piece = data.fresh(300);
      for (int copy = 0; copy < 8; copy++) {
        data.add("large/" + copy + "/" + i, core, piece);
      }
      data.add("better/" + i, piece, data.fresh(150));
    }
    return core;
  }
}
