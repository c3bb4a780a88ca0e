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
import reach.api.PlanRequest;
import reach.study.Lab;

/// On millions of unrelated segments of one size, 80 planners have waited nearly three times the
/// promised 30 s, while each plan read about the whole pool. So these ask for a third of that.
class LikeSegmentsWorkTest {
  private static final int SEGMENTS = 210_000;
  private static final int SIZE = 30;

  /// For a pool of a twentieth of that on which the planners waited.
  private static final Budgets SCALED =
      new Budgets(20_000, 133, 1_024, 30_000, 800_000, 1_800_000, 150_000, 1_500, 10_000);

  @Test
  void plansForATargetAmongLikeSegmentsScanUnderAThirdOfTheirPairs(@TempDir Path dir)
      throws IOException {
    int segments = 100_000;
    int size = 100;
    int households = 1_000_000;
    var random = new SplittableRandom(1);
    var data = new SetSystem();
    int[] homes = data.fresh(households);
    for (int i = 0; i < segments; i++) {
      data.add("s/" + i, some(homes, (int) random.nextGaussian(size, Math.sqrt(size)), random));
    }
    data.add("target", some(homes, households / 8, random));
    try (Lab lab = new Lab(data.source(), dir)) {
      for (int k : new int[] {10, 30, 100}) {
        PlanRequest request = Ask.plan(k).from("s/").allOf("target").request();
        Lab.Score score = lab.score(request, lab.plan(request, Ask.seeded(0), SCALED));
        assertThat(score.quality()).as("quality of %d", k).isGreaterThan(0.97);
        assertThat(score.answer().sketch().scannedPairs())
            .as("pairs for %d", k)
            .isLessThan(segments * size / 3);
      }
    }
  }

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
