package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import reach.base.Json;
import reach.base.Reason;
import reach.manifest.ManifestReader.ActiveSpec;
import reach.sketch.SketchSpec;

class TimelineTest {
  private static ActiveSpec spec(int number, long seed) {
    return new ActiveSpec(number, number, new SketchSpec(seed, 1_000, 12, 5_000, 1));
  }

  @Test
  void aRollBackIsTakenEvenToASpecThatWasPushedOut() {
    Timeline timeline =
        new Timeline(0, 1, List.of(), List.of(spec(1, 1))).tick(1, 1, 60, Long.MAX_VALUE);
    for (int number = 2; number <= 2 * Timeline.MAX_SPECS + 1; number++) {
      timeline = timeline.with(spec(number, 2 + number % 2), true);
    }
    Timeline full =
        Json.read(Json.write(timeline.tick(2, 2_001, 60, Long.MAX_VALUE)), Timeline.class);
    assertThatCode(() -> full.with(spec(2_002, 1), true)).doesNotThrowAnyException();
  }

  @Test
  void aRollBackIsTakenHoweverManySpecsAreKept() {
    Timeline timeline =
        new Timeline(0, 1, List.of(), List.of(spec(1, 1))).tick(1, 1, 60, Long.MAX_VALUE);
    for (int number = 2; number <= Timeline.MAX_SPECS; number++) {
      timeline = timeline.with(spec(number, number), true);
    }
    Timeline full = timeline;
    assertThatThrownBy(() -> full.with(spec(1_001, -1), true)).hasMessageContaining("roll back");
    assertThat(full.with(spec(1_001, 999), true).horizon()).isEqualTo(1);

    for (int number = 1_001; number <= 2_010; number++) {
      timeline = timeline.with(spec(number, 999 + number % 2), true);
    }
    assertThat(timeline.specs()).hasSize(2 * Timeline.MAX_SPECS);
    assertThat(timeline.tick(60_001, 2_010, 60, Long.MAX_VALUE).horizon()).isEqualTo(11);
  }

  @Test
  void aSnapshotCanBePinnedForItsWholePeriodHoweverManyRolloutsFollow() {
    Timeline timeline =
        new Timeline(0, 1, List.of(), List.of(spec(1, 1))).tick(1, 1, 60, Long.MAX_VALUE);
    for (int number = 2; number <= 2_010; number++) {
      ActiveSpec next = spec(number, 1 + number % 2);
      if (number > 2 * Timeline.MAX_SPECS) {
        Timeline full = timeline;
        assertThatThrownBy(() -> full.withKeepingPins(next))
            .hasFieldOrPropertyWithValue("reason", Reason.STALE);
        timeline = timeline.tick(timeline.timeMillis() + 1_000, number - 1, 60, Long.MAX_VALUE);
      }
      timeline = timeline.withKeepingPins(next);
    }
    assertThat(timeline.horizon()).isEqualTo(1);
    assertThat(timeline.tick(80_000, 2_010, 60, Long.MAX_VALUE).specs()).hasSize(2);
  }
}
