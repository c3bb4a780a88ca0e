package reach.load.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class DaysTest {
  @Test
  void aStreamTakesTheDaysThatComeWhileItRuns() {
    var now = new AtomicReference<>(Instant.parse("2027-01-08T12:00:00Z"));
    var days = new Days(now::get);
    assertThatThrownBy(() -> days.of("2027-01-10")).hasMessageContaining("after tomorrow");

    now.set(Instant.parse("2027-01-10T00:00:01Z"));
    assertThat(days.of("2027-01-10")).isEqualTo("2027-01-10");
    assertThatThrownBy(() -> days.of("2027-01-12")).hasMessageContaining("after tomorrow");
  }
}
