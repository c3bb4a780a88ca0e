package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.api.PlanAnswer;
import reach.study.Lab;

/// On millions of unrelated segments of one size, 80 planners have waited nearly three times the
/// promised 30 s. Such a pool is read about whole, so this asks for a third of that.
class LikeSegmentsWorkTest {
  private static final int SEGMENTS = 210_000;
  private static final int SIZE = 30;

  @Test
  @ExpectedToFail(
      value = "A sample cannot tell small segments of one size apart",
      withExceptions = AssertionError.class)
  void planAmongSmallLikeSegmentsScansUnderAThirdOfTheirPairs(@TempDir Path dir)
      throws IOException {
    var random = new SplittableRandom(1);
    var data = new SetSystem();
    int[] homes = data.fresh(SEGMENTS * SIZE / 10);
    for (int i = 0; i < SEGMENTS; i++) {
      data.add("s/" + i, some(homes, SIZE, random));
    }
    data.add("bought", some(homes, homes.length / 2, random));

    try (Lab lab = new Lab(data.source(), dir)) {
      PlanAnswer answer = lab.plan(Ask.plan(300).noneOf("bought").request(), Ask.seeded(0));

      assertThat(answer.sketch().scannedPairs()).isLessThan(SEGMENTS * SIZE / 3);
    }
  }
}
