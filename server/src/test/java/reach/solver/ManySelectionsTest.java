package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import reach.api.PlanRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.names.FixedNames;
import reach.plan.Names;
import reach.plan.Prices;
import reach.plan.SegmentFilter;
import reach.plan.WordMatches;
import reach.plan.WorkLimit;
import reach.plan.loop.PlanQuery;
import reach.store.OwnProcess;

class ManySelectionsTest {
  private static final int SEGMENTS = 40_000_000;

  /// Any prefixes match every eighth segment, so their set takes a bit for each of all.
  private static final class ScatteredNames implements Names {
    @Override
    public int size() {
      return SEGMENTS;
    }

    @Override
    public int find(String name) {
      return -1;
    }

    @Override
    public String name(int segment) {
      return "s/" + segment;
    }

    @Override
    public int compare(int left, int right) {
      return name(left).compareTo(name(right));
    }

    @Override
    public RoaringBitmap withPrefixes(List<String> prefixes) {
      long[] bits = new long[SEGMENTS / Long.SIZE];
      Arrays.fill(bits, 0x0101010101010101L);
      return BitSetUtil.bitmapOf(bits);
    }
  }

  /// A set for each selection would take 320 MB.
  @Test
  void aPlanWithEverySelectionThatItMayHaveKeepsAFewSets() throws Exception {
    OwnProcess.run("-Xmx80m", ManySelectionsTest.class);
  }

  public static void main(String[] arguments) {
    var all = RoaringBitmap.bitmapOfRange(0, SEGMENTS);
    List<String> bike = List.of("bike");
    var request =
        new PlanRequest(
            10, parts("a"), parts("b"), List.of(), Target.EVERYONE, false, false, When.NOW);

    PlanQuery query =
        PlanQuery.within(
            WorkLimit.NONE,
            request,
            new ScatteredNames(),
            _ -> Map.of(bike, new WordMatches(bike, true, SEGMENTS, all)),
            Prices.Finder.UNPRICED);

    assertThat(query.segments().getCardinality()).isEqualTo(SEGMENTS);
  }

  private static Selection parts(String team) {
    return Selection.anyOf(
        IntStream.range(0, Selection.MAX_PARTS)
            .mapToObj(part -> new Selection(List.of(team + part), List.of(), "bike"))
            .toList());
  }

  @Test
  void wordsAreUnmatchedOnlyIfNoneOfTheirPartsSegmentsHasAPair() {
    Names names =
        FixedNames.of(
            IntStream.range(0, 2_000)
                .mapToObj(i -> (i < 1_000 ? "a/bike" : "b/bike") + i)
                .toList());
    var selection =
        new Selection(List.of("a/"), List.of(), "bike")
            .or(new Selection(List.of("b/"), List.of(), "bik"));
    var found = WordMatches.Finder.inIdsOf(names).find(SegmentFilter.searchesOf(selection));
    var filter = new SegmentFilter(selection, names, found, WorkLimit.NONE);

    assertThat(filter.unmatchedWords(List.of(RoaringBitmap.bitmapOf(999)), names.size()))
        .containsExactly("bik");
    assertThat(filter.unmatchedWords(List.of(RoaringBitmap.bitmapOf(0, 1_999)), names.size()))
        .isEmpty();
  }
}
