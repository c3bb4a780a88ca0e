package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.manifest.ManifestReader.Head;
import reach.names.FixedNames;
import reach.plan.WorkLimit;

class WordSearchTest {
  private static final List<String> WORDS = List.of("ros\u00e9");

  @Test
  void anUpgradeChangesWhatWordsFindOnlyInLaterSnapshots() {
    var head = new Head(5, 0, List.of(), 0, 0, /* thirdLevelAfter= */ 4L);
    try (var cluster = new GrowingCluster(1, 0)) {
      var search =
          new WordSearch(
              cluster.routesOf(cluster.gateways().getFirst()),
              FixedNames.of(List.of("ros\u00e9", "rose\u0301")),
              _ -> {});
      Deadline deadline = Deadline.after(Duration.ofSeconds(30));
      WordSearch.At before = search.new At(4, head, WorkLimit.NONE, deadline);
      WordSearch.At after = search.new At(5, head, WorkLimit.NONE, deadline);

      assertThat(after.find(Set.of(WORDS)).get(WORDS).found().toArray()).containsExactly(0, 1);
      assertThat(before.find(Set.of(WORDS)).get(WORDS).found().toArray()).containsExactly(0);
      assertThat(before.holdsAt(head)).isFalse();
      assertThat(after.holdsAt(head)).isTrue();
    }
  }
}
