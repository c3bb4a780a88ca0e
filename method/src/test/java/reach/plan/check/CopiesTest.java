package reach.plan.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopiesTest {
  private static final int HOUSEHOLDS = 400;

  @Test
  void findsTheCopiesThatComparingEveryPairDoes() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      int[][] columns = new int[random.nextInt(1, 200)][];
      for (int at = 0; at < columns.length; at++) {
        int[] base = at == 0 || random.nextInt(3) == 0 ? new int[0] : columns[random.nextInt(at)];
        columns[at] = like(base, random);
      }
      int originals = originals(columns);

      assertThat(Copies.areAtLeast(columns, HOUSEHOLDS, originals)).as("seed %d", seed).isTrue();
      assertThat(Copies.areAtLeast(columns, HOUSEHOLDS, originals + 1))
          .as("seed %d", seed)
          .isFalse();
    }
  }

  /// Most of a column, and some other households, of which the first are in nearly every column.
  private static int[] like(int[] column, SplittableRandom random) {
    double kept = random.nextDouble(0.5, 1);
    int added = random.nextInt(column.length == 0 ? 60 : 2 + column.length / 2);
    return IntStream.concat(
            Arrays.stream(column).filter(_ -> random.nextDouble() < kept),
            random.doubles(added).mapToInt(unit -> (int) (HOUSEHOLDS * Math.pow(unit, 3))))
        .sorted()
        .distinct()
        .toArray();
  }

  private static int originals(int[][] columns) {
    List<int[]> kept = new ArrayList<>();
    for (int[] column : columns) {
      if (kept.stream().noneMatch(other -> areCopies(column, other))) {
        kept.add(column);
      }
    }
    return kept.size();
  }

  private static boolean areCopies(int[] one, int[] other) {
    long shared = Arrays.stream(one).filter(each -> Arrays.binarySearch(other, each) >= 0).count();
    return 3 * shared > 2L * Math.max(one.length, other.length);
  }
}
