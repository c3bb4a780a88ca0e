package reach.plan.pick;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BlockScoresTest {
  /// The bars of a draft that followed other picks need not fall.
  @Test
  void aColumnOfAnyLengthGetsItsBestScoreAtAnyBlock() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      double[] bars = random.ints(random.nextInt(1, 80), 1, 60).asDoubleStream().toArray();
      byte[] blockOf = new byte[500];
      for (int household = 0; household < blockOf.length; household++) {
        blockOf[household] = (byte) random.nextInt(bars.length);
      }
      var scores = new BlockScores(bars, blockOf);
      for (int length = 0; length < 100; length += 3) {
        int[] column = random.ints(0, blockOf.length).distinct().limit(length).toArray();
        double best = Double.NEGATIVE_INFINITY;
        for (int block = 0; block < bars.length; block++) {
          int first = block;
          long open = Arrays.stream(column).filter(h -> blockOf[h] >= first).count();
          best = open == 0 ? best : Math.max(best, scores.of(1.25f * (float) open, block));
        }

        assertThat(scores.best(column, 1.25f)).as("seed %d", seed).isEqualTo(best);
      }
    }
  }
}
