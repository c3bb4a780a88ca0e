package reach.plan.budget;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reach.plan.Context;
import reach.plan.check.Guard;

/// What ties may be worth to each of the yardstick's runs, judging by a draft's sample. That only
/// raises the work that a run is given. For one draft.
final class Stakes {
  /// Ties matter once they may put a run this share ahead of the draft.
  private static final double AT_STAKE = 0.04;

  private final Context context;
  private final PricedDraft draft;

  /// The most that each run could reach if its ties went otherwise, by its worth.
  private final Map<Double, Double> hopes = new HashMap<>();

  private final boolean contested;

  Stakes(Context context, PricedDraft draft, List<Run> runs) {
    this.context = context;
    this.draft = draft;
    double far = (1 + AT_STAKE) * draft.reach();
    WorthSearch search = draft.search();
    contested =
        ((search.leavesMuch() || search.fills(draft.slots())) && hopeOf(search.best()) > far)
            || Run.unlike(runs, Run.NEAR).stream()
                .anyMatch(run -> run.fills(draft.slots()) && hopeAt(run.worth()) > far);
  }

  /// Whether ties may put any run far ahead, and may put the one at this worth ahead at all.
  boolean areHighAt(double worth) {
    return contested
        && !draft.search().spendsEarly(worth, draft.slots())
        && hopeAt(worth) > draft.reach();
  }

  private double hopeAt(double worth) {
    return hopes.computeIfAbsent(worth, _ -> hopeOf(draft.search().yardstickAt(worth)));
  }

  /// A household that two picks hold is paid for once, so an overlap loses only its score. Where
  /// single picks are much of the budget, the money that it saves may buy nothing. Elsewhere, what
  /// the draft lacks of its ceiling adds to that loss.
  private double hopeOf(Run run) {
    WorthSearch search = draft.search();
    double lost = Guard.wholeStake(context, draft.list().followSegments(draft.picksOf(run)));
    double score = Math.max(0, run.scoreAt(search.worth())) / Math.max(1, run.gain());
    return draft.reachOf(run) * (1 + (search.leavesMuch() ? lost : score * lost + search.gap()));
  }
}
