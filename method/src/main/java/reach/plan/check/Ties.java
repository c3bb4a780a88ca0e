package reach.plan.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import reach.plan.SegmentLists;
import reach.plan.pick.Draft;
import reach.sketch.Greedy;

/// What a draft's picks lost to the earlier picks that they tied with. It reads nothing.
///
/// That loss is what a family of like segments, which do not overlap, could win. It is small in
/// most plans: sizes fall quickly, so a pick ties only with its neighbours.
final class Ties {
  /// A segment ties with a pick if it is within one deviation and this share of its gain. Like
  /// segments differ by that much, and long columns have too little noise to cover it.
  private static final double CLOSE = 0.02;

  /// Of many segments of one size, the first picks are those that chance made look largest. They
  /// lead the later ones by about this many more deviations.
  private static final double LUCK = 2;

  /// An overlap of this many sampled households is measured well enough to size a probe by it.
  private static final int MEASURED = 12;

  /// A rival with more than this share of a pick is a near copy, and shows nothing of its region.
  private static final double COPY = 2 / 3.0;

  /// Rivals in one region share this many times more than chance gives in the whole target.
  private static final double LOCAL = 4;

  /// A segment with this share of what the picks gain on average could replace a later one.
  private static final double LIKE_GAIN = 0.8;

  private final Draft draft;

  /// For each sampled household, the step that covered it, or the number of steps if none did.
  private final int[] stepOf;

  /// For each step, the gain that ties with it.
  private final double[] bars;

  /// For each step, the households that it took from later picks that had tied with it or with an
  /// earlier one, and those that it lost in that way itself.
  private final long[] taken;

  private final long[] lost;

  /// For each step, the part of `taken` that lay in measured overlaps, and how many those were.
  private final long[] takenMeasured;

  private final int[] measured;

  /// @param sized whether exact sizes corrected the sampled ones
  Ties(Draft draft, boolean sized) {
    this.draft = draft;
    int steps = draft.steps().size();
    taken = new long[steps];
    lost = new long[steps];
    takenMeasured = new long[steps];
    measured = new int[steps];
    stepOf = new int[draft.sample().numbered()];
    Arrays.fill(stepOf, steps);
    bars = new double[steps];
    int[] shared = new int[steps];
    double deviations = 1 + (sized ? 0 : LUCK * Math.sqrt(1 - draft.sample().rate()));
    for (int step = 0; step < steps; step++) {
      Greedy.Pick pick = draft.steps().get(step);
      bars[step] = (1 - CLOSE) * pick.gain() - deviations * Math.sqrt(pick.gain());
      for (int household : pick.households()) {
        stepOf[household] = step;
      }
      for (int household : draft.list().column(pick.column())) {
        shared[stepOf[household]]++;
      }
      follow(step, pick.column(), shared);
      Arrays.fill(shared, 0, step + 1, 0);
    }
  }

  /// @param shared the pick's households by the step that covered them
  private void follow(int own, int place, int[] shared) {
    int step = 0;
    for (int open = draft.list().column(place).length;
        step < own && open * draft.list().weight(place) < bars[step]; ) {
      open -= shared[step++];
    }
    for (; step < own; step++) {
      taken[step] += shared[step];
      lost[own] += shared[step];
      if (shared[step] >= MEASURED) {
        takenMeasured[step] += shared[step];
        measured[step]++;
      }
    }
  }

  /// Adds a second kind of loss, if it is over `least`, and says whether it was.
  ///
  /// A region's other segments may lose so much to its pick that the next slot goes elsewhere. No
  /// picks then overlap, but a family could still win what that pick adds over the last one.
  boolean addDisplaced(double least) {
    long[] displaced = displaced(LOCAL);
    if ((double) Arrays.stream(displaced).sum() < least * draft.value()) {
      return false;
    }
    Arrays.setAll(lost, step -> lost[step] + displaced[step]);
    return true;
  }

  /// Both kinds of loss in any number of regions, as a share of the draft's reach. In one or two
  /// regions, rivals share no more than chance gives.
  double stakeWithDisplaced() {
    long displaced = Arrays.stream(displaced(/* local= */ 0)).sum();
    return stake() + (double) displaced / Math.max(1, draft.value());
  }

  /// The second kind of loss, for each step.
  ///
  /// @param local a rival must share this many times more with a pick than chance gives
  private long[] displaced(double local) {
    int steps = lost.length;
    long[] displaced = new long[steps];
    if (steps == 0) {
      return displaced;
    }
    int[] shared = new int[steps + 1];
    double covered = (double) draft.covered();
    BitSet picked = new BitSet();
    draft.steps().forEach(pick -> picked.set(pick.column()));
    for (int place = 0; place < draft.list().size(); place++) {
      int[] column = draft.list().column(place);
      if (!picked.get(place) && draft.list().gain(place) > draft.lastGain()) {
        int step = mostShared(column, shared);
        if (displaced[step] == 0 && displaces(step, place, shared, covered, local)) {
          displaced[step] = (long) (draft.steps().get(step).gain() - draft.lastGain());
        }
        for (int household : column) {
          shared[stepOf[household]] = 0;
        }
      }
    }
    return displaced;
  }

  /// Counts a column's households by the step that covered them, and returns the step with most.
  private int mostShared(int[] column, int[] shared) {
    int most = 0;
    for (int household : column) {
      int step = stepOf[household];
      shared[step]++;
      if (step < lost.length
          && (shared[step] > shared[most] || (shared[step] == shared[most] && step < most))) {
        most = step;
      }
    }
    return most;
  }

  private boolean displaces(int step, int place, int[] shared, double covered, double local) {
    int length = draft.list().column(place).length;
    double chance = (double) length * draft.steps().get(step).households().length / covered;
    if (shared[step] < Math.max(MEASURED, local * chance)
        || draft.list().gain(place) < bars[step]) {
      return false;
    }
    int open = length - Arrays.stream(shared, 0, step).sum();
    return (double) open * draft.list().weight(place) >= bars[step]
        && shared[step] <= COPY * (double) open;
  }

  /// The loss of all picks, as a share of the draft's reach.
  double stake() {
    return stakeOf(IntStream.range(0, lost.length));
  }

  /// The same for the picks of some steps.
  double stakeOf(IntStream steps) {
    return (double) steps.mapToLong(step -> lost[step]).sum() / Math.max(1, draft.value());
  }

  /// About how many picks bear most of that loss.
  double losers() {
    double sum = (double) Arrays.stream(lost).sum();
    double squares = Arrays.stream(lost).mapToDouble(one -> (double) one * one).sum();
    return sum * sum / Math.max(1, squares);
  }

  /// The steps that took or lost a fair part of the stake, in order.
  int[] contested() {
    double fair = (double) Arrays.stream(lost).sum() / losers() / 4;
    return IntStream.range(0, taken.length)
        .filter(step -> taken[step] + lost[step] >= fair)
        .toArray();
  }

  /// The size in the target that this share of the contested picks are under.
  double contestedSize(double quantile) {
    double[] ascending =
        Arrays.stream(contested())
            .mapToDouble(step -> draft.list().gain(draft.steps().get(step).column()))
            .sorted()
            .toArray();
    return ascending[(int) (quantile * ascending.length)] / draft.sample().rate();
  }

  /// The segments of the contested picks' crowd are larger than this. Where the picks lose much to
  /// each other, a family's later members need only beat what is left of them.
  double leastLike() {
    return Math.min(Likes.LIKE, LIKE_GAIN / (1 + stake())) * contestedSize(0.25);
  }

  /// The share of a step's households that a tied pick near it holds, or 0 if the sample cannot
  /// tell.
  double nearShare(int step) {
    int households = draft.steps().get(step).households().length;
    return 2 * takenMeasured[step] > taken[step]
        ? (double) takenMeasured[step] / measured[step] / households
        : 0;
  }

  /// Whether much of the stake lies in large overlaps, as it does among the picks of one region.
  boolean hasCloseNeighbours() {
    return 4 * Arrays.stream(takenMeasured).sum() > Arrays.stream(taken).sum();
  }

  /// Up to `count` contested steps, the most telling first. Early picks are the likeliest to be
  /// exact greedy's too, so the first ones alternate with others that are spread over the stake.
  int[] telling(int count) {
    int[] contested = contested();
    int[] spread = spread(taken, count);
    IntArrayList steps = new IntArrayList();
    for (int i = 0; i < Math.min(count, contested.length); i++) {
      steps.add(contested[i]);
      steps.add(spread[i]);
    }
    return SegmentLists.first(SegmentLists.join(steps.toIntArray()), count);
  }

  /// Up to `count` contested steps, each drawn with a chance in proportion to its loss.
  int[] sampled(int count) {
    return SegmentLists.join(spread(lost, count));
  }

  /// Contested steps, with repeats, of which any first few are spread evenly over the weights.
  private int[] spread(long[] weights, int count) {
    int[] contested = contested();
    long[] sums = Arrays.stream(contested).mapToLong(step -> weights[step]).toArray();
    Arrays.parallelPrefix(sums, Long::sum);
    int[] steps = new int[count];
    for (int i = 0; i < count; i++) {
      // Reversed bits give a half, the quarters, the eighths and so on.
      double share = (double) Integer.toUnsignedLong(Integer.reverse(i + 1)) * 0x1p-32;
      int found = Arrays.binarySearch(sums, (long) (share * (double) sums[sums.length - 1]));
      steps[i] = contested[found < 0 ? -found - 1 : found];
    }
    return steps;
  }
}
