package reach.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/// The check of details finds planted lies.
class DetailWorkloadTest {
  private static final Map<String, Long> FIRST = Map.of("Edition_1_,0.001", 200L);

  private static Set<Promise> brokenBy(
      long start, String word, long snapshot, Map<String, Long> found) {
    var verdict = new Verdict();
    DetailWorkload.check(
        List.of(
            new Event.Described(1, 10, 100),
            new Event.Described(2, 20, 200),
            new Event.DetailsRead(start, null, word, snapshot, found)),
        verdict);
    return verdict.broken();
  }

  @Test
  void onlyTheWholeEditionOfAFreshSnapshotPasses() {
    assertThat(brokenBy(150, "Edition", 19, FIRST)).isEmpty();
    assertThat(brokenBy(150, "Edition_2_", 19, Map.of())).isEmpty();
    assertThat(brokenBy(250, "Edition", 19, FIRST)).containsExactly(Promise.SNAPSHOTS);
    assertThat(brokenBy(150, "Edition", 20, FIRST)).containsExactly(Promise.DURABILITY);
    assertThat(brokenBy(150, "Edition_1_", 19, Map.of())).containsExactly(Promise.DURABILITY);
    assertThat(brokenBy(150, "Edition", 19, Map.of("Edition_1_,0.001", 199L)))
        .containsExactly(Promise.DURABILITY);
  }
}
