package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.api.PlanAnswer;
import reach.sketch.SketchSpec;
import reach.study.Lab;

class IdlePicksTest {
  /// The giant is so much of the reach that the plan is level with the largest segments, of which
  /// some lie inside it.
  @Test
  @ExpectedToFail(
      value = "A plan that is level with the largest segments gives way to all of them",
      withExceptions = AssertionError.class)
  void noPickAddsNobodyWhileOtherSegmentsWould(@TempDir Path dir) throws IOException {
    var data = new SetSystem();
    var random = new SplittableRandom(1);
    int[] giant = data.fresh(400_000);
    int[] others = data.fresh(400_000);
    data.add("giant", giant);
    for (int i = 0; i < 1_000; i++) {
      data.add("topic/" + i, SetSystem.some(i % 50 == 0 ? giant : others, 600 - i / 4, random));
    }
    try (Lab lab = new Lab(data.source(), dir)) {
      PlanAnswer plan = lab.plan(Ask.plan(100).exact().request(), SketchSpec.DEFAULT);
      assertThat(plan.segments()).allMatch(pick -> pick.gain() > 0);
    }
  }
}
