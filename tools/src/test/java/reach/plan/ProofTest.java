package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.base.Reason;
import reach.study.Lab;

/// What `quality_floor` and `proved` claim is true, and `prove` always gets a proof.
class ProofTest {
  private static final Budgets DEAR_RACES =
      new Budgets(20_000, 133, 1_024, 5_000, 16_000_000, 1_800_000, 3_000_000, 30, 200);

  private static final int CATALOGS = Integer.getInteger("catalogs", 30);

  @TempDir Path dir;

  @Test
  void claimsHoldAgainstTheBestPlanAndExactGreedy() throws IOException {
    int unproved = 0;
    int sampledAndClose = 0;
    for (long seed = 0; seed < CATALOGS; seed++) {
      TinyCatalog catalog = new TinyCatalog(seed);
      try (Lab lab = new Lab(catalog.source, dir.resolve("catalog-" + seed))) {
        for (int question = 0; question < 8; question++) {
          PlanRequest request = catalog.ask(4).request();
          long best = catalog.bestReach(request);
          PlanAnswer usual = lab.plan(request, Ask.seeded(seed), TinyCatalog.BUDGETS);
          PlanAnswer proved = lab.plan(request.withProof(), Ask.seeded(seed), TinyCatalog.BUDGETS);
          String where = "catalog %d, %s".formatted(seed, request);
          expectTrueClaims(lab.score(request, usual), best, where);
          expectTrueClaims(lab.score(request, proved), best, where);
          assertThat(proved.proved()).as(where).isTrue();
          unproved += usual.proved() ? 0 : 1;
          boolean sampled = usual.sketch().sampledHouseholds() < lab.targetHouseholds(request) / 2;
          sampledAndClose += sampled && usual.qualityFloor() > 0.8 ? 1 : 0;
        }
      }
    }
    assertThat(unproved).as("plans that took a race to prove").isGreaterThan(CATALOGS);
    assertThat(sampledAndClose).as("sampled plans with a high floor").isGreaterThan(CATALOGS / 2);
  }

  private static void expectTrueClaims(Lab.Score score, long best, String where) {
    PlanAnswer answer = score.answer();
    assertThat(best).as(where).isGreaterThanOrEqualTo(score.greedyReach());
    assertThat(answer.qualityFloor())
        .as(where)
        .isBetween(answer.proved() ? 0.6 : 0, best == 0 ? 1 : (double) score.trueReach() / best);
    assertThat(score.quality()).as(where).isGreaterThanOrEqualTo(answer.proved() ? 0.95 : 0);
  }

  @Test
  void plansWithNoBetterChoiceHaveAFloorOfOne() throws IOException {
    SetSystem data = new SetSystem();
    int[] all = data.fresh(900_000);
    data.add("s/a", Arrays.copyOf(all, 700_000)).add("s/b", some(all, 600_000, new Random(1)));
    data.add("s/c", Arrays.copyOfRange(all, 600_000, 900_000)).add("apart", data.fresh(5));
    try (Lab lab = new Lab(data.source(), dir)) {
      for (Ask ask :
          new Ask[] {
            Ask.plan(1),
            Ask.plan(2).including("s/b", "s/c"),
            Ask.plan(9).among("s/a", "s/c"),
            Ask.plan(2).allOf("apart"),
            Ask.plan(2).from("nothing/").compared()
          }) {
        PlanAnswer answer = lab.plan(ask.request(), Ask.seeded(0));
        assertThat(answer.qualityFloor()).as("%s", ask.request()).isEqualTo(1);
        assertThat(answer.proved()).isTrue();
      }
    }
  }

  /// The sizes add up to far more than the plan's reach, and so does the target's.
  @Test
  void heldColumnsRaiseTheFloorOfASampledPlan() throws IOException {
    SetSystem data = new SetSystem();
    data.add("others", data.fresh(400_000));
    for (int family = 0; family < 4; family++) {
      int[] households = data.fresh(60_000);
      for (int copy = 0; copy < 4; copy++) {
        data.add("s/%d/%d".formatted(family, copy), households, data.fresh(1 + copy));
      }
    }
    try (Lab lab = new Lab(data.source(), dir)) {
      PlanAnswer answer = lab.plan(Ask.plan(12).from("s/").request(), Ask.seeded(0));
      assertThat(answer.sketch().sampledHouseholds()).isLessThan(320_000);
      assertThat(answer.qualityFloor()).isGreaterThan(0.9);
    }
  }

  /// The largest segments are all copies. Among the rest, greedy's first pick spoils two better
  /// ones.
  @Test
  void theFloorAllowsForSegmentsThatAreTooSmallToBeListed() throws IOException {
    SetSystem data = new SetSystem();
    int[] copied = data.fresh(3_000);
    for (int copy = 0; copy < 600; copy++) {
      data.add("copy/" + copy, copied);
    }
    int[] rest = data.fresh(4_000);
    data.add("left", Arrays.copyOf(rest, 2_000))
        .add("right", Arrays.copyOfRange(rest, 2_000, 4_000));
    data.add("middle", Arrays.copyOfRange(rest, 950, 3_050)).add("others", data.fresh(20_000));
    try (Lab lab = new Lab(data.source(), dir)) {
      PlanRequest request = Ask.plan(3).excluding("others").request();
      Lab.Score score = lab.score(request, Ask.seeded(0));
      assertThat(score.trueReach()).isLessThan(7_000);
      expectTrueClaims(score, 7_000, "three picks");
    }
  }

  /// With these budgets the race is long from its start, or turns long after some rounds.
  @Test
  void aBeatenPlanIsProvedHoweverDearItsRace() throws IOException {
    SetSystem data = new SetSystem();
    PlanRequest request = HardCatalog.addOwnersAndRenters(data, 100, 40, 500).getFirst().request();
    try (Lab lab = new Lab(data.source(), dir)) {
      for (int cheapPairs : new int[] {2_000, 15_000}) {
        var scaled =
            new Budgets(
                20_000, 133, 1_024, cheapPairs, 16_000_000, 1_800_000, 3_000_000, 30_000, 200_000);
        PlanAnswer answer = lab.plan(request, Ask.seeded(0), scaled);
        assertThat(lab.score(request, answer).quality()).isGreaterThanOrEqualTo(0.95);
        assertThat(answer.proved()).isTrue();
      }
    }
  }

  /// Each of two traits is sold in six versions, which cover less and less of it.
  @Test
  void aProofAmongClearLeadersReadsOnlyAPartOfThePairs() throws IOException {
    SetSystem data = new SetSystem();
    data.add("others", data.fresh(300_000));
    long pairs = 0;
    for (int size : new int[] {900_000, 400_000}) {
      int[] households = data.fresh(size);
      for (int tenths = 10; tenths > 4; tenths--) {
        data.add("s/%d/%d".formatted(size, tenths), Arrays.copyOf(households, size / 10 * tenths));
        pairs += size / 10L * tenths;
      }
    }
    var scaled = new Budgets(20_000, 133, 1_024, 5_000, 16_000_000, 1_800_000, 3_000_000, 30, 200);
    try (Lab lab = new Lab(data.source(), dir)) {
      PlanRequest request = Ask.plan(2).from("s/").request();
      assertThat(lab.plan(request, Ask.seeded(0), scaled).proved()).isFalse();
      PlanAnswer answer = lab.plan(request.withProof(), Ask.seeded(0), scaled);
      assertThat(answer.proved()).isTrue();
      assertThat(answer.sketch().scannedPairs()).isLessThan(pairs / 2);
    }
  }

  /// Greedy takes a segment that straddles two halves, and then only one half.
  @ParameterizedTest
  @CsvSource({"20000, 1.03, false", "40000, 1.06, true"})
  void aBeatenPlanOfFewPicksGetsADearRaceOnlyForALargeLead(
      int straddle, double quality, boolean raced) throws IOException {
    SetSystem data = straddled(straddle);
    try (Lab lab = new Lab(data.source(), dir)) {
      PlanRequest request = Ask.plan(3).from("s/").request();
      PlanAnswer answer = lab.plan(request, Ask.seeded(0), DEAR_RACES);

      assertThat(lab.score(request, answer).quality()).isGreaterThan(quality);
      assertThat(answer.proved()).isEqualTo(raced);
    }
  }

  /// The challenger wins 2% from the straddle, and leaves what two tied picks lose to each other.
  @Test
  void aPlanThatLostMuchToTiesGetsADearRaceForASmallLead() throws IOException {
    SetSystem data = straddled(15_000);
    int[] tied = data.fresh(150_000);
    data.add("s/x", Arrays.copyOf(tied, 100_000));
    data.add("s/y", Arrays.copyOfRange(tied, 50_000, 150_000));
    try (Lab lab = new Lab(data.source(), dir)) {
      PlanRequest request = Ask.plan(5).from("s/").request();

      assertThat(lab.plan(request, Ask.seeded(0), DEAR_RACES).proved()).isTrue();
    }
  }

  private static SetSystem straddled(int straddle) {
    SetSystem data = new SetSystem();
    int[] both = data.fresh(200_000);
    int[] giant = data.fresh(420_000);
    data.add("others", data.fresh(200_000));
    data.add("s/left", Arrays.copyOf(both, 100_000));
    data.add("s/right", Arrays.copyOfRange(both, 100_000, 200_000));
    data.add("s/middle", Arrays.copyOfRange(both, straddle, straddle + 101_000));
    Stream.of("s/a", "s/b", "s/c").forEach(name -> data.add(name, giant));
    return data;
  }

  @Test
  void aPlanThatOutgrowsItsSamplesIsStillProved() throws IOException {
    SetSystem data = new SetSystem();
    Random random = new Random(1);
    int[] all = data.fresh(60_000);
    data.add("half", some(all, 40_000, random));
    for (int i = 0; i < 800; i++) {
      data.add("s/" + i, some(all, 150, random));
    }
    var cramped = new Budgets(400, 4, 16, 600, 300_000, 500, 60_000, 10, 40);
    PlanRequest request = Ask.plan(100).allOf("half").request();
    try (Lab lab = new Lab(data.source(), dir)) {
      assertThatThrownBy(() -> lab.plan(request, Ask.seeded(0), cramped))
          .hasFieldOrPropertyWithValue("reason", Reason.TOO_LARGE);
      PlanAnswer answer = lab.plan(request.withProof(), Ask.seeded(0), cramped);
      assertThat(answer.proved()).isTrue();
      assertThat(lab.score(request, answer).quality()).isGreaterThanOrEqualTo(0.95);
    }
  }
}
