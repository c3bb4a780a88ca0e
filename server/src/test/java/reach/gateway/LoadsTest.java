package reach.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.api.ChangeLimits;
import reach.change.Change;

class LoadsTest extends WithStores {
  private static final String REPLACE = "{\"mode\": \"replace\"}";

  private String openLoad() {
    return json(server.post("/v1/loads", REPLACE), 200).get("load").asString();
  }

  private HttpResponse<String> stage(String load, String rows) {
    return server.post("/v1/batches?load=" + load, "segment,household\n" + rows);
  }

  private HttpResponse<String> postKeyed(String path, String key, String body) {
    return server.send(
        server.request(path).header("Idempotency-Key", key).POST(BodyPublishers.ofString(body)));
  }

  private HttpResponse<String> abandon(String load) {
    return server.send(server.request("/v1/loads/" + load).DELETE());
  }

  @Test
  void everyGroupLearnsOfALoadsSegmentsAndItsEnd() {
    String load = openLoad();
    json(stage(load, "a,1\nb,1\n"), 200);
    assertThat(server.get("/v1/loads/" + load).body())
        .isEqualTo(
            "{\"rows\":2,\"distinct_pairs\":2,\"segments\":2,\"pairs\":4,\"pairs_before\":2,\"segments_emptied\":0,\"fits\":true}");
    assertThat(server.post("/v1/loads/" + load + "/commit", "").body())
        .isEqualTo("{\"snapshot\":3,\"pairs_before\":2,\"segments_emptied\":0}");

    List<Change> changes = server.changes();
    assertThat(changes).hasSize(3).endsWith(new Change.Commit(1));
    assertThat(changes.get(0))
        .usingRecursiveComparison()
        .isEqualTo(new Change.Declare(1, new int[] {0, 1}));
    assertThat(((Change.Pairs) changes.get(1)).load()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"9999, 1, 200", "10000, 1, 409", "10002, 6667, 409", "10002, 6668, 200"})
  void aLoadOfUnderTwoThirdsOfManyPairsStaysOpenUntilThatIsMeant(int before, int rows, int status) {
    server.segmentSize = before;
    String load = openLoad();
    json(
        stage(load, IntStream.range(0, rows).mapToObj("a,h%d\n"::formatted).collect(joining())),
        200);
    String commit = "/v1/loads/" + load + "/commit";
    json(server.post(commit, ""), status);
    assertThat(server.changes().getLast() instanceof Change.Commit).isEqualTo(status == 200);
    // A load that has ended gets 409.
    json(server.post(commit + "?allow_shrink=true", ""), status == 200 ? 409 : 200);
  }

  @ParameterizedTest
  @CsvSource({"10000, 409", "15000, 200"})
  void rowsThatAreSentTwiceCountOnceAgainstShrinking(int distinct, int status) {
    server.segmentSize = 20_000;
    String load = openLoad();
    String rows = IntStream.range(0, distinct).mapToObj("a,h%d\n"::formatted).collect(joining());
    json(stage(load, rows), 200);
    json(stage(load, rows), 200);

    json(server.post("/v1/loads/" + load + "/commit", ""), status);
  }

  @Test
  void aRetryOfARefusedCommitGetsTheFirstAnswer() {
    server.segmentSize = 20_000;
    String load = openLoad();
    json(stage(load, "a,h\n"), 200);
    String commit = "/v1/loads/" + load + "/commit";

    var first = json(postKeyed(commit, "k", ""), 409);
    assertThat(json(postKeyed(commit, "k", ""), 409)).isEqualTo(first);
  }

  private String openLoad(String prefix) {
    String body = "{\"mode\": \"replace\", \"prefix\": \"%s\"}".formatted(prefix);
    return json(server.post("/v1/loads", body), 200).get("load").asString();
  }

  @Test
  void aPrefixsCommitCountsWhatItEmptiesAndItsRetryGetsTheSameFigures() {
    json(server.upload("segment,household\né/1,h\né/retired,h\né/empty,h\nother,h\n"), 200);
    server.empty.add(2);
    server.segmentSize = 5_000;
    String load = openLoad("é/");
    server.machine.restore(server.machine.save());
    json(stage(load, "é/1,h\n"), 200);
    String figures = "\"pairs_before\":10000,\"segments_emptied\":1";
    assertThat(server.get("/v1/loads/" + load).body()).contains(figures);

    String commit = "/v1/loads/" + load + "/commit";
    assertThat(problem(server.post(commit, ""), 409)).contains("two thirds");
    String first = postKeyed(commit + "?allow_shrink=true", "k", "").body();
    assertThat(first).contains(figures);
    assertThat(server.changes())
        .endsWith(new Change.Delete(new int[] {1, 2}), new Change.Commit(2));
    server.segmentSize = 1;
    assertThat(postKeyed(commit + "?allow_shrink=true", "k", "").body()).isEqualTo(first);
  }

  @Test
  void rowsOutsideALoadsPrefixAreListedAndTakeNoNames() {
    var refusal = json(stage(openLoad("a,/"), "\"a,/1\",h\na,/\nb,h\n"), 400);

    assertThat(refusal.get("bad_rows").findValuesAsString("line")).containsExactly("3", "4");
    assertThat(server.catalog.namesLogged()).isZero();
    problem(server.post("/v1/loads", "{\"mode\": \"replace\", \"prefix\": \"\"}"), 400);
  }

  @Test
  void dailyRefreshesUseNoNewNames() {
    json(server.upload("segment,household\na,0\nb,0\n"), 200);
    long logged = server.catalog.namesLogged();
    for (int day = 1; day <= 30; day++) {
      String load = openLoad();
      json(stage(load, "a,%d\nb,%d\n".formatted(day, day)), 200);
      json(day % 5 == 0 ? abandon(load) : server.post("/v1/loads/" + load + "/commit", ""), 200);
      if (day % 7 == 0) {
        json(server.post("/v1/deletions", "{\"segments\": [\"a\"]}"), 200);
      }
    }
    assertThat(server.dictionary.names().size()).isEqualTo(2);
    assertThat(server.catalog.namesLogged()).isEqualTo(logged);
  }

  @Test
  void aLoadThatHasEndedTakesOnlyRetries() {
    String load = json(postKeyed("/v1/loads", "open", REPLACE), 200).get("load").asString();
    String batch = "segment,household\na,1\n";
    String staged = postKeyed("/v1/batches?load=" + load, "batch", batch).body();
    String commit = "/v1/loads/" + load + "/commit";
    String committed = postKeyed(commit, "commit", "").body();

    assertThat(postKeyed(commit, "commit", "").body()).isEqualTo(committed);
    assertThat(postKeyed("/v1/batches?load=" + load, "batch", batch).body()).isEqualTo(staged);
    assertThat(postKeyed("/v1/loads", "open", REPLACE).body()).contains(load);
    assertThat(problem(stage(load, "a,2\n"), 409)).contains("committed at snapshot 3");
    problem(stage(load, ""), 409);
    problem(server.post(commit, ""), 409);
    problem(abandon(load), 409);
    problem(postKeyed(commit, "batch", ""), 422);
    assertThat(server.blocks).hasSize(3);
  }

  @Test
  void aCommitOverTheLimitLeavesItsLoadOpenUnlessItIsOneSegment() {
    server.segmentSize = 3 * ChangeLimits.PAIRS_PER_GROUP;
    String two = openLoad();
    String one = openLoad();
    stage(two, "a,1\nb,1\n");
    stage(one, "a,1\n");

    assertThat(problem(server.post("/v1/loads/" + two + "/commit", ""), 413))
        .contains("24,000,002 pairs", "12,000,000");
    json(abandon(two), 200);
    json(server.post("/v1/loads/" + one + "/commit?allow_shrink=true", "{}"), 200);
    assertThat(server.changes()).endsWith(new Change.Abandon(1), new Change.Commit(2));
  }

  @Test
  void aBatchWithADoubtfulLoadNeverGoesLive() {
    String load = openLoad();
    problem(stage("nonsense", "a,1\n"), 404);
    problem(stage("", "a,1\n"), 404);
    problem(stage(load + "&load=" + load, "a,1\n"), 400);
    problem(stage(load + "0", "a,1\n"), 410);
    problem(server.post("/v1/batches?Load=" + load, "segment,household\na,1\n"), 400);
    problem(postKeyed("/v1/batches?load=" + load, "k", "segment,household,op\na,1,add\n"), 400);
    problem(server.post("/v1/loads", "{\"mode\": \"append\"}"), 400);
    server.history = Optional.of("second");
    assertThat(problem(stage(load, "a,1\n"), 410)).contains("accepted a loss");

    assertThat(server.changes()).isEmpty();
  }
}
