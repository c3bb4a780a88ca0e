package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reach.question.Question;
import reach.question.Request;
import reach.question.Segments;

class AffinityTest {
  private final Affinity affinity = new Affinity();

  @Test
  void anOldPinsSumsAndRoundsKeepToOneReplicaWhileRecentRoundsGoToAny() {
    long sums = of(1_000, new Question.Growth(500, new Segments.All()));

    assertThat(of(500)).isEqualTo(sums).isNotZero();
    assertThat(of(1_001 - Affinity.OLD_SNAPSHOTS)).isZero();
  }

  private long of(long snapshot, Question... questions) {
    return affinity.of(new Request(snapshot, List.of(questions)).toBytes());
  }
}
