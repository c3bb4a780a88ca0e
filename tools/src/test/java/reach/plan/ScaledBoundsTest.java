package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.plan.Ask.ids;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.When;
import reach.generate.PairSource;
import reach.sketch.SketchSpec;
import reach.study.Lab;

/// Holds plans to exact greedy with every bound on their memory scaled down, so that each is hit.
/// `-Dreach.catalogs=N` tries more catalogs.
class ScaledBoundsTest {
  private static final int SCALE = 40;

  @TempDir Path dir;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("reach.catalogs", 40));
  }

  static LongStream fewerSeeds() {
    return seeds().limit(seeds().count() * 2 / 5);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void localCatalog(long seed) throws IOException {
    int scale = seed % 20 == 19 ? SCALE / 5 : SCALE;
    LocalCatalog catalog = new LocalCatalog(seed, scale);
    check(catalog.data.source(), catalog.ask, catalog.spec, scale);
  }

  /// Its best segments show in a first sample's rows about once each, and so get no column.
  @Test
  void segmentsThatASampleShowsOnlyOnceAreLookedForAgain() throws IOException {
    localCatalog(93);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void mixedCatalog(long seed) throws IOException {
    RandomCatalog catalog = new RandomCatalog(1_000 + seed, 400_000);
    check(catalog.data.source(), catalog.ask, Ask.seeded(seed), SCALE);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void catalogOfNearTies(long seed) throws IOException {
    TieCatalog catalog = new TieCatalog(seed, 150_000);
    check(catalog.data.source(), catalog.ask, Ask.seeded(seed), SCALE / 5);
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void catalogOfBlocks(long seed) throws IOException {
    BlockCatalog catalog = new BlockCatalog(seed);
    check(catalog.data.source(), catalog.ask, Ask.seeded(seed), SCALE);
  }

  /// The sample for each pick keeps its size, as the noise depends on it.
  static Budgets scaled(SketchSpec spec, int scale) {
    Budgets full = Budgets.of(spec);
    return new Budgets(
        Math.max(2_500, full.leastCovered() / scale),
        full.coveredPerPick(),
        Math.max(64, full.leastCap() / scale),
        full.cheapPairs() / scale,
        full.heldPairs() / scale,
        full.maxCovered() / scale,
        full.pageWeight() / scale,
        full.leaders() / scale,
        full.hugePool() / scale);
  }

  private void check(PairSource source, Ask ask, SketchSpec spec, int scale) throws IOException {
    Budgets budgets = scaled(spec, scale);
    PlanRequest request = ask.request();
    try (Lab lab = new Lab(source, dir)) {
      PlanAnswer answer = lab.plan(request, spec, budgets);
      Lab.Score score = lab.score(request, answer);
      assertThat(score.quality()).isGreaterThanOrEqualTo(0.95);
      assertThat(Math.abs(score.error())).isLessThanOrEqualTo(answer.exact() ? 0 : 0.02);
      assertThat(answer.exact() || score.trueReach() >= 114_000).isTrue();
      if (answer.segments().size() < request.k()) {
        assertThat((double) lab.greedyReach(continuing(request, ids(answer))))
            .as("the reach once a short plan is filled")
            .isLessThanOrEqualTo(1.005 * score.trueReach());
      }

      PlanAnswer compared = lab.plan(ask.compared().request(), spec, budgets);
      PlanAnswer counted = lab.plan(ask.exact().request(), spec, budgets);
      assertThat(ids(compared)).isEqualTo(ids(answer));
      assertThat(ids(counted)).isEqualTo(ids(answer));
      assertThat(counted.reach()).isEqualTo(score.trueReach());
      int[] all = IntStream.range(0, source.segments()).toArray();
      var truth =
          new PlanAnswer.Comparison(
              lab.exact().reach(all, request.target()), lab.exact().largest(request).reach());
      assertThat(counted.comparison()).isEqualTo(truth);
      assertThat(truth.largestReach()).isLessThanOrEqualTo(score.trueReach());
      assertThat(!compared.exact() || truth.equals(compared.comparison())).isTrue();
    }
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
