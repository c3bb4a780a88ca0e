package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.PlanRequest;
import reach.sketch.SketchSpec;
import reach.study.Lab;

/// A shortlist that was cut never passes for a whole one. The bounds are a fortieth of the
/// product's, so a shortlist holds 66,666 households of disjoint segments.
class CutListTest {
  private static final String[] METROS = {"metro/0", "metro/1", "metro/2", "metro/3", "metro/4"};

  @TempDir Path dir;
  private final SetSystem data = new SetSystem();

  @ParameterizedTest
  @ValueSource(ints = {100_000, 600_000})
  void planInALocalTargetTakesEveryBlock(int households) throws IOException {
    addBlocks("s/", metro(households), 0, 200, households / 200, 0);
    Lab.Score score = score(Ask.plan(200), SketchSpec.DEFAULT);
    assertThat(score.answer().segments()).hasSize(200);
  }

  @Test
  void rivalsGetAPlaceBesideTheOldPicks() throws IOException {
    int[] metro = metro(150_000);
    addBlocks("s/area/", metro, 0, 200, 330, 190);
    addBlocks("s/block/", metro, 67_500, 200, 400, 0);
    assertThat(score(Ask.plan(200), SketchSpec.DEFAULT).quality()).isGreaterThan(0.97);
  }

  /// The largest candidates hold little of the target, so the sample is whole before a screen finds
  /// the blocks.
  @Test
  void sampleShrinksWhenAScreenFindsFarBetterSegments() throws IOException {
    int[] metro = metro(400_000);
    addBlocks("s/wide/", metro, 0, 500, 2, 2_100);
    addBlocks("s/block/", metro, 0, 200, 2_000, 0);
    assertThat(score(Ask.plan(50), SketchSpec.DEFAULT).quality()).isGreaterThan(0.97);
  }

  /// Any sample that fits one shortlist overstates the luckiest of so many equal blocks.
  @Test
  void equalBlocksAreChosenInStagesIfASmallerSampleIsTooNoisy() throws IOException {
    addBlocks("s/", metro(400_000), 0, 1_000, 400, 0);
    assertThat(score(Ask.plan(200), SketchSpec.DEFAULT).quality()).isEqualTo(1);
  }

  @Test
  void longColumnDoesNotKeepTheSampleTooSmall() {
    checkBesideALongColumn(Ask.plan(500));
  }

  @Test
  void longColumnThatIsIncludedDoesNotKeepTheSampleTooSmall() {
    checkBesideALongColumn(Ask.plan(500).including("s/large"));
  }

  @Test
  void includedSegmentsThatAreLongTogetherDoNotKeepTheSampleTooSmall() {
    checkBesideALongColumn(Ask.plan(500).including("part/0", "part/1", "part/2"));
  }

  /// The blocks need a sample on which the large segment's column is too long to hold.
  private void checkBesideALongColumn(Ask ask) {
    int[] metro = metro(115_000);
    data.add("s/large", Arrays.copyOf(metro, 52_500));
    addBlocks("part/", metro, 0, 3, 17_500, 0);
    addBlocks("s/", metro, 52_500, 2_500, 25, 20);
    Lab.Score score = assertDoesNotThrow(() -> score(ask, SketchSpec.DEFAULT));
    assertThat(score.quality()).isEqualTo(1);
  }

  @Test
  void includedSegmentsMayHoldMoreThanAShortlist() throws IOException {
    addBlocks("s/", metro(240_000), 0, 200, 1_200, 0);
    String[] include = IntStream.range(0, 190).mapToObj(i -> "s/" + i).toArray(String[]::new);
    Lab.Score score = score(Ask.plan(200).including(include), SketchSpec.DEFAULT);
    assertThat(score.quality()).isEqualTo(1);
    assertThat(score.answer().sketch().sampledHouseholds()).isLessThan(100_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void largestSmallPoolGetsExactGreedy(int states) throws IOException {
    addBlocks("s/", metro(100_000), 0, states, 100_000 / states, 0);
    var spec =
        new SketchSpec(0, 40_000, 12, SketchSpec.MAX_SKETCH_PAIRS, SketchSpec.SOLVER_VERSION);
    Lab.Score score = score(Ask.plan(50), spec);
    assertThat(score.answer().reach()).isEqualTo(100_000);
    assertThat(score.answer().sketch().sampledHouseholds()).isEqualTo(100_000);
  }

  /// Sellers' versions of one area, which a guess from their sizes takes for unrelated.
  private int[] metro(int households) {
    int[] metro = data.fresh(households);
    Arrays.stream(METROS).forEach(name -> data.add(name, metro));
    data.add("elsewhere", data.fresh(3 * households / 2));
    return metro;
  }

  /// @param outside each block's households outside the metro area
  private void addBlocks(String prefix, int[] metro, int from, int count, int each, int outside) {
    for (int i = 0; i < count; i++) {
      int[] inside = Arrays.copyOfRange(metro, from + i * each, from + (i + 1) * each);
      data.add(prefix + i, inside, data.fresh(outside));
    }
  }

  private Lab.Score score(Ask ask, SketchSpec spec) throws IOException {
    PlanRequest request = ask.from("s/").allOf(METROS).request();
    try (Lab lab = new Lab(data.source(), dir)) {
      return lab.score(request, lab.plan(request, spec, ScaledBoundsTest.scaled(spec, 40)));
    }
  }
}
