package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;

import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.change.Days;
import reach.question.Question;

class DuePairsTest extends WithStores {
  @Test
  void shardsCountThePairsThatASweepWouldRemoveOrDate() {
    change("/v1/expiry", "{'prefix':'web/','days':7}");
    upload(2, "web/a,1\nweb/a,2\nweb/a,renewed\nundated,1\n");
    upload(1, "web/a,3\nweb/b,1\n");
    upload(0, "web/a,renewed\nweb/c,1\n");

    assertThat(due(3)).isEqualTo(Map.of("undated", 1));
    assertThat(due(2)).isEqualTo(Map.of("undated", 1, "web/a", 2));
    assertThat(due(1)).isEqualTo(Map.of("undated", 1, "web/a", 3, "web/b", 1));
  }

  private void upload(int daysAgo, String rows) {
    var request = server.request("/v1/batches?day=" + server.today.minusDays(daysAgo));
    json(server.send(request.POST(BodyPublishers.ofString("segment,household\n" + rows))), 200);
  }

  private Map<String, Integer> due(int days) {
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    server.dictionary.sync(deadline);
    var question = new Question.Due(new int[] {0, 1, 2, 3}, Days.of(server.today) - days);
    Map<String, Integer> counts = new HashMap<>();
    server
        .backend
        .past()
        .due(question, deadline)
        .forEach((segment, count) -> counts.put(server.dictionary.names().name(segment), count));
    return counts;
  }
}
