package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanRequest;
import reach.study.Lab;

/// Very many small segments of nearly one size, with no family among them.
class LikeSegmentsTest {
  private static final int SEGMENTS = 210_000;
  private static final int SIZE = 80;

  /// On a sample, the luckiest of the pool seem larger than even its largest segments are. Those
  /// are resold, so they do not make a good plan by themselves.
  @Test
  void luckyPicksDoNotRuleOutTheLargestSegments(@TempDir Path dir) throws IOException {
    var random = new SplittableRandom(1);
    var data = new SetSystem();
    int[] homes = data.fresh(SEGMENTS * SIZE / 10);
    for (int i = 0; i < SEGMENTS; i++) {
      data.add("s/" + i, some(homes, (int) random.nextGaussian(SIZE, 0.02 * SIZE), random));
    }
    for (int i = 0; i < 300; i++) {
      int[] larger = some(homes, random.nextInt(88, 94), random);
      data.add("s/larger/" + i, larger).add("s/resold/" + i, larger);
    }
    data.add("target", Arrays.copyOf(homes, homes.length / 100 * 97));
    try (Lab lab = new Lab(data.source(), dir)) {
      for (int k : new int[] {100, 300}) {
        PlanRequest request = Ask.plan(k).from("s/").allOf("target").request();
        for (int seed = 0; seed < 2; seed++) {
          assertThat(lab.score(request, Ask.seeded(seed)).quality())
              .as("quality of %d picks with seed %d", k, seed)
              .isGreaterThanOrEqualTo(0.95);
        }
      }
    }
  }
}
