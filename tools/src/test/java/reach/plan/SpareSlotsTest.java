package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.study.Lab;

/// A plan leaves slots spare only if filling them adds under 0.5%, whatever its sketches left out.
class SpareSlotsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 3);

  /// A pool of over 5,000 segments is huge, and rows are capped at 6,400.
  private static final Budgets BUDGETS =
      new Budgets(2_500, 3, 32, 15_000, 1_000_000, 1_800_000, 200_000, 1_500, 5_000);

  @TempDir Path dir;

  private final SetSystem data = new SetSystem();
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({"8000, 45", "8000, 150", "8000, 1500", "0, 1500"})
  void segmentsThatEachHoldOneHouseholdOfTheTargetFillThePlan(int heavy, int light)
      throws IOException {
    int[] active = data.fresh(9_000);
    int[] quiet = data.fresh(light);
    int[] abroad = data.fresh(2_000);
    for (int i = 0; i < 2_000; i++) {
      data.add("s/interest/" + i, some(active, i < 40 ? 3_000 : 10, random));
    }
    for (int i = 0; i < 9_000; i++) {
      data.add("s/site/" + i, some(abroad, 2, random), some(quiet, 1, random));
    }
    data.add("target", Arrays.copyOf(active, heavy), quiet);

    expectFilled("s/", 100, 300, 1_000, 2_000);
  }

  @ParameterizedTest
  @CsvSource({"3, 600, s/", "30, 30, s/", "300, 600, s/", "300, 600, s/other/"})
  void giantsAreReachedIfAnyCandidateHoldsThem(int count, int customers, String pool)
      throws IOException {
    int[] giants = data.fresh(count);
    int[] homes = data.fresh(10_000);
    for (int i = 0; i < 7_000; i++) {
      data.add("s/site/" + i, some(homes, 2, random), giants);
      data.add("s/other/" + i, some(homes, i < 200 ? 500 : 2, random));
    }
    data.add("target", giants, Arrays.copyOf(homes, customers - count));

    expectFilled(pool, 10, 50, 100, 1_000);
  }

  /// No segment shows twice in the first sample, so its draft has no pick at all.
  @Test
  void planAmongSegmentsOfOneHouseholdEachIsFilled() throws IOException {
    int[] homes = data.fresh(30_000);
    for (int i = 0; i < 4 * homes.length; i++) {
      data.add("s/" + i, new int[] {homes[i / 4]}, data.fresh(1));
    }
    data.add("target", homes);

    expectFilled("s/", 1, 10, 300);
  }

  private void expectFilled(String pool, int... slots) throws IOException {
    try (Lab lab = new Lab(data.source(), dir)) {
      for (int k : slots) {
        for (int seed = 0; seed < SEEDS; seed++) {
          Ask ask = Ask.plan(k).from(pool).allOf("target");
          PlanAnswer answer = lab.plan(ask.request(), Ask.seeded(seed), BUDGETS);
          Lab.Score score = lab.score(ask.request(), answer);
          PlanRequest filled = ask.including(Ask.ids(answer).toArray(String[]::new)).request();

          assertThat(score.quality()).as("k %d, seed %d", k, seed).isGreaterThanOrEqualTo(0.95);
          assertThat((double) lab.greedyReach(filled))
              .as("%d picks of %d once filled, seed %d", answer.segments().size(), k, seed)
              .isLessThan(1.005 * (double) score.trueReach());
        }
      }
    }
  }
}
