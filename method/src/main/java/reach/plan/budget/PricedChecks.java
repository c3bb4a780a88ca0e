package reach.plan.budget;

import java.util.List;
import java.util.Optional;
import reach.plan.Context;
import reach.plan.check.Allowance;
import reach.plan.check.Exit;

/// Takes a draft through the [Exit].
///
/// Unless a bound spares all the yardstick's runs, a [RunLister] makes each on a sample, among its
/// own rivals. That shows every lead that a sample can. But a lead of one household may start a run
/// on a family, so the runs are also followed. Ties that put much at stake raise the limit for
/// that, and add a [TieSearch] if a run is still too dear. For one exit.
final class PricedChecks implements Exit.Checks<PricedDraft> {
  private final Context context;
  private final PricedDrafter drafter;
  private final Scout scout;
  private final Fitter fitter;
  private final RunBounds bounds;

  /// The draft whose list has every run's rivals.
  private final PricedDraft sampled;

  private final Giants giants;
  private final TieSearch ties;

  /// Whether a run was given up whose ties put much at stake.
  private boolean tiesAreLeft;

  private PricedChecks(
      Context context,
      PricedDrafter drafter,
      Scout scout,
      Fitter fitter,
      RunBounds bounds,
      PricedDraft draft) {
    this.context = context;
    this.drafter = drafter;
    this.scout = scout;
    this.fitter = fitter;
    this.bounds = bounds;
    boolean bounded = isBounded(draft);
    giants = bounded ? Giants.NONE : scout.giants(draft);
    sampled = bounded ? draft : new RunLister(context, drafter, scout, bounds, giants).from(draft);
    ties = new TieSearch(context.budgets, drafter, scout, fitter, giants);
  }

  static Exit<PricedDraft> take(
      Context context,
      PricedDrafter drafter,
      Scout scout,
      Fitter fitter,
      RunBounds bounds,
      PricedDraft draft) {
    var checks = new PricedChecks(context, drafter, scout, fitter, bounds, draft);
    return Exit.take(context, checks.sampled, checks);
  }

  @Override
  public boolean isBounded(PricedDraft draft) {
    return bounds.spares(draft, Double.POSITIVE_INFINITY);
  }

  @Override
  public Exit<PricedDraft> follow(PricedDraft draft, Allowance allowance) {
    List<Run> runs = bounds.openRuns(draft, giants);
    List<Bar> bars = draft.barsOf(runs);
    if (draft.list().sample.isWhole() && scout.hasAllRivals(draft.list(), bars)) {
      return new Exit.Followed<>(draft);
    }
    var stakes = new Stakes(context, draft, runs);
    List<Run> minding = runs.stream().filter(run -> stakes.areHighAt(run.worth())).toList();
    if (!minding.isEmpty()) {
      Optional<int[]> few =
          scout.allRivals(
              draft.everyBar(minding), draft.list().sample.open(), 1, drafter.affordablePairs());
      if (few.isPresent()) {
        return new Exit.Followed<>(ties.onWholeColumns(draft, few.get()));
      }
    }
    var course = new Course(context, allowance, draft, bounds, stakes::areHighAt);
    PricedDraft best =
        PricedFollower.follow(context, fitter, scout, course, giants, drafter.keptOf(draft));
    if (!course.gaveUp()) {
      // What following showed holds for these picks, and a larger sample would choose others.
      drafter.beThorough();
    }
    tiesAreLeft = course.gaveUpAStake();
    return course.gaveUp() ? new Exit.TooDear<>(best) : new Exit.Followed<>(best);
  }

  /// The [RunLister] has searched for all that a sample shows, which leaves the ties.
  @Override
  public PricedDraft search(PricedDraft best) {
    if (!tiesAreLeft) {
      return best;
    }
    sampled.reserve(context.memory);
    return ties.from(best.equals(sampled) ? sampled : drafter.with(best.picks(), sampled));
  }
}
