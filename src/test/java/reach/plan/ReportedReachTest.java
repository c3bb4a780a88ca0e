package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanRequest;
import reach.sketch.SketchSpec;
import reach.study.Lab;

class ReportedReachTest {
  /// Only luck in the picking sample tells these segments apart, and that sample is a fifth of all
  /// households. So the picks have too few households everywhere else.
  @Test
  void luckInALargePickingSampleDoesNotLowerTheReport(@TempDir Path dir) throws IOException {
    SetSystem data = new SetSystem();
    int[] bought = data.fresh(300);
    IntStream.range(0, 210).forEach(i -> data.add("equal/" + i, bought, data.fresh(2_000)));
    data.add("bought", bought);
    PlanRequest request = Ask.plan(150).from("equal/").noneOf("bought").request();
    try (Lab lab = new Lab(data.source(), dir)) {
      List<Lab.Score> estimates =
          IntStream.range(0, 40)
              .mapToObj(
                  seed ->
                      lab.score(
                          request,
                          new SketchSpec(seed, 40_000, 12, 150_000, SketchSpec.SOLVER_VERSION)))
              .filter(score -> !score.answer().exact())
              .toList();
      assertThat(estimates).hasSizeGreaterThan(20);
      assertThat(estimates.stream().mapToDouble(Lab.Score::error).average().orElseThrow())
          .isBetween(-0.002, 0.002);
    }
  }
}
