package reach.plan.budget;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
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
import reach.plan.Unchecked;
import reach.plan.check.Guard;
import reach.plan.check.SampledCeiling;
import reach.plan.pick.Sample;
import reach.plan.pick.Sampler;
import reach.plan.pick.Shortlist;

/// Chooses the sketches of a plan with a budget. It draws one and searches it, until the list lacks
/// no segment that matters and the sample is large enough. [Fitter] then counts the picks. For one
/// plan.
final class BudgetPlanner {
  /// A small pool is read whole if it has no more segments than this.
  private static final int SMALL_POOL = 5_000;

  /// No rival is looked for if the target or the budget leaves only this share to gain.
  private static final double NO_ROOM = 0.01;

  /// All rivals are listed if they cost no more than so many times [Budgets#cheapPairs].
  private static final double AFFORDABLE = 6;

  /// Ties matter once they may have cost this share of the reach.
  private static final double AT_STAKE = 0.04;

  /// Picks that are spread this much more widely than a draft's, or than chance, hold a family.
  private static final double FAMILY = 1.015;

  /// A screen that may have missed less than this share of the reach is the last.
  private static final double MISSED = 0.012;

  /// A pick counts for at least one part in so many of the reach.
  private static final int MANY_PICKS = 300;

  /// The plan that ignores costs is the answer if it fits, unless it is this share behind.
  private static final double BEHIND = 0.02;

  /// If it costs less than so many budgets, its picks join the list.
  private static final int NEARLY_FITS = 4;

  /// A sample with less than this share of its aim is never the last.
  private static final double THIN = 0.6;

  /// A sample grows at most this much at once, as a thin one says little of the reach.
  private static final double MAX_GROWTH = 30;

  /// The most by which a sample may overstate or understate what the money buys.
  private static final double MAX_OVERFIT = 0.03;

  /// A sample that may be out by more is followed by one this many times as large.
  private static final double AFTER_OVERFIT = 2.5;

  /// The money that the included segments leave is known to within this share.
  private static final double LEFT_DOUBT = 0.005;

  /// So many screens are repeated since their drafts gave way to very different ones.
  private static final int MOST_DEPARTURES = 2;

  private static final int MAX_TURNS = 40;

  private final Context context;
  private final Problem problem;
  private final Budgets budgets;
  private final Tariff tariff;
  private final CostCounter counter;
  private final Scout scout;
  private final Bill included;
  private final Worths worths;
  private final Fitter fitter;
  private final Function<Candidates, Outcome> ordinary;

  /// The most households that the budget could buy.
  private final double affordable;

  /// The sampled households that the picks should cover.
  private double aim;

  /// Whether a screen has left little to find.
  private boolean settled;

  /// How often a screen has led to a draft that it was not made for.
  private int departures;

  /// Whether ties have been dealt with.
  private boolean guarded;

  /// Whether the sample is the largest that it will get. Searches then run the yardstick's own
  /// bisection.
  private boolean thorough;

  /// A guess at the worth that spends the budget.
  private double worth = Double.POSITIVE_INFINITY;

  /// Segments that may lower what the included ones cost. Every list has them.
  private int[] undercutters = {};

  private int turns;

  private BudgetPlanner(
      Context context,
      CostCounter counter,
      PriceBands bands,
      Bill included,
      Function<Candidates, Outcome> ordinary) {
    this.ordinary = ordinary;
    this.context = context;
    this.counter = counter;
    this.included = included;
    problem = context.problem;
    budgets = context.budgets;
    tariff = counter.tariff();
    worths = bands.worths();
    fitter = new Fitter(context, counter, worths, included);
    scout = new Scout(context, tariff, bands, fitter);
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
          PricedPlan.billed(context, counter, ordinary(problem.pool(), draft), /* exact= */ false);
      plain = Optional.of(made).filter(plan -> plan.bill().high() <= tariff.budget());
      boolean level = plain.isPresent() && isLevel(made, draft.reach());
      if (!(level && guarded) && made.bill().high() / NEARLY_FITS < tariff.budget()) {
        draft = with(made.outcome().picks(), draft);
      }
      // The yardstick also weighs prices, whatever the budget. That may lead it to cheap segments
      // which the first list lacks, and each of its worths breaks ties in its own way.
      if (level && !guarded && room(draft) > AT_STAKE) {
        draft = widened(draft);
        level = isLevel(made, draft.reach());
      }
      if (level && (guarded || !isContested(draft))) {
        return new PricedPlan(made.outcome(), made.bill(), tariff, isSmallPool(context));
      }
    }
    if (!isSmallPool(context)
        && tariff.billing() == Billing.LOWEST
        && (double) included.cost() > NO_ROOM * fitter.money()) {
      Shortlist list = draft.list();
      undercutters = scout.undercutters(draft, nextRate(draft));
      context.memory.hold(Memory.Use.SCREEN, 0);
      draft = draw(list.segments, list.sample.rate(), list);
    }
    while (true) {
      draft = beyondLuck(guarded(widened(draft)));
      Fitter.Fitted fitted = fitter.fit(draft);
      Sample sample = draft.list().sample;
      if (Math.max(fitted.overfit(), fitted.doubt()) <= MAX_OVERFIT || !canGrow(draft)) {
        Bill bill = fitted.bill();
        Outcome outcome = bill.outcome((int) sample.households(), (int) draft.list().pairs());
        return plain
            .filter(plan -> isLevel(plan, (double) bill.reach()))
            .orElse(new PricedPlan(outcome, bill, tariff, isSmallPool(context)));
      }
      settled &= fitted.overfit() <= MAX_OVERFIT;
      aim = AFTER_OVERFIT * Math.max(aim, draft.reach() * sample.rate());
    }
  }

  private static boolean isLevel(PricedPlan plain, double reach) {
    return (double) plain.bill().reach() >= (1 - BEHIND) * reach;
  }

  /// The ordinary plan reserves its own samples, so a draft's columns move in with its rows.
  private Outcome ordinary(Candidates pool, PricedDraft draft) {
    long columns = Integer.BYTES * draft.list().pairs();
    context.memory.dropSamples();
    context.memory.grow(Memory.Use.PRICED, columns);
    Outcome plan = ordinary.apply(pool);
    context.memory.dropSamples();
    context.memory.grow(Memory.Use.PRICED, -columns);
    context.memory.hold(Memory.Use.SAMPLE, draft.list().bytes());
    return plan;
  }

  /// Where tied picks overlap, a lead of one household may start the yardstick on a family of
  /// segments that do not. Only its own runs settle that: on the rivals' whole columns if those are
  /// cheap, and otherwise with a [PricedFollower].
  private PricedDraft guarded(PricedDraft draft) {
    if (guarded || !isContested(draft)) {
      return draft;
    }
    guarded = true;
    Giants giants = scout.giants(draft);
    List<Bar> bars = draft.everyBar(giants);
    int[] kept = SegmentLists.join(draft.search().contenders(), undercutters);
    Optional<int[]> few =
        scout.allRivals(bars, draft.list().sample.open(), 1, AFFORDABLE * budgets.cheapPairs());
    if (few.isPresent()) {
      return onWholeColumns(draft, few.get(), giants);
    }
    return switch (PricedFollower.follow(
        context, fitter, draft, giants, scout.largeRivals(bars), kept)) {
      case PricedFollower.Settled(PricedDraft best) -> best;
      case PricedFollower.Unsettled(int[] picks) ->
          unfollowed(picks.length == 0 ? draft : with(picks, draft), giants);
    };
  }

  private PricedDraft onWholeColumns(PricedDraft draft, int[] rivals, Giants giants) {
    PricedDraft whole =
        draw(SegmentLists.join(draft.search().contenders(), rivals), 1, draft.list());
    thorough = true;
    // Ties mislead the ceiling, so no worth is too far to matter.
    var _ = whole.search().yardstickRuns(giants);
    return withOnly(draft.picks(), whole);
  }

  /// Where following is too dear, the ordinary planner plans among the rivals, since its challenge
  /// looks for families. The columns are then read if it found one.
  private PricedDraft unfollowed(PricedDraft draft, Giants giants) {
    List<Bar> bars = draft.lowerBars();
    double households = draft.list().sample.open();
    Optional<int[]> all = scout.allRivals(bars, households, 1, AFFORDABLE * budgets.cheapPairs());
    if (all.isPresent()) {
      return onWholeColumns(draft, all.get(), giants);
    }
    Outcome plan = ordinary(scout.pool(draft.bars(), Tariff.MAX_PRICE), draft);
    PricedDraft best = with(plan.picks(), draft);
    double spread = best.spreadOf(plan.picks());
    double own = draft.spreadOf(draft.picks());
    if (spread <= FAMILY * Math.min(1, own)) {
      return best;
    }
    return scout
        .allRivals(bars, households, 1, budgets.heldPairs())
        .map(rivals -> onWholeColumns(best, rivals, giants))
        .orElseGet(
            () ->
                amongTooMany(draft, best, plan.picks(), /* lacksFamily= */ spread > FAMILY * own));
  }

  /// Settles ties among rivals whose whole columns do not fit. It reads only the likeliest: the
  /// contenders, and the picks of two ordinary plans, of which one is among the cheaper rivals. If
  /// even those do not fit, exact gains correct a sample of them. A lead of one household may still
  /// keep greedy off a family, so it also runs with ties going to each ordinary plan's picks.
  ///
  /// @param plan the picks of an ordinary plan among the draft's rivals
  /// @param lacksFamily whether the draft's own picks are spread less widely than those
  private PricedDraft amongTooMany(
      PricedDraft draft, PricedDraft best, int[] plan, boolean lacksFamily) {
    double mean = Arrays.stream(tariff.pricesOf(plan)).average().orElse(0);
    Candidates cheap = scout.pool(draft.bars(), (int) mean - 1);
    int[] cheaper = cheap.count() == 0 ? new int[0] : ordinary(cheap, draft).picks();
    int[] likeliest = SegmentLists.join(best.search().contenders(), plan, cheaper);
    thorough = true;
    // Dozens of runs will go through this list, and only a whole one repays being long.
    double pairs = scout.pairs(likeliest, best.list().sample.open());
    boolean fits = best.reach() <= budgets.maxCovered() && pairs <= budgets.heldPairs();
    double rate = Math.max(best.list().sample.rate(), AFFORDABLE * budgets.cheapPairs() / pairs);
    double most = Math.min(1, budgets.maxCovered() / best.reach());
    Shortlist list = read(likeliest, fits ? 1 : Math.min(most, rate), best.list());
    if (lacksFamily && !list.sample.isWhole()) {
      fitter.correctBy(scout.exactGains(likeliest));
    }
    PricedDraft found = withOnly(best.picks(), search(list));
    for (int[] family : lacksFamily ? List.of(plan, cheaper) : List.<int[]>of()) {
      found = family.length == 0 ? found : found.or(fitter.favouring(family, list, worth));
    }
    return found;
  }

  /// Where single picks are much of the budget, only a narrow range of worths may spend it well,
  /// and a sample may have none. So the list is read whole, if that is cheap.
  private PricedDraft beyondLuck(PricedDraft draft) {
    Shortlist list = draft.list();
    double most = Math.min(AFFORDABLE * budgets.cheapPairs(), budgets.heldPairs() / 2.0);
    if (!draft.search().leavesMuch()
        || !canGrow(draft)
        || (double) list.pairs() / list.sample.rate() > most) {
      return draft;
    }
    thorough = true;
    return withOnly(draft.picks(), draw(list.segments, 1, list));
  }

  /// A household that two picks hold is paid for once, so an overlap loses only its score. Where
  /// single picks are much of the budget, the money that it saves may buy nothing. Elsewhere, what
  /// the draft lacks of its ceiling adds to that loss.
  private boolean isContested(PricedDraft draft) {
    Run run = draft.search().best();
    boolean lumpy = draft.search().leavesMuch();
    double score = lumpy ? 1 : 1 - run.cost() / run.gain() / draft.bars().getFirst().worth();
    double gap = lumpy ? 0 : draft.search().gap();
    return (lumpy || draft.search().fills(problem.slots()))
        && room(draft) > AT_STAKE
        && score * Guard.wholeStake(context, draft.list().followSegments(draft.picks())) + gap
            > AT_STAKE;
  }

  /// A draft whose list also has another plan's picks, or only those if that is better.
  private PricedDraft with(int[] picks, PricedDraft draft) {
    Shortlist list = draft.list();
    PricedDraft joined =
        list.unlisted(picks).length == 0
            ? draft
            : draw(SegmentLists.join(list.segments, picks), list.sample.rate(), list);
    return withOnly(picks, joined);
  }

  /// A draft, or one on only some of its list if that reaches more.
  private PricedDraft withOnly(int[] some, PricedDraft draft) {
    return draft.or(fitter.search(draft.list().only(some), worth, /* thorough= */ false));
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
      guarded = true;
      thorough = true;
      PricedDraft whole = draw(problem.pool().all().toArray(), 1, null);
      if (whole.list().sample.isWhole()) {
        var ceiling = new BudgetCeiling(problem, tariff, whole.list());
        context.ceiling.limitBest(ceiling.beside(whole.picks(), worths));
      }
      return whole;
    }
    Scout.Start start = scout.first(fitter.money());
    worth = start.worth();
    double rate = aim / (0.8 * start.reach() + (double) included.reach() + 1);
    // In a target, sizes say little, and a screen is likely to replace the list.
    double pairs = (problem.audience().isSelective() ? 0.3 : 1.5) * budgets.cheapPairs();
    return draw(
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
          settled =
              scout.cost(unseen, list.sample.open(), rate) <= AFFORDABLE * budgets.cheapPairs();
          if (settled) {
            draft = draw(SegmentLists.join(list.segments, unseen), rate, list);
            continue;
          }
        }
      }
      if (settled || room(draft) <= NO_ROOM || scout.hasAllRivals(list, draft.bars())) {
        if (THIN * growth(draft) <= 1 || !canGrow(draft)) {
          return draft;
        }
        draft = draw(list.segments, rate, list);
        continue;
      }
      int[] kept = draft.search().contenders();
      Optional<int[]> all =
          scout.allRivals(
              draft.lowerBars(), list.sample.open(), rate, AFFORDABLE * budgets.cheapPairs());
      if (all.isPresent()) {
        // Bars move with the picks, so a list that only grows is the one that must come to an end.
        draft = draw(SegmentLists.join(turns > 1 ? list.segments : kept, all.get()), rate, list);
      } else {
        Scout.Suspects suspects = scout.suspects(draft, rate);
        PricedDraft screened = draft;
        draft = draw(SegmentLists.join(kept, suspects.segments()), rate, list);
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
    Shortlist before = draft.list().only(SegmentLists.join(problem.include(), kept));
    double added =
        Math.max(
            0, 1 - fitter.search(before, worth, /* thorough= */ false).reach() / draft.reach());
    double onePick = (Sighting.BETTER - 1) / Math.clamp(draft.picks().length, 1, MANY_PICKS);
    boolean fullest =
        suspects.searched()
            && (seen.cutShort() || seen.rate() >= THIN * draft.list().sample.rate());
    return (added + onePick) * odds <= MISSED || (fullest && added <= MISSED);
  }

  private double nextRate(PricedDraft draft) {
    return Math.min(1, draft.list().sample.rate() * Math.clamp(growth(draft), 1, MAX_GROWTH));
  }

  /// The factor by which a draft's sample falls short of the aim.
  private double growth(PricedDraft draft) {
    return aim / (draft.reach() * draft.list().sample.rate());
  }

  private boolean canGrow(PricedDraft draft) {
    Sample sample = draft.list().sample;
    return !thorough
        && !sample.isWhole()
        && !sample.cutShort()
        && draft.reach() * sample.rate() < budgets.maxCovered();
  }

  /// The share that the target and the budget leave a draft to gain.
  private double room(PricedDraft draft) {
    double most = Math.min(affordable, draft.list().sample.open());
    return (most - (double) included.reach() - draft.search().best().gain()) / draft.reach();
  }

  private PricedDraft draw(int[] list, double rate, @Nullable Shortlist last) {
    return search(read(list, rate > THIN ? 1 : rate, last));
  }

  /// No pick is fixed, as later ones may change what its households pay.
  private Shortlist read(int[] list, double rate, @Nullable Shortlist last) {
    if (++turns > MAX_TURNS) {
      throw Unchecked.because("%d sketches kept finding better segments".formatted(MAX_TURNS));
    }
    double households = last == null ? problem.guessHouseholds() : last.sample.open();
    Shortlist drawn =
        new Sampler(context, new int[0], households)
            .columns(
                SegmentLists.join(problem.include(), list, undercutters),
                rate,
                budgets.heldPairs(),
                last);
    SampledCeiling.noteTarget(context, drawn.sample);
    return drawn;
  }

  private PricedDraft search(Shortlist drawn) {
    PricedDraft draft = fitter.search(drawn, worth, thorough);
    worth = draft.search().worth();
    return draft;
  }
}
