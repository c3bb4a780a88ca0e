package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.change.PairBatch;
import reach.generate.PairSource;
import reach.plan.Budgets;
import reach.plan.Names;
import reach.plan.loop.PlanQuery;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.sketch.SketchSpec;
import reach.study.OneProcess;
import reach.study.SourceNames;
import reach.wire.FormatLevel;

/// It raises the format level, so it needs a process of its own.
class FollowerLevelsIT {
  private static final int HOUSEHOLDS = 3_000;

  /// More than a question with a draft takes.
  private static final int SEGMENTS = 1_200_000;

  private static final int ROW = 1_600;

  /// What the plan scanned in one group when its question was split, as at format level 8.
  private static final long SPLIT_PAIRS = 12_754_413;

  /// A screen is dear even on so few pairs.
  private static final Budgets BUDGETS =
      new Budgets(
          20_000,
          133,
          1_024,
          200_000,
          16_000_000,
          1_800_000,
          3_000_000,
          30_000,
          200_000,
          30_000_000);

  /// The last segment is a target with two thirds of the households.
  private static final class Crowd implements PairSource {
    @Override
    public int households() {
      return HOUSEHOLDS;
    }

    @Override
    public int segments() {
      return SEGMENTS + 1;
    }

    @Override
    public String name(int segment) {
      return segment == SEGMENTS ? "target" : "s/" + (10_000_000 + segment);
    }

    @Override
    public void segmentsOf(int household, IntArrayList out) {
      out.clear();
      new SplittableRandom(household).split().ints(ROW, 0, SEGMENTS).distinct().forEach(out::add);
      if (household % 3 > 0) {
        out.add(SEGMENTS);
      }
    }
  }

  @Test
  void aFollowedPlanIsTheSameAtBothLevelsAndInEveryGrouping(@TempDir Path dir) throws IOException {
    var crowd = new Crowd();
    Names names = new SourceNames(crowd);
    var pool = new Selection(List.of("s/"), List.of());
    var target = new Target(List.of("target"), List.of(), List.of());
    var request =
        new PlanRequest(150, pool, Selection.NONE, List.of(), target, false, false, When.NOW);
    try (OneProcess one = load(crowd, dir, 1);
        OneProcess five = load(crowd, dir, 5);
        OneProcess many = load(crowd, dir, 24)) {
      List<PlanAnswer> answers = new ArrayList<>();
      for (int level : new int[] {FormatLevel.OLDEST, FormatLevel.NEWEST}) {
        FormatLevel.learn(level);
        for (OneProcess product : List.of(one, five, many)) {
          answers.add(
              product.answer(new PlanQuery(request, names, _ -> BUDGETS), SketchSpec.DEFAULT));
        }
      }

      PlanAnswer first = answers.getFirst();
      assertThat(first.proved()).isTrue();
      assertThat(answers)
          .allSatisfy(
              answer -> {
                assertThat(answer.segments()).isEqualTo(first.segments());
                assertThat(answer.qualityFloor()).isEqualTo(first.qualityFloor());
                assertThat(answer.proved()).isTrue();
              });
      assertThat(List.of(first, answers.get(3)))
          .as("pairs in one group, at each level")
          .allSatisfy(answer -> assertThat(answer.sketch().scannedPairs()).isLessThan(SPLIT_PAIRS));
    }
  }

  private static OneProcess load(PairSource source, Path dir, int groups) throws IOException {
    var batch = new PairBatch();
    var row = new IntArrayList();
    for (int number = 0; number < source.households(); number++) {
      Household household = Household.of("h" + number);
      source.segmentsOf(number, row);
      row.forEach(segment -> batch.add(household, segment));
    }
    var product = new OneProcess(dir.resolve("groups-" + groups), new Sharding(600, groups));
    product.add(List.of(batch));
    product.flush();
    return product;
  }
}
