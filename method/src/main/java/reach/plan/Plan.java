package reach.plan;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import reach.sketch.Greedy;

/// What greedy chose on a sample. Gains are in sampled households.
///
/// @param slots how many segments it could pick after the sample's fixed ones
/// @param steps those picks
record Plan(Shortlist list, int slots, List<Greedy.Pick> steps) {
  /// Slots may stay spare if filling them would add less than this share of the reach.
  static final double UNFILLED = 0.003;

  /// Screens end when what they may have missed is under this share of the reach.
  private static final double SETTLED = 0.012;

  /// All steps together may lose this share of the reach to segments that are barely better.
  private static final double NEGLIGIBLE = 0.007;

  Sample sample() {
    return list.sample;
  }

  /// Every pick in order, fixed ones included.
  int[] picks() {
    return IntStream.concat(
            Arrays.stream(sample().fixed),
            steps.stream().mapToInt(step -> list.wanted[step.column()]))
        .toArray();
  }

  /// The sampled households that each of [#picks] was first to cover.
  long[] covers() {
    return LongStream.concat(
            Arrays.stream(sample().fixedGains).asLongStream(),
            steps.stream().mapToLong(step -> step.households().length))
        .toArray();
  }

  long covered() {
    return Arrays.stream(covers()).sum();
  }

  /// The reach that greedy believes in: [#covered], weighted.
  double value() {
    return sample().fixedCovered() + steps.stream().mapToDouble(Greedy.Pick::gain).sum();
  }

  /// [#value] as the sample alone shows it. Segments off the shortlist are judged only by the
  /// sample, so it is this that must not be overfitted.
  double uncalibratedValue() {
    return sample().fixedCovered()
        + steps.stream()
            .mapToDouble(
                step ->
                    sample().isCalibrated(list.wanted[step.column()])
                        ? step.households().length
                        : step.gain())
            .sum();
  }

  boolean hasSpareSlots() {
    return steps.size() < slots;
  }

  /// What the pick in the last slot adds, and 0 if that is spare.
  double lastGain() {
    return gain(slots - 1);
  }

  /// The most that any `count` segments cover of the sample, once this plan has passed its screens.
  /// After any of its steps, none of them adds more than the next pick did, but for what the
  /// screens forgive.
  double mostValue(int count) {
    double before = sample().fixedCovered();
    double most = hasSpareSlots() ? value() : Double.POSITIVE_INFINITY;
    for (int step = 0; step < steps.size() && !hasSpareSlots(); step++) {
      most = Math.min(most, before + (double) count * gain(step));
      before += gain(step);
    }
    return most + (NEGLIGIBLE + tolerance()) * value() * count / Math.max(1, slots);
  }

  /// The fixed segments and those on the list.
  IntOpenHashSet listed() {
    return new IntOpenHashSet(SegmentLists.join(sample().fixed, list.segments()));
  }

  /// A pool's other segments that are larger than a size, unless some of them were not noted.
  Optional<int[]> unlistedOver(Candidates pool, double size) {
    IntOpenHashSet listed = listed();
    return pool.largerThan(size)
        .map(large -> Arrays.stream(large).filter(s -> !listed.contains(s)).toArray());
  }

  /// For a plan on the whole target, whose gains need no count.
  Outcome exactOutcome() {
    int households = (int) Math.min(Integer.MAX_VALUE, sample().households());
    return new Outcome(picks(), Counts.exact(covers()), households, (int) list.pairs());
  }

  /// The gain that a segment must exceed to be a rival at each step.
  ///
  /// With slots to spare, a better pick could add nothing, so only what is left uncovered matters.
  /// That is one more step, and the others get an infinite bar.
  float[] bars() {
    double value = value();
    double slack = NEGLIGIBLE * value / Math.max(1, slots);
    float[] bars = new float[Math.min(slots, steps.size() + 1)];
    if (hasSpareSlots()) {
      Arrays.fill(bars, Float.POSITIVE_INFINITY);
      slack = Math.min(slack, UNFILLED * value / (slots - steps.size()));
    }
    for (int step = hasSpareSlots() ? steps.size() : 0; step < bars.length; step++) {
      bars[step] = (float) (gain(step) + Math.max(0.5 * sample().rate(), slack));
    }
    return bars;
  }

  /// The sum of the steps' improvements on an earlier plan of the same sample, as a share of the
  /// reach. Losses at other steps do not cancel them.
  double improvementOn(Plan earlier) {
    double gained =
        hasSpareSlots()
            ? value() - earlier.value()
            : IntStream.range(0, steps.size())
                .mapToDouble(step -> Math.max(0, gain(step) - earlier.gain(step)))
                .sum();
    return gained / Math.max(1, value());
  }

  /// The share of the reach for which a screen of an earlier plan says nothing. It looked only for
  /// segments that pass that plan's bars, and some of these may be lower.
  double unscreenedAfter(Plan screened) {
    if (hasSpareSlots() != screened.hasSpareSlots()) {
      return 1;
    }
    float[] bars = bars();
    float[] before = screened.bars();
    double fall =
        hasSpareSlots()
            ? (double) (before[before.length - 1] - bars[bars.length - 1]) * (slots - steps.size())
            : IntStream.range(0, bars.length)
                .mapToDouble(s -> Math.max(0, before[s] - bars[s]))
                .sum();
    return fall / Math.max(1, value());
  }

  /// Whether spare slots could be filled by segments that the sample missed. Picks that were seen
  /// only once show how much it missed, as in the Good-Turing estimate.
  boolean mayBeUnfilled() {
    long once = steps.stream().filter(step -> step.households().length == 1).count();
    return hasSpareSlots() && !sample().threshold.isWhole() && once > UNFILLED / 3 * covered();
  }

  /// The loss, as a share of the reach, that is not worth looking for.
  double tolerance() {
    return hasSpareSlots() ? UNFILLED : SETTLED;
  }

  private float gain(int step) {
    return step < steps.size() ? steps.get(step).gain() : 0;
  }
}
