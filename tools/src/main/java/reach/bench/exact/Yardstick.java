package reach.bench.exact;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import reach.api.Billing;
import reach.api.PlanRequest;
import reach.api.Pricing;

/// What a priced plan is measured against, on all pairs. For one question and one thread.
///
/// For a household worth `w`, greedy takes the segment with the largest positive `w` × gain − added
/// cost that fits 98% of the budget. It runs once ignoring price in the score. It then bisects `w`
/// geometrically ten times, from the least positive price to 16 times the greatest, and goes lower
/// whenever the budget barred the best segment. The run with most reach counts. Ties go to the
/// cheaper segment, and then to the smaller ID. Without a budget there is only the first run.
public final class Yardstick {
  private static final double SHARE = 0.98;
  private static final int BISECTIONS = 10;
  private static final int HIGHEST_WORTH = 16;

  /// Every core checks a question of its own, so none may keep a copy of all pairs.
  private static final int MOST_KEPT_PAIRS = 50_000_000;

  /// Prices are in thousandths, for a thousand impressions.
  private static final int MONEY_DECIMALS = 6;

  /// Some segments' true reach and cost.
  public record Bought(long reach, BigDecimal cost) {}

  /// A segment that did not fit by `excess`, when the run had this reach and had saved this much.
  private record Dear(int place, double excess, long reach, long saved) {}

  private final Audience audience;
  private final int[] prices;
  private final Pricing pricing;
  private final int k;
  private final int[] include;
  private final int[] pool;

  /// The candidates that have a household in the target, by rising price and ID.
  private int[] candidates = {};

  /// Their households in the target: how many, and which, where those are kept.
  private int[] sizes = {};

  private int[][] columns = {};
  private long keptPairs;

  /// @param prices in thousandths of a CPM, and negative for none
  Yardstick(PairIndex loaded, Audience audience, PlanRequest request, int[] prices) {
    this.audience = audience;
    this.prices = prices;
    k = request.k();
    pricing = request.pricing();
    include = Pool.known(loaded.source(), request.include());
    BigDecimal maxCpm = requireNonNullElse(pricing.maxCpm(), BigDecimal.valueOf(Pricing.MAX_CPM));
    double most = maxCpm.movePointRight(3).doubleValue();
    pool =
        Pool.of(loaded.source(), request).stream()
            .filter(segment -> prices[segment] >= 0 && prices[segment] <= most)
            .filter(audience::mayHavePairs)
            .toArray();
  }

  public Bought count(int[] segments) {
    Purchase purchase = purchaseOf(segments);
    return new Bought(
        purchase.reach,
        BigDecimal.valueOf(purchase.cost, MONEY_DECIMALS)
            .multiply(BigDecimal.valueOf(requireNonNullElse(pricing.impressions(), 1))));
  }

  private Purchase purchaseOf(int[] segments) {
    var purchase =
        new Purchase(audience.households(), requireNonNullElse(pricing.billing(), Billing.HIGHEST));
    for (int segment : segments) {
      purchase.buy(audience.openMembers(segment), prices[segment]);
    }
    return purchase;
  }

  public long reach() {
    findCandidates();
    BigDecimal budget = pricing.budget();
    if (budget == null) {
      return new Run(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY).reach();
    }
    double money =
        SHARE
            * budget.movePointRight(MONEY_DECIMALS).doubleValue()
            / requireNonNull(pricing.impressions());
    long most = new Run(Double.POSITIVE_INFINITY, money).reach();
    double low = Arrays.stream(pool).map(s -> prices[s]).filter(p -> p > 0).min().orElse(1);
    double high = HIGHEST_WORTH * Arrays.stream(pool).map(s -> prices[s]).reduce(1, Math::max);
    for (int i = 0; i < BISECTIONS; i++) {
      Run run = new Run(Math.sqrt(low * high), money);
      most = Math.max(most, run.reach());
      high = run.barred ? run.worth : high;
      low = run.barred ? low : run.worth;
    }
    return most;
  }

  private void findCandidates() {
    int[] inTarget = new int[prices.length];
    Arrays.stream(pool).forEach(segment -> inTarget[segment] = audience.gain(segment));
    candidates =
        Arrays.stream(pool)
            .filter(segment -> inTarget[segment] > 0)
            .mapToLong(segment -> (long) prices[segment] << Integer.SIZE | segment)
            .sorted()
            .mapToInt(key -> (int) key)
            .toArray();
    sizes = Arrays.stream(candidates).map(segment -> inTarget[segment]).toArray();
    columns = new int[candidates.length][];
    Arrays.fill(columns, new int[0]);
  }

  private int[] column(int place) {
    int[] column = columns[place];
    if (column.length == 0) {
      column = audience.openMembers(candidates[place]);
      keptPairs += column.length;
      columns[place] = keptPairs <= MOST_KEPT_PAIRS ? column : columns[place];
    }
    return column;
  }

  /// One run of greedy. Scores are divided by the worth. They can rise, so the queue goes by bounds
  /// that leave out what a segment adds to the price of households that are reached already.
  private final class Run {
    private final double worth;
    private final double money;
    private final Purchase purchase = purchaseOf(include);
    private final double[] bounds = new double[candidates.length];
    private final List<Dear> dear = new ArrayList<>();
    private IntHeapPriorityQueue queue;
    private int dearestPick = Arrays.stream(include).map(s -> prices[s]).max().orElse(0);
    private boolean barred;

    Run(double worth, double money) {
      this.worth = worth;
      this.money = money;
      queue = newQueue();
    }

    private int price(int place) {
      return prices[candidates[place]];
    }

    private IntHeapPriorityQueue newQueue() {
      double most = pricing.billing() == Billing.LOWEST ? Math.max(1, dearestPick / worth) : 1;
      Arrays.setAll(bounds, place -> sizes[place] * (most - price(place) / worth));
      return new IntHeapPriorityQueue(
          IntStream.range(0, bounds.length).filter(place -> bounds[place] > 0).toArray(),
          (a, b) -> bounds[a] != bounds[b] ? Double.compare(bounds[b], bounds[a]) : a - b);
    }

    long reach() {
      for (int picks = include.length, place; picks < k && (place = best()) >= 0; picks++) {
        purchase.buy(column(place), price(place));
        if (price(place) > worth) {
          // Undercutting this pick saves more than a new household is worth, so no bound holds.
          dearestPick = Math.max(dearestPick, price(place));
          dear.clear();
          queue = newQueue();
        }
        dear.removeIf(this::requeueIfItMayFit);
      }
      return purchase.reach;
    }

    private int best() {
      IntArrayList tested = new IntArrayList();
      int best = -1;
      double bestScore = 0;
      double barredScore = 0;
      while (!queue.isEmpty()
          && beats(bounds[queue.firstInt()], queue.firstInt(), bestScore, best)) {
        int place = queue.dequeueInt();
        Purchase.Change change = purchase.quote(column(place), price(place));
        long rebilled = change.cost() - (long) price(place) * change.gain();
        double added = change.gain() * (1 - price(place) / worth);
        double score = added - (double) rebilled / worth;
        bounds[place] = Math.max(0, added) - (double) Math.min(0, rebilled) / worth;
        double excess = (double) (purchase.cost + change.cost()) - money;
        if (excess > 0) {
          barredScore = Math.max(barredScore, score);
        } else if (beats(score, place, bestScore, best)) {
          best = place;
          bestScore = score;
        }
        barred |=
            barredScore > bestScore && (queue.isEmpty() || barredScore > bounds[queue.firstInt()]);
        if (excess <= 0 || !barred) {
          tested.add(place);
        } else if (pricing.billing() == Billing.LOWEST) {
          dear.add(new Dear(place, excess, purchase.reach, purchase.saved));
        }
      }
      barred |= barredScore > bestScore;
      tested.intStream().filter(place -> bounds[place] > 0).forEach(queue::enqueue);
      return best;
    }

    private static boolean beats(double score, int place, double otherScore, int other) {
      return score > otherScore || (score == otherScore && place < other);
    }

    /// Under `highest` billing, what does not fit never will. Under `lowest`, later picks may have
    /// taken its households at a lower price.
    private boolean requeueIfItMayFit(Dear segment) {
      long undercut = (purchase.reach - segment.reach) * (price(segment.place) - price(0));
      boolean mayFit = (double) (undercut + purchase.saved - segment.saved) >= segment.excess;
      if (mayFit) {
        queue.enqueue(segment.place);
      }
      return mayFit;
    }
  }
}
