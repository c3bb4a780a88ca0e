package reach.plan;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reach.api.PlanRequest;
import reach.generate.PairSource;
import reach.study.Lab;

/// Seeded questions with budgets on catalogs like an ad network's, whose bounds are scaled down.
/// `-Dnetwork.seeds` and `-Dnetwork.first` choose other catalogs.
class NetworkCatalogTest {
  private static final int SCALE = 16;

  @TempDir Path dir;

  static LongStream seeds() {
    long first = Long.getLong("network.first", 0);
    return LongStream.range(first, first + Long.getLong("network.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void plansKeepThePromiseUnderAnyRateCard(long seed) throws IOException {
    NetworkCatalog.Kind[] kinds = NetworkCatalog.Kind.values();
    int tail = seed % 3 == 0 ? 30_000 : 0;
    var catalog =
        new NetworkCatalog(seed, kinds[(int) (seed % kinds.length)], 10_000, 200_000, tail);
    Budgets budgets = ScaledBoundsTest.scaled(Ask.seeded(seed), SCALE);
    PairSource source = catalog.data.source();
    try (Lab plain = new Lab(source, dir)) {
      assertSoftly(
          softly -> {
            for (int card = 0; card < 4; card++) {
              PricedLab lab = PricedLab.of(plain, source, catalog.nextCard());
              for (int i = 0; i < 3; i++) {
                PlanRequest request = catalog.nextQuestion();
                String where = "catalog %d, card %d, %s".formatted(seed, card, request);
                softly.check(() -> lab.score(request, seed, budgets).expectThePromise(where));
              }
            }
          });
    }
  }
}
