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

  /// The share of a budget that picks may take, as the real planner leaves a margin.
  private double spent = 1;

  /// Whether the largest segments come first with a budget, and not without one.
  private boolean pricesMislead;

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

  @Test
  void aBudgetIsBlamedOnlyIfMoreMoneyWouldReachTheGoal() {
    PlanRequest narrow =
        within(1_000_000).withTarget(new Target(List.of(), List.of(), List.of("40")));
    assertThat(loops.goal(narrow, Goal.parse("100%")).limit()).isEqualTo(Goal.Limit.POOL);
    assertThat(loops.goal(within(100).withPicks(2, List.of()), Goal.parse("80")).limit())
        .isEqualTo(Goal.Limit.PICKS);

    Goal.Result poor = loops.goal(within(384), Goal.parse("55"));
    assertThat(poor.limit()).isEqualTo(Goal.Limit.BUDGET);
    assertThat(poor.plan().reach()).isEqualTo(45);
  }

  /// Without the largest segment, the pool has 39, and they reach 780.
  @ParameterizedTest
  @CsvSource({"1, 780, PICKS", "38, 780, PICKS", "1, 781, POOL", "3, 781, POOL", "39, 781, POOL"})
  void picksAreBlamedOnlyIfMoreWouldReachTheGoal(int k, long goal, Goal.Limit limit) {
    for (PlanRequest request : List.of(PLAIN, PRICED, within(1_000_000))) {
      PlanRequest narrow =
          request
              .withPicks(k, List.of())
              .withTarget(new Target(List.of(), List.of(), List.of("40")));
      Goal.Result result = loops.goal(narrow, Goal.ofHouseholds(goal));

      assertThat(result.limit()).isEqualTo(limit);
      assertThat(result.plan().segments()).hasSizeLessThanOrEqualTo(k);
    }
  }

  @Test
  void aBudgetThatOnlyJustPaysForAGoalReachesIt() {
    spent = 0.98;
    Goal.Result result = loops.goal(within(386), Goal.parse("55"));

    assertThat(result.isReached()).isTrue();
    assertThat(result.plan().cost()).isEqualTo(new BigDecimal(385));
    assertThat(result.plan().question().pricing()).isEqualTo(within(386).pricing());
  }

  @Test
  void aGoalIsNotOutOfReachIfOnlyAPlanWithABudgetReachesIt() {
    pricesMislead = true;
    assertThat(loops.goal(PRICED.withPicks(30, List.of()), Goal.parse("500")).isReached()).isTrue();
  }

  /// What a budget leaves after the largest segments goes on small ones.
  @Test
  void aPlanForAGoalHasNoPicksPastIt() {
    pricesMislead = true;
    for (long goal = 30; goal < 200; goal++) {
      PlanAnswer plan = loops.goal(PRICED, Goal.ofHouseholds(goal)).plan();
      assertThat(plan.reach()).isBetween(goal, goal + plan.segments().getLast().gain() - 1);
    }
  }

  private static PlanRequest within(int budget) {
    return PRICED.withPricing(PRICED.pricing().withBudget(new BigDecimal(budget)));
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
            .sorted(
                (budget == null) != pricesMislead
                    ? Comparator.<Integer>reverseOrder()
                    : Comparator.<Integer>naturalOrder())
            .map(String::valueOf)
            .filter(id -> !request.target().noneOf().contains(id));
    List<PlanAnswer.Pick> picks = new ArrayList<>();
    long reach = 0;
    long cost = 0;
    for (String id : Stream.concat(request.include().stream(), others).distinct().toList()) {
      long size = Long.parseLong(id);
      boolean isIncluded = request.include().contains(id);
      boolean isOver =
          budget != null && cost + size * size > (isIncluded ? 1 : spent) * budget.doubleValue();
      if (isOver && isIncluded) {
        throw new Refusal(Reason.OVER_BUDGET, "include costs too much");
      }
      if (!isOver && picks.size() < request.k() && (isIncluded || size > reach / 300)) {
        reach += size;
        cost += size * size;
        picks.add(new PlanAnswer.Pick(id, size, size, null, null, new BigDecimal(cost)));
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
