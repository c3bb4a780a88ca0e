package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import reach.api.ReachAnswer;
import reach.api.ReachAnswer.Part;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.base.Refusal;
import reach.study.Lab;

/// Holds breakdowns to plain counts of the same sets.
class BreakdownTest {
  private static final int HOUSEHOLDS = 1_500_000;
  private static final int SEEDS = 8;
  private static final Map<String, int[]> SETS = new HashMap<>();
  private static final List<String> OVERLAPPING = numbered("broad/", 12);
  private static final List<String> DISJOINT = numbered("zip/", 999);

  private static Lab lab;

  private static List<String> numbered(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }

  @BeforeAll
  static void load(@TempDir Path dir) throws IOException {
    var random = new SplittableRandom(1);
    OVERLAPPING.forEach(id -> put(id, h -> random.nextDouble() < (h % 50 == 0 ? 0.9 : 0.08)));
    for (int i = 0; i < DISJOINT.size(); i++) {
      SETS.put(DISJOINT.get(i), IntStream.range(600 * i, 600 * (i + 1)).toArray());
    }
    put("rest", h -> h >= 400_000);
    put("even", h -> h % 2 == 0);
    put("few", h -> h % 2_000 == 0);
    var data = new SetSystem();
    data.fresh(HOUSEHOLDS);
    SETS.forEach(data::add);
    lab = new Lab(data.source(), dir);
  }

  private static void put(String id, IntPredicate holds) {
    SETS.put(id, IntStream.range(0, HOUSEHOLDS).filter(holds).toArray());
  }

  @AfterAll
  static void close() {
    lab.close();
  }

  @Test
  void overlappingSegmentsAreBrokenDownInAnyTarget() {
    var even = new Target(List.of("even"), List.of(), List.of());
    var odd = new Target(List.of(), List.of(), List.of("even", "few"));
    var few = new Target(List.of("few", "rest"), List.of(), List.of());
    check(OVERLAPPING, Target.EVERYONE, _ -> true, /* sampled= */ true);
    check(OVERLAPPING, even, h -> h % 2 == 0, /* sampled= */ true);
    check(OVERLAPPING, odd, h -> h % 2 == 1, /* sampled= */ true);
    check(OVERLAPPING, few, h -> h % 2_000 == 0 && h >= 400_000, /* sampled= */ false);
  }

  /// Half of the small ones are estimated above their sizes, by nearly 2% of the reach in all.
  @Test
  void theExcessOfManySmallGainsDoesNotLandOnALargeOne() {
    List<String> ids = Stream.concat(DISJOINT.stream(), Stream.of("rest")).toList();
    check(ids, Target.EVERYONE, _ -> true, /* sampled= */ true);
    var request = new ReachRequest(ids, Target.EVERYONE, false, When.NOW).withBreakdown();
    // Five standard deviations of its own count.
    assertThat(countedAsFair(request, 0).segments().getLast().gain())
        .isCloseTo(900_600, within(13_000L));
  }

  @Test
  void unknownSegmentsAreSkippedButNotInTheTarget() {
    var some = new ReachRequest(List.of("x", "few", "x", "few"), Target.EVERYONE, false, When.NOW);
    ReachAnswer answer = lab.reach(some.skippingUnknown().withBreakdown(), Ask.seeded(0));
    assertThat(answer.unmatched()).containsExactly("x");
    assertThat(answer.segments()).containsExactly(new Part("few", 750, 750, 750, 750, null, null));

    var inFew = new Target(List.of("few", "even"), List.of(), List.of());
    var none = new ReachRequest(List.of("x"), inFew, false, When.NOW).skippingUnknown();
    assertThat(lab.reach(none, Ask.seeded(0)).reach()).isZero();
    assertThat(lab.reach(none.withBreakdown(), Ask.seeded(0)).targetHouseholds()).isEqualTo(750);

    var inX = new Target(List.of(), List.of(), List.of("x"));
    var strict = new ReachRequest(List.of("few"), inX, false, When.NOW).skippingUnknown();
    assertThatThrownBy(() -> lab.reach(strict, Ask.seeded(0)))
        .isInstanceOfSatisfying(Refusal.class, e -> assertThat(e.segments()).containsExactly("x"));
  }

  @Test
  void aTargetThatItsSegmentsDoNotFillStillTakesOneRound() {
    var target = new Target(List.of("even", "rest"), List.of(), List.of());
    var request = new ReachRequest(OVERLAPPING, target, false, When.NOW).withBreakdown();
    Integer rounds = lab.answer(names -> new Rounds(new ReachQuery(request, names)), Ask.seeded(0));
    assertThat(rounds).isOne();
  }

  private record Rounds(Query<?> query) implements Query<Integer> {
    @Override
    public RoaringBitmap segments() {
      return query.segments();
    }

    @Override
    public Job<Integer> survey(SizeTable sizes) {
      Job<?> job = query.survey(sizes);
      return setting -> {
        job.run(setting);
        return setting.shards().usage().rounds();
      };
    }
  }

  /// With [Hindsight], lists this long are sampled only on far more data.
  private static ReachAnswer countedAsFair(ReachRequest request, int seed) {
    return lab.answer(
        names -> new ReachQuery(request, names, Prices.Finder.UNPRICED, _ -> Hindsight.NONE),
        Ask.seeded(seed));
  }

  private static void check(List<String> ids, Target target, IntPredicate member, boolean sampled) {
    int[] depths = new int[HOUSEHOLDS];
    List<Part> parts = parts(ids, member, depths);
    List<Long> depth =
        IntStream.rangeClosed(1, 10)
            .mapToObj(least -> Arrays.stream(depths).filter(d -> d >= least).count())
            .toList();
    long members = IntStream.range(0, HOUSEHOLDS).filter(member).count();
    for (int seed = 0; seed <= SEEDS; seed++) {
      boolean exact = seed == SEEDS;
      var request = new ReachRequest(ids, target, exact, When.NOW).withBreakdown();
      ReachAnswer fair = countedAsFair(request, seed);
      assertThat(fair.exact()).isEqualTo(exact || !sampled);
      for (ReachAnswer answer : List.of(fair, lab.reach(request, Ask.seeded(seed)))) {
        assertThat(answer.exact() || !fair.exact()).as("exact wherever a fair count is").isTrue();
        var margin = within(answer.exact() ? 0 : depth.getFirst() / 50);
        assertThat(answer.targetHouseholds())
            .isCloseTo(members, within(answer.exact() ? 0 : members / 50));
        assertThat(answer.segments().stream().mapToLong(Part::gain).sum())
            .isEqualTo(answer.reach());
        assertThat(answer.depth())
            .startsWith(answer.reach())
            .zipSatisfy(depth, (told, truth) -> assertThat(told).isCloseTo(truth, margin));
        assertThat(answer.segments())
            .zipSatisfy(
                parts,
                (told, truth) -> {
                  assertThat(told.id()).isEqualTo(truth.id());
                  assertThat(told.size()).isEqualTo(truth.size());
                  assertThat(told.inTarget()).isCloseTo(truth.inTarget(), margin);
                  assertThat(told.gain()).isCloseTo(truth.gain(), margin);
                  assertThat(told.unique()).isCloseTo(truth.unique(), margin);
                  assertThat(List.of(told.unique(), told.gain(), told.inTarget(), told.size()))
                      .isSorted();
                });
      }
    }
  }

  /// @param depths receives how many of the segments hold each member
  private static List<Part> parts(List<String> ids, IntPredicate member, int[] depths) {
    long[] gains = new long[ids.size()];
    for (int i = 0; i < gains.length; i++) {
      for (int household : SETS.get(ids.get(i))) {
        gains[i] += member.test(household) && depths[household]++ == 0 ? 1 : 0;
      }
    }
    List<Part> parts = new ArrayList<>();
    for (int i = 0; i < gains.length; i++) {
      int[] all = SETS.get(ids.get(i));
      int[] inTarget = Arrays.stream(all).filter(member).toArray();
      long unique = Arrays.stream(inTarget).filter(h -> depths[h] == 1).count();
      parts.add(new Part(ids.get(i), all.length, inTarget.length, gains[i], unique, null, null));
    }
    return parts;
  }
}
