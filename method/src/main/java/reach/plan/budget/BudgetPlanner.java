package reach.plan.budget;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import reach.api.Billing;
import reach.plan.Bill;
import reach.plan.Budgets;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.CostCounter;
import reach.plan.Memory;
import reach.plan.Outcome;
import reach.plan.Problem;
import reach.plan.ReachCounter;
import reach.plan.SegmentLists;
import reach.plan.Tariff;
import reach.plan.check.Exit;
import reach.plan.pick.Sample;
import reach.plan.pick.Shortlist;

/// Chooses the sketches of a plan with a budget. It draws one and searches it, until the list lacks
/// no segment that matters and the sample is large enough. [Fitter] then counts the picks. For one
/// plan.
final class BudgetPlanner {
  /// A small pool is read whole if it has no more segments than this.
  private static final int SMALL_POOL = 5_000;

  /// No rival is looked for if the target or the budget leaves only this share to gain.
  private static final double NO_ROOM = 0.01;

  /// A screen that may have missed less than this share of the reach is the last.
  private static final double MISSED = 0.012;

  /// A pick counts for at least one part in so many of the reach.
  private static final int MANY_PICKS = 300;

  /// If the plan that ignores costs takes less than so many budgets, its picks join the list.
  private static final int NEARLY_FITS = 4;

  /// A sample grows at most this much at once, as a thin one says little of the reach.
  private static final double MAX_GROWTH = 30;

  /// A sample that may be far out is followed by one this many times as large.
  private static final double AFTER_OVERFIT = 2.5;

  /// The money that the included segments leave is known to within this share.
  private static final double LEFT_DOUBT = 0.005;

  /// So many screens are repeated since their drafts gave way to very different ones.
  private static final int MOST_DEPARTURES = 2;

  private final Context context;
  private final Problem problem;
  private final Budgets budgets;
  private final Tariff tariff;
  private final CostCounter counter;
  private final Scout scout;
  private final Bill included;
  private final Worths worths;
  private final Fitter fitter;
  private final PricedDrafter drafter;
  private final RunBounds bounds;

  /// The most households that the budget could buy.
  private final double affordable;

  /// The sampled households that the picks should cover.
  private double aim;

  /// Whether a screen has left little to find.
  private boolean settled;

  /// How often a screen has led to a draft that it was not made for.
  private int departures;

  /// Whether the yardstick's runs have been followed, or found too dear to follow.
  private boolean followed;

  private BudgetPlanner(
      Context context,
      CostCounter counter,
      PriceBands bands,
      Bill included,
      Function<Candidates, Outcome> ordinary) {
    this.context = context;
    this.counter = counter;
    this.included = included;
    problem = context.problem;
    budgets = context.budgets;
    tariff = counter.tariff();
    worths = bands.worths();
    fitter = new Fitter(context, counter, worths, included);
    scout = new Scout(context, tariff, bands, fitter);
    drafter = new PricedDrafter(context, fitter, ordinary);
    bounds = new RunBounds(fitter, bands, context.source.hindsight());
    aim = budgets.aim(problem.k());
    int least =
        Arrays.stream(tariff.pricesOf(problem.include())).reduce(bands.leastPrice(), Math::min);
    affordable =
        least == 0 ? Double.POSITIVE_INFINITY : (double) Math.floorDiv(tariff.budget(), least);
    context.ceiling.limitBest(affordable);
  }

  /// @param ordinary makes a pool's plan that ignores costs
  static PricedPlan plan(
      Context context,
      CostCounter counter,
      PriceBands bands,
      Function<Candidates, Outcome> ordinary) {
    Bill included = included(context, counter);
    if (context.problem.slots() == 0 || context.problem.pool().count() == 0) {
      return new PricedPlan(
          included.outcome(0, 0), included, counter.tariff(), /* followsYardstick= */ true);
    }
    return new BudgetPlanner(context, counter, bands, included, ordinary).run();
  }

  private static Bill included(Context context, CostCounter counter) {
    Problem problem = context.problem;
    Tariff tariff = counter.tariff();
    double guess =
        isSmallPool(context)
            ? 0
            : ReachCounter.guess(problem.includeSizes(), problem.guessHouseholds());
    Bill bill = counter.count(problem.include(), Math.min(guess, problem.targetBound()));
    // A refusal must be certain, so it takes twice the usual margin or an exact count.
    double doubt = (double) (bill.high() - bill.cost());
    if (doubt > LEFT_DOUBT * (double) (tariff.budget() - bill.cost())
        && 2 * bill.low() - bill.cost() <= tariff.budget()) {
      bill = counter.exactly(problem.include());
    }
    tariff.requireAffordable(bill);
    return bill;
  }

  private PricedPlan run() {
    PricedDraft draft = first();
    Optional<PricedPlan> plain = Optional.empty();
    if (draft.search().isLoose()) {
      PricedPlan made =
          PricedPlan.billed(context, counter, drafter.ordinary(draft), /* exact= */ false);
      plain = Optional.of(made).filter(plan -> plan.bill().high() <= tariff.budget());
      if (followed && plain.isPresent() && isLevel(made, draft.reach())) {
        return new PricedPlan(made.outcome(), made.bill(), tariff, /* followsYardstick= */ true);
      }
      if (made.bill().high() / NEARLY_FITS < tariff.budget()) {
        draft = drafter.with(made.outcome().picks(), draft);
      }
    }
    if (!isSmallPool(context)
        && tariff.billing() == Billing.LOWEST
        && (double) included.cost() > NO_ROOM * fitter.money()) {
      Shortlist list = draft.list();
      drafter.listAlways(scout.undercutters(draft, nextRate(draft)));
      context.memory.hold(Memory.Use.SCREEN, 0);
      draft = drafter.draw(list.segments, list.sample.rate(), list);
    }
    while (true) {
      draft = beyondLuck(checked(widened(draft)));
      double reach = draft.reach();
      if (plain.isPresent() && isLevel(plain.get(), reach)) {
        return plain.get();
      }
      Fitter.Fitted fitted = fitter.fit(draft);
      Sample sample = draft.list().sample;
      if (Math.max(fitted.overfit(), fitted.doubt()) <= PricedDraft.MAX_OVERFIT
          || !drafter.canGrow(draft)) {
        Bill bill = fitted.bill();
        Outcome outcome = bill.outcome((int) sample.households(), (int) draft.list().pairs());
        return plain
            .filter(plan -> isLevel(plan, (double) bill.reach()))
            .orElse(new PricedPlan(outcome, bill, tariff, isSmallPool(context)));
      }
      settled &= fitted.overfit() <= PricedDraft.MAX_OVERFIT;
      aim = AFTER_OVERFIT * Math.max(aim, draft.reach() * sample.rate());
    }
  }

  private static boolean isLevel(PricedPlan plain, double reach) {
    return (double) plain.bill().reach() >= (1 - PricedDraft.BEHIND) * reach;
  }

  /// A bound holds only for its own draft, and is cheap to try again. Following is done once.
  private PricedDraft checked(PricedDraft draft) {
    if (followed) {
      // A larger sample's search may pass over the worth that was the best.
      var _ = bounds.openRuns(draft, Giants.NONE);
      return draft;
    }
    Exit<PricedDraft> exit = PricedChecks.take(context, drafter, scout, fitter, bounds, draft);
    followed = !(exit instanceof Exit.Bounded<PricedDraft>);
    return exit.plan();
  }

  /// Where single picks are much of the budget, only a narrow range of worths may spend it well,
  /// and a sample may have none. So the list is read whole, if that is cheap.
  private PricedDraft beyondLuck(PricedDraft draft) {
    Shortlist list = draft.list();
    double most = Math.min(drafter.affordablePairs(), budgets.heldPairs() / 2.0);
    if (!draft.search().leavesMuch()
        || !drafter.canGrow(draft)
        || (double) list.pairs() / list.sample.rate() > most) {
      return draft;
    }
    drafter.beThorough();
    return drafter.withOnly(draft.picks(), drafter.draw(list.segments, 1, list));
  }

  private static boolean isSmallPool(Context context) {
    Problem problem = context.problem;
    Budgets budgets = context.budgets;
    Candidates pool = problem.pool();
    return pool.pairsIfFew() <= budgets.cheapPairs()
        && pool.count() <= SMALL_POOL
        && Arrays.stream(problem.includeSizes()).asLongStream().sum() <= budgets.cheapPairs();
  }

  private PricedDraft first() {
    if (isSmallPool(context)) {
      followed = true;
      drafter.beThorough();
      PricedDraft whole = drafter.draw(problem.pool().all().toArray(), 1, null);
      if (whole.list().sample.isWhole()) {
        var ceiling = new BudgetCeiling(problem, tariff, whole.list());
        context.ceiling.limitBest(ceiling.beside(whole.picks(), worths));
      }
      return whole;
    }
    Scout.Start start = scout.first(fitter.money());
    drafter.guessWorth(start.worth());
    double rate = aim / (0.8 * start.reach() + (double) included.reach() + 1);
    // In a target, sizes say little, and a screen is likely to replace the list.
    double pairs = (problem.audience().isSelective() ? 0.3 : 1.5) * budgets.cheapPairs();
    return drafter.draw(
        start.list(),
        Math.min(rate, pairs / (scout.pairs(start.list(), problem.guessHouseholds()) + 1)),
        null);
  }

  /// Draws sketches until one has the segments that matter, on a sample that is large enough.
  private PricedDraft widened(PricedDraft start) {
    PricedDraft draft = start;
    while (true) {
      Shortlist list = draft.list();
      double rate = nextRate(draft);
      if (settled && room(draft) > NO_ROOM) {
        // Bars move with the picks, and a screen says nothing of those that it did not look at.
        settled = scout.hasScreenedUnnoted(draft.bars());
        if (settled && scout.unseenRivals(list, draft.bars()).length > 0) {
          int[] unseen = scout.unseenRivals(list, draft.lowerBars());
          settled = scout.cost(unseen, list.sample.open(), rate) <= drafter.affordablePairs();
          if (settled) {
            draft = drafter.draw(SegmentLists.join(list.segments, unseen), rate, list);
            continue;
          }
        }
      }
      if (settled || room(draft) <= NO_ROOM || scout.hasAllRivals(list, draft.bars())) {
        if (PricedDrafter.THIN * growth(draft) <= 1 || !drafter.canGrow(draft)) {
          return draft;
        }
        draft = drafter.draw(list.segments, rate, list);
        continue;
      }
      int[] kept = draft.search().contenders();
      Optional<int[]> all =
          scout.allRivals(draft.lowerBars(), list.sample.open(), rate, drafter.affordablePairs());
      if (all.isPresent()) {
        // Bars move with the picks, so a list that only grows is the one that must come to an end.
        draft =
            drafter.draw(
                SegmentLists.join(drafter.turns() > 1 ? list.segments : kept, all.get()),
                rate,
                list);
      } else {
        Scout.Suspects suspects = scout.suspects(draft, rate);
        PricedDraft screened = draft;
        draft = drafter.draw(SegmentLists.join(kept, suspects.segments()), rate, list);
        settled = settles(suspects, kept, draft);
        if (settled && departures < MOST_DEPARTURES && draft.departsFrom(screened)) {
          departures++;
          settled = false;
        }
        context.memory.hold(Memory.Use.SCREEN, 0);
      }
    }
  }

  /// Whether a screen leaves little to find. What it missed is what it added, times the odds of
  /// missing. It counts as having added one better pick at least, so that a screen which could see
  /// little does not pass for having found little.
  ///
  /// @param kept the part of a draft's list that the screen did not name
  private boolean settles(Scout.Suspects suspects, int[] kept, PricedDraft draft) {
    Sighting seen = suspects.seen();
    double odds = seen.oddsOfMissing(draft);
    if (odds <= MISSED) {
      return true;
    }
    PricedDraft before = drafter.only(SegmentLists.join(problem.include(), kept), draft);
    double added = Math.max(0, 1 - before.reach() / draft.reach());
    double onePick = (Sighting.BETTER - 1) / Math.clamp(draft.picks().length, 1, MANY_PICKS);
    boolean fullest =
        suspects.searched()
            && (seen.cutShort() || seen.rate() >= PricedDrafter.THIN * draft.list().sample.rate());
    return (added + onePick) * odds <= MISSED || (fullest && added <= MISSED);
  }

  private double nextRate(PricedDraft draft) {
    return Math.min(1, draft.list().sample.rate() * Math.clamp(growth(draft), 1, MAX_GROWTH));
  }

  /// The factor by which a draft's sample falls short of the aim.
  private double growth(PricedDraft draft) {
    return aim / (draft.reach() * draft.list().sample.rate());
  }

  /// The share that the target and the budget leave a draft to gain.
  private double room(PricedDraft draft) {
    double most = Math.min(affordable, draft.list().sample.open());
    return (most - (double) included.reach() - draft.search().best().gain()) / draft.reach();
  }
}
