package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.study.Lab;

class ReportedReachTest {
  /// Only luck in the picking sample tells these segments apart, and that sample is a fifth of all
  /// households. So the picks have too few households everywhere else.
  @Test
  void luckInALargePickingSampleDoesNotLowerTheReport(@TempDir Path dir) throws IOException {
    SetSystem data = new SetSystem();
    int[] bought = data.fresh(300);
    IntStream.range(0, 210).forEach(i -> data.add("equal/" + i, bought, data.fresh(4_000)));
    // These keep the plan from being a close call with the largest, which would be counted exactly.
    int[] spent = data.fresh(5_000);
    IntStream.range(0, 150).forEach(i -> data.add("equal/spent/" + i, spent));
    data.add("bought", bought, spent);
    PlanRequest request = Ask.plan(150).from("equal/").noneOf("bought").request();
    try (Lab lab = new Lab(data.source(), dir)) {
      List<Lab.Score> estimates =
          IntStream.range(0, 40)
              .mapToObj(seed -> lab.score(request, Ask.seeded(seed)))
              .filter(score -> !score.answer().exact())
              .toList();
      assertThat(estimates).hasSizeGreaterThan(20);
      assertThat(estimates.stream().mapToDouble(Lab.Score::error).average().orElseThrow())
          .isBetween(-0.002, 0.002);
    }
  }

  /// These picks have 2% too many households on the half of the circle that chose them, and 2% too
  /// few on the other.
  @Test
  void countingAPlansPicksAgainIsNotSwayedByTheSampleThatChoseThem(@TempDir Path dir)
      throws IOException {
    SetSystem data = new SetSystem();
    int households = data.fresh(3_000_000).length;
    var random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      data.add("s/" + i, random.ints(0, households).distinct().limit(400).toArray());
    }
    data.add("t", IntStream.range(0, households).filter(h -> h % 4 > 0).toArray());
    PlanRequest request = Ask.plan(1_000).from("s/").allOf("t").exact().request();
    try (Lab lab = new Lab(data.source(), dir)) {
      PlanAnswer plan = lab.plan(request, Ask.seeded(0)).withQuestion(request);
      for (ReachRequest again : List.of(plan.recount(), plan.recount().withBreakdown())) {
        ReachAnswer count = lab.reach(again, Ask.seeded(0));
        assertThat(plan.reach()).isBetween(count.reachLow(), count.reachHigh());
      }
    }
  }

  @Test
  void noEstimateIsAboveASizeThatIsKnown(@TempDir Path dir) throws IOException {
    SetSystem data = new SetSystem();
    int[] target = data.fresh(400_000);
    data.add("target", target).add("wider", target, data.fresh(300_000));
    try (Lab lab = new Lab(data.source(), dir)) {
      for (long seed = 0; seed < 8; seed++) {
        PlanAnswer plan =
            lab.plan(Ask.plan(3).allOf("target").compared().request(), Ask.seeded(seed));
        ReachAnswer count = lab.reach(count("target", Target.EVERYONE), Ask.seeded(seed));
        assertThat(plan.exact() || count.exact()).isFalse();
        assertThat(plan.comparison().targetHouseholds()).isEqualTo(400_000);
        assertThat(List.of(plan.reach(), plan.reachHigh(), count.reach(), count.reachHigh()))
            .allMatch(reach -> reach <= 400_000);
      }
    }
  }

  @Test
  void reachUnder114000IsExactWhateverTheGuess(@TempDir Path dir) throws IOException {
    SetSystem data = new SetSystem();
    int[] inside = data.fresh(98_000);
    data.add("target", inside, data.fresh(202_000)).add("auto", inside, data.fresh(17_000));
    try (Lab lab = new Lab(data.source(), dir)) {
      Target target = Ask.plan(1).allOf("target").request().target();
      assertThat(lab.reach(count("auto", target), Ask.seeded(0)).reach()).isEqualTo(98_000);
    }
  }

  private static ReachRequest count(String segment, Target target) {
    return new ReachRequest(List.of(segment), target, false, When.NOW);
  }

  /// Segments that fill spare slots may have no household outside the sample that chose them.
  @Test
  void householdsOfThePickingSampleCountOnce() {
    Counts counts =
        new Counts(new long[] {300_000, 900}, new long[] {100_000, 0}, 1 / 7.0, Hindsight.NONE);
    assertThat(counts.gains()).containsExactly(1_000_000, 900);
  }
}
