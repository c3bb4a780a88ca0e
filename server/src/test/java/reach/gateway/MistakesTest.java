package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Mistakes that look like a request that somebody may mean.
class MistakesTest extends WithGateway {
  @Test
  void aCommitWithAFieldIsRefused() {
    String load =
        json(server.post("/v1/loads", "{\"mode\": \"replace\"}"), 200).get("load").asString();
    String commit = "/v1/loads/" + load + "/commit";
    assertThat(problem(server.post(commit, "{\"dry_run\": true}"), 400)).contains("no field");
    json(server.post(commit, "{}"), 200);
  }

  @Test
  void aSecondHeaderIsNoPair() {
    for (String header : List.of("segment,household", "household,segment")) {
      assertThat(problem(server.upload("segment,household\na,h1\n" + header + "\nb,h2\n"), 400))
          .contains("line 3", "second header");
    }
    server.assertNothingSaved();
    json(server.upload("segment,household\nhousehold,h1\n"), 200);
  }

  @Test
  void aFieldOfAQuestionIsNotIgnoredInTheQuery() {
    assertThat(problem(server.post("/v1/plans?snapshot=5", "{\"k\": 1}"), 400))
        .contains("snapshot", "body");
    problem(server.post("/v1/reach?exact=true", "{\"segments\": [\"a\"]}"), 400);
    json(server.post("/v1/plans?trace=7", "{\"k\": 1}"), 200);
  }

  @Test
  void manyAddressesOrDigestsWhoseHouseholdsAreNamesAreSwappedEvenInANewCluster() {
    for (String row : List.of("u%d@example.com,cars", "%064x,acme/auto/7")) {
      assertThat(problem(server.upload(manyRows(row)), 400)).contains("swapped");
    }
    server.assertNothingSaved();
    json(server.upload(manyRows("%032x,h-7")), 200);
  }

  private static String manyRows(String format) {
    return IntStream.range(0, 2_000)
        .mapToObj(format::formatted)
        .collect(Collectors.joining("\n", "segment,household\n", "\n"));
  }
}
