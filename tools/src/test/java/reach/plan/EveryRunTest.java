package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.generate.PairSource;
import reach.study.Lab;

/// Catalogs on which only some of the yardstick's runs do well. Their bounds are scaled down, and
/// without trials no run can be followed, as on far larger data. An ID ends in its price.
class EveryRunTest {
  private static final Budgets SCALED = ScaledBoundsTest.scaled(Ask.seeded(1), 16);

  @TempDir Path dir;
  private final SetSystem data = new SetSystem();
  private final SplittableRandom random = new SplittableRandom(3);

  /// The run by gain takes look-alikes, and the lowest run a cheap model. With many cheap models,
  /// the lists for those two have no room for the better one.
  @ParameterizedTest
  @CsvSource({"10, 1, 100", "100, 12, 2000"})
  void aCheapModelHidesNoBetterOneThatTheBudgetCanBuy(int bands, int cheapModels, int likes)
      throws IOException {
    int[] homes = data.fresh(20_000);
    addModel("better", 1_500, draw(homes, 19_600), bands);
    for (int model = 0; model < cheapModels; model++) {
      addModel("cheap/" + model, 250, draw(homes, 15_000), bands);
    }
    for (int i = 0; i < likes; i++) {
      data.add("m/like/" + i + "@3000", draw(homes, homes.length / bands));
    }
    data.add("homes", homes).add("abroad", data.fresh(10));
    inLab(
        lab -> {
          for (int budget : List.of(31_000, 35_000)) {
            Ask ask = Ask.plan(bands).from("m/");
            expectThePromise(lab, within(budget, ask));
            expectThePromise(lab, within(budget, ask.allOf("homes")));
          }
        });
  }

  /// A topic costs as much as a county, but half of its households are free already.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moneyDoesNotGoToHouseholdsThatWereFree(boolean included) throws IOException {
    int[] homes = data.fresh(40_000);
    addModel("county", 1_000, homes, 600);
    for (int rank = 1; rank <= 8_000; rank++) {
      data.add("m/topic/" + rank + "@1000", draw(homes, (int) (8_000 / Math.pow(rank, 0.58))));
    }
    data.add("m/own@0", draw(Arrays.copyOf(homes, 18_000), 17_000));
    Ask ask = included ? Ask.plan(300).including("m/own@0") : Ask.plan(300);
    inLab(lab -> expectThePromise(lab, within(20_000, ask)));
  }

  /// The look-alikes lead by one household, so only following shows the bands. The blocks are too
  /// many to follow, and matter only to runs that reach far less.
  @ParameterizedTest
  @ValueSource(ints = {50, 1_000})
  void aLongTailOfTinySegmentsStopsNoOtherRunFromBeingFollowed(int price) throws IOException {
    int[] homes = data.fresh(16 * 200);
    int[] others = data.fresh(200);
    for (int i = 0; i < 16; i++) {
      String id = "m/band/%d@%d".formatted(i, i == 0 ? 500 : 1_000);
      data.add(id, Arrays.copyOfRange(homes, 200 * i, 200 * (i + 1)));
    }
    for (int i = 0; i < 2_500; i++) {
      data.add("m/like/" + i + "@1000", draw(homes, 201), draw(others, 20));
    }
    for (int i = 0; i < 27_000; i++) {
      data.add("m/block/" + i + "@" + price, draw(homes, 4));
    }
    data.add("homes", homes);
    PlanRequest request = within(1e6, Ask.plan(14).from("m/").allOf("homes"));
    inLab(lab -> lab.score(request, 1, SCALED).expectThePromise("the plan"));
  }

  @Test
  void aFamilyBesideDearSegmentsIsFollowedWithSmallerSprints() throws IOException {
    expectAFamilyBesideDearSegments(800, 4_000, ScaledBoundsTest.scaled(Ask.seeded(1), 8));
  }

  @Test
  @ExpectedToFail("at one step a leg, even the smallest sprints would use up the allowance")
  void aFamilyBesideDearSegmentsIsFoundWhereItsLegsAreTooDear() throws IOException {
    expectAFamilyBesideDearSegments(1_500, 2_000, SCALED);
  }

  /// Sizes and prices alone show that the money could buy no more.
  @Test
  void aPlanThatSizesBoundReadsNoMoreForTheYardsticksRuns() throws IOException {
    for (int i = 0; i < 3_000; i++) {
      data.add("m/" + i + "@" + random.nextInt(900, 3_000), data.fresh(random.nextInt(50, 150)));
    }
    PlanRequest request = within(5_000, Ask.plan(300));
    inLab(
        lab ->
            assertThat(lab.score(request, 1, SCALED).expectThePromise("the plan").sketch().rounds())
                .isLessThanOrEqualTo(3));
  }

  /// Each band leads by one household, and only once the last is picked, so a leg makes few steps
  /// sure. The plan that ignores prices takes the premium segments, and never meets the bands.
  private void expectAFamilyBesideDearSegments(int size, int crowd, Budgets budgets)
      throws IOException {
    int k = 60;
    int[] homes = data.fresh(2 * size * k);
    List<int[]> likes = Stream.generate(() -> draw(homes, size)).limit(crowd).toList();
    for (int i = 0; i < likes.size(); i++) {
      data.add("m/like/" + i + "@1000", likes.get(i));
    }
    for (int band = 0, at = 0, width = 0; band < k; band++, at += width) {
      if (band <= k / 2) {
        width = 1 + mostFrom(homes[at], likes);
      }
      data.add("m/band/" + band + "@1000", Arrays.copyOfRange(homes, at, at + width));
    }
    for (int i = 0; i < 70; i++) {
      data.add("m/premium/" + i + "@25000", draw(homes, size * 8 / 5));
    }
    PlanRequest request = within(1.15 * k * size, Ask.plan(k));
    inLab(lab -> lab.score(request, 1, budgets).expectThePromise("the plan"));
  }

  private static void expectThePromise(PricedLab lab, PlanRequest request) {
    lab.score(request, 1, SCALED).expectThePromise("with trials, " + request);
    lab.score(request, 1, SCALED.withoutTrials()).expectThePromise("without, " + request);
  }

  private void addModel(String name, int price, int[] matched, int bands) {
    int size = matched.length / bands;
    for (int i = 0; i < bands; i++) {
      String id = "m/%s/%d@%d".formatted(name, i, price);
      data.add(id, Arrays.copyOfRange(matched, i * size, (i + 1) * size));
    }
  }

  /// The most households that any segment has from one on.
  private static int mostFrom(int first, List<int[]> segments) {
    return segments.stream()
        .mapToInt(segment -> (int) Arrays.stream(segment).filter(home -> home >= first).count())
        .max()
        .orElseThrow();
  }

  private int[] draw(int[] among, int count) {
    return random.ints(0, among.length).distinct().limit(count).map(at -> among[at]).toArray();
  }

  private static PlanRequest within(double budget, Ask ask) {
    return ask.priced(Pricing.ofImpressions(1_000).withBudget(BigDecimal.valueOf(budget)))
        .request();
  }

  private void inLab(Consumer<PricedLab> steps) throws IOException {
    PairSource source = data.source();
    try (Lab lab = new Lab(source, dir)) {
      steps.accept(PricedLab.byIds(lab, source));
    }
  }
}
