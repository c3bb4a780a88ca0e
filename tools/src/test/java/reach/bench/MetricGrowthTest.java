package reach.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import reach.bench.drive.MetricGrowth;

class MetricGrowthTest {
  private static final URI GATEWAY = URI.create("http://127.0.0.1:1");

  @Test
  void slowestQueriesAreTakenFromTheLongestWaitsOfTheWindowAlone() {
    String before =
        """
        reach_query_answers_total{wait="32.0"} 5.0
        reach_query_answers_seconds_total{stage="queue",wait="32.0"} 150.0
        """;
    String since =
        """
        reach_query_answers_total{wait="16.0"} 1.0
        reach_query_answers_total{wait="2.0"} 199.0
        reach_query_answers_seconds_total{stage="queue",wait="16.0"} 15.0
        reach_query_answers_seconds_total{stage="queue",wait="2.0"} 1.99E2
        """;
    var growth = new MetricGrowth(Map.of(GATEWAY, before), Map.of(GATEWAY, before + since));
    assertThat(growth.slowestSeconds("queue", 0.01)).isEqualTo((15.0 + 1.0) / 2);
  }
}
