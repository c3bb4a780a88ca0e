package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.sketch.Arc;
import reach.sketch.SketchSpec;
import reach.study.Lab;

/// Questions whose lists come of earlier answers, against exact answers. Only luck on a sample
/// tells the `b/` segments apart, so every plan's picks are far from fair on it.
class ChainedQuestionsTest {
  private static final int CHAINS = Integer.getInteger("chains", 3);
  private static final int HOMES = 1_500_000;
  private static final List<String> AGES = numbered("w/age/", 8);
  private static final List<String> TINY = numbered("tiny/", 12_000);
  private static final SketchSpec SPEC = Ask.seeded(0);

  private static Lab lab;

  @BeforeAll
  static void load(@TempDir Path dir) throws IOException {
    var random = new SplittableRandom(1);
    var data = new SetSystem();
    int[] homes = data.fresh(HOMES);
    int[] customers = data.fresh(20_000);
    data.add("crm", customers);
    for (String id : numbered("b/", 4_000)) {
      data.add(id, some(homes, 700, random), some(customers, random.nextInt(300), random));
    }
    for (int region = 0; region < 10; region++) {
      int[] local = IntStream.iterate(region, home -> home < HOMES, home -> home + 10).toArray();
      for (String id : numbered("local/" + region + "/", 150)) {
        data.add(id, some(local, 4_500 + 450 * region, random));
      }
    }
    for (int age = 0; age < AGES.size(); age++) {
      data.add(AGES.get(age), Arrays.copyOfRange(homes, age * HOMES / 8, (age + 1) * HOMES / 8));
    }
    numbered("w/interest/", 16).forEach(id -> data.add(id, some(homes, 450_000, random)));
    TINY.forEach(id -> data.add(id, some(homes, 2, random)));
    for (int part = 0; part < 4; part++) {
      data.add(
          "q/income/" + part, Arrays.copyOfRange(homes, part * HOMES / 4, (part + 1) * HOMES / 4));
    }
    numbered("q/model/", 30).forEach(id -> data.add(id, some(homes, 427_000, random)));
    lab = new Lab(data.source(), dir);
  }

  @AfterAll
  static void close() {
    lab.close();
  }

  @Test
  void floorOnTopOfABoughtPlanIsTrue() {
    for (int k = 300; k <= 500; k += 100) {
      PlanRequest onTop = Ask.plan(12).from("w/").noneOf(boughtOnTheSameSample(k)).request();
      Lab.Score score = lab.score(onTop, SPEC);

      assertThat(score.answer().qualityFloor() * (double) lab.exact().reach(AGES, onTop.target()))
          .as("on top of %d", k)
          .isLessThanOrEqualTo((double) score.trueReach());
    }
  }

  /// The models tie with the four incomes, which together reach everyone.
  @Test
  void planThatIsProvedOnTopOfABoughtPlanHas95PercentOfGreedy() {
    PlanRequest onTop =
        Ask.plan(10).from("q/").noneOf(boughtOnTheSameSample(440)).proved().request();
    Lab.Score score = lab.score(onTop, SPEC);

    assertThat(score.answer().proved()).isTrue();
    assertThat(score.quality()).isGreaterThanOrEqualTo(0.95);
  }

  @Test
  void countOfThousandsOfSegmentsOnTopOfABoughtPlanIsTrue() {
    List<String> ids = Stream.concat(AGES.stream(), TINY.stream()).toList();

    checkCount(ids, new Target(List.of(), List.of(), List.of(bought(500, SPEC))), SPEC);
  }

  @Test
  void everyAnswerInAChainOfTenKeepsItsPromises() {
    for (int seed = 0; seed < CHAINS; seed++) {
      var random = new SplittableRandom(seed);
      String pool = seed % 2 == 0 ? "b/" : "local/";
      List<String> earlier = new ArrayList<>(List.of("crm"));
      Ask ask = Ask.plan(random.nextInt(200, 600)).from(pool).noneOf("crm");
      for (int link = 0; link < 10; link++) {
        PlanAnswer answer = checked(ask, Ask.seeded(seed));
        checkCount(Ask.ids(answer), ask.request().target(), Ask.seeded(seed));
        earlier.addAll(Ask.ids(answer));
        ask = next(answer, array(earlier.stream().distinct().limit(1_000).toList()), pool, random);
      }
    }
  }

  private static Ask next(PlanAnswer last, String[] earlier, String pool, SplittableRandom random) {
    String[] picks = array(Ask.ids(last));
    // These were lucky on the sample that counted them.
    String[] betterHalf =
        last.segments().stream()
            .sorted(Comparator.comparingLong(PlanAnswer.Pick::gain))
            .skip(picks.length / 2)
            .map(PlanAnswer.Pick::id)
            .toArray(String[]::new);
    int k = random.nextInt(20, 300);
    return switch (random.nextInt(7)) {
      case 0 -> Ask.plan(picks.length + k / 10).from(pool).including(picks).noneOf("crm");
      case 1 -> Ask.plan(betterHalf.length + 1).from(pool).including(betterHalf).noneOf("crm");
      case 2 -> Ask.plan(picks.length * 9 / 10 + 1).among(picks).noneOf("crm");
      case 3 -> Ask.plan(k).from(pool).excluding(earlier).noneOf("crm");
      case 4 -> Ask.plan(k).from(pool).anyOf(picks);
      case 5 -> Ask.plan(k).from(pool).noneOf(picks);
      default -> Ask.plan(k).from(pool).noneOf(earlier);
    };
  }

  /// A plan that names these starts elsewhere on the circle. The bounds must not rest on that, so
  /// they are picked with a seed that starts there too.
  private static String[] boughtOnTheSameSample(int k) {
    Arc start = Hindsight.circleAfter(k + 1, Arc.whole(SPEC.seed())).atRate(1e-6);
    long seed =
        LongStream.iterate(0, next -> next + 1)
            .filter(each -> start.holds(Arc.whole(each).start()))
            .findFirst()
            .orElseThrow();
    String[] bought = bought(k, Ask.seeded(seed));
    assertThat(bought).hasSize(k + 1);
    return bought;
  }

  private static String[] bought(int k, SketchSpec spec) {
    PlanAnswer plan = lab.plan(Ask.plan(k).from("local/").noneOf("crm").request(), spec);
    return Stream.concat(Stream.of("crm"), Ask.ids(plan).stream()).toArray(String[]::new);
  }

  private static PlanAnswer checked(Ask ask, SketchSpec spec) {
    PlanRequest request = ask.compared().request();
    Lab.Score score = lab.score(request, spec);
    PlanAnswer answer = score.answer();
    String where = "seed %d, k %d".formatted(spec.seed(), request.k());

    assertThat(score.error()).as(where).isBetween(-0.02, 0.02);
    assertThat(score.trueReach()).as(where).isBetween(answer.reachLow(), answer.reachHigh());
    assertThat(score.quality())
        .as(where)
        .isGreaterThanOrEqualTo(Math.max(0.95, answer.qualityFloor()));
    assertThat(answer.comparison().targetHouseholds())
        .as(where)
        .isCloseTo(lab.targetHouseholds(request), withinPercentage(2));
    return answer;
  }

  private static void checkCount(List<String> ids, Target target, SketchSpec spec) {
    ReachAnswer count = lab.reach(new ReachRequest(ids, target, false, When.NOW), spec);
    long truth = lab.exact().reach(ids, target);

    assertThat(count.reach()).as("seed %d", spec.seed()).isCloseTo(truth, withinPercentage(2));
    assertThat(truth).as("seed %d", spec.seed()).isBetween(count.reachLow(), count.reachHigh());
  }

  private static List<String> numbered(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
  }

  private static String[] array(List<String> ids) {
    return ids.toArray(String[]::new);
  }
}
