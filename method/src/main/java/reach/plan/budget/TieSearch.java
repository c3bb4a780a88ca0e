package reach.plan.budget;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import reach.plan.Budgets;
import reach.plan.Candidates;
import reach.plan.Outcome;
import reach.plan.SegmentLists;
import reach.plan.Tariff;
import reach.plan.pick.Shortlist;

/// Looks for a family of segments that ties may start the yardstick on, without a follower. For one
/// plan.
record TieSearch(
    Budgets budgets, PricedDrafter drafter, Scout scout, Fitter fitter, Giants giants) {
  /// Picks that are spread this much more widely than a draft's, or than chance, hold a family.
  private static final double FAMILY = 1.015;

  /// Makes all the yardstick's runs on some rivals' whole columns.
  PricedDraft onWholeColumns(PricedDraft draft, int[] rivals) {
    int[] segments = SegmentLists.join(draft.search().contenders(), rivals);
    Shortlist list = drafter.read(segments, 1, draft.list());
    drafter.beThorough();
    PricedDraft whole = fitter.atWorth(list, draft.search().best().worth());
    var _ = whole.search().yardstickRuns(giants);
    return whole.or(fitter.atWorth(list.only(draft.picks()), draft.search().best().worth()));
  }

  /// The ordinary planner plans among the rivals, since its challenge looks for families. The
  /// columns are then read if it found one.
  PricedDraft from(PricedDraft draft) {
    List<Bar> bars = draft.lowerBars();
    double households = draft.list().sample.open();
    Optional<int[]> all = scout.allRivals(bars, households, 1, drafter.affordablePairs());
    if (all.isPresent()) {
      return onWholeColumns(draft, all.get());
    }
    Outcome plan =
        draft.search().isLoose()
            ? drafter.ordinary(draft)
            : drafter.ordinary(scout.pool(draft.bars(), Tariff.MAX_PRICE), draft);
    PricedDraft best = drafter.with(plan.picks(), draft);
    double spread = best.spreadOf(plan.picks());
    double own = draft.spreadOf(draft.picks());
    if (spread <= FAMILY * Math.min(1, own)) {
      return best;
    }
    return scout
        .allRivals(bars, households, 1, budgets.heldPairs())
        .map(rivals -> onWholeColumns(best, rivals))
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
    double mean = Arrays.stream(fitter.tariff().pricesOf(plan)).average().orElse(0);
    Candidates cheap = scout.pool(draft.bars(), (int) mean - 1);
    int[] cheaper = cheap.count() == 0 ? new int[0] : drafter.ordinary(cheap, draft).picks();
    int[] likeliest = SegmentLists.join(best.search().contenders(), plan, cheaper);
    drafter.beThorough();
    // Dozens of runs will go through this list, and only a whole one repays being long.
    double pairs = scout.pairs(likeliest, best.list().sample.open());
    boolean fits = best.reach() <= budgets.maxCovered() && pairs <= budgets.heldPairs();
    double rate = Math.max(best.list().sample.rate(), drafter.affordablePairs() / pairs);
    double most = Math.min(1, budgets.maxCovered() / best.reach());
    Shortlist list = drafter.read(likeliest, fits ? 1 : Math.min(most, rate), best.list());
    if (lacksFamily && !list.sample.isWhole()) {
      fitter.correctBy(scout.exactGains(likeliest));
    }
    PricedDraft found = drafter.withOnly(best.picks(), drafter.search(list));
    for (int[] family : lacksFamily ? List.of(plan, cheaper) : List.<int[]>of()) {
      found = family.length == 0 ? found : found.or(drafter.favouring(family, list));
    }
    return found;
  }
}
