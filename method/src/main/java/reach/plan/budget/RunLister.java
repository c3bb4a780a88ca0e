package reach.plan.budget;

import java.util.List;
import java.util.Optional;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.SegmentLists;
import reach.plan.pick.Shortlist;

/// Makes each of the yardstick's runs that no bound spares, and widens the list until it has the
/// rivals of them all. Those are all listed if they are few, and are otherwise named by a
/// [RunScreen]. For one exit.
record RunLister(
    Context context, PricedDrafter drafter, Scout scout, RunBounds bounds, Giants giants) {
  private static final int MOST_TURNS = 6;

  /// The first screen has about this many times [reach.plan.Budgets#cheapPairs], and each later one
  /// this many times the last.
  private static final double FIRST_SCREEN = 2;

  private static final double GROWTH = 3;

  /// Another screen follows one that changed a run's score by this share, unless the run has under
  /// this share of the draft's reach.
  private static final double CHANGED = 0.01;

  private static final double FAR_BEHIND = 0.8;

  PricedDraft from(PricedDraft start) {
    PricedDraft draft = start;
    List<Run> runs = bounds.openRuns(draft, giants);
    double wanted = FIRST_SCREEN * context.budgets.cheapPairs();
    for (int turn = 0; turn < MOST_TURNS && !runs.isEmpty(); turn++, wanted *= GROWTH) {
      Shortlist list = draft.list();
      List<Bar> bars = draft.barsOf(runs);
      if (scout.hasAllRivals(list, bars)) {
        break;
      }
      // The screen and what it names must fit beside the list.
      double pairs =
          Math.min(
              wanted,
              Math.max(
                  context.budgets.cheapPairs(),
                  (double) (context.budgets.heldPairs() - list.pairs()) / 2));
      double rate = list.sample.rate();
      Optional<int[]> all = scout.allRivals(bars, list.sample.open(), rate, pairs);
      int[] rivals =
          all.isPresent()
              ? all.get()
              : scout.screenRuns(draft, Run.unlike(runs, Run.VERY_NEAR), bars, pairs);
      context.memory.hold(Memory.Use.SCREEN, 0);
      if (list.unlisted(rivals).length == 0) {
        break;
      }
      PricedDraft before = draft;
      List<Run> earlier = runs;
      draft = drafter.draw(SegmentLists.join(list.segments, rivals), rate, list);
      if (draft.list().sample.arc().equals(list.sample.arc())) {
        // More segments can lead greedy astray.
        draft.search().offer(before.search().best());
      }
      runs = bounds.openRuns(draft, giants);
      if (!hasChanged(earlier, runs, draft)) {
        break;
      }
    }
    return draft;
  }

  /// A run at a new worth has had no screen, unless it is like one that had.
  private static boolean hasChanged(List<Run> earlier, List<Run> runs, PricedDraft draft) {
    return runs.stream()
        .filter(run -> draft.reachOf(run) >= FAR_BEHIND * draft.reach())
        .anyMatch(
            run ->
                earlier.stream()
                    .noneMatch(
                        old -> old.isNear(run.worth(), Run.NEAR) && isNoBetter(run, old, draft)));
  }

  /// A run that has found some members of a family may lose reach until it has them all. But one
  /// that has spent its money on dearer picks has only lost.
  private static boolean isNoBetter(Run run, Run old, PricedDraft draft) {
    double score = run.scoreAt(run.worth());
    return run.gain() - old.gain() <= CHANGED * draft.reach()
        && (draft.search().isSpent(run)
            || Math.abs(score - old.scoreAt(run.worth())) <= CHANGED * score);
  }
}
