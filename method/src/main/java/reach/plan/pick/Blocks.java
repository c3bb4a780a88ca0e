package reach.plan.pick;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import reach.plan.Context;
import reach.plan.Ranking;
import reach.question.Guide;

/// A draft's steps in runs of like gain, so that a segment is tested a few dozen times and not `k`.
/// The households that no step covers form the *last* block.
///
/// @param ends the step after each block but the last
/// @param bars the gain that would earn a segment a place in each block
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Blocks(Draft draft, int[] ends, double[] bars) {
  /// A segment that is this many deviations under every bar is not worth another look.
  public static final double FAR = 3.5;

  /// A listed segment stays if it came within this many deviations of a pick.
  public static final double CLOSE = 2;

  /// A block ends where gains have fallen to this share of its first, or the steps have grown by
  /// half.
  private static final double FALL = 0.88;

  private static final double GROWTH = 1.5;

  /// No bar is so low that all slots together would gain less than this share of the reach by it.
  private static final double NEGLIGIBLE = 0.0045;

  public static Blocks of(Draft draft) {
    double floor = NEGLIGIBLE * draft.value() / draft.slots();
    int steps = draft.steps().size();
    IntArrayList ends = new IntArrayList();
    for (int start = 0, end = 1; start < steps; end++) {
      boolean over = draft.gain(end) < FALL * draft.gain(start) || end > GROWTH * start;
      boolean room = ends.size() < Guide.MAX_BLOCKS - 1 && draft.gain(start) > floor;
      if (end == steps || (over && room)) {
        ends.add(end);
        start = end;
      }
    }
    double[] bars = new double[ends.size() + 1];
    for (int block = 0; block < bars.length; block++) {
      int first = block == 0 ? 0 : ends.getInt(block - 1);
      bars[block] = Math.max(floor, draft.gain(Math.min(first, draft.slots() - 1)));
    }
    return new Blocks(draft, ends.toIntArray(), bars);
  }

  public int last() {
    return ends.length;
  }

  int start(int block) {
    return block == 0 ? 0 : ends[block - 1];
  }

  /// The sampled households in a block.
  public double households(int block) {
    return block == last()
        ? draft.uncovered()
        : IntStream.range(start(block), ends[block])
            .mapToDouble(step -> draft.steps().get(step).households().length)
            .sum();
  }

  /// For each step, the gain in households that is some deviations under its pick's.
  public double[] leastGains(double deviations) {
    return draft.steps().stream()
        .mapToDouble(step -> step.gain() - deviations * Math.sqrt(step.gain()))
        .map(gain -> gain / draft.sample().rate())
        .toArray();
  }

  /// The listed segments that came within some deviations of a bar, ranked by how close they came.
  public Ranking contenders(Context context, double deviations) {
    Shortlist list = draft.list();
    var scores = new BlockScores(bars, blockOfEachHousehold());
    Ranking ranking = context.ranking();
    for (int place = 0; place < list.size(); place++) {
      if (scores.of(list.gain(place), last()) > -deviations) {
        double best = scores.best(list.column(place), list.weight(place));
        if (best > -deviations) {
          ranking.add(list.segments[place], best, list.column(place).length);
        }
      }
    }
    return ranking;
  }

  private byte[] blockOfEachHousehold() {
    byte[] blockOf = new byte[draft.sample().numbered()];
    Arrays.fill(blockOf, (byte) last());
    for (int block = 0; block < last(); block++) {
      for (int step = start(block); step < ends[block]; step++) {
        for (int household : draft.steps().get(step).households()) {
          blockOf[household] = (byte) block;
        }
      }
    }
    return blockOf;
  }
}
