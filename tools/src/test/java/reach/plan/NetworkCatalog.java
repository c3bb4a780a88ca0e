package reach.plan;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import reach.api.Billing;
import reach.api.PlanRequest;
import reach.api.Pricing;

/// A seeded catalog like an ad network's, with rate cards and questions for it. Disjoint places and
/// bands lie among overlapping look-alikes or topics. An ID starts with `s/` and its seller.
final class NetworkCatalog {
  enum Kind {
    /// Counties, among look-alikes of about their size.
    COUNTIES,
    /// Each metro area has its own bands and look-alikes.
    METROS,
    /// Sellers' models match different shares of the households.
    MODELS,
    /// The network's own segments cover its home region, and topics follow a power law.
    REGIONAL
  }

  private static final int OWN = 0;
  private static final int FIRST_OF_LIKES = 3;
  private static final int OF_THE_TAIL = 6;
  private static final int[] RATES = {250, 500, 750, 1_000, 1_250, 1_500, 2_000, 3_000};

  final SetSystem data = new SetSystem();

  private final SplittableRandom random;
  private final int[] homes;
  private final int pairs;
  private int added;

  /// About how many picks it takes to cover the households.
  private final int parts;

  /// @param pairs about those of the look-alikes or topics
  /// @param tail how many tiny segments to add
  NetworkCatalog(long seed, Kind kind, int households, int pairs, int tail) {
    this.pairs = pairs;
    random = new SplittableRandom(seed);
    homes = data.fresh(households);
    parts =
        switch (kind) {
          case COUNTIES -> addCounties();
          case METROS -> addMetros();
          case MODELS -> addModels();
          case REGIONAL -> addRegional();
        };
    for (int i = 0; i < tail; i++) {
      add(OF_THE_TAIL, "block", draw(homes, random.nextInt(2, 11)));
    }
    data.add("t/half", Arrays.copyOf(homes, households / 2));
    data.add("t/age", draw(homes, households * 2 / 5)).add("t/crm", draw(homes, households / 10));
  }

  private int addCounties() {
    int count = oneOf(50, 100, 300);
    int[][] counties = cut(homes, count, oneOf(1, 3, 6, 10) / 10.0);
    Arrays.stream(counties).forEach(county -> add(1, "county", county));
    if (random.nextBoolean()) {
      Arrays.stream(counties).forEach(all -> add(2, "county", draw(all, all.length * 9 / 10)));
    }
    int[] sizes = Arrays.stream(counties).mapToInt(county -> county.length).sorted().toArray();
    int size = sizes[(int) (random.nextDouble(0.6, 0.97) * count)] * oneOf(10, 10, 12, 15) / 10;
    addLikes(homes, size, pairs);
    int top = homes.length / oneOf(10, 30, 100);
    IntStream.rangeClosed(1, oneOf(0, 20, 300))
        .forEach(rank -> add(OWN, "site", draw(homes, (int) (top / Math.pow(rank, 0.7)))));
    return count;
  }

  private int addMetros() {
    int areas = oneOf(2, 5, 10, 25);
    int bands = oneOf(2, 3, 5);
    int percent = oneOf(95, 100, 105, 120);
    int urban = homes.length * 2 / 3;
    for (int[] area : cut(Arrays.copyOf(homes, urban), areas, oneOf(5, 40) / 100.0)) {
      Arrays.stream(cut(shuffled(area), bands, 0.05)).forEach(band -> add(2, "band", band));
      addLikes(area, area.length / bands * percent / 100, pairs / areas);
    }
    Arrays.stream(cut(Arrays.copyOfRange(homes, urban, homes.length), 2 * areas * bands, 0.2))
        .forEach(town -> add(1, "town", town));
    return areas * bands;
  }

  private int addModels() {
    int bands = oneOf(4, 10, 20, 50, 100);
    int versions = oneOf(1, 1, 12);
    for (int seller : new int[] {OWN, 1, 2, 5}) {
      double share = random.nextDouble(0.35, 1) * (seller == OWN ? 0.6 : 1);
      for (int version = 0; version < (seller == 1 ? versions : 1); version++) {
        int[] matched = Arrays.copyOf(shuffled(homes), (int) (share * homes.length));
        Arrays.stream(cut(matched, bands, 0)).forEach(band -> add(seller, "model", band));
      }
    }
    int size = homes.length / bands * oneOf(10, 10, 12) / 10;
    for (int i = 0; i < pairs / size; i++) {
      add(FIRST_OF_LIKES + i % 2, "like", draw(homes, size));
    }
    return bands;
  }

  private int addRegional() {
    int counties = oneOf(100, 600, 3_000);
    Arrays.stream(cut(homes, counties, oneOf(3, 6, 10) / 10.0))
        .forEach(county -> add(1, "county", county));
    int[] region = Arrays.copyOf(homes, homes.length * oneOf(1, 3, 5, 5, 10) / 10);
    int largest = region.length * oneOf(3, 8, 8) / 10;
    IntStream.rangeClosed(1, oneOf(1, 5, 50))
        .forEach(rank -> add(OWN, "site", draw(region, largest / rank)));
    double slope = oneOf(4, 6, 8) / 10.0;
    int first = oneOf(1, 20);
    double[] weights =
        IntStream.range(first, first + oneOf(5_000, 10_000, 30_000))
            .mapToDouble(rank -> Math.pow(rank, -slope))
            .toArray();
    double scale = pairs / Arrays.stream(weights).sum();
    for (int i = 0; i < weights.length; i++) {
      int size = (int) Math.min(0.3 * homes.length, scale * weights[i]);
      add(FIRST_OF_LIKES + i % 3, "topic", draw(homes, size));
    }
    return Math.min(1_000, counties);
  }

  private void addLikes(int[] among, int size, int theirPairs) {
    for (int i = 0; i < theirPairs / size; i++) {
      add(FIRST_OF_LIKES + i % 3, "like", draw(among, size));
    }
  }

  private void add(int seller, String kind, int[] households) {
    data.add("s/%d/%s/%d".formatted(seller, kind, added++), households);
  }

  /// Exactly so many, and at least one.
  private int[] draw(int[] among, int count) {
    var taken = new BitSet();
    int[] drawn = new int[Math.clamp(count, 1, among.length)];
    for (int i = 0; i < drawn.length; ) {
      int place = random.nextInt(among.length);
      if (!taken.get(place)) {
        taken.set(place);
        drawn[i++] = among[place];
      }
    }
    return drawn;
  }

  private int[] shuffled(int[] households) {
    return draw(households, households.length);
  }

  /// Into stretches whose lengths have this spread of logarithms.
  private int[][] cut(int[] households, int count, double spread) {
    double[] ends = new double[count + 1];
    for (int i = 1; i <= count; i++) {
      ends[i] = ends[i - 1] + Math.exp(spread * random.nextGaussian());
    }
    int[] at =
        Arrays.stream(ends)
            .mapToInt(end -> (int) (end / ends[count] * households.length))
            .toArray();
    return IntStream.range(0, count)
        .mapToObj(i -> Arrays.copyOfRange(households, at[i], Math.max(at[i] + 1, at[i + 1])))
        .toArray(int[][]::new);
  }

  private int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /// Each seller has one rate. Often they are all the same, and the network's own are free.
  ToIntFunction<String> nextCard() {
    int[] rates = IntStream.rangeClosed(0, OF_THE_TAIL).map(_ -> oneOf(RATES)).toArray();
    int sameFrom = oneOf(1, FIRST_OF_LIKES, FIRST_OF_LIKES, OF_THE_TAIL);
    Arrays.fill(rates, sameFrom, OF_THE_TAIL, rates[sameFrom]);
    rates[OWN] = random.nextInt(10) < 7 ? 0 : rates[OWN];
    rates[OF_THE_TAIL] = oneOf(50, rates[1]);
    int spread = oneOf(0, 0, 0, 0, 2);
    return id ->
        id.startsWith("s/")
            ? rates[id.charAt(2) - '0'] * (10 + spread * (Math.floorMod(id.hashCode(), 3) - 1)) / 10
            : -1;
  }

  /// Its budget is about what its slots could cover at one of the rates.
  PlanRequest nextQuestion() {
    int k = Math.max(2, parts * oneOf(1, 2, 3, 5, 8, 10, 10, 13) / 10);
    Ask ask = Ask.plan(k).from("s/");
    double share = 1;
    switch (random.nextInt(6)) {
      case 0 -> {
        ask.allOf("t/half");
        share = 0.5;
      }
      case 1 -> {
        ask.allOf("t/age");
        share = 0.4;
      }
      case 2 -> ask.noneOf("t/crm");
      default -> {}
    }
    double households = share * homes.length * Math.min(1, (double) k / parts);
    double cost = households * oneOf(RATES) / 1_000 * Math.pow(2, random.nextDouble(-2, 1.5));
    Pricing pricing =
        Pricing.ofImpressions(1_000)
            .withBilling(random.nextInt(3) == 0 ? Billing.LOWEST : Billing.HIGHEST)
            .withBudget(BigDecimal.valueOf(cost).setScale(2, RoundingMode.UP));
    return ask.priced(pricing).request();
  }
}
