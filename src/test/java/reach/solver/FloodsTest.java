package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

class FloodsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private Duration now = Duration.ZERO;
  private final Floods floods = new Floods(() -> now.toNanos());

  @Test
  void withoutAFloodAQueryWaitsOutItsTimeout() {
    assertThat(stall(Reason.UNAVAILABLE, () -> {}, Reason.UNAVAILABLE)).isEqualTo(TIMEOUT);
    assertThat(stall(Reason.MISMATCH, () -> {}, Reason.MISMATCH)).isEqualTo(TIMEOUT);
  }

  @Test
  void aFloodThatIsNoticedDuringTheWaitEndsItAtAThird() {
    assertThat(stall(Reason.UNAVAILABLE, floods::note, Reason.OVERLOADED)).hasSeconds(10);
  }

  @Test
  void aFloodCountsForItsStragglersAndIsThenForgotten() {
    floods.note();
    now = now.plusSeconds(9);
    assertThat(stall(Reason.UNAVAILABLE, () -> {}, Reason.OVERLOADED)).hasSeconds(10);
    assertThat(stall(Reason.UNAVAILABLE, () -> {}, Reason.UNAVAILABLE)).isEqualTo(TIMEOUT);
  }

  @Test
  void aRefusalThatIsNoTimeoutIsPassedOnAtOnce() {
    floods.note();
    var refusal = new Refusal(Reason.CONFLICT, "another history");
    assertThatThrownBy(
            () ->
                floods
                    .allow(TIMEOUT)
                    .await(
                        _ -> {
                          throw refusal;
                        }))
        .isSameAs(refusal);
  }

  /// How long a query waits for something that never comes.
  private Duration stall(Reason atDeadline, Runnable meanwhile, Reason expected) {
    Duration start = now;
    Floods.Allowance allowance = floods.allow(TIMEOUT);
    assertThatThrownBy(
            () ->
                allowance.await(
                    (Deadline until) -> {
                      meanwhile.run();
                      now = now.plus(until.remaining());
                      throw new Refusal(atDeadline, "the catalog is silent");
                    }))
        .hasFieldOrPropertyWithValue("reason", expected)
        .hasMessageContaining("the catalog is silent");
    return now.minus(start);
  }
}
