package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import reach.plan.SizeTable;
import reach.question.Step;
import reach.question.Tally;

class RecentStepsTest {
  private final SizeTable table = new SizeTable();
  private final RecentSteps recent = new RecentSteps(10);
  private long snapshot = 10;

  @Test
  void sizesAreAsTheyWereAtEachRecentSnapshot() {
    step(change(7, 5), change(7, 2), change(3, 1));
    step(change(7, -7));
    step(change(3, 4));

    assertThat(sizesAt(9)).isEmpty();
    assertThat(sizesAt(10).orElseThrow()).containsExactly(0, 0);
    assertThat(sizesAt(11).orElseThrow()).containsExactly(7, 1);
    assertThat(sizesAt(12).orElseThrow()).containsExactly(0, 1);
    assertThat(sizesAt(13).orElseThrow()).containsExactly(0, 5);
  }

  @Test
  void snapshotsBeforeTheKeptStepsHaveNoSizes() {
    long kept = RecentSteps.MAX_BYTES / new Step(0, change(7, 1)).bytes();
    for (int i = 0; i < kept + 2; i++) {
      step(change(7, 1));
    }

    assertThat(sizesAt(11)).isEmpty();
    assertThat(sizesAt(12).orElseThrow()).containsExactly(2, 0);
  }

  @Test
  void segmentThatOutgrewTheTableHasNoSize() {
    step(change(7, Integer.MAX_VALUE - 1));
    step(change(7, 5));

    assertThat(sizesAt(11)).isEmpty();
  }

  private Optional<long[]> sizesAt(long at) {
    return recent.sizesAt(at, new int[] {7, 3}, table);
  }

  private void step(Tally... parts) {
    List.of(parts).forEach(table::add);
    recent.add(new Step(++snapshot, List.of(parts)));
  }

  private static Tally change(int segment, int households) {
    var tally = new Tally.Builder();
    tally.add(segment, households);
    return tally.build();
  }
}
