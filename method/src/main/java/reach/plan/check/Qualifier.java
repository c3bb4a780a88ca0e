package reach.plan.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;
import reach.plan.Context;
import reach.plan.SegmentLists;
import reach.question.Question;

/// A [Heat]'s question, asked of a sample. It *rules out* the racers that are far behind the leader
/// at every step, so that the heat need not count them. For one thread.
///
/// Its bounds are used only after steps that greedy is known to take, which do not depend on the
/// sample. So they are as sure as those of a [SampledRace].
final class Qualifier {
  private final Question.Shares question;
  private final Margins margins;

  /// By label, each racer's sampled gain before each step.
  private final long[] gains;

  private final IntArrayList qualified = new IntArrayList();

  /// Places among the racers.
  private final IntArrayList ruledOut = new IntArrayList();

  /// @param shares the groups' answers, added up, which it takes over
  Qualifier(Context context, Question.Shares question, long[] shares) {
    this.question = question;
    margins = new Margins(context, question.arc());
    gains = shares;
    for (int label = gains.length - question.racers() - 1; label >= 0; label--) {
      gains[label] += gains[label + question.racers()];
    }
    long[] bars =
        IntStream.range(0, question.draft().length).mapToLong(this::leastBestGain).toArray();
    for (int place = question.draft().length; place < question.racers(); place++) {
      if (comesClose(place, bars)) {
        qualified.add(segmentAt(place));
      } else {
        ruledOut.add(place);
      }
    }
  }

  private long leastBestGain(int step) {
    long best =
        IntStream.range(0, question.racers())
            .mapToLong(place -> gain(step, place))
            .max()
            .orElseThrow();
    return margins.atLeast(best);
  }

  private boolean comesClose(int place, long[] bars) {
    return IntStream.range(0, bars.length).anyMatch(step -> mostGain(step, place) >= bars[step]);
  }

  /// All that it asked about.
  int[] racers() {
    return SegmentLists.join(question.draft(), question.others());
  }

  /// The question's other racers that are not ruled out, ascending.
  int[] qualified() {
    return qualified.toIntArray();
  }

  /// The most that a racer which is ruled out adds to the draft's first steps.
  long mostAfter(int steps) {
    return ruledOut.intStream().mapToLong(place -> mostGain(steps, place)).max().orElse(0);
  }

  /// Notes the same for each of them.
  void lower(Contenders contenders, int steps) {
    ruledOut.forEach((int place) -> contenders.lower(segmentAt(place), mostGain(steps, place)));
  }

  private long mostGain(int step, int place) {
    return margins.atMost(gain(step, place));
  }

  private long gain(int step, int place) {
    return gains[step * question.racers() + place];
  }

  private int segmentAt(int place) {
    return question.others()[place - question.draft().length];
  }
}
