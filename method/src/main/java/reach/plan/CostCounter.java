package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import reach.api.Billing;
import reach.question.Charges;
import reach.question.Question;
import reach.question.Segments;
import reach.sketch.Arc;

/// Counts what priced segments reach and cost: on a sample where that is reliable for both, and
/// otherwise exactly. The more the prices differ, the larger the sample must be.
public record CostCounter(ReachCounter counter, Tariff tariff) {
  /// A sample that was too small is followed by one for at most this share of the households.
  private static final double SECOND_GUESS = 0.9;

  /// One sample's households by step, and its running sums as in [Bill].
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  private record Sums(long[] households, long[] costs, double[] squares) {}

  /// Some segments in the order in which each household pays for the first that holds it.
  public int[] inBillingOrder(int[] segments) {
    int[] ordered = segments.clone();
    int sign = tariff.billing() == Billing.LOWEST ? 1 : -1;
    IntArrays.radixSort(
        Arrays.stream(tariff.pricesOf(ordered)).map(price -> sign * price).toArray(), ordered);
    return ordered;
  }

  public Bill exactly(int[] segments) {
    return count(segments, 0);
  }

  /// Counts segments that no sample chose.
  public Bill count(int[] segments, double guess) {
    return beyond(segments, counter.circle().withLength(0), guess);
  }

  /// Counts segments that the households on the start of the circle chose.
  ///
  /// @param guess at their reach, or less if their prices differ
  public Bill beyond(int[] segments, Arc start, double guess) {
    Arc rest = counter.after(start);
    // A small segment may have most of the cost, so every name gets its full allowance.
    Hindsight hindsight = counter.source().hindsight();
    Comb comb =
        ReachCounter.sampleOf(rest, guess, hindsight, Charges.LABELS_PER_STEP * segments.length);
    int[] prices = tariff.pricesOf(segments);
    Supplier<Sums> asked = sums(segments, prices, Comb.all(start));
    Sums sampled = sums(segments, prices, comb).get();
    Sums known = asked.get();
    return reliable(
        new Bill(
            segments,
            new Counts(known.households, sampled.households, comb.rate(), hindsight),
            known.costs,
            sampled.costs,
            sampled.squares,
            Arrays.stream(prices).max().orElse(0)),
        start);
  }

  /// Some segments in turn, until the next does not fit the budget. No sample chose them.
  ///
  /// @param included how many first ones are known to fit
  public Bill inTurn(int[] segments, int included, double guess) {
    Bill bill = count(segments, guess);
    while (true) {
      int steps = included;
      while (steps < bill.segments().length && bill.highAfter(steps + 1) <= tariff.budget()) {
        steps++;
      }
      if (steps == bill.segments().length) {
        return bill;
      }
      bill = reliable(bill.first(steps), counter.circle().withLength(0));
    }
  }

  /// The most of a bill's first steps that fit the budget.
  public Bill withinBudget(Bill bill, Arc start) {
    Bill kept = bill;
    while (kept.high() > tariff.budget()) {
      kept = reliable(kept.first(kept.stepsWithin(tariff.budget())), start);
    }
    return kept;
  }

  /// A bill itself if it is precise enough to report, and otherwise a new one of its segments.
  private Bill reliable(Bill bill, Arc start) {
    Counts counts = bill.counts();
    if (counts.exact()) {
      return bill;
    }
    if (!ReachCounter.mayEstimate((double) counts.reach())) {
      return beyond(bill.segments(), start, 0);
    }
    double sample = bill.effectiveSample();
    return sample >= counts.hindsight().reliableSample() * (1 - counts.rate())
        ? bill
        : beyond(
            bill.segments(), start, SECOND_GUESS * sample / counts.rate() / (1 - start.rate()));
  }

  /// Where no step changes an earlier one's price, a plain count tells all, in a fifth of the room.
  private Supplier<Sums> sums(int[] segments, int[] prices, Comb comb) {
    Source source = counter.source();
    Billing billing = tariff.billing();
    if (comb.over().length() == 0
        || IntStream.range(1, prices.length)
            .allMatch(step -> billing.of(prices[step - 1], prices[step]) == prices[step - 1])) {
      var counted =
          comb.sum(arc -> source.count(counter.audience(), new Segments.Ranked(segments), arc));
      return () -> atOwnPrices(counted.get(), prices);
    }
    var counted =
        comb.sum(
            arc ->
                source.bill(new Question.Bill(counter.audience(), segments, prices, billing, arc)));
    return () -> {
      var sums = new Charges.Sums(counted.get(), prices);
      return new Sums(sums.households(), sums.costs(), sums.squares());
    };
  }

  private static Sums atOwnPrices(long[] households, int[] prices) {
    long[] costs = new long[prices.length + 1];
    double[] squares = new double[prices.length + 1];
    for (int step = 0; step < prices.length; step++) {
      costs[step + 1] = costs[step] + households[step] * prices[step];
      squares[step + 1] = squares[step] + (double) households[step] * prices[step] * prices[step];
    }
    return new Sums(households, costs, squares);
  }
}
