package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.generate.PairSource;
import reach.study.Lab;

/// Every kind of small input gets exact greedy's picks, in its order.
class ExactGreedyTest {
  @TempDir Path dir;
  private final SetSystem data = new SetSystem();
  private final Random random = new Random(1);

  @Test
  void smallPoolOfVeryManySegments() throws IOException {
    int[] all = addNearEqualSegments(200_000);
    IntStream.range(0, 210_000).forEach(i -> data.add("s/tail/" + i, some(all, 1, random)));
    check(Ask.plan(100).from("s/"));
  }

  /// Reading them all made 80 such plans at once too slow to answer.
  @Test
  void tinySegmentsThatSizesAndNamesRuleOutAreNotRead() throws IOException {
    int[] all = data.fresh(400_000);
    data.add("bought", Arrays.copyOf(all, 100_000));
    IntStream.range(0, 100).forEach(i -> data.add("s/large/" + i, some(all, 5, random)));
    IntStream.range(0, 210_000).forEach(i -> data.add("s/" + i, some(all, 1, random)));
    PairSource source = data.source();
    try (Lab lab = new Lab(source, dir)) {
      for (Ask ask :
          List.of(
              Ask.plan(300), Ask.plan(300).noneOf("bought"), Ask.plan(300).including("bought"))) {
        PlanAnswer answer = check(lab, source, ask.from("s/").request());
        assertThat(answer.sketch().pairs()).isLessThan(3_000);
        assertThat(answer.sketch().bytes()).isLessThan(100_000);
      }
    }
  }

  /// The first by size and name share their households, so later ones win on gain or on name.
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void tinySegmentsAreReadOnceTheyMayWin(int size) throws IOException {
    int[] common = data.fresh(3);
    for (int i = 0; i < 600; i++) {
      data.add("s/z/" + i, common, data.fresh(i < 5 ? 4 : 2));
    }
    IntStream.range(0, 201_000).forEach(i -> data.add("s/" + i, data.fresh(i < 100 ? size : 1)));
    check(Ask.plan(20));
  }

  @Test
  void smallPoolAfterALargeInclude() throws IOException {
    int[] all = addNearEqualSegments(200_000);
    data.add("bought", Arrays.copyOf(all, 50_000), data.fresh(600_000));
    check(Ask.plan(100).from("s/").including("bought"));
  }

  @Test
  void smallTargetWithAHouseholdOverTheCap() throws IOException {
    int[] town = data.fresh(400);
    int[] busy = {town[0]};
    data.add("town", town).add("s/elsewhere", data.fresh(700_000));
    data.add("s/a", Arrays.copyOfRange(town, 1, 11));
    data.add("s/b", busy, Arrays.copyOfRange(town, 11, 21));
    IntStream.range(0, 1_100).forEach(i -> data.add("s/small/" + i, busy));
    IntStream.range(2, 32)
        .forEach(i -> data.add("s/ten/" + i, Arrays.copyOfRange(town, 1 + 10 * i, 11 + 10 * i)));
    check(Ask.plan(20).allOf("town"));
  }

  @Test
  void targetOfManyShortRowsAmongLongOnes() throws IOException {
    int[] target = data.fresh(130_000);
    int[] others = data.fresh(20_000);
    data.add("target", target);
    for (int i = 0; i < 100; i++) {
      int[] own = Arrays.copyOfRange(target, 1_300 * i, 1_300 * i + 1_290 + i % 10);
      data.add("s/" + i, own, some(others, 10_000, random));
    }
    check(Ask.plan(60).allOf("target"));
  }

  private int[] addNearEqualSegments(int households) {
    int[] all = data.fresh(households);
    IntStream.range(0, 700).forEach(i -> data.add("s/" + i, some(all, 500 + i % 9, random)));
    return all;
  }

  private void check(Ask ask) throws IOException {
    PlanRequest request = ask.request();
    PairSource source = data.source();
    try (Lab lab = new Lab(source, dir)) {
      check(lab, source, request);
    }
  }

  private static PlanAnswer check(Lab lab, PairSource source, PlanRequest request) {
    List<String> greedy =
        lab.exact().plan(request).picks().intStream().mapToObj(source::name).toList();
    PlanAnswer answer = lab.plan(request, Ask.seeded(0));
    assertThat(Ask.ids(answer)).isEqualTo(greedy);
    return answer;
  }
}
