package reach.plan;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;

/// Looks in a plan's screens for signs that its near ties matter. If there are any, it finds the
/// path that exact greedy takes through them. For one plan.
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

  /// Whether a segment that a plan left out may have won a [decisive][Stakes#DECISIVE] step, in the
  /// plan of the last screen and in any that has passed. Its side may go on with unlisted segments,
  /// so no shortlist shows where it leads.
  private boolean lastInDoubt;

  private boolean inDoubt;

  /// Whether some shortlist held a far better choice than its plan. Then even slight overlaps may
  /// matter: one age band that is picked among states makes the other bands the best.
  private boolean beaten;

  /// The threshold at which no choice of segments was shown to be far better than a plan. That says
  /// nothing of later plans on a larger sample, as the smaller one may have been overfitted.
  private @Nullable Threshold safeAt;

  Ties(Context context, Picker picker) {
    this.context = context;
    this.picker = picker;
  }

  void screened(Plan plan, Steps steps, Comparison.Result result) {
    if (plan.sample().threshold.equals(safeAt)) {
      return;
    }
    Ranking listed = context.ranking();
    // On every household, greedy has called the races of the listed segments rightly.
    if (!plan.sample().threshold.isWhole() && !plan.hasSpareSlots() && plan.slots() > 1) {
      Ceiling.Shown shown = Ceiling.of(context, plan);
      if (shown == Ceiling.Shown.SAFE && plan.slots() == context.problem.slots()) {
        safeAt = plan.sample().threshold;
        return;
      }
      boolean far = shown == Ceiling.Shown.BEATEN;
      beaten |= far;
      IntOpenHashSet picks = new IntOpenHashSet(plan.picks());
      for (int i = 0; i < plan.list().size(); i++) {
        if (picks.contains(plan.list().wanted[i])) {
          continue;
        }
        Steps.Lead lead = steps.lead(plan.list().column(i));
        if (lead.contests() || (far && lead.deviations() > -2 * Stakes.DEVIATIONS)) {
          listed.add(plan.list().wanted[i], lead.deviations(), 0);
        }
      }
    }
    racers = SegmentLists.join(listed.best(MAX_RACERS), racersIn(result), racers);
    racers = SegmentLists.first(racers, MAX_RACERS);
    lastInDoubt = steps.atStake(Stakes.DECISIVE) > Stakes.TOLERATED * plan.value();
  }

  private static int[] racersIn(Comparison.Result result) {
    return result.contesting().best(MAX_RACERS);
  }

  /// The last plan that was screened has passed.
  void passed() {
    inDoubt |= lastInDoubt;
  }

  boolean showSigns() {
    return inDoubt || beaten;
  }

  /// Exact greedy's path with its exact counts, if the ties could matter and can be settled.
  ///
  /// @param reach the plan's
  /// @param most what no plan can exceed
  /// @param fill completes a path that is short, as it has covered all that the screens showed
  Optional<Outcome> settle(Plan plan, long reach, double most, UnaryOperator<Outcome> fill) {
    double tolerated = Stakes.TOLERATED * (double) reach;
    if (plan.sample().threshold.equals(safeAt)
        || most - (double) reach <= tolerated
        || !showSigns()) {
      return Optional.empty();
    }
    List<Outcome> paths = new ArrayList<>();
    withinBounds(() -> replay(plan, reach, paths));
    return paths.reversed().stream()
        .max(Comparator.comparingLong(path -> path.counts().reach()))
        .flatMap(best -> ifWithinBounds(() -> fill.apply(best)));
  }

  static Optional<Outcome> ifWithinBounds(Supplier<Outcome> work) {
    List<Outcome> done = new ArrayList<>();
    withinBounds(() -> done.add(work.get()));
    return done.stream().findFirst();
  }

  /// A plan that has passed its checks is not refused because further work outgrew a bound.
  static void withinBounds(Runnable work) {
    try {
      work.run();
    } catch (Refusal refusal) {
      if (refusal.reason() != Reason.TOO_LARGE) {
        throw refusal;
      }
    }
  }

  private void replay(Plan plan, long reach, List<Outcome> paths) {
    Allowance allowance = new Allowance(context);
    int[] field =
        SegmentLists.join(
            plan.picks(), racers, plan.list().segments(), context.problem.pool().largest());
    for (Plan last = plan; allowance.covers(last.picks()); ) {
      Optional<Shortlist> list = picker.listOfAll(last, field);
      Optional<Replay.Path> path =
          list.flatMap(held -> Replay.of(context, held, allowance, beaten));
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
    double ties = steps.atStake(0) / Math.max(1, plan.value());
    return (moved ? excess + ties <= Stakes.TOLERATED * found.chance() : excess <= Stakes.TOLERATED)
        ? new int[0]
        : SegmentLists.join(picker.mostPromising(found.result().near()), racersIn(found.result()));
  }
}
