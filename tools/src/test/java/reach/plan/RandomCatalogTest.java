package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.study.Lab;

class RandomCatalogTest {
  private static final int CATALOGS = 60;

  /// The budgets are scaled down with the catalogs, so that plans sample, page and cap as they
  /// would on data forty times the size.
  @Test
  void plansKeepThePromiseOnAnyShape(@TempDir Path dir) throws IOException {
    int sampled = 0;
    for (long seed = 0; seed < CATALOGS; seed++) {
      RandomCatalog catalog = new RandomCatalog(seed, 400_000);
      PlanRequest request = catalog.ask.request();
      try (Lab lab = new Lab(catalog.data.source(), dir.resolve("catalog-" + seed))) {
        PlanAnswer answer = lab.plan(request, Ask.seeded(seed), Ask.SMALL_BUDGETS);
        Lab.Score score = lab.score(request, answer);
        assertThat(score.quality()).as("quality of catalog %d", seed).isGreaterThan(0.95);
        assertThat(answer.qualityFloor())
            .as("floor of catalog %d", seed)
            .isBetween(0.0, score.quality());
        assertThat(score.error()).as("error of catalog %d", seed).isBetween(-0.02, 0.02);
        sampled += answer.sketch().sampledHouseholds() < lab.targetHouseholds(request) / 2 ? 1 : 0;
      }
    }
    assertThat(sampled).as("plans chosen on under half of their target").isGreaterThan(10);
  }
}
