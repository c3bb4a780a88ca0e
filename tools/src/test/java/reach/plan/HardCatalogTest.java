package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.api.PlanRequest;
import reach.study.Lab;

/// What any planner must reach on each [HardCatalog], through the public request and with the
/// default settings.
class HardCatalogTest {
  private static final int SEEDS = 3;

  @TempDir Path dir;
  private final SetSystem data = new SetSystem();

  @ParameterizedTest
  @EnumSource
  void planReaches95PercentOfGreedy(HardCatalog catalog) throws IOException {
    List<Ask> questions = catalog.build(data);
    try (Lab lab = new Lab(data.source(), dir)) {
      for (Ask question : questions) {
        for (long seed = 0; seed < SEEDS; seed++) {
          expectThePromise(lab, question.request(), seed);
        }
      }
    }
  }

  /// Few sizes are noted, so only the plan's sample of rows can name the crowd.
  @Test
  void planForATargetInAHugePoolReaches97PercentOfGreedy() throws IOException {
    PlanRequest request =
        HardCatalog.HALVES_IN_MANY_REGIONS.build(data).getLast().allOf("all").request();
    data.add("all", IntStream.range(0, data.fresh(1)[0]).toArray());
    Budgets full = Budgets.of(Ask.seeded(0));
    Budgets budgets =
        new Budgets(
            full.leastCovered(),
            full.coveredPerPick(),
            full.leastCap(),
            full.cheapPairs(),
            full.heldPairs(),
            full.maxCovered(),
            full.pageWeight(),
            /* leaders= */ 50,
            /* hugePool= */ 100);
    try (Lab lab = new Lab(data.source(), dir)) {
      assertThat(lab.score(request, lab.plan(request, Ask.seeded(0), budgets)).quality())
          .isGreaterThanOrEqualTo(0.97);
    }
  }

  /// Greedy covers the target with one model's bands, the smallest of which hold next to nobody.
  @Test
  void planForBandsOfUnequalSizeInASmallTargetReaches95PercentOfGreedy() throws IOException {
    ScoreCatalog catalog = new ScoreCatalog(5_006, 58_163, 56, 100, 0.5811, true);
    try (Lab lab = new Lab(catalog.data.source(), dir)) {
      expectThePromise(lab, HardCatalog.from(100).allOf("rich/25").request(), 0);
    }
  }

  @Test
  void planForAThousandRegionsWithTheirOwnFamiliesReaches95PercentOfGreedy() throws IOException {
    Ask question = HardCatalog.addOwnersAndRenters(data, 1_000, 40, 400).getFirst();
    try (Lab lab = new Lab(data.source(), dir)) {
      expectThePromise(lab, question.request(), 0);
    }
  }

  @Test
  void planWhereOneRegionInThreeHasAFamilyReaches95PercentOfGreedy() throws IOException {
    HardCatalog.addTiedHalves(data, 700, 20, region -> 900 + region / 2, 3);
    try (Lab lab = new Lab(data.source(), dir)) {
      expectThePromise(lab, HardCatalog.from(1_400).noneOf("bought").request(), 0);
    }
  }

  /// A crowd that is thinned on only a part of the held sample loses these for one seed in five.
  @Test
  void faintFamiliesAreFoundForEverySeed() throws IOException {
    PlanRequest request = HardCatalog.addFaintFamilies(data).request();
    try (Lab lab = new Lab(data.source(), dir)) {
      for (long seed = 0; seed < 24; seed++) {
        expectThePromise(lab, request, seed);
      }
    }
  }

  @Test
  void faintFamiliesAreFoundForAnUnluckySeed() throws IOException {
    PlanRequest request = HardCatalog.addFaintFamilies(data).request();
    try (Lab lab = new Lab(data.source(), dir)) {
      expectThePromise(lab, request, 14);
    }
  }

  @Test
  void shrinkingTiersThatFillHalfOfEachRegionAreFoundForEverySeed() throws IOException {
    int[] sizes = {5_356, 5_071, 4_748, 4_437, 4_437, 4_437, 4_437};
    HardCatalog.addResoldTiers(data, 75_000, sizes, /* models= */ 1, /* others= */ 42);
    try (Lab lab = new Lab(data.source(), dir)) {
      for (long seed = 0; seed < 60; seed++) {
        expectThePromise(lab, HardCatalog.from(26).noneOf("bought").request(), seed);
      }
    }
  }

  /// Each member lacks only two of its overlaps with the crowd, which is too few for peeling.
  @Test
  void familiesOfThreeAreFoundForEverySeed() throws IOException {
    HardCatalog.addSmallFamilies(data, new int[] {10_000, 9_500, 9_000}, 0.8);
    try (Lab lab = new Lab(data.source(), dir)) {
      for (long seed = 0; seed < 10; seed++) {
        expectThePromise(lab, HardCatalog.from(24).noneOf("bought").request(), seed);
      }
    }
  }

  @Test
  void familyInACrowdTooLargeToReadIsFoundFromItsProbes() throws IOException {
    PlanRequest request = addHiddenFamily(/* graded= */ 20);
    try (Lab lab = new Lab(data.source(), dir)) {
      expectThePromise(lab, request, 0);
    }
  }

  /// No pick need be in the family, and its crowd is too large for the challenge.
  @Test
  void familyThatNoSampleShowsIsFoundByATrial() throws IOException {
    PlanRequest request = addHiddenFamily(/* graded= */ 30);
    PlanRequest noDecoys = withoutDecoys();

    try (Lab lab = new Lab(data.source(), dir)) {
      for (long seed = 0; seed < 8; seed++) {
        expectItOfTheDefaultPlan(lab, request, seed);
        expectItOfTheDefaultPlan(lab, noDecoys, seed);
      }
      expectItOfTheDefaultPlan(lab, request.withProof(), 0);
    }
  }

  /// The challenge peels the whole crowd on a large sample, but the later bands are not in it.
  @Test
  void familyThatShrinksOutOfItsCrowdIsFoundByATrial() throws IOException {
    PlanRequest request = HardCatalog.addShrinkingBands(data).request();
    try (Lab lab = new Lab(data.source(), dir)) {
      for (long seed = 0; seed < SEEDS; seed++) {
        expectItOfTheDefaultPlan(lab, request, seed);
      }
    }
  }

  @Test
  void familyInACrowdTooDearForATrialIsLeftUnprovedUnlessAProofIsAskedFor() throws IOException {
    PlanRequest request = addHiddenFamily(/* graded= */ 30);

    try (Lab lab = new Lab(data.source(), dir)) {
      Lab.Score usual = Untried.score(lab, request, Ask.seeded(0));

      assertThat(usual.answer().qualityFloor()).isLessThanOrEqualTo(usual.quality());
      assertThat(usual.answer().proved()).isFalse();
      expectThePromise(lab, request.withProof(), 0);
    }
  }

  @Test
  @ExpectedToFail(
      value = "A trial of so many pairs would make plans too slow",
      withExceptions = AssertionError.class)
  void familyInACrowdTooDearForATrialIsFound() throws IOException {
    addHiddenFamily(/* graded= */ 30);

    try (Lab lab = new Lab(data.source(), dir)) {
      for (long seed = 0; seed < 8; seed++) {
        assertThat(Untried.score(lab, withoutDecoys(), Ask.seeded(seed)).quality())
            .isGreaterThanOrEqualTo(0.95);
      }
    }
  }

  /// A round of a race would read the crowd's 5M pairs, and may read only 4M.
  @Test
  void familyInACrowdTooDearForARaceIsFoundByAFollower() throws IOException {
    addHiddenFamily(/* graded= */ 30);
    data.add("few", IntStream.range(59_900, 60_000).toArray());
    List<PlanRequest> requests =
        List.of(
            withoutDecoys(),
            HardCatalog.from(60).barring("m/decoy/").noneOf("few").request(),
            HardCatalog.from(61).barring("m/decoy/").including("few").noneOf("bought").request());

    try (Lab lab = new Lab(data.source(), dir)) {
      for (int seed = 0; seed < 9; seed++) {
        PlanRequest request = requests.get(seed % requests.size());
        Budgets budgets = Budgets.of(Ask.seeded(seed)).withTrialPairs(4_000_000);
        Lab.Score score = lab.score(request, lab.plan(request, Ask.seeded(seed), budgets));
        expectThePromise(score, request, seed);
        assertThat(score.answer().proved()).isTrue();
      }
    }
  }

  @Test
  void norDoesALargeIncludedSegmentCancelTheFollower() throws IOException {
    addHiddenFamily(/* graded= */ 30);
    data.add("state", IntStream.range(0, 60_000).toArray()).add("large", data.fresh(100_000));
    PlanRequest request =
        HardCatalog.from(61).barring("m/decoy/").including("large").allOf("state").request();

    expectAProofFromAFollower(request, 16_000_000);
  }

  /// The first pick's rows hold 1M pairs.
  @Test
  void norDoHouseholdsThatAreInEveryCandidate() throws IOException {
    int[] homes = HardCatalog.addUnrelated(data, 60_000, 10_000, 500);
    HardCatalog.addFamily(data, homes, 500, 30, 60);
    data.addToEach(data.fresh(100));

    expectAProofFromAFollower(HardCatalog.from(60).request(), 900_000);
  }

  /// The other households have short rows, so counting in the target is cheap.
  @Test
  void norDoesATargetFarWiderThanTheCrowd() throws IOException {
    int[] homes = HardCatalog.addUnrelated(data, 60_000, 42_000, 500);
    HardCatalog.addFamily(data, homes, 504, 30, 60);
    data.add("nation", homes, data.fresh(340_000)).add("abroad", data.fresh(320_000));

    try (Lab lab = new Lab(data.source(), dir)) {
      expectItOfTheDefaultPlan(lab, HardCatalog.from(60).allOf("nation").request(), 0);
    }
  }

  private void expectAProofFromAFollower(PlanRequest request, int heldPairs) throws IOException {
    var budgets =
        new Budgets(
            20_000, 133, 1_024, 600_000, heldPairs, 1_800_000, 300_000, 30_000, 200_000, 4_000_000);
    try (Lab lab = new Lab(data.source(), dir)) {
      for (int seed = 0; seed < 3; seed++) {
        Lab.Score score = lab.score(request, lab.plan(request, Ask.seeded(seed), budgets));
        expectThePromise(score, request, seed);
        assertThat(score.answer().proved()).isTrue();
      }
    }
  }

  private static PlanRequest withoutDecoys() {
    return HardCatalog.from(60).barring("m/decoy/").noneOf("bought").request();
  }

  private PlanRequest addHiddenFamily(int graded) {
    int[] homes = HardCatalog.addUnrelated(data, 60_000, 10_000, 500);
    HardCatalog.addFamily(data, homes, 500, graded, 60);
    IntStream.range(0, 6).forEach(i -> data.add("m/decoy/" + i, data.fresh(5_000 + 90 * i)));
    data.add("bought", data.fresh(50));
    return HardCatalog.from(66).noneOf("bought").request();
  }

  /// The default plan must keep it, and so must the challenge by itself.
  private static void expectThePromise(Lab lab, PlanRequest request, long seed) {
    expectThePromise(Untried.score(lab, request, Ask.seeded(seed)), request, seed);
    expectItOfTheDefaultPlan(lab, request, seed);
  }

  private static void expectItOfTheDefaultPlan(Lab lab, PlanRequest request, long seed) {
    expectThePromise(lab.score(request, Ask.seeded(seed)), request, seed);
  }

  private static void expectThePromise(Lab.Score score, PlanRequest request, long seed) {
    String where = "seed %d, %s".formatted(seed, request);
    assertThat(score.quality()).as("quality at %s", where).isGreaterThanOrEqualTo(0.95);
    assertThat(score.error()).as("error at %s", where).isBetween(-0.02, 0.02);
    assertThat(score.answer().qualityFloor())
        .as("floor at %s", where)
        .isLessThanOrEqualTo(score.quality());
  }
}
