package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanRequest;
import reach.sketch.Arc;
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

  /// Segments that fill spare slots are chosen on a probe, and may have no household outside it.
  @Test
  void householdsOfAProbeCountOnce() {
    Samples samples = new Samples(3);
    Arc picking = samples.picking(0.1);
    Arc probing = samples.probing(picking, 0.2);
    Arc validating = samples.validating(picking, probing, 1_000_000);
    assertThat(validating.contains(probing)).isTrue();
    Counts counts =
        new Counts(new long[] {100_000, 0}, samples.whole().turned(Arc.CIRCLE / 2).atRate(0.1))
            .besides(new Counts(new long[] {100_000, 0}, picking))
            .besides(new Counts(new long[] {200_000, 900}, validating));
    assertThat(counts.gains()).containsExactly(1_000_000, 900);
  }
}
