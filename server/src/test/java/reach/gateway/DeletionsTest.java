package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import reach.api.ChangeLimits;
import reach.change.Change;

class DeletionsTest extends WithGateway {
  private HttpResponse<String> delete(String key, String json) {
    return server.send(
        server
            .request("/v1/deletions")
            .header("Idempotency-Key", key)
            .POST(BodyPublishers.ofString(json.replace('\'', '"'))));
  }

  @Test
  void namesAndPrefixesBecomeOneRecordForEveryGroup() {
    server.upload("segment,household\na/1,h\nab,h\nb,h\na/2,h\n");
    json(
        server.post(
            "/v1/deletions?known_only=false",
            "{\"segments\": [\"b\", \"unknown\"], \"prefixes\": [\"a/\", \"z\"]}"),
        200);

    var deleted = (Change.Delete) server.changes().getLast();
    assertThat(Arrays.stream(deleted.segments()).mapToObj(server.dictionary.names()::name))
        .containsExactly("a/1", "b", "a/2");
    assertThat(server.dictionary.names().size()).isEqualTo(4);
  }

  @Test
  void theLimitSparesOneSegmentAndARetry() {
    server.upload("segment,household\na/1,h\na/2,h\n");
    String first = delete("small", "{'prefixes': ['a/']}").body();
    server.segmentSize = 3 * ChangeLimits.PAIRS_PER_GROUP + 1;

    assertThat(problem(delete("large", "{'prefixes': ['a/']}"), 413))
        .contains("split it by segment");
    assertThat(delete("small", "{'prefixes': ['a/']}").body()).isEqualTo(first);
    json(delete("one", "{'prefixes': ['a/1']}"), 200);
    assertThat(server.blocks).hasSize(3);
  }

  @Test
  void aNameThatTheClusterNeverHadIsRefusedButNotARepeat() {
    server.upload("segment,household\ncars/1,h\n");
    String path = "/v1/deletions";
    String typos = "{\"segments\": [\"cars/1\", \"crs/1\"], \"prefixes\": [\"cars/\", \"Cars/\"]}";
    assertThat(json(server.post(path, typos), 409).get("unknown_segments"))
        .hasToString("[\"crs/1\",\"Cars/\"]");
    assertThat(server.blocks).hasSize(1);

    server.empty.add(0);
    json(server.post(path, "{\"segments\": [\"cars/1\"], \"prefixes\": [\"cars/\"]}"), 200);
  }

  @Test
  void aRetryOfARefusedDeletionGetsTheFirstAnswerAndStaysRefusedOnceTheNameIsKnown() {
    String typo = "{'segments': ['crs']}";
    var first = json(delete("k", typo), 409);
    assertThat(json(delete("k", typo), 409)).isEqualTo(first);

    server.upload("segment,household\ncrs,h\n");
    assertThat(problem(delete("k", typo), 409)).contains("refused before");
    assertThat(server.blocks).hasSize(1);
  }

  @Test
  void nothingAndEverythingAreRefused() {
    problem(delete("k", "{}"), 400);
    problem(delete("k", "{'segments': []}"), 400);
    problem(delete("k", "{'prefixes': ['']}"), 400);
    server.assertNothingSaved();
  }
}
