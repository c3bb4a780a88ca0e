package reach.plan.budget;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import reach.api.Billing;
import reach.plan.Bill;
import reach.plan.Context;
import reach.plan.CostCounter;
import reach.plan.SegmentLists;
import reach.plan.Tariff;
import reach.plan.pick.Shortlist;

/// Fits a draft to the budget. A sample misjudges the cost, so the picks are counted on other
/// households. Those that do not fit are dropped from the end. If that loses much, or much money is
/// left, the sample is searched again with a corrected sum. For one plan.
final class Fitter {
  /// Another count is made for this share of the reach.
  private static final double WORTH_A_COUNT = 0.012;

  /// Losing this much more reach than money shows that one pick only just failed to fit.
  private static final double CLIFF = 0.02;

  private static final int MAX_COUNTS = 6;

  /// @param overfit the share by which the sample overstated what the money buys
  /// @param doubt the share that picks may add if the sample ruled them out by chance
  record Fitted(Bill bill, double overfit, double doubt) {}

  /// The first picks of a run that fit.
  private record Kept(Bill bill, Run run) {
    Kept or(Bill other, Run itsRun) {
      return other.reach() > bill.reach() ? new Kept(other, itsRun) : this;
    }
  }

  private final Context context;
  private final CostCounter counter;
  private final Worths worths;
  private final Bill included;
  private final long budget;
  private IntToLongFunction exactGains = _ -> 0;

  /// @param included within the budget
  Fitter(Context context, CostCounter counter, Worths worths, Bill included) {
    this.worths = worths;
    this.context = context;
    this.counter = counter;
    this.included = included;
    budget = counter.tariff().budget();
  }

  Tariff tariff() {
    return counter.tariff();
  }

  Worths worths() {
    return worths;
  }

  PricedGreedy greedy(Shortlist list) {
    return new PricedGreedy(context, counter.tariff(), list, exactGains, new int[0]);
  }

  /// What the included segments leave of the budget.
  double money() {
    return (double) (budget - included.cost());
  }

  /// What they leave of the yardstick's, which may be less than nothing.
  double yardstick() {
    return WorthSearch.YARDSTICK * (double) budget - (double) included.cost();
  }

  /// The yardstick's run at a worth picks only segments that cost less than this. Under `lowest`
  /// billing, they may be worth it for what they take off the included ones.
  double dearestAt(double worth) {
    return tariff().billing() == Billing.LOWEST ? Math.max(worth, included.highest()) : worth;
  }

  /// Has later searches correct their samples, as in [PricedGreedy].
  void correctBy(IntToLongFunction gains) {
    exactGains = gains;
  }

  /// The first search spends the whole budget and leaves no margin for the count.
  ///
  /// @param guess at the worth
  /// @param thorough whether to make all of the yardstick's runs too, whatever that takes
  PricedDraft search(Shortlist list, double guess, boolean thorough) {
    return search(list, new int[0], guess, thorough);
  }

  /// No search, but only the yardstick's run at one worth, and the same with all of the money.
  PricedDraft atWorth(Shortlist list, double worth) {
    PricedGreedy greedy = greedy(list);
    var search = WorthSearch.at(greedy, worths, money(), yardstick(), worth);
    return new PricedDraft(list, greedy, search, included, context.problem.slots());
  }

  /// A search in which near ties go to some segments.
  PricedDraft favouring(int[] favoured, Shortlist list, double guess) {
    return search(list, favoured, guess, /* thorough= */ false);
  }

  private PricedDraft search(Shortlist list, int[] favoured, double guess, boolean thorough) {
    var greedy = new PricedGreedy(context, counter.tariff(), list, exactGains, favoured);
    var search = WorthSearch.from(greedy, worths, money(), yardstick(), guess);
    if (thorough) {
      // A small pool and its included segments may each have that many pairs.
      search.addYardstick(list.pairs() > 2L * context.budgets.cheapPairs());
    }
    return new PricedDraft(list, greedy, search, included, context.problem.slots());
  }

  Fitted fit(PricedDraft draft) {
    Run run = draft.search().best();
    Kept best = new Kept(included, run);
    double hoped = reachWithin(run, yardstick());
    for (int counts = 0; counts < MAX_COUNTS && run.picks().length > 0; counts++) {
      Bill bill = count(run);
      best = best.or(cut(bill), run);
      double added = (double) (bill.high() - included.cost());
      double corrected = added > 0 && run.cost() > 0 ? 0.998 * run.cost() * money() / added : 0;
      if (shortfall(bill, best.bill, corrected) <= WORTH_A_COUNT * (double) best.bill.reach()) {
        break;
      }
      Run next = again(draft, corrected);
      if (bill.high() > budget && next.gain() < (corrected / run.cost() - CLIFF) * run.gain()) {
        best = best.or(cut(decided(bill)), run);
        next = counts < MAX_COUNTS / 2 ? again(draft, 0.9999 * run.cost()) : next;
      }
      if (Arrays.equals(next.picks(), run.picks())
          || next.gain() / run.gain() * (double) (bill.reach() - included.reach())
              <= (double) (best.bill.reach() - included.reach())) {
        break;
      }
      run = next;
      hoped = Math.min(hoped, reachWithin(run, yardstick()));
    }
    return draft.list().sample.isWhole()
        ? new Fitted(best.bill, 0, 0)
        : withDoubtful(draft, best, hoped);
  }

  /// Counts the picks that the sample may have ruled out by chance, if they would add much.
  ///
  /// @param hoped what the sample said that the money buys
  private Fitted withDoubtful(PricedDraft draft, Kept kept, double hoped) {
    PricedGreedy greedy = draft.greedy();
    Run lenient = draft.search().lenient(yardstick());
    Run largest = greedy.runLeniently(Double.POSITIVE_INFINITY, money(), /* barredByAny= */ false);
    Kept best = kept;
    for (Run run :
        Arrays.equals(lenient.picks(), largest.picks())
            ? List.of(lenient)
            : List.of(lenient, largest)) {
      if (lead(run, best) > CLIFF) {
        best = best.or(cut(decided(count(run))), run);
      }
    }
    return new Fitted(
        best.bill, 1 - (double) best.bill.reach() / Math.max(1, hoped), lead(lenient, best));
  }

  /// The share of a run's reach that some kept picks lack, on the sample.
  private double lead(Run run, Kept kept) {
    double gain = kept.run.gainOf(kept.bill.segments().length - included.segments().length);
    return (run.gain() - gain) / Math.max(1, (double) included.reach() + run.gain());
  }

  /// An exact bill in place of one that cannot tell whether it fits, by twice its margin.
  private Bill decided(Bill bill) {
    return bill.high() > budget && 2 * bill.low() - bill.cost() <= budget
        ? counter.exactly(bill.segments())
        : bill;
  }

  /// About what a run reaches if it may spend only so much.
  private double reachWithin(Run run, double money) {
    double most = Math.max(0, money);
    return (double) included.reach() + run.gain() * (run.cost() > most ? most / run.cost() : 1);
  }

  /// About how many more households than the best so far the yardstick's money would buy.
  ///
  /// @param corrected what the budget comes to on the sample
  private double shortfall(Bill bill, Bill best, double corrected) {
    double gain = (double) (bill.reach() - included.reach());
    double share = Math.max(0, yardstick()) / Math.max(1, (double) (bill.cost() - included.cost()));
    // Money that was left on the sample too is no loss.
    double usable = bill.high() > budget ? 1 : corrected / Math.max(1, money());
    return gain * Math.min(share, usable) - (double) (best.reach() - included.reach());
  }

  /// The best run may have been far from the worth that spends the budget, so it is made too.
  private Run again(PricedDraft draft, double money) {
    WorthSearch last = draft.search();
    var search =
        WorthSearch.from(
            draft.greedy(), worths, money, WorthSearch.YARDSTICK * money, last.worth());
    if (search.best().gain() < last.best().gain() * Math.min(1, money / money())) {
      search.offer(draft.greedy().run(last.best().worth(), money, /* barredByAny= */ false));
    }
    return search.best();
  }

  private Bill count(Run run) {
    double reach = (double) included.reach() + run.gain();
    return counter.beyond(
        SegmentLists.join(included.segments(), run.picks()),
        context.chosenOn(),
        run.evenness() * reach);
  }

  /// The most of a bill's first picks that fit.
  private Bill cut(Bill bill) {
    Bill cut = counter.withinBudget(bill, context.chosenOn());
    return cut.segments().length > included.segments().length ? cut : included;
  }
}
