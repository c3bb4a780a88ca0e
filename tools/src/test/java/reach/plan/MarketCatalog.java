package reach.plan;

import static reach.plan.SetSystem.some;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/// A seeded market in which providers resell states, counties, zips and interests, some for free.
/// An ID ends in its price, as in `cars@1500`. The segment `east` has none, and is for targets.
final class MarketCatalog {
  record Offer(String id, int size, int price) {
    /// At 1,000 impressions.
    double listPrice() {
      return (double) size * price / 1_000;
    }
  }

  private static final int[] RATES = {0, 100, 500, 1_000, 1_500, 5_000};

  final SetSystem data = new SetSystem();

  /// The larger kinds come first.
  final List<Offer> offers = new ArrayList<>();

  private final SplittableRandom random;

  MarketCatalog(long seed, int households) {
    random = new SplittableRandom(seed);
    int[] all = data.fresh(households);
    data.add("east", Arrays.copyOf(all, households / 2));
    addAreas(all, 4, 1);
    for (int i = 1; i <= 12; i++) {
      resell(some(all, households / 4 / i, random), random.ints(3, 1, RATES.length).toArray());
    }
    addAreas(all, 40, 0);
    addAreas(all, random.nextBoolean() ? 100 : 1_000, 0);
  }

  private void addAreas(int[] all, int count, int leastRate) {
    int[] providers = random.ints(random.nextInt(1, 5), leastRate, RATES.length).toArray();
    int from = 0;
    for (int to : random.ints(count, 1, all.length).sorted().distinct().toArray()) {
      resell(Arrays.copyOfRange(all, from, to), providers);
      from = to;
    }
  }

  private void resell(int[] households, int[] providers) {
    for (int provider : providers) {
      int size = (int) Math.ceil(households.length * Math.min(1, random.nextDouble(0.7, 1.3)));
      int price = (int) (RATES[provider] * random.nextDouble(0.8, 1.2));
      var offer = new Offer(offers.size() + "@" + price, size, price);
      data.add(offer.id(), Arrays.copyOf(households, size));
      offers.add(offer);
    }
  }
}
