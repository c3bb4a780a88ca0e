package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlackTest {
  private static final Duration RUN = Duration.ofMillis(120);

  private final Slack slack = new Slack(4);

  @Test
  void theFirstQueryHasNone() {
    assertThat(slack.arrived()).isZero();
  }

  @Test
  void itIsASmallShareOfAQuerysOwnTimeUnlessTheQueryMustQueue() {
    IntStream.range(0, 200).forEach(_ -> slack.ran(RUN.toNanos()));
    for (int i = 0; i < 4; i++) {
      assertThat(slack.arrived()).isPositive().isLessThan(RUN.dividedBy(10));
    }
    IntStream.range(0, 11).forEach(_ -> slack.arrived());
    Duration queue = RUN.multipliedBy(3);
    assertThat(slack.arrived()).isBetween(queue.dividedBy(4), queue.dividedBy(2));

    IntStream.range(0, 16).forEach(_ -> slack.left());
    assertThat(slack.arrived()).isLessThan(RUN.dividedBy(10));
  }
}
