package reach.plan.budget;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reach.api.Billing;
import reach.plan.Bill;
import reach.plan.Hindsight;
import reach.plan.check.Proof;

/// Bounds the yardstick's runs by the sizes and prices of the whole pool, so no segment that is off
/// a list can prove it wrong. For one plan.
final class RunBounds {
  private final Fitter fitter;
  private final Headroom headroom;
  private final Hindsight hindsight;

  /// By worth.
  private final Map<Double, Double> mostAdded = new HashMap<>();

  RunBounds(Fitter fitter, PriceBands bands, Hindsight hindsight) {
    this.hindsight = hindsight;
    this.fitter = fitter;
    headroom = bands.headroom();
  }

  /// Makes all the yardstick's runs on a draft's list, and returns those that it does not spare.
  List<Run> openRuns(PricedDraft draft, Giants giants) {
    return draft.search().yardstickRuns(giants).stream()
        .filter(run -> !spares(draft, run.worth()))
        .toList();
  }

  /// Whether a draft has the promised share of all that the run at a worth could reach. The run by
  /// gain may pick any segment, so its bound holds for every run.
  boolean spares(PricedDraft draft, double worth) {
    return draft.secured(hindsight) >= Proof.PROMISED * most(draft, worth);
  }

  /// The most that the run at a worth could reach.
  double most(PricedDraft draft, double worth) {
    Bill included = draft.included();
    boolean shared = fitter.tariff().billing() == Billing.LOWEST;
    double money = fitter.yardstick() + (shared ? (double) included.cost() : 0);
    double likely = draft.search().worth();
    double added =
        mostAdded.computeIfAbsent(
            worth,
            _ ->
                headroom.most(
                    fitter.dearestAt(worth),
                    money,
                    draft.slots(),
                    Double.POSITIVE_INFINITY,
                    worth,
                    likely));
    return Math.min((double) included.reach() + added, draft.list().sample.open());
  }
}
