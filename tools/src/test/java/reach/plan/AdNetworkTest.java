package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanRequest;
import reach.study.Lab;

/// Random questions about [AdNetwork] catalogs. For a longer search, set `first`, `catalogs`, and a
/// `shrink` of 1.
class AdNetworkTest {
  private static final long FIRST = Long.getLong("first", 0);
  private static final int CATALOGS = Integer.getInteger("catalogs", 12);
  private static final int QUESTIONS = 16;

  /// The catalogs and the budgets are this many times smaller than 12M pairs and the product's.
  private static final int SHRINK = Integer.getInteger("shrink", 12);

  private static final Budgets BUDGETS =
      new Budgets(
          Math.max(5_000, 20_000 / SHRINK),
          Math.max(33, 133 / SHRINK),
          1_024,
          600_000 / SHRINK,
          16_000_000 / SHRINK,
          1_800_000,
          3_000_000 / SHRINK,
          30_000 / SHRINK,
          200_000 / SHRINK);

  @Test
  void plansKeepThePromise(@TempDir Path dir) throws IOException {
    int sampled = 0;
    for (long seed = FIRST; seed < FIRST + CATALOGS; seed++) {
      AdNetwork catalog = new AdNetwork(seed, 12_000_000 / SHRINK);
      try (Lab lab = new Lab(catalog.data.source(), dir.resolve("catalog-" + seed))) {
        for (int question = 0; question < QUESTIONS; question++) {
          PlanRequest request = catalog.question().request();
          Lab.Score score = lab.score(request, lab.plan(request, Ask.seeded(question), BUDGETS));
          String where = "catalog %d, question %d".formatted(seed, question);
          assertThat(score.quality()).as(where).isGreaterThanOrEqualTo(0.95);
          assertThat(score.answer().qualityFloor()).as(where).isBetween(0.0, score.quality());
          assertThat(score.error()).as(where).isBetween(-0.02, 0.02);
          long households = score.answer().sketch().sampledHouseholds();
          sampled += households < lab.targetHouseholds(request) / 2 ? 1 : 0;
        }
      }
    }
    assertThat(sampled).as("plans chosen on under half of their target").isGreaterThan(CATALOGS);
  }
}
