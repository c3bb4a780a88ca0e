package reach.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Random;
import org.junit.jupiter.api.Test;

class DistinctPairsTest {
  @Test
  void rowsWithoutRepeatsAllCountAndRowsGivenTwiceCountOnce() {
    var random = new Random(1);
    for (int trial = 0; trial < 1_000; trial++) {
      int rows = 1_000 + random.nextInt(30_000);
      long first = random.nextLong();
      var pairs = new DistinctPairs();
      for (int row = 0; row < rows; row++) {
        pairs.add(first + row / 7, row % 7);
      }
      assertThat(pairs.among(rows)).isEqualTo(rows);

      pairs.addAll(new DistinctPairs(pairs.toBytes()));
      assertThat(pairs.among(2L * rows)).isCloseTo(rows, withinPercentage(8));
    }
  }
}
