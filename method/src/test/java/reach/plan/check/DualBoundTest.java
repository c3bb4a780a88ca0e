package reach.plan.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.sketch.Greedy;
import reach.sketch.Lists;

class DualBoundTest {
  @Test
  void isNeverUnderTheBestPlan() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new SplittableRandom(seed);
      int households = random.nextInt(20, 200);
      int[][] columns = new int[random.nextInt(1, 13)][];
      Arrays.setAll(columns, _ -> some(random.nextInt(households), households, random));
      int slots = random.nextInt(1, 6);
      int best = best(columns, 0, slots, new BitSet());

      assertThat(bound(columns, households, slots).isAtMost(best - 0.01))
          .as("seed %d", seed)
          .isFalse();
    }
  }

  /// The picks overlap by far more than 2%, so sizes alone would not show it.
  @Test
  void isCloseToGreedyWhereSizesFall() {
    var random = new SplittableRandom(1);
    int[][] columns = new int[1_000][];
    Arrays.setAll(columns, rank -> some(5_000 / (rank + 2), 100_000, random));
    long covered = covered(columns, 100_000, 50);

    assertThat(Arrays.stream(columns, 0, 50).mapToInt(column -> column.length).sum())
        .isGreaterThan((int) (1.06 * (double) covered));
    assertThat(bound(columns, 100_000, 50).isAtMost(1.02 * (double) covered)).isTrue();
  }

  /// None of them is a family, but the bound cannot tell that one is not hidden among more.
  @Test
  void leavesRoomForAFamilyAmongLikeSegments() {
    var random = new SplittableRandom(1);
    int[][] columns = new int[600][];
    Arrays.setAll(columns, _ -> some(400, 100_000, random));
    long covered = covered(columns, 100_000, 50);

    assertThat(bound(columns, 100_000, 50).isAtMost(1.05 * (double) covered)).isFalse();
  }

  private static int[] some(int count, int households, SplittableRandom random) {
    return random.ints(0, households).distinct().limit(count).toArray();
  }

  private static List<Greedy.Pick> greedy(int[][] columns, int households, int slots) {
    float[] weights = new float[columns.length];
    Arrays.fill(weights, 1);
    return Greedy.pick(Lists.of(columns), weights, households, slots, Integer::compare);
  }

  private static long covered(int[][] columns, int households, int slots) {
    return greedy(columns, households, slots).stream().mapToLong(s -> s.households().length).sum();
  }

  private static DualBound bound(int[][] columns, int households, int slots) {
    double[] weights = new double[columns.length];
    Arrays.fill(weights, 1);
    return new DualBound(columns, weights, households, slots, greedy(columns, households, slots));
  }

  private static int best(int[][] columns, int from, int slots, BitSet covered) {
    return IntStream.range(from, slots == 0 ? from : columns.length)
        .map(
            place -> {
              BitSet more = (BitSet) covered.clone();
              Arrays.stream(columns[place]).forEach(more::set);
              return best(columns, place + 1, slots - 1, more);
            })
        .max()
        .orElse(covered.cardinality());
  }
}
