package reach.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;

/// Notes what the near ties that a plan's screens see put at stake. If that is too much, it finds
/// the path that exact greedy takes through them. For one plan.
///
/// That path may go on with segments that the plan had no use for, so it is screened too, and
/// followed again with those that may beat its steps.
final class Ties {
  /// The most racers that are remembered.
  private static final int MAX_RACERS = 20_000;

  private static final int MAX_REPLAYS = 4;

  private final Context context;
  private final Picker picker;

  /// The racers that screens saw, the latest first.
  private int[] racers = new int[0];

  /// The households at stake in the stages that are fixed, in the plan of the last screen, and in
  /// the worst plan that has passed.
  private double inStages;

  private double inLast;
  private double atStake;

  /// Whether some shortlist may have held a far better choice than its plan. Then even slight
  /// overlaps may matter: one age band that is picked among states makes the other bands the best.
  private boolean loose;

  /// The threshold at which no choice of segments was shown to be far better than a plan. That says
  /// nothing of later plans on a larger sample, as the smaller one may have been overfitted.
  private @Nullable Threshold safeAt;

  Ties(Context context, Picker picker) {
    this.context = context;
    this.picker = picker;
  }

  void screened(Plan plan, Steps steps, Comparison.Result result) {
    if (plan.sample().fixed.length == context.problem.include().length) {
      inStages = 0;
    }
    if (plan.sample().threshold.equals(safeAt)) {
      return;
    }
    Ranking listed = context.ranking();
    // On every household, greedy has called the races of the listed segments rightly.
    if (!plan.sample().threshold.isWhole() && !plan.hasSpareSlots() && plan.slots() > 1) {
      Ceiling.Shown shown = Ceiling.of(context, plan);
      if (shown == Ceiling.Shown.ALL && plan.slots() == context.problem.slots()) {
        safeAt = plan.sample().threshold;
        return;
      }
      boolean near = shown != Ceiling.Shown.NONE;
      loose |= !near;
      for (int i = 0; i < plan.list().size(); i++) {
        Steps.Lead lead = steps.lead(plan.list().column(i));
        if (lead.contests() || (!near && lead.deviations() > -2 * Stakes.DEVIATIONS)) {
          listed.add(plan.list().wanted[i], lead.deviations(), 0);
        }
      }
    }
    racers = SegmentLists.join(listed.best(MAX_RACERS), racersIn(result), racers);
    racers = SegmentLists.first(racers, MAX_RACERS);
    inLast = steps.atStake() / plan.sample().rate();
  }

  private static int[] racersIn(Comparison.Result result) {
    return result.contesting().best(MAX_RACERS);
  }

  /// The last plan that was screened is a stage, and is now fixed.
  void staged() {
    inStages += inLast;
  }

  /// The last plan that was screened has passed.
  void passed() {
    atStake = Math.max(atStake, inStages + inLast);
  }

  /// Exact greedy's path with its exact counts, if the ties could matter and can be settled. It is
  /// short if it has covered all that the screens showed.
  ///
  /// @param reach the plan's
  /// @param most what no plan can exceed
  Optional<Outcome> settle(Plan plan, long reach, double most) {
    double tolerated = Stakes.TOLERATED * (double) reach;
    if (plan.sample().threshold.equals(safeAt)
        || most - (double) reach <= tolerated
        || (atStake <= tolerated && !loose)) {
      return Optional.empty();
    }
    List<Outcome> paths = new ArrayList<>();
    try {
      replay(plan, reach, paths);
    } catch (Refusal refusal) {
      // A plan that has passed its checks is not refused because a further one outgrew a bound.
      if (refusal.reason() != Reason.TOO_LARGE) {
        throw refusal;
      }
    }
    return paths.reversed().stream().max(Comparator.comparingLong(path -> path.counts().reach()));
  }

  private void replay(Plan plan, long reach, List<Outcome> paths) {
    Allowance allowance = new Allowance(context);
    int[] field =
        SegmentLists.join(
            plan.picks(), racers, plan.list().segments(), context.problem.pool().largest());
    for (Plan last = plan; allowance.covers(last.picks()); ) {
      Optional<Shortlist> list = picker.listOfAll(last, field);
      Optional<Replay.Path> path = list.flatMap(held -> Replay.of(context, held, allowance, loose));
      if (path.isEmpty()) {
        return;
      }
      long before = paths.isEmpty() ? reach : paths.getLast().counts().reach();
      paths.add(outcome(list.get(), path.get()));
      boolean moved = Replay.moves(before, path.get().reach());
      last = path.get().asPlan(list.get(), context.problem.slots());
      int[] more;
      try {
        more = paths.size() < MAX_REPLAYS ? rivals(last, moved) : new int[0];
      } catch (ColumnTooLong tooLong) {
        more = new int[] {tooLong.segment};
      }
      if (more.length == 0) {
        return;
      }
      field = SegmentLists.join(field, more);
    }
  }

  private static Outcome outcome(Shortlist list, Replay.Path path) {
    int[] steps = Arrays.stream(path.places()).map(place -> list.wanted[place]).toArray();
    return new Outcome(
        SegmentLists.join(list.sample.fixed, steps),
        Counts.exact(path.gains()),
        (int) Math.min(Integer.MAX_VALUE, list.sample.households()),
        (int) list.pairs());
  }

  /// The unlisted segments that may beat a path's steps, unless together they could not matter.
  ///
  /// @param moved whether settling ties has just moved the reach. Dense data always has more ties,
  ///   and slight rivals, so those count only then.
  private int[] rivals(Plan plan, boolean moved) {
    Screen screen = new Screen(context, plan);
    Optional<Ranking> scouted = screen.scout(plan);
    if (scouted.isPresent()) {
      return picker.mostPromising(scouted.get());
    }
    Steps steps = new Steps(plan);
    Screen.Found found = screen.run(plan, steps);
    double excess = found.result().excess();
    double ties = steps.atStake() / Math.max(1, plan.value());
    return (moved ? excess + ties <= Stakes.TOLERATED * found.chance() : excess <= Stakes.TOLERATED)
        ? new int[0]
        : SegmentLists.join(picker.mostPromising(found.result().near()), racersIn(found.result()));
  }
}
