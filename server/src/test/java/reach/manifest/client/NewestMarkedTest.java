package reach.manifest.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reach.manifest.client.SnapshotOrderModel.Flaw;

final class NewestMarkedTest {
  /// `-Drecovery.runs=50000` plays more.
  @Test
  void noAnswerGoesBackPastAnAcknowledgementOrAnotherAnswer() {
    var result = SnapshotOrderModel.play(Flaw.NONE, Integer.getInteger("recovery.runs", 300));

    System.out.println(result);
    assertThat(result.violation()).as("seed %d", result.seed()).isNull();
    assertThat(result.wentBack()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void theCheckFailsWithoutAnyOneRule(Flaw flaw) {
    assertThat(SnapshotOrderModel.play(flaw, 10_000).violation()).isNotNull();
  }
}
