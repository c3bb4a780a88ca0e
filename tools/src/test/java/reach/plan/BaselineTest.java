package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanAnswer;
import reach.sketch.SketchSpec;
import reach.study.Lab;

class BaselineTest {
  @TempDir Path dir;

  /// Unrelated segments overlap only by chance, so a sample can teach greedy nothing about them.
  @Test
  void planNeverReachesLessThanTheLargestSegments() throws IOException {
    SetSystem data = new SetSystem();
    int[] all = data.fresh(1_200_000);
    Random random = new Random(1);
    IntStream.range(0, 1_000).forEach(i -> data.add("s/" + i, some(all, 5_000 - 2 * i, random)));
    try (Lab lab = new Lab(data.source(), dir)) {
      for (long seed = 0; seed < 5; seed++) {
        PlanAnswer answer = lab.plan(Ask.plan(300).compared().exact().request(), Ask.seeded(seed));
        assertThat(answer.reach()).isGreaterThanOrEqualTo(answer.comparison().largestReach());
      }
    }
  }

  /// One pick covers all but a few households, which no sample shows. The largest have those too.
  @Test
  void shortPlanIsTheSameWithExactAndCompare() throws IOException {
    SetSystem data = new SetSystem();
    int[] most = data.fresh(700_000);
    Random random = new Random(1);
    data.add("s/most", most);
    IntStream.range(0, 30)
        .forEach(
            i -> data.add("s/" + i, some(most, 1_000, random), data.fresh(i % 10 == 0 ? 1 : 0)));
    try (Lab lab = new Lab(data.source(), dir)) {
      PlanAnswer plain = lab.plan(Ask.plan(25).request(), SketchSpec.DEFAULT);
      PlanAnswer counted = lab.plan(Ask.plan(25).compared().exact().request(), SketchSpec.DEFAULT);
      assertThat(Ask.ids(counted)).isEqualTo(Ask.ids(plain)).hasSizeLessThan(5);
      assertThat(counted.reach()).isGreaterThanOrEqualTo(counted.comparison().largestReach());
    }
  }

  @Test
  void comparisonIsExactWhenTheReachIsSoUnasked() throws IOException {
    SetSystem data = new SetSystem();
    data.add("left", data.fresh(300_000)).add("right", data.fresh(300_000));
    data.add("s/small", IntStream.range(0, 250_000).toArray());
    try (Lab lab = new Lab(data.source(), dir)) {
      var request = Ask.plan(2).anyOf("left", "right").compared().request();
      PlanAnswer answer = lab.plan(request, SketchSpec.DEFAULT);
      assertThat(answer.exact()).isTrue();
      assertThat(answer.comparison()).isEqualTo(new PlanAnswer.Comparison(600_000, 250_000));
    }
  }

  @Test
  void comparisonIsExactWhenThePlanIs() throws IOException {
    SetSystem data = new SetSystem();
    data.add("a", data.fresh(350_000)).add("b", data.fresh(350_000)).add("c", data.fresh(7));
    try (Lab lab = new Lab(data.source(), dir)) {
      PlanAnswer answer = lab.plan(Ask.plan(2).compared().exact().request(), SketchSpec.DEFAULT);
      assertThat(answer.reach()).isEqualTo(700_000);
      assertThat(answer.comparison()).isEqualTo(new PlanAnswer.Comparison(700_007, 700_000));
    }
  }
}
