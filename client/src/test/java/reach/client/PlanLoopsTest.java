package reach.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.BudgetCurve;
import reach.api.Goal;
import reach.api.Likeness;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.base.Reason;
import reach.base.Refusal;

/// The loops, on a planner of 40 disjoint segments. Segment `n` has `n` households and costs `n²`,
/// so the largest are the worst buys. Like the real one, it leaves out the smallest gains.
class PlanLoopsTest {
  private static final int SEGMENTS = 40;
  private static final long TARGET = SEGMENTS * (SEGMENTS + 1) / 2;
  private static final PlanRequest PLAIN =
      new PlanRequest(
          300, null, Selection.NONE, List.of(), Target.EVERYONE, false, false, When.NOW);
  private static final PlanRequest PRICED = PLAIN.withPricing(Pricing.ofImpressions(1));

  private final List<PlanRequest> asked = new ArrayList<>();
  private final PlanLoops loops = new PlanLoops(this::plan);

  @Test
  void aCurvePlansEachBudgetOnOneSnapshotButNoneThatTheIncludedExceed() {
    PlanRequest request =
        PRICED
            .withPicks(300, List.of("6"))
            .withPricing(PRICED.pricing().withBudget(new BigDecimal(100)));

    BudgetCurve curve = loops.curve(request, 3);

    assertThat(curve.points())
        .extracting(point -> point.budget() + " " + point.cost() + " " + point.reach())
        .containsExactly("66.66 66 16", "100 91 21");
    assertPinnedAfterTheFirst();
    assertThatThrownBy(() -> loops.curve(PRICED, 3)).hasMessageContaining("needs a budget");
    assertThatThrownBy(() -> loops.curve(request, 101)).hasMessageContaining("1 to 100");
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "40, 1", "41, 2", "50%, 12", "100%, 40"})
  void withNoPricesAGoalTakesTheFewestPicks(String goal, int picks) {
    Goal.Result result = loops.goal(PLAIN, Goal.parse(goal));

    assertThat(result.isReached()).isTrue();
    assertThat(result.plan().segments()).hasSize(picks);
    assertThat(asked).hasSizeLessThan(6).allMatch(PlanRequest::exact);
    assertPinnedAfterTheFirst();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "55, 385", "56, 506", "50%, 8555"})
  void withPricesAGoalTakesTheLeastMoney(String goal, int cost) {
    assertThat(loops.goal(PRICED, Goal.parse(goal)).plan().cost()).isEqualTo(new BigDecimal(cost));
    assertPinnedAfterTheFirst();
  }

  @Test
  void aGoalOutOfReachGivesTheNearestPlan() {
    Goal.Result tooFew = loops.goal(PLAIN.withPicks(2, List.of()), Goal.parse("80"));
    assertThat(tooFew.isReached()).isFalse();
    assertThat(tooFew.plan().reach()).isEqualTo(79);
    assertThat(loops.goal(PLAIN, Goal.ofHouseholds(TARGET + 1)).plan().reach()).isEqualTo(TARGET);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0", "0%", "100.1%", "-5", "0.6", "1,000", "60 %", "%"})
  void aGoalHasOneReading(String text) {
    assertThatThrownBy(() -> Goal.parse(text)).hasMessageContaining("such as 60%");
  }

  @Test
  void leavingOutRetiredSegmentsNeverWidensAQuestion() {
    var listed = new Selection(List.of(), List.of("gone"));
    var prefixed = new Selection(List.of("p/"), List.of());
    Set<String> gone = Set.of("gone");
    PlanRequest both =
        PLAIN.withPool(listed.or(prefixed), listed).withPicks(3, List.of("gone", "a"));

    assertThat(both.without(gone))
        .hasValue(PLAIN.withPool(prefixed, listed).withPicks(3, List.of("a")));
    assertThat(PLAIN.withTarget(Target.of("gone")).without(gone)).isEmpty();
    for (Selection pool :
        List.of(listed, listed.like(Likeness.of("a")), prefixed.like(Likeness.of("gone")))) {
      assertThat(PLAIN.withPool(pool, Selection.NONE).without(gone)).isEmpty();
    }
  }

  private void assertPinnedAfterTheFirst() {
    assertThat(asked.stream().skip(1).map(request -> request.when().snapshot())).containsOnly(1L);
  }

  private PlanAnswer plan(PlanRequest request) {
    asked.add(request);
    BigDecimal budget = request.pricing().budget();
    Stream<String> others =
        IntStream.rangeClosed(1, SEGMENTS)
            .boxed()
            .sorted(budget == null ? Comparator.reverseOrder() : Comparator.naturalOrder())
            .map(String::valueOf)
            .filter(id -> !request.target().noneOf().contains(id));
    List<PlanAnswer.Pick> picks = new ArrayList<>();
    long reach = 0;
    long cost = 0;
    for (String id : Stream.concat(request.include().stream(), others).distinct().toList()) {
      long size = Long.parseLong(id);
      boolean isIncluded = request.include().contains(id);
      boolean isOver = budget != null && cost + size * size > budget.doubleValue();
      if (isOver && isIncluded) {
        throw new Refusal(Reason.OVER_BUDGET, "include costs too much");
      }
      if (!isOver && picks.size() < request.k() && (isIncluded || size > reach / 300)) {
        picks.add(new PlanAnswer.Pick(id, size, size));
        reach += size;
        cost += size * size;
      }
    }
    BigDecimal sum = request.pricing().impressions() == null ? null : new BigDecimal(cost);
    return new PlanAnswer(
        request.when().snapshot() == null ? asked.size() : request.when().snapshot(),
        reach,
        reach,
        reach,
        sum,
        sum,
        sum,
        true,
        1,
        true,
        picks,
        new PlanAnswer.Effort(1, 1, 1, 1, 1, 1),
        request.compare() ? new PlanAnswer.Comparison(TARGET, 0) : null,
        List.of(),
        false,
        null,
        "c",
        request);
  }
}
