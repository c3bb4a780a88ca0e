package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static reach.plan.Ask.ids;
import static reach.plan.Ask.plan;
import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.base.Reason;
import reach.sketch.SketchSpec;
import reach.study.Lab;

/// What the interface promises of every answer, on data large enough to be sampled.
class PlanRulesTest {
  private static final int[] SIZES = {
    1, 94_999, 95_000, 95_001, 227_999, 228_000, 228_001, 900_000
  };

  private static Lab lab;

  @BeforeAll
  static void load(@TempDir Path dir) throws IOException {
    SetSystem data = new SetSystem();
    Random random = new Random(1);
    int[] all = data.fresh(900_000);
    for (int size : SIZES) {
      data.add("size/" + size, Arrays.copyOf(all, size));
    }
    for (int i = 0; i < 5_000; i++) {
      data.add("market/" + i, some(all, 400_000 / (i + 4), random));
    }
    for (int i = 0; i < 20; i++) {
      data.add("fifty/" + i, data.fresh(50));
    }
    for (int i = 0; i < 300; i++) {
      data.add("disjoint/" + i, Arrays.copyOfRange(all, 2_000 * i, 2_000 * (i + 1)));
    }
    int[] two = data.fresh(2);
    data.add("toy/A", two).add("toy/B", two).add("toy/C", data.fresh(1));
    lab = new Lab(data.source(), dir);
  }

  @AfterAll
  static void close() {
    lab.close();
  }

  static Stream<Ask> questions() {
    return Stream.of(
        plan(1),
        plan(300),
        plan(300).from("disjoint/"),
        plan(100).from("market/"),
        plan(3).from("market/1").excluding("market/1", "no such segment"),
        plan(40).barring("size/").including("toy/C", "market/7", "toy/B", "toy/A"),
        plan(2).from("fifty/").including("market/1", "market/0"),
        plan(50).from("market/").allOf("market/0", "size/228000"),
        plan(50).barring("size/").anyOf("market/900", "fifty/1").noneOf("market/0"),
        plan(50)
            .barring("size/")
            .anyOf("market/0", "market/3")
            .andAnyOf("market/1", "market/2")
            .andAnyOf("market/4", "size/228000"),
        plan(20).barring("size/").noneOf("market/0", "market/1"),
        plan(10_000).from("market/").allOf("market/4000"),
        plan(10).allOf("toy/A", "toy/C"),
        plan(10).from("no such prefix"));
  }

  @ParameterizedTest
  @MethodSource("questions")
  void answerKeepsEveryRule(Ask ask) {
    PlanRequest request = ask.request();
    PlanRequest exactRequest = ask.exact().request();
    for (SketchSpec spec : List.of(SketchSpec.DEFAULT, Ask.tiny(1))) {
      Lab.Score score = lab.score(request, spec);
      PlanAnswer answer = score.answer();
      List<String> ids = ids(answer);
      assertThat(score.quality()).isGreaterThan(0.95);
      assertThat(Math.abs(score.error())).isLessThanOrEqualTo(answer.exact() ? 0 : 0.02);
      assertThat(score.trueReach()).isBetween(answer.reachLow(), answer.reachHigh());
      assertThat(answer.segments().stream().mapToLong(PlanAnswer.Pick::gain).sum())
          .isEqualTo(answer.reach());
      assertThat(ids).doesNotHaveDuplicates().hasSizeLessThanOrEqualTo(request.k());
      assertThat(ids.subList(0, request.include().size())).isEqualTo(request.include());
      assertThat(ids.stream().skip(request.include().size())).allMatch(id -> mayPick(request, id));
      assertThat(answer.segments())
          .allMatch(pick -> pick.gain() <= pick.size())
          .allMatch(pick -> pick.size() == lab.exact().reach(List.of(pick.id()), Target.EVERYONE));
      if (ids.size() < request.k()) {
        long filled = lab.greedyReach(continuing(request, ids));
        assertThat((double) filled).isLessThanOrEqualTo(1.005 * score.trueReach());
      }

      PlanAnswer counted = lab.plan(exactRequest, spec);
      assertThat(ids(counted)).isEqualTo(ids);
      assertThat(counted.exact()).isTrue();
      assertThat(List.of(counted.reachLow(), counted.reach(), counted.reachHigh()))
          .containsOnly(score.trueReach());
    }
  }

  @Test
  void segmentsThatAddNothingAreLeftOut() {
    assertThat(lab.plan(plan(5).from("toy/").request(), SketchSpec.DEFAULT).segments())
        .containsExactly(new PlanAnswer.Pick("toy/A", 2, 2), new PlanAnswer.Pick("toy/C", 1, 1));
  }

  @Test
  void smallSegmentsAreCountedRightBesideExcludedGiants() {
    PlanRequest request = plan(20).barring("size/", "market/", "disjoint/").request();
    assertThat(lab.plan(request, SketchSpec.DEFAULT).reach()).isEqualTo(1_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4})
  void countsOnEitherSideOfTheSampleSizeAreWithinTwoPercent(long seed) {
    for (int size : SIZES) {
      for (ReachRequest request :
          List.of(
              count("size/" + size, Target.EVERYONE),
              count("size/900000", plan(1).allOf("size/" + size).request().target()))) {
        ReachAnswer answer = lab.reach(request, Ask.seeded(seed));
        assertThat(answer.reach()).isCloseTo(size, withinPercentage(answer.exact() ? 0 : 2));
      }
    }
    assertThat(lab.reach(count("size/900000", Target.EVERYONE), Ask.seeded(seed)).exact())
        .isFalse();
  }

  @Test
  void noSegmentsReachNobody() {
    var request = new ReachRequest(List.of(), Target.EVERYONE, false, When.NOW);
    assertThat(lab.reach(request, SketchSpec.DEFAULT).reach()).isZero();
  }

  @Test
  void comparisonCountsTheTargetAndTheLargestCandidates() {
    PlanRequest request = plan(10).from("market/").allOf("size/228000").compared().request();
    PlanAnswer.Comparison comparison = lab.plan(request, SketchSpec.DEFAULT).comparison();
    assertThat(comparison.targetHouseholds()).isCloseTo(228_000, withinPercentage(2));
    assertThat(comparison.largestReach())
        .isCloseTo(lab.exact().largest(request).reach(), withinPercentage(2));
  }

  @Test
  void everyUnknownSegmentIsNamed() {
    Ask ask = plan(5).among("a", "toy/A").including("b").allOf("c").anyOf("d").noneOf("e", "a");
    assertThatThrownBy(() -> lab.plan(ask.excluding("f").request(), SketchSpec.DEFAULT))
        .hasFieldOrPropertyWithValue("reason", Reason.UNKNOWN_SEGMENTS)
        .hasFieldOrPropertyWithValue("segments", List.of("a", "b", "c", "d", "e"));
    assertThatThrownBy(() -> lab.reach(count("a", Target.EVERYONE), SketchSpec.DEFAULT))
        .hasFieldOrPropertyWithValue("segments", List.of("a"));
  }

  @Test
  void aSegmentMayNotBeIncludedAndAlsoExcludedByWords() {
    var toys = new Selection(List.of(), List.of(), "TOY");
    PlanRequest request = Ask.plan(2).including("fifty/1", "toy/A").request().withPool(null, toys);
    assertThatThrownBy(() -> lab.plan(request, SketchSpec.DEFAULT))
        .hasMessage("include has \"toy/A\" but exclude.words rules it out");
  }

  private static ReachRequest count(String segment, Target target) {
    return new ReachRequest(List.of(segment), target, false, When.NOW);
  }

  private static boolean mayPick(PlanRequest request, String id) {
    Target target = request.target();
    return (request.candidates() == null
            || request.candidates().prefixes().stream().anyMatch(id::startsWith))
        && request.exclude().prefixes().stream().noneMatch(id::startsWith)
        && Stream.of(request.exclude().segments(), target.allOf(), target.anyOf(), target.noneOf())
            .noneMatch(barred -> barred.contains(id))
        && target.allOfAny().stream().noneMatch(barred -> barred.contains(id));
  }

  private static PlanRequest continuing(PlanRequest request, List<String> ids) {
    return new PlanRequest(
        request.k(),
        request.candidates(),
        request.exclude(),
        ids,
        request.target(),
        false,
        false,
        When.NOW);
  }
}
