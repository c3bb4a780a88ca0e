package reach.plan.pick;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.sketch.Lists;

class RowBucketsTest {
  private static final int LOW_BITS = 5;

  /// Rows are short and long, and some do not ascend.
  @Test
  void eachBucketHasItsPairsInTheOrderOfTheirRows() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      int segments = random.nextInt(1, 300);
      int[][] rows = new int[random.nextInt(2, 20)][];
      for (int row = 0; row < rows.length; row++) {
        IntStream some = random.ints(random.nextInt(200), 0, segments).distinct();
        rows[row] = (random.nextBoolean() ? some.sorted() : some).toArray();
      }
      Lists all = Lists.of(rows);
      int middle = random.nextInt(1, rows.length);

      Lists buckets =
          RowBuckets.of(
              List.of(
                  new RowBuckets.Rows(all, 1, middle),
                  new RowBuckets.Rows(all, middle, rows.length)),
              LOW_BITS);

      int[][] expected = new int[buckets.size()][];
      Arrays.setAll(expected, bucket -> entriesOf(bucket, rows));
      assertThat(buckets.toArrays()).as("seed %d", seed).isDeepEqualTo(expected);
      assertThat(buckets.entries()).hasSize(all.entries().length - rows[0].length);
    }
  }

  /// Of all rows but the first.
  private static int[] entriesOf(int bucket, int[][] rows) {
    return IntStream.range(1, rows.length)
        .flatMap(
            row ->
                Arrays.stream(rows[row])
                    .filter(segment -> segment >> LOW_BITS == bucket)
                    .map(segment -> (row - 1) << LOW_BITS | (segment % (1 << LOW_BITS))))
        .toArray();
  }
}
