package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reach.question.Question;
import reach.question.Request;
import reach.question.Segments;

class AffinityTest {
  private long nanos;
  private final Affinity affinity = new Affinity(() -> nanos);

  @Test
  void anOldPinsSumsAndRoundsKeepToOneReplicaWhileRecentRoundsGoToAny() {
    long sums = of(1_000, new Question.Growth(500, new Segments.All()));

    assertThat(of(500)).isEqualTo(sums).isNotZero();
    assertThat(of(1_001 - Affinity.OLD_SNAPSHOTS)).isZero();
  }

  @Test
  void aRunningPlanIsNotOldHoweverFastSnapshotsCome() {
    assertThat(of(1_000)).isZero();
    assertThat(of(1_500)).isZero();
    assertThat(of(1_000)).isZero();
    for (int period = 1; period <= 2; period++) {
      nanos += Affinity.OLD_AGE.toNanos();
      assertThat(of(1_500 + period)).isZero();
    }
    assertThat(of(1_000)).isNotZero();
  }

  private long of(long snapshot, Question... questions) {
    return affinity.of(new Request(snapshot, List.of(questions)).toBytes());
  }
}
