package reach.plan;

import static reach.plan.SetSystem.some;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/// A seeded catalog like an ad network's, and any number of questions about it. It mixes a few
/// kinds of segment, which often share one size, beside places, customer lists and a tiny tail.
final class AdNetwork {
  private enum Kind {
    INTERESTS,
    BANDS,
    LOOK_ALIKES,
    DEMOGRAPHICS,
    ZIPS,
    TAXONOMY,
    RESOLD,
    STORES
  }

  private static final int TARGETS = 12;

  final SetSystem data = new SetSystem();

  private final Random random;
  private final int[] homes;
  private final double[] incomes;
  private final List<String> prefixes = new ArrayList<>();
  private final List<String> names = new ArrayList<>();
  private final List<int[]> segments = new ArrayList<>();
  private long pairs;

  /// @param scale about how many pairs it has
  AdNetwork(long seed, int scale) {
    random = new Random(Long.hashCode(seed * 0x9E3779B97F4A7C15L));
    homes = data.fresh(between(scale / 300, scale / 4));
    incomes = Arrays.stream(homes).mapToDouble(_ -> random.nextGaussian()).toArray();
    for (int i = 0; i < TARGETS; i += 2) {
      int place = between(homes.length / 30, homes.length / 2);
      data.add("target/" + i, stretch(random.nextInt(homes.length - place), place));
      data.add("target/" + (i + 1), some(homes, between(5, homes.length), random));
    }
    List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
    Collections.shuffle(kinds, random);
    int count = random.nextInt(2, 6);
    int usual = between(30, homes.length / 12);
    for (Kind kind : kinds.subList(0, count)) {
      prefixes.add("m/" + kind + "/");
      add(kind, random.nextInt(4) > 0 ? usual : between(20, homes.length / 12), scale / count);
    }
    prefixes.add("m/tail/");
    for (int left = random.nextInt(3) * scale / 120; left >= 0; left--) {
      add(some(homes, between(1, 8), random));
    }
  }

  Ask question() {
    int k = random.nextBoolean() ? between(1, 40) : between(10, 500);
    Ask ask = Ask.plan(k);
    String[] some = prefixes.stream().filter(_ -> random.nextBoolean()).toArray(String[]::new);
    ask.from(some.length == 0 || random.nextBoolean() ? new String[] {"m/"} : some);
    int target = random.nextInt(TARGETS);
    if (random.nextInt(3) == 0) {
      ask.allOf("target/" + target);
    }
    if (random.nextInt(5) < 2) {
      ask.noneOf("target/" + (target + random.nextInt(1, TARGETS)) % TARGETS);
    }
    if (random.nextInt(5) == 0) {
      IntStream included = random.ints(between(1, k / 2 + 1), 0, names.size()).distinct();
      ask.including(included.mapToObj(names::get).toArray(String[]::new));
    }
    return ask;
  }

  private void add(Kind kind, int size, int budget) {
    int width = new int[] {2, 2, 3, 5, 10, 20, 100}[random.nextInt(7)];
    int span = (int) Math.min(homes.length, (long) size * width);
    int regions = Math.min(homes.length / span, random.nextBoolean() ? 1 : between(1, 300));
    double spread = new double[] {0, 0, 0.03, 0.2}[random.nextInt(4)];
    double tie = new double[] {0, 0.6, 1.3, 3}[random.nextInt(4)];
    boolean once = random.nextBoolean();
    int earlier = segments.size();
    for (long end = pairs + budget; pairs < end; ) {
      int own = (int) Math.clamp(size * Math.exp(spread * random.nextGaussian()), 1, span - 1);
      int[] region = stretch(random.nextInt(regions) * span, span);
      switch (kind) {
        case INTERESTS -> add(some(homes, powerLaw(), random));
        case BANDS -> addParts(byScore(region, tie), size, 0);
        case LOOK_ALIKES ->
            add(once ? some(homes, own, random) : Arrays.copyOf(byScore(region, tie), own));
        case DEMOGRAPHICS -> {
          for (int each = 0; each < regions; each++) {
            addParts(byScore(stretch(each * span, span), tie), size, spread);
          }
        }
        case ZIPS -> addParts(homes, size * 2 / 3, 0.3 + 2 * spread);
        case TAXONOMY -> addTree(own, 2);
        case RESOLD ->
            resell(earlier == 0 ? some(homes, own, random) : segments.get(random.nextInt(earlier)));
        case STORES -> addStore(own, span / 8.0);
      }
      if (once && (kind == Kind.DEMOGRAPHICS || kind == Kind.ZIPS)) {
        return;
      }
    }
  }

  private int powerLaw() {
    return (int) Math.min(homes.length / 3.0, 20 / (1 - random.nextDouble()));
  }

  /// Cuts households into disjoint parts, whose sizes spread by about a share.
  private void addParts(int[] order, int size, double spread) {
    for (int from = 0, to; from < order.length; from = to) {
      int length = (int) Math.ceil(size * Math.exp(spread * random.nextGaussian()));
      to = Math.min(order.length, from + length);
      add(Arrays.copyOfRange(order, from, to));
    }
  }

  /// Adds a node that holds all of its children, and those.
  private int[] addTree(int size, int depth) {
    return add(
        depth == 0
            ? some(homes, between(1, size), random)
            : IntStream.range(0, random.nextInt(2, 6))
                .flatMap(_ -> Arrays.stream(addTree(size / 2 + 1, depth - 1)))
                .toArray());
  }

  private void resell(int[] original) {
    double kept = new double[] {1, 0.99, 0.9, 0.6}[random.nextInt(4)];
    for (int sellers = between(1, 80); sellers > 0; sellers--) {
      int[] copy = Arrays.stream(original).filter(_ -> random.nextDouble() < kept).toArray();
      add(copy.length == 0 ? original : copy);
    }
  }

  private void addStore(int size, double radius) {
    int middle = random.nextInt(homes.length);
    add(
        IntStream.generate(() -> (int) random.nextGaussian(middle, radius))
            .limit(size)
            .map(at -> Math.floorMod(at, homes.length))
            .toArray());
  }

  /// In the order of a model's score, which goes with income by this weight.
  private int[] byScore(int[] region, double tie) {
    double[] scores = new double[region.length];
    Arrays.setAll(scores, at -> tie * incomes[region[at]] + random.nextGaussian());
    int[] places = IntStream.range(0, region.length).toArray();
    IntArrays.quickSort(places, (a, b) -> Double.compare(scores[a], scores[b]));
    return Arrays.stream(places).map(at -> region[at]).toArray();
  }

  private int[] add(int[] households) {
    names.add(prefixes.getLast() + names.size());
    segments.add(households);
    data.add(names.getLast(), households);
    pairs += households.length;
    return households;
  }

  private int[] stretch(int from, int length) {
    return Arrays.copyOfRange(homes, from, from + length);
  }

  /// Evenly on a log scale.
  private int between(int low, int high) {
    return (int) (low * Math.pow((double) high / low, random.nextDouble()));
  }
}
