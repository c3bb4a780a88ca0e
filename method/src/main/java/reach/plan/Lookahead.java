package reach.plan;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;

/// Scores the segments of one race by how far each gets with the best of the others after it.
///
/// Their own gains differ by noise alone, but this shows which of them complete each other. Bitmaps
/// make it far cheaper than finishing the plan from each.
final class Lookahead {
  /// The most words that one plan's races may compare, and that one race may hold.
  private static final long MAX_COMPARED = 1L << 29;

  private static final long MAX_HELD = 1L << 22;

  private Lookahead() {}

  /// The sampled households that each racer and its best partner add at a step. In a race that is
  /// past the bounds, each has only its own gain.
  ///
  /// @param races how many races share the work
  static int[] scores(Context context, Plan plan, int step, IntList places, int races) {
    BitSet covered = new BitSet();
    plan.steps().subList(0, step).forEach(s -> Arrays.stream(s.households()).forEach(covered::set));
    int count = places.size();
    int[] scores = new int[count];
    // The race's households are numbered afresh, from 1, as the sample may have far more.
    context.memory.hold(Memory.Use.RACE, (long) Integer.BYTES * plan.sample().index.size());
    int[] numbers = new int[plan.sample().index.size()];
    int households = 0;
    for (int i = 0; i < count; i++) {
      for (int household : plan.list().column(places.getInt(i)).households()) {
        if (!covered.get(household)) {
          scores[i]++;
          if (numbers[household] == 0) {
            numbers[household] = ++households;
          }
        }
      }
    }
    int words = households / Long.SIZE + 1;
    long held = (long) count * words;
    if (held <= MAX_HELD && held * count / 2 <= MAX_COMPARED / races) {
      context.memory.hold(
          Memory.Use.RACE, (long) Integer.BYTES * numbers.length + Long.BYTES * held);
      long[][] open = new long[count][words];
      for (int i = 0; i < count; i++) {
        context.memory.checkpoint();
        for (int household : plan.list().column(places.getInt(i)).households()) {
          int number = numbers[household];
          open[i][number / Long.SIZE] |= number == 0 ? 0 : 1L << number;
        }
        for (int j = 0; j < i; j++) {
          int both = union(open[i], open[j]);
          scores[i] = Math.max(scores[i], both);
          scores[j] = Math.max(scores[j], both);
        }
      }
    }
    context.memory.hold(Memory.Use.RACE, 0);
    return scores;
  }

  private static int union(long[] first, long[] second) {
    int count = 0;
    for (int word = 0; word < first.length; word++) {
      count += Long.bitCount(first[word] | second[word]);
    }
    return count;
  }
}
