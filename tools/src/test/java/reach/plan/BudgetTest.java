package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.plan.Ask.ids;
import static reach.plan.Ask.plan;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.api.Billing;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.base.Reason;
import reach.generate.PairSource;
import reach.study.Lab;

/// Priced plans. A segment's ID ends in its price in thousandths, as in `cars@1500`. With 1,000
/// impressions, a household costs its CPM.
class BudgetTest {
  private static final Pricing PRICED = Pricing.ofImpressions(1_000);

  @TempDir Path dir;
  private final SetSystem data = new SetSystem();

  private static PlanRequest within(double budget, Billing billing, Ask ask) {
    return ask.request()
        .withPricing(PRICED.withBilling(billing).withBudget(BigDecimal.valueOf(budget)));
  }

  private void inLab(Consumer<PricedLab> steps) throws IOException {
    PairSource source = data.source();
    try (Lab lab = new Lab(source, dir)) {
      steps.accept(PricedLab.byIds(lab, source));
    }
  }

  private static List<Double> costs(PlanAnswer plan) {
    return plan.segments().stream().map(pick -> pick.cost().doubleValue()).toList();
  }

  @Test
  void aHouseholdInSeveralPicksPaysTheirHighestOrLowestPrice() throws IOException {
    int[] shared = data.fresh(40);
    data.add("a@2000", shared, data.fresh(60)).add("b@500", shared, data.fresh(10));
    data.add("c@3000", shared, data.fresh(1));
    inLab(
        lab -> {
          PlanRequest request = plan(3).request();
          assertThat(costs(lab.plan(request.withPricing(PRICED))))
              .containsExactly(200., 205., 248.);
          assertThat(costs(lab.plan(request.withPricing(PRICED.withBilling(Billing.LOWEST)))))
              .containsExactly(200., 145., 148.);
        });
  }

  @Test
  void onlyPricedSegmentsUpToMaxCpmArePickedAndTheCheaperWinsATie() throws IOException {
    int[] same = data.fresh(50);
    data.add("a@2000", same).add("b@1999", same).add("dear@2001", data.fresh(80));
    data.add("free@0", data.fresh(5)).add("unpriced", data.fresh(90)).add("barred", same);
    inLab(
        lab -> {
          Pricing pricing = Pricing.NONE.withMaxCpm(new BigDecimal("2.0009"));
          PlanAnswer plan = lab.plan(plan(5).excluding("barred").request().withPricing(pricing));
          assertThat(ids(plan)).containsExactly("b@1999", "free@0");
          assertThat(plan.unpriced()).isEqualTo(1);
          assertThat(plan.cost()).isNull();
          PlanAnswer none = lab.plan(plan(5).from("unp").request().withPricing(PRICED));
          assertThat(none.unmatched()).isEmpty();
          assertThat(none.cost()).isZero();
        });
  }

  /// The six largest are the copies, which are level with the plan in reach.
  @Test
  void aPricedPlanBuysNoDearCopyThatAddsNobody() throws IOException {
    int[] all = data.fresh(301_000);
    for (int price : List.of(500, 1_500, 5_000)) {
      data.add("owners@" + price, Arrays.copyOf(all, 180_000));
      data.add("renters@" + price, Arrays.copyOfRange(all, 180_000, 300_000));
    }
    var random = new SplittableRandom(3);
    for (int i = 0; i < 40; i++) {
      data.add(i + "@500", SetSystem.some(all, 10_000, random));
    }
    inLab(
        lab -> {
          for (Pricing pricing :
              List.of(
                  PRICED,
                  Pricing.NONE.withMaxCpm(BigDecimal.TEN),
                  PRICED.withBudget(BigDecimal.valueOf(2_000_000)))) {
            assertThat(ids(lab.plan(plan(6).request().withPricing(pricing))))
                .startsWith("owners@500", "renters@500")
                .allMatch(id -> id.endsWith("@500"));
          }
        });
  }

  @Test
  void includeMustHaveAPriceAndMayCostExactlyTheBudget() throws IOException {
    data.add("giant@1000", data.fresh(600_000)).add("unpriced", data.fresh(9));
    data.add("small@1", data.fresh(9)).add("free@0", data.fresh(7));
    inLab(
        lab -> {
          assertThatThrownBy(
                  () -> lab.plan(plan(2).including("unpriced").request().withPricing(PRICED)))
              .hasFieldOrPropertyWithValue("reason", Reason.UNPRICED_SEGMENTS)
              .hasFieldOrPropertyWithValue("segments", List.of("unpriced"));
          Ask ask = plan(3).including("giant@1000");
          assertThatThrownBy(() -> lab.plan(within(599_999.999, Billing.HIGHEST, ask)))
              .hasFieldOrPropertyWithValue("reason", Reason.OVER_BUDGET);
          lab.score(within(600_000, Billing.HIGHEST, ask)).expectThePromise("a full budget");
        });
  }

  @Test
  void aBudgetThatBuysNothingGetsAnEmptyPlanAndOneThatBarsNothingChangesNoPick()
      throws IOException {
    int[] all = data.fresh(300_000);
    var random = new SplittableRandom(1);
    for (int i = 0; i < 100; i++) {
      data.add(i + "@" + random.nextInt(500, 3_000), SetSystem.some(all, 8_000 + 10 * i, random));
    }
    inLab(
        lab -> {
          assertThat(lab.plan(within(0.4, Billing.LOWEST, plan(30).compared())).segments())
              .isEmpty();
          assertThat(ids(lab.plan(within(1e30, Billing.HIGHEST, plan(30)))))
              .isEqualTo(ids(lab.plan(plan(30).request().withPricing(PRICED))));
        });
  }

  /// Sizes allow the target twice its households, and the budget could buy all of those.
  @Test
  void theTargetsSizeBoundsTheBestPlan() throws IOException {
    int[] all = data.fresh(900_000);
    data.add("left", Arrays.copyOf(all, 600_000));
    data.add("right", Arrays.copyOfRange(all, 300_000, all.length));
    var random = new SplittableRandom(1);
    for (int i = 0; i < 60; i++) {
      data.add(i + "@1000", SetSystem.some(all, 60_000, random));
    }
    data.add("cheap@100", data.fresh(10));
    inLab(
        lab -> {
          Ask ask = plan(30).allOf("left", "right");
          PricedLab.Score plain = lab.score(within(220_000, Billing.HIGHEST, ask));
          double share = plain.truth().reach() / 300_000.0;
          assertThat(plain.expectThePromise("a plan").qualityFloor()).isBetween(0.9 * share, share);
          assertThat(lab.plan(within(220_000, Billing.HIGHEST, ask.compared())).qualityFloor())
              .isBetween(0.96 * share, share);
          assertThat(lab.plan(within(220_000, Billing.HIGHEST, ask.exact())).qualityFloor())
              .isBetween(share - 0.001, share);
        });
  }

  /// The small ones are nowhere near the largest of any price, and only a screen shows the local
  /// ones.
  @ParameterizedTest
  @EnumSource
  void cheapSmallSegmentsBeatDearLargeOnesAndTheirResoldCopies(Billing billing) throws IOException {
    int[] target = data.fresh(60_000);
    int[] others = data.fresh(100_000);
    var random = new SplittableRandom(2);
    data.add("target", target);
    for (int i = 0; i < 30; i++) {
      data.add("large/" + i + "@4000", SetSystem.some(target, 9_000, random));
    }
    for (int i = 0; i < 22_000; i++) {
      data.add("far/" + i + "@" + random.nextInt(300, 600), SetSystem.some(others, 70, random));
    }
    for (int i = 0; i < 200; i++) {
      for (int price : List.of(450, 700, 1_100)) {
        data.add("local/" + i + "@" + price, Arrays.copyOfRange(target, 50 * i, 50 * i + 50));
      }
    }
    inLab(
        lab -> {
          PlanRequest request = within(4_000, billing, plan(300).allOf("target"));
          PlanAnswer plan = lab.score(request).expectThePromise("the local plan");
          assertThat(ids(plan)).hasSize(177).allMatch(id -> id.matches("local/.*@450"));
          lab.score(within(3_000, billing, plan(300))).expectThePromise("the plan for everyone");
        });
  }

  /// The copy is far dearer than any household that the budget goes on to buy.
  @Test
  void aResoldCopyOfADearIncludedSegmentFreesMoneyUnderLowestBilling() throws IOException {
    int[] owned = data.fresh(300);
    data.add("owned@9000", owned).add("copy@3000", owned);
    for (int i = 0; i < 5_200; i++) {
      data.add("other/" + i + "@" + (100 + i), data.fresh(i < 200 ? 100 : 2 + i % 400));
    }
    inLab(
        lab -> {
          PlanRequest request = within(3_000, Billing.LOWEST, plan(300).including("owned@9000"));
          assertThat(ids(lab.score(request).expectThePromise("the plan"))).contains("copy@3000");
        });
  }

  /// The needles are a fifth larger in the target than the rest, which one screen cannot tell.
  @Test
  void aScreenThatCouldSeeLittleIsNotTheLast() throws IOException {
    var random = new SplittableRandom(3);
    int[] bought = data.fresh(5_000);
    int[] open = data.fresh(60_000);
    data.add("bought", bought);
    for (int i = 0; i < 21_000; i++) {
      int inside = i % 210 == 17 ? 60 : 50;
      data.add(
          i + "@" + (inside > 50 ? 1_000 : 999),
          SetSystem.some(open, inside, random),
          SetSystem.some(bought, inside > 50 ? 0 : 12, random));
    }
    data.add("dear@9000", data.fresh(600));
    inLab(
        lab ->
            lab.score(within(6_000, Billing.HIGHEST, plan(100).noneOf("bought")))
                .expectThePromise("the plan"));
  }

  @Test
  void planFindsTheFamilyThatTheYardstickWinsByATie() throws IOException {
    expectTheFamily(HardCatalog.CROWDED_HALVES, 0.73, PricedLab::score);
  }

  @Test
  void planFindsThatFamilyAmongMoreRivalsThanItCanHold() throws IOException {
    expectTheFamily(HardCatalog.CROWDED_HALVES, 0.73, holding(40_000, 800_000));
  }

  @Test
  void planFindsAFamilyWhoseOwnColumnsItCannotHold() throws IOException {
    expectTheFamily(HardCatalog.STALE_BANDS, 0.4, holding(10_000, 100_000));
  }

  /// The look-alikes overlap and so pay the higher price, which spends the money a little early.
  @Test
  void planFindsFamiliesThoughItsMoneyEndsJustBeforeItsSlots() throws IOException {
    Ask ask = HardCatalog.addRegions(data, 8, 5, 40, 2_000).getLast();
    PairSource source = data.source();
    try (Lab plain = new Lab(source, dir)) {
      PricedLab lab = PricedLab.of(plain, source, Card.TWO_LEVELS, 1);
      double full = lab.plan(within(1e9, Billing.HIGHEST, ask)).cost().doubleValue();
      for (double share : List.of(0.8, 0.85, 0.9)) {
        PlanRequest request = within(share * full, Billing.HIGHEST, ask);
        lab.score(request).expectThePromise("a share of " + share);
        holding(40_000, 500_000).apply(lab, request).expectThePromise("less room at " + share);
      }
    }
  }

  /// Each part leads the look-alikes by two households of the target.
  @Test
  void planFindsAFamilyThoughItsMoneyBuysOnlyAFewLargePicks() throws IOException {
    int size = 100_000;
    var random = new SplittableRandom(1);
    int[] homes = data.fresh(10 * size);
    int[] bought = data.fresh(50);
    for (int i = 0; i < 10; i++) {
      data.add("m/part/" + i, Arrays.copyOfRange(homes, i * size, (i + 1) * size));
    }
    for (int i = 0; i < 100; i++) {
      int[] like =
          random.ints(0, homes.length).distinct().limit(size - 2).map(h -> homes[h]).toArray();
      data.add("m/like/" + i, like, bought);
    }
    PairSource source = data.add("bought", bought).source();
    try (Lab plain = new Lab(source, dir)) {
      PricedLab lab = PricedLab.of(plain, source, Card.FLAT, 1);
      Ask three = plan(3).from("m/part/");
      double cost = lab.plan(within(1e9, Billing.HIGHEST, three)).cost().doubleValue();
      for (int k : List.of(4, 10)) {
        Ask ask = plan(k).from("m/").noneOf("bought");
        lab.score(within(1.033 * cost, Billing.HIGHEST, ask)).expectThePromise(k + " slots");
      }
    }
  }

  @Test
  void planFindsAFamilyThatStartsCheaplyThoughItsBudgetBarsNothing() throws IOException {
    expectTheFamilyOfOneCheapPart(/* size= */ 1_000, /* likes= */ 1_000, PricedLab::score);
  }

  @Test
  void planFindsAFamilyThatStartsCheaplyAmongRivalsTooDearToRead() throws IOException {
    expectTheFamilyOfOneCheapPart(
        /* size= */ 200,
        /* likes= */ 1_000,
        (lab, request) -> lab.score(request, 1, Ask.SMALL_BUDGETS));
  }

  @Test
  void planFindsThatFamilyAmong20000RivalsWithTheDefaultSettings() throws IOException {
    expectTheFamilyOfOneCheapPart(/* size= */ 250, /* likes= */ 20_000, PricedLab::score);
  }

  @Test
  @ExpectedToFail(
      value = "No sample shows the family, and following the yardstick cannot be afforded",
      withExceptions = AssertionError.class)
  void planFindsAFamilyThatStartsCheaplyAmongRivalsTooDearToFollow() throws IOException {
    expectTheFamilyOfOneCheapPart(
        /* size= */ 200,
        /* likes= */ 1_000,
        (lab, request) -> lab.score(request, 1, Ask.SMALL_BUDGETS.withoutTrials()));
  }

  /// The first part leads only at low worths. The yardstick tries those since the giant, which no
  /// plan can afford, bars the higher ones.
  @ParameterizedTest
  @EnumSource
  void planFindsAFamilyAtTheWorthsToWhichAGiantSendsTheYardstick(Billing billing)
      throws IOException {
    var random = new SplittableRandom(5);
    int[] homes = data.fresh(12 * 300);
    data.add("m/start@100", Arrays.copyOf(homes, 150));
    for (int i = 1; i < 12; i++) {
      data.add("m/part/" + i + "@1000", Arrays.copyOfRange(homes, 300 * i, 300 * (i + 1)));
    }
    for (int i = 0; i < 2_000; i++) {
      data.add(
          "m/like/" + i + "@1000", random.ints(0, homes.length).distinct().limit(301).toArray());
    }
    data.add("m/giant@1300", data.fresh(8_000)).add("m/dear@20000", data.fresh(9));
    PlanRequest request = within(4_000, billing, plan(11).from("m/"));
    inLab(lab -> lab.score(request, 1, Ask.SMALL_BUDGETS).expectThePromise("the plan"));
  }

  /// A pick that wins a tie may leave its region's others so little that no picks overlap. The
  /// second catalog has only two regions.
  @ParameterizedTest
  @CsvSource({"46, WIDE, HIGHEST", "226, SMALL_ARE_DEAR, LOWEST"})
  void planMindsTiesThatSendItsLaterPicksElsewhere(long seed, Card card, Billing billing)
      throws IOException {
    var catalog = new TieCatalog(seed, 150_000);
    PairSource source = catalog.data.source();
    try (Lab plain = new Lab(source, dir)) {
      PricedLab lab = PricedLab.of(plain, source, card, seed);
      double full = lab.plan(within(1e9, billing, catalog.ask)).cost().doubleValue();
      for (double share : List.of(0.9, 0.95, 1.0)) {
        PlanRequest request = within(share * full, billing, catalog.ask);
        lab.score(request, seed, ScaledBoundsTest.scaled(Ask.seeded(seed), 8))
            .expectThePromise("a share of " + share);
      }
    }
  }

  /// No gains tie. Greedy by gain starts on the look-alike, and only the yardstick's lowest worth
  /// on the halves. Those hide behind segments that are large elsewhere, or behind copies.
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void planFindsCheapSegmentsThatOnlyTheYardsticksLowestWorthPicks(boolean inTarget)
      throws IOException {
    var random = new SplittableRandom(1);
    int[] homes = data.fresh(4_000);
    int[] others = data.fresh(40_000);
    data.add("homes", homes).add("m/west@0", Arrays.copyOfRange(homes, 2_000, 4_000));
    for (int i = 0; i < (inTarget ? 1 : 3); i++) {
      data.add("m/east/" + i + "@0", Arrays.copyOf(homes, 2_000));
    }
    for (int i = 0; i < (inTarget ? 1 : 300); i++) {
      data.add("m/like/" + i + "@1000", Arrays.copyOfRange(homes, 800, 3_200));
    }
    for (int i = 0; inTarget && i < 200; i++) {
      int[] few = SetSystem.some(homes, 50, random);
      data.add("m/national/" + i + "@1000", few, SetSystem.some(others, 5_000, random));
    }
    Ask ask = inTarget ? plan(2).from("m/").allOf("homes") : plan(2).from("m/");
    inLab(
        lab -> {
          for (Billing billing : Billing.values()) {
            for (double budget : List.of(2_500., 1e6)) {
              lab.score(within(budget, billing, ask)).expectThePromise(budget + ", " + billing);
            }
          }
        });
  }

  /// The money left would not buy a look-alike alone, but half of each is paid for already.
  @ParameterizedTest
  @EnumSource
  void planFindsASegmentThatFitsSinceAnIncludedOneOverlapsIt(Billing billing) throws IOException {
    var random = new SplittableRandom(1);
    int[] homes = data.fresh(2_000);
    data.add("owned@1000", Arrays.copyOf(homes, 1_000)).add("m/giant@1000", data.fresh(20_000));
    data.add("other", data.fresh(9))
        .add("m/small@1000", data.fresh(100))
        .add("m/tiny@1000", data.fresh(3));
    for (int i = 0; i < 3_000; i++) {
      data.add("m/like/" + i + "@1000", random.ints(0, 2_000).distinct().limit(1_000).toArray());
    }
    Ask ask = plan(3).from("m/").including("owned@1000").noneOf("other");
    inLab(lab -> lab.score(within(1_700, billing, ask)).expectThePromise("the plan"));
  }

  /// Following all the bisection's runs reads 1.27M pairs.
  @Test
  void planOfLargePicksFollowsOneRunOfThoseThatAreNearlyTheSame() throws IOException {
    var random = new SplittableRandom(1);
    int[] homes = data.fresh(20_000);
    for (int i = 0; i < 300; i++) {
      String id = "m/%d@%d".formatted(i, random.nextInt(900, 1_100));
      data.add(id, random.ints(0, homes.length).distinct().limit(500).toArray());
    }
    PlanRequest request = within(12_500, Billing.HIGHEST, plan(40).from("m/"));
    inLab(
        lab -> {
          PlanAnswer plan = lab.score(request, 1, Ask.SMALL_BUDGETS).expectThePromise("the plan");
          assertThat(plan.sketch().scannedPairs()).isLessThan(1_000_000);
        });
  }

  /// The look-alikes lead by one household, so only a greedy that weighs prices starts on the
  /// parts.
  private void expectTheFamilyOfOneCheapPart(
      int size, int likes, BiFunction<PricedLab, PlanRequest, PricedLab.Score> scoring)
      throws IOException {
    var random = new SplittableRandom(1);
    int[] homes = data.fresh(16 * size);
    int[] others = data.fresh(size);
    for (int i = 0; i < 16; i++) {
      data.add(
          "m/part/%d@%d".formatted(i, i == 0 ? 500 : 1_000),
          Arrays.copyOfRange(homes, i * size, (i + 1) * size));
    }
    for (int i = 0; i < likes; i++) {
      int[] like = random.ints(0, homes.length).distinct().limit(size + 1).toArray();
      data.add("m/like/%d@1000".formatted(i), like, SetSystem.some(others, size / 10, random));
    }
    data.add("homes", homes);
    PlanRequest request = within(1e6, Billing.HIGHEST, plan(14).from("m/").allOf("homes"));
    inLab(lab -> scoring.apply(lab, request).expectThePromise("the plan"));
  }

  private static BiFunction<PricedLab, PlanRequest, PricedLab.Score> holding(
      int cheapPairs, int heldPairs) {
    var budgets =
        new Budgets(20_000, 130, 1_024, cheapPairs, heldPairs, 1_800_000, 200_000, 30_000, 200_000);
    return (lab, request) -> lab.score(request, 1, budgets);
  }

  /// @param share of the cost of the plan that no budget holds back
  private void expectTheFamily(
      HardCatalog catalog,
      double share,
      BiFunction<PricedLab, PlanRequest, PricedLab.Score> scoring)
      throws IOException {
    Ask ask = catalog.build(data).getLast();
    PairSource source = data.source();
    try (Lab plain = new Lab(source, dir)) {
      PricedLab lab = PricedLab.of(plain, source, Card.TWO_LEVELS, 1);
      double full = lab.plan(within(1e9, Billing.LOWEST, ask)).cost().doubleValue();
      scoring.apply(lab, within(share * full, Billing.LOWEST, ask)).expectThePromise("the plan");
    }
  }

  /// A sample of the reach would hold two or three of the dear households.
  @Test
  void costIsWithin2PercentWhenAFewDearHouseholdsAreMuchOfIt() throws IOException {
    data.add("giant@10", data.fresh(900_000)).add("dear@1000000", data.fresh(12));
    inLab(
        lab -> {
          PlanRequest request = plan(2).including("giant@10", "dear@1000000").request();
          for (long seed = 0; seed < 8; seed++) {
            lab.score(request.withPricing(PRICED), seed, Budgets.of(Ask.seeded(seed)))
                .expectThePromise("seed " + seed);
          }
        });
  }

  /// Any other pick reaches far fewer, so misjudging what fits by a percent would cost the promise.
  @Test
  void aGiantThatOnlyJustFitsIsPickedAndOneThatOnlyJustFailsIsNot() throws IOException {
    data.add("fits@1000", data.fresh(391_900)).add("over@1000", data.fresh(400_400));
    data.add("small@1000", data.fresh(50_000)).add("bought", data.fresh(10));
    inLab(
        lab -> {
          for (long seed = 0; seed < 12; seed++) {
            Ask ask = seed % 2 == 0 ? plan(1) : plan(1).exact();
            lab.score(
                    within(400_000, Billing.HIGHEST, ask.noneOf("bought")),
                    seed,
                    Budgets.of(Ask.seeded(seed)))
                .expectThePromise("seed " + seed);
          }
        });
  }

  /// The first screen finds good free segments, which raises the worth and so makes new rivals.
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void aScreenSettlesNothingAboutRivalsThatItDidNotLookAt(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    List<int[]> east = new ArrayList<>();
    for (int i = 0; i < 10_500; i++) {
      boolean county = i % 21 == 0;
      int[] own = data.fresh(1 + (int) (random.nextExponential() * (county ? 1_500 : 80)));
      double price = 150 * Math.pow(own.length, 0.25) * random.nextDouble(0.8, 1.2);
      data.add(i + "@" + (!county && i % 2 == 1 ? 0 : (int) price), own);
      if (i < 5_250) {
        east.add(own);
      }
    }
    data.add("east", east.toArray(int[][]::new));
    inLab(
        lab -> {
          for (int budget = 300; budget < 2_300; budget += 100) {
            lab.score(within(budget, Billing.HIGHEST, plan(3).allOf("east")))
                .expectThePromise("a budget of " + budget);
          }
        });
  }

  @Test
  void moneyThatACopyFreesBuysSegmentsThatDidNotFitBefore() throws IOException {
    int[] owned = data.fresh(50_000);
    data.add("owned@5000", owned).add("copy@500", owned, data.fresh(500));
    data.add("region@2000", data.fresh(300_000));
    for (int size = 45_000; size <= 60_000; size += 5_000) {
      data.add("state/" + size + "@1000", data.fresh(size));
    }
    for (int size = 2_000; size < 12_000; size += 100) {
      data.add("county/" + size + "@500", data.fresh(size));
    }
    inLab(
        lab ->
            lab.score(within(256_000, Billing.LOWEST, plan(5).including("owned@5000")))
                .expectThePromise("the plan"));
  }

  /// The paid counties are a little larger than the free ones, which alone make the state fit.
  @Test
  void freePicksAreTriedForTheSakeOfASegmentThatFitsOnlyAfterThem() throws IOException {
    int[] state = data.fresh(200_000);
    data.add("state@500", state).add("other@2000", data.fresh(500_000));
    int[] prices = {1_000, 1_200, 1_500, 2_000, 0};
    for (int i = 0; i < 12; i++) {
      for (int rank = 0; rank < prices.length; rank++) {
        data.add(
            i + "@" + prices[rank],
            Arrays.copyOfRange(state, 10_000 * i, 10_001 * i + 9_970 - 10 * rank));
      }
    }
    inLab(lab -> lab.score(within(75_000, Billing.LOWEST, plan(10))).expectThePromise("the plan"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 21_000})
  void aSegmentThatListsFarOverTheBudgetFitsIfAFreeOnePaysForMostOfIt(int others)
      throws IOException {
    int[] all = data.fresh(500_000);
    data.add("own@0", Arrays.copyOf(all, 150_000)).add("adults@1000", Arrays.copyOf(all, 180_000));
    var random = new SplittableRandom(1);
    for (int i = 0; i < 20 + others; i++) {
      data.add(i + "@5000", SetSystem.some(all, i < 20 ? 40_000 : 3, random));
    }
    inLab(lab -> lab.score(within(35_000, Billing.LOWEST, plan(5))).expectThePromise("the plan"));
  }

  /// The sample is made for the whole reach, and so has few of the households that are paid for.
  @Test
  void aSampleRulesOutNoPickThatFits() throws IOException {
    int[] open = data.fresh(600_000);
    data.add("own@0", data.fresh(400_000)).add("dear@3000", open).add("bought", data.fresh(9));
    var random = new SplittableRandom(2);
    for (int i = 0; i < 30; i++) {
      data.add(i + "@2000", SetSystem.some(open, 30_000, random));
    }
    inLab(
        lab -> {
          for (int i = 0; i < 30; i++) {
            String id = i + "@2000";
            double cost = lab.plan(plan(1).among(id).priced(PRICED).request()).cost().doubleValue();
            Ask ask = plan(5).among("own@0", id, "dear@3000").noneOf("bought");
            lab.score(within(1.021 * cost, Billing.HIGHEST, ask)).expectThePromise(id);
          }
        });
  }

  @Test
  void aBudgetOfExactlyAGiantsPriceBuysIt() throws IOException {
    data.add("owners@1000", data.fresh(500_000)).add("suv@1000", data.fresh(200_000));
    inLab(
        lab -> {
          for (long seed = 0; seed < 4; seed++) {
            PlanRequest request = within(500_000, Billing.HIGHEST, plan(1));
            assertThat(ids(lab.score(request, seed, Budgets.of(Ask.seeded(seed))).answer()))
                .containsExactly("owners@1000");
          }
        });
  }

  @Test
  void theFloorOfASmallPoolIgnoresWhatNoPlanCanAfford() throws IOException {
    int[] all = data.fresh(10_000);
    data.add("own@0", Arrays.copyOf(all, 100)).add("owners@1000", all);
    data.add("pets@1000", Arrays.copyOfRange(all, 100, 200));
    inLab(
        lab -> {
          for (Billing billing : Billing.values()) {
            PlanAnswer plan = lab.plan(within(500, billing, plan(2)));
            assertThat(plan.proved()).isTrue();
            assertThat(plan.qualityFloor()).isEqualTo(1);
          }
        });
  }

  @Test
  void plansKeepThePromiseOnAnyShapeAndRateCard() throws IOException {
    for (long seed = 0; seed < 12; seed++) {
      RandomCatalog catalog = new RandomCatalog(seed, 200_000);
      PairSource source = catalog.data.source();
      var random = new SplittableRandom(seed);
      try (Lab plain = new Lab(source, dir.resolve("catalog-" + seed))) {
        for (Card card : Card.values()) {
          PricedLab lab = PricedLab.of(plain, source, card, seed);
          Billing billing = random.nextBoolean() ? Billing.HIGHEST : Billing.LOWEST;
          PlanRequest request = catalog.ask.request();
          PlanAnswer full = lab.plan(request.withPricing(PRICED.withBilling(billing)));
          double included = request.include().isEmpty() ? 0 : 1.05 * costs(full).getFirst();
          double budget =
              1 + included + full.cost().doubleValue() / Math.pow(100, random.nextDouble());
          lab.score(within(budget, billing, catalog.ask), seed, Ask.SMALL_BUDGETS)
              .expectThePromise("catalog %d at %s prices".formatted(seed, card));
        }
      }
    }
  }
}
