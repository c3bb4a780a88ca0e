package reach.plan;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;

/// A plan's first steps, at which greedy saw every segment that is large enough to be in the race.
/// A later plan on the same sample that begins the same way needs no rows for them.
final class Unrivalled {
  private final Sample sample;
  private final int[] segments;
  private final float[] gains;

  Unrivalled(Plan plan, Candidates pool) {
    sample = plan.sample();
    IntOpenHashSet listed = new IntOpenHashSet(plan.list().segments());
    int[] largest = pool.largest();
    int first = 0;
    while (first < largest.length - 1 && listed.contains(largest[first])) {
      first++;
    }
    int unlisted = pool.sizeOf(largest[first]);
    int count = 0;
    while (count < plan.steps().size()
        && !Candidates.mayExceed(unlisted, Calibration.leastInRace(plan, count) / sample.rate())) {
      count++;
    }
    segments = Arrays.copyOfRange(plan.picks(), sample.fixed.length, sample.fixed.length + count);
    gains = new float[count];
    for (int step = 0; step < count; step++) {
      gains[step] = plan.steps().get(step).gain();
    }
  }

  /// How many of a plan's first steps can have no rival.
  int stepsOf(Plan plan) {
    int most = plan.sample().equals(sample) ? Math.min(segments.length, plan.steps().size()) : 0;
    int step = 0;
    while (step < most
        && plan.list().wanted[plan.steps().get(step).column()] == segments[step]
        && plan.steps().get(step).gain() == gains[step]) {
      step++;
    }
    return step;
  }
}
