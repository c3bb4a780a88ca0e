package reach.plan.budget;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import reach.api.Billing;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Tariff;
import reach.plan.pick.Shortlist;
import reach.sketch.Lists;

/// Greedy by score on one shortlist, for any worth and budget.
///
/// A pick changes what its households would cost in other segments, so a score can rise, and lazy
/// greedy would miss that. Every column's gain and cost are therefore kept current, through the
/// rows. Columns go by rising price and then by name, so a row ends at the first that is too dear.
final class PricedGreedy {
  /// Walking a pair of a row costs as much as quoting so many in their columns.
  private static final int QUOTED_PER_WALKED = 6;

  private static final int BYTES_PER_COLUMN = 96;
  private static final int BYTES_PER_HOUSEHOLD = 20;

  /// A pick's households are charged this many at a time.
  private static final int BATCH = 256;

  /// The front has the columns whose scores may be this share of the best.
  private static final double FRONT = 0.8;

  /// A sampled cost is seldom more than so many deviations too high.
  private static final double DEVIATIONS = 4;

  /// A column's weight is a `float`, so a cost that it corrects may be out by this share.
  private static final double ROUNDING = 1e-6;

  /// Each corrected column counts for this share less than the one before. That is more than
  /// rounding and less than a household, so equal gains still go by price and name.
  private static final double TIE = 1e-13;

  /// A favoured column gives way only to one that scores this many times as much.
  private static final double FAVOUR = 1.05;

  /// What each household pays, and what each column would add to that.
  ///
  /// @param rebilled the change in the cost of a column's households that are reached already
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record State(int[] paid, int[] gains, long[] rebilled) {
    State copy() {
      return new State(paid.clone(), gains.clone(), rebilled.clone());
    }
  }

  interface Quotes {
    /// @param rebilled as in [State]
    void take(int segment, int gain, long rebilled);
  }

  private final Context context;
  private final Billing billing;
  private final Shortlist list;
  private final int[] prices;

  /// What one sampled household of each column counts for.
  private final double[] weights;

  /// What each column's score is multiplied by.
  private final double[] favours;

  private final Lists rows;
  private final State afterIncluded;

  /// A segment that is cheaper than this may lower what the included ones cost.
  private final int undercuts;

  private final double open;

  private long work;

  /// All ones under `highest` billing, and otherwise 0.
  private final int highest;

  /// The households of a batch whose prices changed, what they paid before, and their rows.
  private final int[] changed = new int[BATCH];

  private final int[] paidBefore = new int[BATCH];
  private final int[] starts = new int[BATCH];
  private final int[] ends = new int[BATCH];

  /// @param sketch with the included segments' columns
  /// @param exactGains what a segment adds to those among all households, or 0 if that is unknown
  /// @param favoured the segments that win near ties
  PricedGreedy(
      Context context,
      Tariff tariff,
      Shortlist sketch,
      IntToLongFunction exactGains,
      int[] favoured) {
    this.context = context;
    billing = tariff.billing();
    highest = billing == Billing.HIGHEST ? -1 : 0;
    int[] segments = sketch.segments.clone();
    IntArrays.quickSort(segments, context.problem.byName());
    list = sketch.only(segments);
    prices = tariff.pricesOf(segments);
    int households = list.sample.numbered();
    // These rows take the room of the sketch's replies, but are still held when the next is read.
    context.memory.holdAtLeast(Memory.Use.PRICED, bytesFor(list));
    rows = rowsOf(list);
    afterIncluded =
        new State(new int[households], new int[segments.length], new long[segments.length]);
    Arrays.fill(afterIncluded.paid, Ledger.UNREACHED);
    Arrays.setAll(afterIncluded.gains, column -> list.column(column).length);
    int[] include = context.problem.include();
    for (int segment : list.only(include).segments) {
      take(afterIncluded, list.placeOf(segment), segments.length);
    }
    open = list.sample.open() - (double) list.coveredBy(include) / list.sample.rate();
    undercuts =
        billing == Billing.LOWEST ? Arrays.stream(tariff.pricesOf(include)).max().orElse(0) : 0;
    weights = new double[segments.length];
    Arrays.setAll(weights, column -> weightOf(column, exactGains.applyAsLong(segments[column])));
    favours = new double[segments.length];
    Arrays.fill(favours, 1);
    for (int segment : list.only(favoured).segments) {
      favours[list.placeOf(segment)] = FAVOUR;
    }
  }

  /// What it holds beside a list's own columns.
  static long bytesFor(Shortlist list) {
    return Integer.BYTES * list.pairs()
        + (long) BYTES_PER_COLUMN * list.size()
        + (long) BYTES_PER_HOUSEHOLD * list.sample.numbered();
  }

  private double weightOf(int column, long exactGain) {
    int sampled = afterIncluded.gains[column];
    return exactGain == 0 || sampled == 0
        ? list.weight(column)
        : (double) exactGain * list.sample.rate() / sampled * (1 - TIE * column);
  }

  private static Lists rowsOf(Shortlist list) {
    int[] lengths = new int[list.sample.numbered()];
    for (int column = 0; column < list.size(); column++) {
      for (int household : list.column(column)) {
        lengths[household]++;
      }
    }
    Lists rows = Lists.ofLengths(lengths);
    int[] next = rows.starts().clone();
    for (int column = 0; column < list.size(); column++) {
      for (int household : list.column(column)) {
        rows.entries()[next[household]++] = column;
      }
    }
    return rows;
  }

  /// The target's households that the included segments leave, or an estimate.
  double open() {
    return open;
  }

  long pairs() {
    return list.pairs();
  }

  int slots() {
    return context.problem.slots();
  }

  /// Whether a pick can lower what other picks' households pay.
  boolean isShared() {
    return billing == Billing.LOWEST;
  }

  /// The most that picks from its list can take off the cost of the included segments.
  double freeable() {
    double saved = 0;
    for (int household = 0; undercuts > 0 && household < rows.size(); household++) {
      int paid = afterIncluded.paid[household];
      saved += paid == Ledger.UNREACHED ? 0 : paid - prices[rows.entries()[rows.start(household)]];
    }
    return saved / list.sample.rate();
  }

  /// The most households that one segment may add if it is too dear as the first pick, and fits
  /// once others have freed money or paid for some of its households.
  ///
  /// @param shared the most households that those others add
  double lateGain(double money, double shared) {
    if (!isShared()) {
      return 0;
    }
    double rate = list.sample.rate();
    double means = (money + freeable()) * rate;
    double most = 0;
    for (int column = 0; column < prices.length; column++) {
      double gain = weights[column] * afterIncluded.gains[column];
      double bought = Math.min(gain, means / prices[column]);
      if (bought > most
          && cost(afterIncluded, column) > money * rate
          && (gain - shared * rate) * prices[column] <= means) {
        most = bought;
      }
    }
    return most / rate;
  }

  private double cost(State at, int column) {
    return weights[column]
        * (double) ((long) prices[column] * at.gains[column] + at.rebilled[column]);
  }

  /// How many pairs and columns all its runs have visited.
  long work() {
    return work;
  }

  /// @param money the most that the picks may add to the cost
  /// @param barredByAny whether a segment that would not fit even as the first pick can bar the run
  Run run(double worth, double money, boolean barredByAny) {
    context.memory.checkpoint();
    return new Picker(worth, money * list.sample.rate(), barredByAny, /* lenient= */ false).run();
  }

  /// The same, but a segment fits unless the sample shows beyond doubt that it does not.
  Run runLeniently(double worth, double money, boolean barredByAny) {
    context.memory.checkpoint();
    return new Picker(worth, money * list.sample.rate(), barredByAny, /* lenient= */ true).run();
  }

  /// The sampled households that some picks add, up to the first whose sampled cost does not fit.
  long gainWithin(int[] picks, double money) {
    var ledger = new Ledger(billing, afterIncluded.paid.clone());
    long gain = 0;
    long spent = 0;
    for (int pick : picks) {
      int column = list.placeOf(pick);
      Ledger.Quote quote = ledger.quote(list.column(column), prices[column]);
      spent += quote.cost(prices[column]);
      if ((double) spent > money) {
        break;
      }
      gain += quote.gain();
      ledger.buy(list.column(column), prices[column]);
    }
    return gain;
  }

  /// The yardstick's run from some first picks on, while its steps are wanted.
  ///
  /// @param quotes is told what each segment that the run could pick would then add
  Run runWhile(double worth, double money, int[] first, Predicate<Run.Step> wanted, Quotes quotes) {
    context.memory.checkpoint();
    var picker =
        new Picker(
            worth, money * list.sample.rate(), /* barredByAny= */ true, /* lenient= */ false);
    Run run = picker.run(first, wanted);
    for (int column = 0; column < picker.end; column++) {
      quotes.take(list.segments[column], picker.state.gains[column], picker.state.rebilled[column]);
    }
    return run;
  }

  /// Picks a column, and updates those before `end`.
  private void take(State state, int column, int end) {
    int[] households = list.column(column);
    for (int from = 0; from < households.length; from += BATCH) {
      int count = charge(state.paid, prices[column], households, from);
      findRows(count, end);
      for (int i = 0; i < count; i++) {
        update(state, paidBefore[i], prices[column], starts[i], ends[i], end);
      }
    }
  }

  /// Has a batch of a pick's households pay for it, and lists those for which that is a change. A
  /// comparison would be a branch that is hard to predict.
  private int charge(int[] paid, int price, int[] households, int from) {
    int count = 0;
    for (int i = from, to = Math.min(households.length, from + BATCH); i < to; i++) {
      int before = paid[households[i]];
      int after = billed(before + ((price - before) & (before >> 31)), price);
      paid[households[i]] = after;
      changed[count] = households[i];
      paidBefore[count] = before;
      count += (-(before ^ after) | before) >>> 31;
    }
    return count;
  }

  /// As [Billing#of].
  private int billed(int one, int other) {
    int lead = one - other;
    return other + (lead & ((lead >> 31) ^ highest));
  }

  /// These reads miss the processor's cache. In a loop of their own, they wait together.
  private void findRows(int count, int end) {
    int[] entries = rows.entries();
    for (int i = 0; i < count; i++) {
      starts[i] = rows.start(changed[i]);
      ends[i] = rows.end(changed[i]);
    }
    for (int i = 0; i < count; i++) {
      // A row that starts with a column which is too dear needs no walk.
      int outside = (end - 1 - Math.min(entries[starts[i]], entries[ends[i] - 1])) >> 31;
      ends[i] -= (ends[i] - starts[i]) & outside;
    }
  }

  /// Updates the columns of a household whose price has changed.
  private void update(State state, int before, int price, int from, int to, int end) {
    int[] entries = rows.entries();
    int reached = before >>> 31;
    int at = from;
    for (; at < to && entries[at] < end; at++) {
      int column = entries[at];
      int own = prices[column];
      state.gains[column] -= reached;
      state.rebilled[column] +=
          billed(price, own) - price - ((billed(before, own) - before) & (reached - 1));
    }
    work += at - from;
  }

  /// One run. Its figures are of the sample.
  private final class Picker {
    private final State state = afterIncluded.copy();
    private final Ledger ledger = new Ledger(billing, state.paid);
    private final double worth;
    private final double money;
    private final boolean barredByAny;
    private final boolean lenient;

    /// No column from this one on can have a positive score.
    private final int end;

    /// The columns whose scores may be over `floor`, ascending. Only those are looked at.
    private int[] front = {};

    private double floor = Double.POSITIVE_INFINITY;
    private double spent;
    private double variance;

    /// Under `lowest` billing, the highest price that a later pick may undercut.
    private int dearestPaid = undercuts;

    /// The score of the first segment that was the best and did not fit, or 0.
    private double barred;

    Picker(double worth, double money, boolean barredByAny, boolean lenient) {
      this.lenient = lenient;
      this.worth = worth;
      this.money = money;
      this.barredByAny = barredByAny;
      end = (int) Arrays.stream(prices).filter(price -> price < Math.max(worth, undercuts)).count();
    }

    Run run() {
      return run(new int[0], _ -> true);
    }

    Run run(int[] first, Predicate<Run.Step> wanted) {
      double rate = list.sample.rate();
      List<Run.Step> picks = new ArrayList<>();
      Run.Start unbarred = new Run.Start(0, 0, 0);
      double gain = 0;
      double score = 0;
      while (picks.size() < context.problem.slots()) {
        boolean given = picks.size() < first.length;
        int column = given ? list.placeOf(first[picks.size()]) : next();
        if (column < 0) {
          break;
        }
        if (given) {
          requote(column);
        }
        double added = weights[column] * state.gains[column];
        var step =
            new Run.Step(
                list.segments[column], added / rate, prices[column], cost(state, column) / rate);
        if (!given && !wanted.test(step)) {
          break;
        }
        picks.add(step);
        score = score(column);
        gain += added;
        spent += cost(state, column);
        variance += variance(column);
        dearestPaid = isShared() ? Math.max(dearestPaid, prices[column]) : 0;
        unbarred = barred > 0 ? unbarred : new Run.Start(picks.size(), gain / rate, spent / rate);
        if (!given) {
          take(state, column, end);
        } else {
          ledger.buy(list.column(column), prices[column]);
          IntStream.range(0, picks.size() == first.length ? end : 0).forEach(this::requote);
        }
      }
      int slots = context.problem.slots();
      double last = (barred > 0 ? barred : picks.size() == slots ? score : 0) / rate;
      return new Run(
          worth,
          picks,
          gain / rate,
          spent / rate,
          last,
          unbarred.gain()
              + (money / rate - unbarred.cost()) / worth
              + (slots - unbarred.picks()) * last,
          barred > 0,
          unbarred);
    }

    /// Given picks walk no rows, so columns are brought up to date in this way.
    private void requote(int column) {
      Ledger.Quote quote = ledger.quote(list.column(column), prices[column]);
      state.gains[column] = quote.gain();
      state.rebilled[column] = quote.rebilled();
      work += list.column(column).length / QUOTED_PER_WALKED;
    }

    /// The column with the highest positive score that fits, or -1.
    private int next() {
      while (true) {
        int best = -1;
        double bestScore = 0;
        double barredScore = 0;
        for (int column : front) {
          double score = score(column);
          if (score <= bestScore) {
            continue;
          }
          if (fits(column)) {
            best = column;
            bestScore = score;
          } else if (barredByAny || cost(afterIncluded, column) <= money) {
            barredScore = Math.max(barredScore, score);
          }
        }
        work += front.length;
        if (bestScore > floor || floor == 0) {
          barred = barred == 0 && barredScore > bestScore ? barredScore : barred;
          return best;
        }
        widenFront();
      }
    }

    private void widenFront() {
      double[] bounds = new double[end];
      double top = 0;
      for (int column = 0; column < end; column++) {
        double most = mostScore(column);
        bounds[column] = most;
        top = most <= floor && most > top ? most : top;
      }
      floor = FRONT * top;
      IntArrayList wider = new IntArrayList();
      for (int column = 0; column < end; column++) {
        if (bounds[column] > floor) {
          wider.add(column);
        }
      }
      front = wider.toIntArray();
      work += end;
    }

    private boolean fits(int column) {
      double over = spent + cost(state, column) - money;
      return over <= 0
          || (lenient
              && over <= DEVIATIONS * Math.sqrt(variance + variance(column)) + ROUNDING * money);
    }

    /// About that of what a column adds to the cost.
    private double variance(int column) {
      double price = prices[column];
      double squares =
          price * price * state.gains[column]
              + Math.max(price, dearestPaid) * (double) Math.abs(state.rebilled[column]);
      return squares * (1 - list.sample.rate());
    }

    private double score(int column) {
      return favours[column]
          * (weights[column] * state.gains[column] - cost(state, column) / worth);
    }

    /// A bound on a column's score from now on: it leaves out whatever counts against it.
    private double mostScore(int column) {
      double saved = (double) Math.max(0, -state.rebilled[column]) / worth;
      return favours[column]
          * weights[column]
          * (Math.max(0, 1 - prices[column] / worth) * state.gains[column] + saved);
    }
  }
}
