package reach.plan.check;

import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import reach.plan.Context;
import reach.plan.Outcome;
import reach.plan.Problem;
import reach.plan.SegmentLists;
import reach.question.Question;
import reach.sketch.Arc;

/// Follows exact greedy's first steps on a sample, as far as each pick leads by more than chance
/// explains, and notes in the [Ceiling] what greedy can reach from there. That proves many plans at
/// a cost that depends on the leads, and not on the amount of data. For one plan.
final class SampledRace {
  /// Later steps are nearly always too close to call.
  private static final int MAX_STEPS = 32;

  /// This many fit a question beside a whole draft.
  static final int MAX_RACERS = 30_000;

  private final Context context;
  private final Problem problem;
  private final Outcome plan;
  private final int[] largest;
  private final Function<Question.Shares, long[]> shards;

  /// The included segments, and then greedy's picks as far as they are known.
  private int[] settled;

  /// @param largest the largest candidates. The others count with their whole sizes.
  SampledRace(
      Context context, Outcome plan, int[] largest, Function<Question.Shares, long[]> shards) {
    this.context = context;
    this.plan = plan;
    this.largest = IntStream.of(largest).sorted().toArray();
    this.shards = shards;
    problem = context.problem;
    settled = problem.include();
  }

  /// Goes as far as this sample allows, and says whether the plan is then proved.
  boolean proves(Arc sample) {
    boolean again = largest.length > 0;
    while (again && settled.length <= MAX_STEPS && !isProved()) {
      again = runRound(sample);
    }
    return isProved();
  }

  private boolean isProved() {
    return Proof.of(context, plan.picks(), plan.counts()).proved();
  }

  /// Returns whether greedy left the draft, so that another round would show more.
  private boolean runRound(Arc sample) {
    int[] likely =
        IntStream.of(plan.picks()).filter(s -> Arrays.binarySearch(largest, s) >= 0).toArray();
    int[] draft = SegmentLists.first(SegmentLists.join(settled, likely), MAX_STEPS);
    int[] others =
        IntStream.of(SegmentLists.join(draft, largest)).skip(draft.length).sorted().toArray();
    int[] racers = SegmentLists.join(draft, others);
    long[] shares = shards.apply(new Question.Shares(problem.audience(), draft, others, sample));
    long[] gains = new long[racers.length];
    for (int label = 0; label < shares.length; label++) {
      gains[label % racers.length] += shares[label];
    }
    Contenders bounds = Contenders.bySize(problem.pool(), problem.byName());
    double outsider = sample.rate() * (double) bounds.bestBeside(racers).gain();
    var margins = new Margins(context, sample);
    long covered = 0;
    for (int step = 0; ; step++) {
      if (step == settled.length) {
        for (int place = 0; place < racers.length; place++) {
          bounds.lower(racers[place], margins.atMost(gains[place]));
        }
        long toCome = bounds.mostOf(problem.k() - step, LongStream.empty(), bounds.rest().gain());
        context.ceiling.limitGreedy((double) (margins.atMost(covered) + toCome));
        int leader = clearLeader(gains, outsider, margins);
        if (leader < 0 || step == problem.k()) {
          return false;
        }
        settled = SegmentLists.join(settled, new int[] {racers[leader]});
      }
      if (step == draft.length || draft[step] != settled[step]) {
        return true;
      }
      covered += gains[step];
      for (int place = 0; place < racers.length; place++) {
        gains[place] -= shares[step * racers.length + place];
      }
    }
  }

  /// The place of the racer that is surely ahead of all other segments, or -1.
  ///
  /// @param outsider the most that any other segment is expected to hold of the sample
  private static int clearLeader(long[] gains, double outsider, Margins margins) {
    long[] ascending = Arrays.stream(gains).sorted().toArray();
    long first = ascending[gains.length - 1];
    double second = Math.max(outsider, gains.length > 1 ? (double) ascending[gains.length - 2] : 0);
    return (double) first - second > margins.deviations() * Math.sqrt((double) first + second)
        ? IntStream.range(0, gains.length).filter(i -> gains[i] == first).findFirst().orElseThrow()
        : -1;
  }
}
