package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.faults.TestPorts;
import reach.ops.deploy.JvmOptions;

/// A node with every role, and a heap that has room for about 2.6M households.
class FullHeapIT extends WithCluster {
  private static final int BATCH = 100_000;
  private static final int MOST_BATCHES = 50;
  private static final String FULL = "no pairs can be added, because";

  @Test
  void aFullNodeRefusesAddsAndDoesAllElse() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve(), "--java-option=-Xmx256m").succeeded();
    int saved = 0;
    while (saved < MOST_BATCHES && add(saved)) {
      // These wait until the batch is applied, and the leader has heard of that.
      assertThat(count("s" + saved++)).isEqualTo(BATCH);
      run("status");
    }
    assertThat(saved).isBetween(2_500_000 / BATCH, 3_500_000 / BATCH);
    assertThat(run("status").succeeded()).containsIgnoringCase(FULL);
    awaitAddsRefused(true);

    down();
    up().succeeded();
    assertThat(add(saved)).as("after a restart").isFalse();
    assertThat(count("s0", "s1")).isEqualTo(2 * BATCH);
    String removal = "segment,household,op\ns0,h0,remove\n";
    assertThat(post("/v1/batches", "text/csv", removal).statusCode()).isEqualTo(200);
    assertThat(post("/v1/plans", "application/json", "{\"k\": 2}").statusCode()).isEqualTo(200);
    assertThat(post("/v1/deletions", "application/json", "{\"segments\": [\"s0\"]}").statusCode())
        .isEqualTo(200);

    down();
    Path options = node(0).resolve(JvmOptions.NAME);
    Files.writeString(options, Files.readString(options).replace("-Xmx256m", "-Xmx512m"));
    start(0);
    int next = saved;
    await().atMost(WAIT).ignoreExceptions().until(() -> add(next));
    awaitAddsRefused(false);
  }

  @Test
  void anAnswerThatRepeatsLongListsDoesNotFillTheHeap() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve(), "--java-option=-Xmx384m").succeeded();
    String plan =
        """
        {"k": 5, "candidates": {"prefixes": %s}, "exclude": {"prefixes": %s, "segments": %s}}"""
            .formatted(ids("a"), ids("b"), ids("c"));

    var answer = post("/v1/plans", "application/json", plan);

    assertThat(answer.statusCode()).isEqualTo(200);
    assertThat(answer.body().length()).isGreaterThan(2 * plan.length());
  }

  /// Their one letter outside Latin-1 makes each character take two bytes.
  private static String ids(String kind) {
    return IntStream.range(0, 99_999)
        .mapToObj(i -> "\"%s/%d/ł%s\"".formatted(kind, i, "y".repeat(208)))
        .collect(Collectors.joining(",", "[", "]"));
  }

  /// Says whether a batch of new households was saved, and not refused for lack of room.
  private boolean add(int batch) throws Exception {
    String rows =
        IntStream.range(0, BATCH)
            .mapToObj(row -> "s" + batch + ",h" + (batch * BATCH + row) + "\n")
            .collect(Collectors.joining("", "segment,household\n", ""));
    return post("/v1/batches", "text/csv", rows).statusCode() == 200;
  }

  /// Repeats a request while it is only told to wait.
  private HttpResponse<String> post(String path, String type, String body) throws Exception {
    var request =
        HttpRequest.newBuilder(folder().blueprint().urls().getFirst().resolve(path))
            .header("Authorization", "Bearer " + folder().token())
            .header("Content-Type", type)
            .header("Idempotency-Key", path + body.hashCode())
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return await()
          .atMost(WAIT)
          .until(
              () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
              answer -> answer.statusCode() == 200 || answer.body().contains(FULL));
    }
  }
}
