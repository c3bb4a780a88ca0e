package reach.plan;

import java.util.Arrays;
import reach.sketch.Coverage;
import reach.sketch.Greedy;
import reach.sketch.Sketch;

/// An uncapped sample of the households that a draft leaves uncovered, labelled by number. It shows
/// what the cap or the shortlist hid, which no recount of the picks can.
///
/// Among millions of segments some look good by luck, so *rivals* are chosen on one half of the
/// probe and measured on the other, unless it holds every uncovered household.
final class Probe {
  private static final double CLOSE = 0.8;

  private final Problem problem;
  private final Sketch uncovered;
  private final Sketch measuring;
  private final double measuringRate;
  private final int[] rivalGains;

  Probe(Problem problem, Sketch uncovered) {
    this.problem = problem;
    this.uncovered = uncovered;
    boolean whole = uncovered.arc().isWhole();
    measuring = whole ? uncovered : uncovered.half(false);
    measuringRate = whole ? 1 : uncovered.arc().rate() / 2;
    rivalGains = measure(greedy(new Coverage(whole ? uncovered : uncovered.half(true))));
  }

  /// The households that swapping the last picks for rivals would surely add.
  ///
  /// @param gains the picks' gains, counted on households that did not choose them
  double improvement(long[] gains) {
    double best = 0;
    long sampled = 0;
    long lost = 0;
    int slot = problem.k();
    for (int gain : rivalGains) {
      sampled += gain;
      lost += --slot < gains.length ? gains[slot] : 0;
      best = Math.max(best, surely((double) sampled, sampled) - lost);
    }
    return best;
  }

  /// The households by which the rivals surely add more than `factor` times what `others` add.
  double lead(int[] others, double factor) {
    long rivals = Arrays.stream(rivalGains).sum();
    long known = Arrays.stream(measure(others)).sum();
    return surely(rivals - factor * known, rivals + known);
  }

  /// Whether the first half of the rivals nearly match the last half of the picks. A small sample
  /// chose them, so a larger one would find better.
  boolean comesClose(long[] gains) {
    int half = Math.ceilDiv(problem.slots(), 2);
    long lost = Arrays.stream(gains).skip(problem.k() - half).sum();
    return Arrays.stream(rivalGains).limit(half).sum() / measuringRate > CLOSE * lost;
  }

  /// A sampled amount scaled to all households, less one standard deviation.
  private double surely(double sampled, long variance) {
    return measuringRate == 1 ? sampled : (sampled - Math.sqrt((double) variance)) / measuringRate;
  }

  double rate() {
    return uncovered.arc().rate();
  }

  /// An upper bound on the uncovered households that some candidate holds.
  double coverable() {
    int sampled = uncovered.households();
    return (sampled + 2 * Math.sqrt(sampled * (1 - rate()))) / rate();
  }

  /// The segments that greedy would add, in order.
  int[] additions() {
    return greedy(new Coverage(uncovered));
  }

  /// Those additions, and then up to `count` of the commonest segments.
  int[] contenders(int count) {
    Coverage coverage = new Coverage(uncovered);
    return Shortlist.join(greedy(coverage), Shortlist.commonest(coverage, count, problem.byName()));
  }

  private int[] measure(int[] segments) {
    return measuring.gainsOf(segments);
  }

  private int[] greedy(Coverage coverage) {
    return new Greedy(coverage, problem.byName())
        .take(problem.slots()).stream().mapToInt(Greedy.Pick::label).toArray();
  }
}
