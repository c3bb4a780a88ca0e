package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import reach.sketch.Greedy;

/// Finds exact greedy's own picks on the whole target, where that is not far larger than a plan's
/// sample. For one plan.
///
/// Screens estimate what a plan lost at its steps, but not where a better step would have led.
/// Among many like segments, a lead of one household can start greedy on a family of disjoint ones,
/// and it then ends a fifth ahead. So here no lead is too small, and no segment is left to chance.
final class ExactPath {
  /// It is looked for if some plan may reach this share more, when the sample is the whole target
  /// and when it is a part.
  private static final double ROOM_ON_WHOLE = 0.05;

  private static final double ROOM_ON_PART = 0.1;

  /// It may read this many times the pairs that a shortlist can hold, times the sample's rate.
  private static final int LISTS = 8;

  /// A small pick adds at most this many times the last gain, and a large one more than that many.
  private static final double SMALL = 2;

  private static final double LARGE = 4;

  /// Small picks with less than this share of the reach cannot lose much.
  private static final double LEAST_SMALL = 0.07;

  /// Large and fixed picks with this share of the reach have thinned the sample.
  private static final double LEAST_LARGE = 0.1;

  /// Small picks need this many peers each, whose sizes are within this factor.
  private static final int PEERS = 8;

  private static final double LIKE_SIZE = 1.2;

  private static final int MAX_PASSES = 12;

  /// A list with no room for all takes the segments within this many deviations of a pick.
  private static final double DEVIATIONS = 3;

  private final Context context;
  private final Picker picker;
  private Optional<Outcome> best = Optional.empty();
  private boolean found;

  ExactPath(Context context, Picker picker) {
    this.context = context;
    this.picker = picker;
  }

  /// The pairs that may be read to find it. That is none unless it may reach far more than a plan,
  /// beside which no segment adds more than the last pick did.
  ///
  /// @param reach the plan's
  /// @param most the reach that no plan can exceed
  /// @param contested whether screens showed that other segments or ties matter. Unrelated segments
  ///   leave as much room, and reading them whole would gain nothing.
  double allowance(Plan plan, long reach, double most, boolean contested) {
    Sample sample = plan.sample();
    // The sample may overstate the plan's reach, or understate both it and the target.
    double least = Math.min((double) reach, plan.value() / sample.rate());
    if (plan.slots() <= 1 || most <= (1 + ROOM_ON_WHOLE) * least) {
      return 0;
    }
    double room = plan.slots() * plan.lastGain() / Math.max(1, plan.value());
    double list = context.budgets.heldPairs();
    double usual = LISTS * list * sample.rate();
    if (sample.threshold.isWhole()) {
      return room > ROOM_ON_WHOLE ? usual : 0;
    }
    double signed = contested && room > ROOM_ON_PART ? usual : 0;
    // Larger picks thin the sample for the small ones, and its noise then hides their rivals. So
    // those need no sign, and may have the allowance of the sample that they would get alone.
    List<Greedy.Pick> small = plan.stepsWithin(SMALL);
    double share = plan.shareOf(small);
    boolean thinned = 1 - plan.shareOf(plan.stepsWithin(LARGE)) > LEAST_LARGE;
    return thinned && share > LEAST_SMALL && haveManyPeers(plan, small)
        ? Math.max(signed, Math.min(list, usual / share))
        : signed;
  }

  /// Whether the pool has enough segments of these picks' middle size for several other families.
  private boolean haveManyPeers(Plan plan, List<Greedy.Pick> picks) {
    double[] sizes =
        picks.stream()
            .mapToDouble(pick -> context.sizeAtMost(plan.list().wanted[pick.column()]))
            .sorted()
            .toArray();
    double size = sizes[sizes.length / 2];
    return context
        .problem
        .pool()
        .largerThan(size / LIKE_SIZE)
        .map(
            all -> Arrays.stream(all).filter(s -> context.sizeAtMost(s) < size * LIKE_SIZE).count())
        .map(peers -> peers >= (long) PEERS * picks.size())
        .orElse(true);
  }

  /// The path that reaches most among those that [#follow] has tried.
  Optional<Outcome> best() {
    return best;
  }

  /// Whether exact greedy's was one of them.
  boolean isFound() {
    return found;
  }

  /// Reads the target's rows, or the columns that sizes cannot rule out, whichever cost less.
  ///
  /// @param allowed the plan's [#allowance]
  void follow(Plan plan, double allowed) {
    Problem problem = context.problem;
    Sample sample = plan.sample();
    double households = sample.households() / sample.rate();
    double rows = households * (RowSample.ROW_COST + problem.meanDegree());
    double columns =
        unlisted(plan)
            .map(rest -> SegmentLists.join(plan.list().segments(), rest))
            .map(all -> Comparison.cost(sample, all, 1 / sample.rate()))
            .orElse(Double.POSITIVE_INFINITY);
    if (rows < Math.min(columns, allowed) && WholeTarget.mayFit(context, households)) {
      best = WholeTarget.plan(context, households);
      context.memory.hold(Memory.Use.SCREEN, 0);
      found = best.isPresent();
    }
    if (!found && columns < allowed) {
      try {
        followColumns(picker.onWholeTarget(plan), allowed);
      } catch (ColumnTooLong _) {
        // Only a smaller sample could hold it.
      }
    }
  }

  /// Each pass picks again among all the segments that may matter, or the closest that fit.
  private void followColumns(Plan first, double allowed) {
    Plan plan = first;
    double spent = 0;
    for (int pass = 0; pass < MAX_PASSES && !picker.isStage(plan); pass++) {
      if (best.isEmpty() || plan.covered() > best.get().counts().reach()) {
        best = Optional.of(plan.exactOutcome());
      }
      Optional<int[]> unlisted = unlisted(plan);
      if (unlisted.isEmpty()) {
        return;
      }
      int[] rest = unlisted.get();
      double cost = Comparison.cost(plan.sample(), rest);
      spent += cost;
      found = rest.length == 0;
      if (found || spent > allowed) {
        return;
      }
      boolean fits =
          !plan.list().isCutShort()
              && cost + (double) plan.list().pairs() < context.budgets.heldPairs();
      int[] wanted = fits ? allOf(plan, rest) : closest(plan, rest);
      Plan next = picker.pick(plan.sample(), plan.slots(), plan.picks(), wanted);
      found = !fits && Arrays.equals(next.picks(), plan.picks());
      if (found) {
        return;
      }
      plan = next;
    }
  }

  /// The unlisted segments that are large enough to tie with a pick, if their sizes were noted.
  private Optional<int[]> unlisted(Plan plan) {
    double least = Math.max(0, plan.lastGain() / plan.sample().rate() - 0.5);
    return plan.unlistedOver(context.problem.pool(), least);
  }

  /// The list may yet be cut short, and the segments' numbers must not decide where.
  private int[] allOf(Plan plan, int[] rest) {
    IntArrays.quickSort(rest, context.problem.byName());
    return SegmentLists.join(plan.list().segments(), rest);
  }

  /// The listed segments and those of the rest that come near a pick, the closest first.
  private int[] closest(Plan plan, int[] rest) {
    Steps steps = new Steps(plan);
    double slack = (steps.lowestBar() - plan.lastGain()) / Math.sqrt(steps.lowestBar());
    Ranking near = Comparison.of(context, plan, steps, rest, DEVIATIONS + slack).near();
    Shortlist list = plan.list();
    for (int i = 0; i < list.size(); i++) {
      near.add(list.wanted[i], steps.lead(list.column(i)).deviations(), 0);
    }
    return near.best(near.size());
  }
}
