package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.runtime.Versioned;

class ClusterNameTest extends WithGateway {
  @Test
  void answersNameTheirCluster() {
    assertThat(
            Stream.of(
                server.post("/v1/plans", "{\"k\": 1}"),
                server.post("/v1/reach", "{\"segments\": [\"a\"]}"),
                server.get("/v1/segments")))
        .extracting(answer -> json(answer, 200).get("cluster").asString())
        .containsOnly("first");
  }

  @Test
  void aLossThatTheCatalogRecordsEndsPinsAtOnce() {
    String pinned = "{\"k\": 1, \"snapshot\": 3, \"cluster\": \"%s\"}";
    json(server.post("/v1/plans", pinned.formatted("first")), 200);

    server.machine.apply(Versioned.write(new Envelope(0, new Command.RecordLoss(7))));

    problem(server.post("/v1/plans", pinned.formatted("first")), 410);
    String name = json(server.post("/v1/plans", "{\"k\": 1}"), 200).get("cluster").asString();
    server.machine.apply(Versioned.write(new Envelope(0, new Command.RecordLoss(7))));
    json(server.post("/v1/plans", pinned.formatted(name)), 200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/plans | {"k": 1, "snapshot": 3, "cluster": "first"}
          /v1/plans | {"k": 1, "min_snapshot": 3, "cluster": "first"}
          /v1/reach | {"segments": ["a"], "snapshot": 3, "cluster": "first"}
          """)
  void onlyTheClusterThatAPinNamesAnswersIt(String path, String question) {
    json(server.post(path, question), 200);

    server.history = Optional.of("second");
    assertThat(problem(server.post(path, question), 410)).contains("first", "second");

    server.history = Optional.empty();
    assertThat(problem(server.post(path, question), 503)).contains("not joined");
    assertThat(server.asked).hasSize(1);
  }
}
