package reach.plan.pick;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import reach.plan.Context;
import reach.plan.Memory;
import reach.sketch.Greedy;

/// Greedy on the whole pool, from a sample's rows. Most segments show in a row or two and cannot
/// matter, so only those that show often enough are turned into columns.
public final class RowGreedy {
  /// The first guess is that the last pick adds this part of an even share of the rows.
  private static final int LAST_OF_EVEN = 16;

  /// Where rows are long, so many segments show this often by chance that it starts higher.
  private static final int PAIRS_PER_HIT = 100_000;

  private static final int MAX_FIRST_HITS = 30;

  /// Contenders may be left out below this many rows, if that is no more than this part of the last
  /// pick's. Far more segments show so seldom than the next list has room for.
  private static final int ENOUGH_HITS = 4;

  private static final double OF_LAST_PICK = 0.75;

  private RowGreedy() {}

  /// @param observer sees the rows before greedy uses them up
  public static Draft of(
      Context context, Sampler.Drawn drawn, BiConsumer<Sample, RowPile> observer) {
    RowPile pile = new RowPile(context.memory, drawn.parts());
    drawn.parts().clear();
    context.memory.hold(
        Memory.Use.SAMPLE, (long) Sampler.BYTES_PER_HOUSEHOLD * drawn.sample().numbered());
    observer.accept(drawn.sample(), pile);
    Draft draft =
        omitsSingles(drawn.sample())
            ? withContenders(context, drawn.sample(), pile)
            : picksAlone(context, drawn.sample(), pile);
    context.memory.hold(Memory.Use.SCREEN, 0);
    context.memory.grow(Memory.Use.SAMPLE, draft.list().bytes());
    return draft;
  }

  /// Whether a segment that is in only one of a sample's rows is never picked on it.
  public static boolean omitsSingles(Sample sample) {
    return !sample.isWhole() && !sample.staged();
  }

  /// On a list that also has the segments which chance may have held back.
  private static Draft withContenders(Context context, Sample sample, RowPile pile) {
    int slots = context.problem.k() - sample.fixed().length;
    int least = Math.clamp(sample.numbered() / (LAST_OF_EVEN * slots) + 1, 2, 2 * ENOUGH_HITS);
    while (true) {
      RowPile.Turned turned = pile.turned(least, context.problem.pool()::contains);
      Draft draft =
          Shortlist.of(context, sample, turned.segments(), turned.columns().toArrays()).greedy();
      double gain = draft.lastGain();
      double close =
          Math.max(gain - Blocks.FAR * Math.sqrt(gain), Math.min(OF_LAST_PICK * gain, ENOUGH_HITS));
      int needed = (int) Math.max(2, close);
      if (least <= needed) {
        return draft;
      }
      least = needed;
    }
  }

  /// In passes, each among the segments that are in so many of the rows still uncovered. Its list
  /// holds only what each pick adds. Picks that only fill spare slots need not be exactly greedy's,
  /// which spares turning the many segments that are in a single long row.
  private static Draft picksAlone(Context context, Sample sample, RowPile pile) {
    int slots = context.problem.k() - sample.fixed().length;
    IntArrayList picks = new IntArrayList();
    List<int[]> columns = new ArrayList<>();
    byte[] covered = new byte[sample.numbered()];
    int guess = pile.pairs() / PAIRS_PER_HIT + covered.length / (LAST_OF_EVEN * slots);
    for (int least = Math.clamp(guess, 1, MAX_FIRST_HITS);
        least > 0 && picks.size() < slots;
        least = least <= 2 ? least - 1 : Math.max(2, least / 3)) {
      RowPile.Turned turned = pile.turned(least, context.problem.pool()::contains);
      int[] segments = turned.segments();
      float[] weights = new float[segments.length];
      Arrays.fill(weights, 1);
      IntComparator ties = (a, b) -> context.problem.byName().compare(segments[a], segments[b]);
      for (Greedy.Pick pick :
          Greedy.pick(turned.columns(), weights, covered.length, slots - picks.size(), ties)) {
        if (pick.households().length >= (sample.staged() ? least / 2 : least)) {
          picks.add(segments[pick.column()]);
          columns.add(pick.households());
          Arrays.stream(pick.households()).forEach(row -> covered[row] = 1);
        }
      }
      pile.drop(covered);
    }
    return Shortlist.of(context, sample, picks.toIntArray(), columns.toArray(int[][]::new))
        .follow(IntStream.range(0, picks.size()).toArray());
  }
}
