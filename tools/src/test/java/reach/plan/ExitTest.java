package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.plan.SetSystem.some;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.PlanRequest;
import reach.study.Lab;

/// Plans whose picks show no sign of trouble, though greedy is far ahead. A plan that no bound
/// clears must be followed, or searched where that is too dear.
class ExitTest {
  private static final int SEEDS = Integer.getInteger("seeds", 6);
  private static final Budgets USUAL = Budgets.of(Ask.seeded(0));

  @TempDir Path dir;
  private final SetSystem data = new SetSystem();
  private final Random random = new Random(1);

  @ParameterizedTest(name = "followed: {0}")
  @ValueSource(booleans = {true, false})
  void countiesDoNotLoseToLookAlikesThatAreALittleLarger(boolean followed) throws IOException {
    addCounties();

    expectThePromise(
        followed ? USUAL : USUAL.withoutTrials(), HardCatalog.from(23), HardCatalog.from(29));
  }

  @ParameterizedTest(name = "followed: {0}")
  @ValueSource(booleans = {true, false})
  void halvesAreFoundInAFewRegionsWhosePicksDoNotOverlap(boolean followed) throws IOException {
    addHalves(/* regions= */ 8, /* lookAlikes= */ 400, /* copies= */ 1);

    expectThePromise(
        followed ? USUAL : USUAL.withoutTrials(), HardCatalog.from(16).noneOf("customers"));
  }

  /// Copies fill the list, which then leaves a fractional plan no room.
  @Test
  void halvesAreFoundBehindCopiesOfOneLookAlike() throws IOException {
    addHalves(/* regions= */ 3, /* lookAlikes= */ 1, /* copies= */ 800);
    var budgets =
        new Budgets(1_000, 20, 1_024, 50_000, 4_000_000, 1_800_000, 600_000, 30_000, 200_000);

    expectThePromise(budgets, HardCatalog.from(6).noneOf("customers"));
  }

  /// No two look-alikes overlap much, so the list leaves no room. The counties are a little
  /// smaller, but have no customers. With these seeds a screen finds too few of them to go on.
  @Test
  void boundOnTheListAllowsForAnUnluckyScreen() throws IOException {
    int[] homes = HardCatalog.addUnrelated(data, 600_000, 10_000, 800);
    data.add("customers", Arrays.copyOf(homes, 96_000));
    for (int county = 0, from = 96_000; county < 6; county++, from += 800) {
      data.add("m/county/" + county, Arrays.copyOfRange(homes, from, from + 799));
    }
    PlanRequest request = HardCatalog.from(6).noneOf("customers").request();

    try (Lab lab = new Lab(data.source(), dir)) {
      for (long seed : new long[] {63, 84, 100}) {
        assertThat(lab.score(request, Ask.seeded(seed)).quality())
            .as("quality at seed %d", seed)
            .isGreaterThanOrEqualTo(0.95);
      }
    }
  }

  @Test
  void smallIncludedSegmentsDoNotCancelTheFollower() throws IOException {
    addFamily(/* tiny= */ 70_000);
    String[] included = IntStream.range(0, 9).mapToObj(i -> "small/" + i).toArray(String[]::new);
    Arrays.stream(included).forEach(name -> data.add(name, data.fresh(5)));

    expectThePromise(USUAL, HardCatalog.from(69).including(included));
  }

  /// The crowd is not among the pool's leaders, and the second pool has not noted its sizes at all.
  /// Looking up every list would pass the limit, and so would the target's rows.
  @ParameterizedTest(name = "huge from {0}")
  @CsvSource({"24000, 4000000", "16000, 7000000"})
  void norDoesATailOfTinySegments(int hugePool, long trialPairs) throws IOException {
    int[] homes = addFamily(/* tiny= */ 200_000);
    data.add("nation", homes, data.fresh(900_000));
    var budgets =
        new Budgets(
            20_000,
            133,
            1_024,
            600_000,
            16_000_000,
            1_800_000,
            3_000_000,
            2_000,
            hugePool,
            trialPairs);

    expectThePromise(budgets, HardCatalog.from(60).allOf("nation"));
  }

  /// Eleven counties are larger than a look-alike, and the next lose nothing to those.
  private void addCounties() {
    int[] sizes =
        IntStream.generate(() -> (int) (950 * Math.exp(0.3 * random.nextGaussian())))
            .limit(100)
            .sorted()
            .toArray();
    IntStream.range(0, sizes.length).forEach(i -> data.add("m/county/" + i, data.fresh(sizes[i])));
    for (int i = 0; i < 4_000; i++) {
      IntStream drawn = random.ints(0, Arrays.stream(sizes).sum());
      data.add("m/like/" + i, drawn.distinct().limit(sizes[sizes.length - 12]).toArray());
    }
  }

  /// Owners lead a region's look-alikes by a few households, and customers make those the larger.
  /// After a look-alike, a town adds more than anything in its region.
  private void addHalves(int regions, int lookAlikes, int copies) {
    int half = 2_000;
    int[] customers = data.fresh(half);
    data.add("customers", customers);
    for (int region = 0; region < regions; region++) {
      int[] homes = data.fresh(2 * half);
      data.add("m/owners/" + region, Arrays.copyOf(homes, half + 4));
      data.add("m/renters/" + region, Arrays.copyOfRange(homes, half + 4, homes.length));
      for (int i = 0; i < lookAlikes; i++) {
        IntArrays.shuffle(homes, random);
        for (int copy = 0; copy < copies; copy++) {
          int[] own = Arrays.copyOf(homes, half);
          // Each seller has swapped a twentieth for others.
          for (int at = copy % 20; at < half; at += 20) {
            own[at] = homes[half + (at + copy / 20) % half];
          }
          data.add("m/like/%d/%d/%d".formatted(region, i, copy), own, some(customers, 200, random));
        }
      }
      data.add("m/town/east/" + region, data.fresh(half * 3 / 5));
      data.add("m/town/west/" + region, data.fresh(half * 3 / 5));
      data.add("others/" + region, data.fresh(20 * half));
    }
  }

  private int[] addFamily(int tiny) {
    int[] homes = HardCatalog.addUnrelated(data, 60_000, 10_000, 500);
    HardCatalog.addFamily(data, homes, 500, 30, 60);
    IntStream.range(0, tiny).forEach(i -> data.add("m/tiny/" + i, some(homes, 5, random)));
    return homes;
  }

  private void expectThePromise(Budgets budgets, Ask... questions) throws IOException {
    try (Lab lab = new Lab(data.source(), dir)) {
      for (Ask question : questions) {
        PlanRequest request = question.request();
        for (long seed = 0; seed < SEEDS; seed++) {
          Lab.Score score = lab.score(request, lab.plan(request, Ask.seeded(seed), budgets));
          assertThat(score.quality())
              .as("quality of %d picks at seed %d", request.k(), seed)
              .isGreaterThanOrEqualTo(0.95);
          assertThat(score.answer().qualityFloor()).isLessThanOrEqualTo(score.quality());
        }
      }
    }
  }
}
