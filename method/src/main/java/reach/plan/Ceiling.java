package reach.plan;

import java.util.Arrays;

/// What one plan has been shown of the most that others reach. Nothing that rests on a screen may
/// be noted here. For one thread.
public final class Ceiling {
  private final Problem problem;
  private double best;
  private double greedy = Double.POSITIVE_INFINITY;

  public Ceiling(Problem problem) {
    this.problem = problem;
    best = problem.targetBound();
  }

  /// The most that any `k` picks reach, if they start with the included ones. Greedy has at least
  /// `1 - (1 - 1/n)^n` of that with `n` picks of its own.
  public double best() {
    int slots = Math.max(1, problem.slots());
    return Math.min(best, greedy / (1 - StrictMath.pow(1 - 1.0 / slots, slots)));
  }

  /// The most that exact greedy reaches.
  public double greedy() {
    return Math.min(best, greedy);
  }

  public void limitBest(double reach) {
    best = Math.min(best, reach);
  }

  public void limitGreedy(double reach) {
    greedy = Math.min(greedy, reach);
  }

  /// Notes exact greedy's own plan, with its exact gains.
  public void noteGreedy(Outcome plan) {
    noteGreedy(plan, 0);
  }

  /// The same for a greedy that could not see some households. After any of its steps, no segment
  /// adds more of the others than the next pick did, or than its own size.
  public void noteGreedy(Outcome plan, long unseen) {
    long[] gains = plan.counts().gains();
    if (unseen == 0) {
      limitGreedy((double) plan.counts().reach());
    }
    int[] largest = SegmentLists.first(problem.pool().largest(), problem.slots());
    long[] smaller = new long[largest.length + 1];
    for (int i = largest.length - 1; i >= 0; i--) {
      smaller[i] = smaller[i + 1] + problem.pool().sizeBound(largest[i]);
    }
    long covered = unseen + Arrays.stream(gains, 0, problem.include().length).sum();
    for (int step = problem.include().length, larger = 0; step <= gains.length; step++) {
      // After the last slot the last gain still holds. A plan with spare slots left nobody out.
      int next = Math.min(step, problem.k() - 1);
      long gain = next < gains.length ? gains[next] : 0;
      while (larger < largest.length && problem.pool().sizeBound(largest[larger]) > gain) {
        larger++;
      }
      limitBest((double) (covered + larger * gain + smaller[larger]));
      covered += gain;
    }
  }
}
