package reach.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.api.PlanAnswer;
import reach.api.PlanAnswer.Pick;
import reach.api.Pricing;
import reach.bench.PlainModel;
import reach.bench.history.Batch;
import reach.bench.history.Exchange;
import reach.bench.history.History;
import reach.bench.history.Run;
import reach.bench.workload.Mix;
import reach.bench.workload.QueryClass;
import reach.bench.workload.Question;
import reach.bench.workload.RateCard;
import reach.bench.workload.Workload;
import reach.generate.Chunks;
import reach.generate.Generator;
import reach.generate.Order;
import reach.generate.Recipe;
import reach.generate.market.PairSink;
import reach.generate.market.Shape;

/// Eight batches are in doubt, and the snapshot holds the first four.
class JudgeTest {
  private static final Recipe RECIPE = new Recipe(Shape.WIDE, 1, 10_000);
  private static final int BATCH_ROWS = 400;
  private static final long SNAPSHOT = 5;

  private final Generator data = RECIPE.generator();
  private final PlainModel model = new PlainModel();
  private final Judge judge;

  JudgeTest() {
    PairSink sink = (s, household) -> model.add(data.name(s), Generator.householdId(household));
    Chunks chunks = data.chunks(Order.HOUSEHOLD, BATCH_ROWS);
    IntStream.range(0, chunks.count()).forEach(chunk -> chunks.write(chunk, sink));
    IntStream.range(0, 4)
        .forEach(batch -> data.feed(Order.SCATTERED, BATCH_ROWS).batch(batch, sink));
    judge = judge(0, 8);
  }

  /// The first batches are certain to be in the snapshot, and the rest are in doubt.
  private static Judge judge(int certain, int all) {
    List<Batch> batches =
        IntStream.range(0, all).mapToObj(n -> new Batch(n, 1, n < certain ? 2 : 9, 0, 0)).toList();
    var run = new Run(RECIPE, BATCH_ROWS, true, 0, 9, 0, 0, batches, List.of(), List.of(), null);
    return new Judge(new History(List.of(run)));
  }

  @Test
  void exactGreedyOnSomeOfTheBatchesInDoubtIsNotCalledUnfilled() {
    for (int number = 0; number < 25; number++) {
      Question question = new Workload(data).question(number);
      assertThat(broken(question, model.plan(question.request())))
          .noneMatch(promise -> promise.contains("filling"));
    }
  }

  @Test
  void doubtDoesNotExcuseAPlanThatStopsShort() {
    Question question = longPlan();
    assertThat(broken(question, model.plan(question.request()).subList(0, 3)))
        .anyMatch(promise -> promise.contains("filling"));
  }

  @Test
  void exactGreedyOnOneOfManyBatchesInDoubtKeepsAFloorOfOne() {
    Judge mostlyCertain = judge(3, 12);
    for (int number = 0; number < 40; number++) {
      Question question = new Workload(data).question(number);
      List<Pick> picks = model.plan(question.request());
      assertThat(broken(mostlyCertain, question, picks, 1, true)).isEmpty();
    }
  }

  @Test
  void noBatchInDoubtExcusesAFloorOfOneForWorsePicks() {
    Question question = longPlan();
    List<Pick> picks = model.plan(question.request());
    assertThat(broken(judge(3, 12), question, picks.subList(0, picks.size() / 2), 1, false))
        .anyMatch(promise -> promise.contains("quality_floor is 1.0"));
  }

  @Test
  void claimsAboveThePicksQualityAreBrokenPromises() {
    Question question = longPlan();
    List<Pick> picks = model.plan(question.request());
    assertThat(broken(judge, question, picks, 0.9, true)).isEmpty();
    assertThat(broken(judge, question, picks.subList(0, 3), 0.9, true))
        .anyMatch(promise -> promise.contains("quality_floor is 0.9"))
        .anyMatch(promise -> promise.contains("called proved"));
  }

  private Question longPlan() {
    return IntStream.range(0, 100)
        .mapToObj(new Workload(data)::question)
        .filter(asked -> asked.request().k() == 300 && asked.kind() == QueryClass.NO_GIANTS)
        .findFirst()
        .orElseThrow();
  }

  private List<String> broken(Question question, List<Pick> picks) {
    return broken(judge, question, picks, 0, false);
  }

  private List<String> broken(
      Judge judge, Question question, List<Pick> picks, double floor, boolean proved) {
    long reach = picks.stream().mapToLong(Pick::gain).sum();
    var effort = new PlanAnswer.Effort(1, 1, 0, 0, 0, 0);
    var plan =
        new PlanAnswer(
            SNAPSHOT, reach, reach, reach, null, null, null, true, floor, proved, picks, effort,
            null, List.of(), false, null, null, null);
    var answer = Exchange.Answer.of(plan, data);
    return judge
        .judge(new Exchange(Mix.STANDARD, question.number(), question.kind(), 0, 0, answer))
        .broken();
  }

  @Test
  void aPricedPlanIsHeldToItsTrueCostItsBudgetAndTheYardstick() {
    Workload workload = new Workload(data, Mix.PRICED);
    Question question = workload.question(longPlan().number());
    int[] prices = new RateCard(data).prices();
    String id =
        data.name(IntStream.range(0, prices.length).filter(s -> prices[s] > 0).min().orElseThrow());
    var cost = new BigDecimal("1e9");
    var plan =
        new PlanAnswer(
            1,
            1,
            1,
            1,
            cost,
            cost,
            cost,
            false,
            0,
            false,
            List.of(new Pick(id, 1, 1)),
            new PlanAnswer.Effort(1, 1, 0, 0, 0, 0),
            null,
            List.of(),
            false,
            0L,
            null,
            null);
    var exchange =
        new Exchange(
            Mix.PRICED, question.number(), question.kind(), 0, 0, Exchange.Answer.of(plan, data));
    var run =
        new Run(
            RECIPE, BATCH_ROWS, true, 0, 1, 0, 0, List.of(), List.of(exchange), List.of(), null);
    assertThat(new Judge(new History(List.of(run))).judge(exchange).broken())
        .anyMatch(promise -> promise.contains("cost is 1.0E9"))
        .anyMatch(promise -> promise.contains("the picks reach"));
    var request =
        question.request().withPricing(Pricing.ofImpressions(1).withBudget(BigDecimal.TEN));
    assertThat(Rules.broken(request, plan, 0))
        .contains(
            "cost_high is 1E+9 and the budget 10", id + " may not be picked at a cpm of null");
  }
}
