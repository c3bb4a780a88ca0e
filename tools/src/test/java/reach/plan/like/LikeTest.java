package reach.plan.like;

import static java.util.Comparator.comparingDouble;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.plan.like.Matcher.EXACT_PAIRS;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Likeness;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.SearchRequest;
import reach.api.SeedCount;
import reach.api.SegmentList;
import reach.api.Selection;
import reach.api.Target;
import reach.base.Refusal;
import reach.base.Scope;
import reach.plan.Ask;
import reach.plan.Prices;
import reach.plan.SetSystem;
import reach.plan.WordMatches;
import reach.plan.WorkLimit;
import reach.sketch.SketchSpec;
import reach.study.Lab;

/// Holds indexes, and the plans on them, to plain counts of the same sets.
class LikeTest {
  private static final int HOUSEHOLDS = 200_000;
  private static final Map<String, RoaringBitmap> SETS = new TreeMap<>();
  private static final Likeness LEADS = Likeness.of("crm/leads");
  private static final BigDecimal TWO = BigDecimal.TWO;

  private static Lab lab;

  @BeforeAll
  static void load(@TempDir Path dir) throws IOException {
    var random = new SplittableRandom(1);
    put("all", _ -> true);
    put("crm/leads", h -> h % 10 == 0);
    put("even", h -> h % 2 == 0);
    put("odd", h -> h % 2 == 1);
    put("a/99", h -> h % 10 == 0 && h < 990);
    put("a/100", h -> h % 10 == 0 && h < 1_000);
    for (int i = 0; i < 120; i++) {
      double share = 0.1 / (1 + i % 30);
      double lift = 0.5 + random.nextDouble(5);
      put(
          (i % 2 == 0 ? "a/s" : "b/s") + i,
          h -> random.nextDouble() < share * (h % 10 == 0 ? lift : 1));
    }
    var data = new SetSystem();
    data.fresh(HOUSEHOLDS);
    SETS.forEach((id, households) -> data.add(id, households.toArray()));
    lab = new Lab(data.source(), dir);
  }

  @AfterAll
  static void close() {
    lab.close();
  }

  @Test
  void aSearchListsEveryMatchByItsTrueIndex() {
    SegmentList list = search(new SearchRequest("", "", 1000).like(LEADS), EXACT_PAIRS, 0);

    assertThat(ids(list))
        .containsExactlyElementsOf(alike(SETS.get("crm/leads"), "", 0, "crm/leads"))
        .contains("a/100")
        .doesNotContain("a/99");
    for (SegmentList.Entry each : list.segments()) {
      assertThat(each.inSeed()).isEqualTo(inSeed(each.id(), SETS.get("crm/leads")));
      assertThat(each.index()).isEqualTo(index(each.id(), SETS.get("crm/leads")));
      assertThat(each.indexLow()).isNull();
    }
    assertThat(list.seed()).isEqualTo(new SeedCount(20_000, true, 20_000, 100));
    assertThat(list.pairs()).isEqualTo(list.segments().stream().mapToLong(e -> e.size()).sum());
  }

  @Test
  void anIndexThatEqualsTheLeastIsAMatchAndPagesHaveEachOnce() {
    List<String> paged = new ArrayList<>();
    var first = new SearchRequest("", "", 7, "", null, null).like(LEADS.withMinIndex(TWO));
    for (var next = Optional.of(first); next.isPresent(); ) {
      SegmentList page = search(next.get(), EXACT_PAIRS, 0);
      paged.addAll(ids(page));
      next = next.get().following(page);
    }
    assertThat(paged)
        .isSorted()
        .contains("even")
        .containsExactlyInAnyOrderElementsOf(alike(SETS.get("crm/leads"), "", 2, "crm/leads"));
  }

  @Test
  void aSeedIsSampledOnlyPastTheLimitAndItsBoundsHoldTheTruth() {
    RoaringBitmap leads = SETS.get("crm/leads");
    long pairs = SETS.keySet().stream().mapToLong(id -> inSeed(id, leads)).sum();
    var request = new SearchRequest("", "", 1000).like(LEADS);
    assertThat(search(request, pairs, 0).seed().exact()).isTrue();

    for (int seed = 0; seed < 10; seed++) {
      SegmentList list = search(request, pairs / 4, seed);
      assertThat(list.seed().exact()).isFalse();
      assertThat(list.seed().households()).isEqualTo(20_000);
      assertThat(list.seed().sampledHouseholds()).isBetween(2_000L, 3_200L);
      assertThat(list.seed().minOverlap()).isGreaterThan(100);
      assertThat(list.segments())
          .hasSizeGreaterThan(80)
          .isSortedAccordingTo(comparingDouble(each -> -each.index()))
          .allSatisfy(
              each ->
                  assertThat(index(each.id(), leads)).isBetween(each.indexLow(), each.indexHigh()));
    }
  }

  @Test
  void aPlanIsThatOfThePoolThatAPlainCountGives() {
    var seed = new Target(List.of("even"), List.of("crm/leads", "b/s1"), List.of("a/s0"));
    RoaringBitmap members = RoaringBitmap.or(SETS.get("crm/leads"), SETS.get("b/s1"));
    members.and(SETS.get("even"));
    members.andNot(SETS.get("a/s0"));
    List<String> pool = alike(members, "a/", 2, "a/s0");
    var like = new Likeness(seed, TWO, null);
    PlanRequest plain =
        Ask.plan(8)
            .including("b/s3")
            .noneOf("crm/leads")
            .among(pool.toArray(String[]::new))
            .request();
    Selection seeded = new Selection(List.of("a/", "c/"), List.of()).like(like);

    PlanAnswer plan = plan(plain.withPool(seeded, Selection.NONE), EXACT_PAIRS);

    assertThat(Ask.ids(plan)).hasSize(8).isEqualTo(Ask.ids(lab.plan(plain, SketchSpec.DEFAULT)));
    assertThat(plan.segments())
        .allSatisfy(pick -> assertThat(pick.index()).isEqualTo(index(pick.id(), members)));
    assertThat(plan.unmatched()).containsExactly("c/");
  }

  @Test
  void eachSelectionKeepsItsOwnSeed() {
    Selection union =
        Selection.anyOf(
            List.of(
                new Selection(List.of(), List.of("a/100", "a/99")).like(LEADS),
                new Selection(List.of("al"), List.of()).like(Likeness.of("odd").withMinIndex(TWO)),
                new Selection(List.of(), List.of("b/s1")).like(Likeness.of("all")),
                new Selection(List.of("odd"), List.of())));

    PlanAnswer plan = plan(Ask.plan(9).request().withPool(union, Selection.NONE), EXACT_PAIRS);

    assertThat(Ask.ids(plan)).containsExactly("odd", "b/s1", "a/100");
    assertThat(plan.segments()).extracting(PlanAnswer.Pick::index).containsExactly(0.0, 1.0, 10.0);
    assertThat(plan.seeds()).hasSize(3);
    assertThat(plan.unmatched()).isEmpty();
  }

  @Test
  void aPlanOnASampledSeedIsCountedExactly() {
    Selection seeded = Selection.NONE.like(LEADS.withMinIndex(new BigDecimal("0.5")));
    PlanRequest request = Ask.plan(3).request().withPool(seeded, Selection.NONE);

    PlanAnswer plan = plan(request, 30_000);

    assertThat(plan.seeds().getFirst().exact()).isFalse();
    assertThat(plan.exact()).isTrue();
    assertThat(plan.reach()).isEqualTo(HOUSEHOLDS);
    assertThat(plan.segments().getFirst().indexLow()).isBetween(0.9, 1.0);
  }

  @Test
  void anEmptySeedHasNoMatchAndAnUnknownOneIsRefused() {
    var nobody = new Likeness(new Target(List.of("even", "odd"), List.of(), List.of()), null, null);
    PlanRequest request = Ask.plan(3).request();
    for (long exactPairs : new long[] {EXACT_PAIRS, 1_000}) {
      PlanAnswer plan =
          plan(request.withPool(Selection.NONE.like(nobody), Selection.NONE), exactPairs);
      assertThat(plan.segments()).isEmpty();
      assertThat(plan.seeds()).containsExactly(new SeedCount(0, true, 0, 100));
    }
    assertThatThrownBy(() -> search(new SearchRequest("", "", 5).like(Likeness.of("x")), 9, 0))
        .isInstanceOfSatisfying(Refusal.class, e -> assertThat(e.segments()).containsExactly("x"));
  }

  private static SegmentList search(SearchRequest request, long exactPairs, int seed) {
    return lab.answer(
        names ->
            new LikeSearch(
                request,
                Scope.ALL,
                names,
                WordMatches.Finder.inIdsOf(names),
                WorkLimit.NONE,
                exactPairs),
        Ask.seeded(seed));
  }

  private static PlanAnswer plan(PlanRequest request, long exactPairs) {
    return lab.answer(
        names ->
            new LikePlan(
                request,
                names,
                WordMatches.Finder.inIdsOf(names),
                Prices.Finder.UNPRICED,
                WorkLimit.NONE,
                (_, query) -> _ -> lab.answer(_ -> query, SketchSpec.DEFAULT),
                exactPairs),
        SketchSpec.DEFAULT);
  }

  private static List<String> alike(RoaringBitmap seed, String prefix, double least, String own) {
    return SETS.keySet().stream()
        .filter(id -> id.startsWith(prefix) && !id.equals(own))
        .filter(id -> inSeed(id, seed) >= 100 && index(id, seed) >= least)
        .sorted(comparingDouble(id -> -index(id, seed)))
        .toList();
  }

  private static long inSeed(String id, RoaringBitmap seed) {
    return RoaringBitmap.andCardinality(SETS.get(id), seed);
  }

  private static double index(String id, RoaringBitmap seed) {
    return (double) (inSeed(id, seed) * HOUSEHOLDS)
        / (double) (seed.getLongCardinality() * SETS.get(id).getLongCardinality());
  }

  private static List<String> ids(SegmentList list) {
    return list.segments().stream().map(SegmentList.Entry::id).toList();
  }

  private static void put(String id, IntPredicate holds) {
    SETS.put(id, RoaringBitmap.bitmapOf(IntStream.range(0, HOUSEHOLDS).filter(holds).toArray()));
  }
}
