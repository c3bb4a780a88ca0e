package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import reach.base.IdRules;
import reach.base.Refusal;
import reach.base.Scope;
import reach.gateway.batch.BatchCsv;
import reach.gateway.batch.SwapGuard;
import reach.plan.Names;

class SwapGuardTest {
  @Test
  void fortyMillionSegmentsLoadInAnyOrder() throws IOException {
    for (int size : List.of(0, 2_000_000, 40_000_000)) {
      assertThat(refusal(size, row -> "new/" + row + ",h1")).isEmpty();
      assertThat(refusal(size, row -> "new/" + row / 3 + ",h" + row)).isEmpty();
      assertThat(refusal(size, row -> (1000 + row) + "," + row % 10)).isEmpty();
    }
  }

  @Test
  void householdsThatLookLikeSegmentsAreRefused() throws IOException {
    assertThat(refusal(10, row -> "h" + row / 50 + ",known/" + row % 10)).contains("swapped");
    assertThat(refusal(10, row -> "h" + row + ",new/" + row)).isEmpty();
    assertThat(refusal(SwapGuard.FEW_SEGMENTS, row -> "h" + row + ",new/" + row))
        .contains("swapped");
  }

  @Test
  void segmentsThatAreUuidsLookLikeHouseholdsOnlyByTheThousand() throws IOException {
    String pair = "123e4567-e89b-12d3-a456-%012x,crm/%d";
    assertThat(refusal(10, row -> pair.formatted(row / 250, row))).isEmpty();
    assertThat(refusal(10, row -> pair.formatted(row % 500, row))).isEmpty();
    assertThat(refusal(10, row -> pair.formatted(row / 5, row % 5))).contains("swapped");
  }

  @Test
  void fullClusterRefusesOnlyBatchesOfManyNewSegments() throws IOException {
    int full = SwapGuard.USUAL_SEGMENTS;
    assertThat(refusal(full, row -> "s" + row + ",h1")).contains("45,000,000 segments");
    assertThat(refusal(full, row -> "new/" + row % 5 + ",h" + row)).isEmpty();
    assertThat(refusal(full, row -> (row % 10 == 0 ? "new/" : "known/") + row + ",h")).isEmpty();
  }

  /// The refusal of a batch of 5,000 rows, or nothing.
  private static String refusal(int segments, IntFunction<String> row) throws IOException {
    String csv =
        IntStream.range(0, 5000)
            .mapToObj(row)
            .collect(Collectors.joining("\n", "segment,household\n", ""));
    var guard = new SwapGuard(new KnownNames(segments), Scope.ALL, (_, _, _, _, _, _) -> {});
    BatchCsv.read(
        new ByteArrayInputStream(csv.getBytes(UTF_8)), new IdRules(), Scope.ALL, "", guard);
    try {
      guard.check(() -> {});
      return "";
    } catch (Refusal refusal) {
      return refusal.detail();
    }
  }

  /// Knows the single digits, and whatever starts with `known/`.
  private record KnownNames(int size) implements Names {
    @Override
    public int find(String name) {
      return name.matches("\\d|known/.*") ? 0 : -1;
    }

    @Override
    public String name(int segment) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int compare(int left, int right) {
      throw new UnsupportedOperationException();
    }

    @Override
    public RoaringBitmap withPrefixes(List<String> prefixes) {
      throw new UnsupportedOperationException();
    }
  }
}
