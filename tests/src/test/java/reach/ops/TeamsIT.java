package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import reach.api.Likeness;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.api.SearchRequest;
import reach.api.SegmentList;
import reach.api.Selection;
import reach.api.Target;
import reach.api.TokenRequest;
import reach.api.When;
import reach.base.Json;
import reach.client.ReachClient;
import reach.faults.TestPorts;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Tokens with prefixes on a real cluster, through the commands and the clients.
class TeamsIT extends WithCluster {
  private static final List<String> PREFIXES =
      List.of("", "a", "acme/", "acme/c", "acme-", "secret/", "geo/");
  private static final List<String> WORDS = List.of("", "cars", "secret");

  @Test
  void aTeamSeesAClusterOfItsOwnAndChangesNoOther() throws Exception {
    up("--nodes", 3, "--shards", 6, "--groups", 3, "--port", TestPorts.reserve()).succeeded();
    var agency = new TokenRequest("agency", "planner", List.of("acme/", "geo/", "unused/"), 3600);
    try (ReachClient operator = client()) {
      String secret = operator.createToken(agency);
      fill(operator, 10, "acme/cars", "acme/bikes", "geo/ohio");
      operator.ingest("segment,household\nacme/unpriced,x\n".getBytes(UTF_8));
      List<JsonNode> alone = answers(operator, operator);

      fill(operator, 40, "acme-secret/cars", "secret/cars", "geo");
      operator.ingest("segment,household\nsecret/unpriced,y\n".getBytes(UTF_8));
      operator.setExpiry("secret/", 30);
      var _ = answers(operator, operator); // fills the caches with what the team must not see
      try (var team = new ReachClient(folder().blueprint().urls(), secret)) {
        assertThat(answers(team, operator)).containsExactlyElementsOf(alone);
        for (String path : List.of("/v1/status", "/metrics")) {
          assertThat(new String(team.get(path, byte[].class), UTF_8)).doesNotContain("secret");
        }
        assertThat(metrics(folder().token())).contains("token=\"agency\"");
        assertThat(metrics(secret)).contains("route=\"").doesNotContain("token=");
      }
    }
    checkAProducersCommands();
    assertThat(count("acme-secret/cars")).isEqualTo(40);
  }

  /// Those of every gateway.
  private String metrics(String token) throws Exception {
    var text = new StringBuilder();
    for (int node = 0; node < 3; node++) {
      text.append(get(node, "/metrics", token).body());
    }
    return text.toString();
  }

  private void checkAProducersCommands() throws Exception {
    String secret =
        Outcome.of(
                "token",
                "create",
                "feed",
                "--role=producer",
                "--prefix=acme/",
                "--expires-seconds=600",
                "--dir",
                dir())
            .succeeded();
    Files.writeString(temp.resolve("feed.token"), secret);
    String python =
        "import sys; sys.path.append(sys.argv[1]); from reach_client import Reach;"
            + "Reach.in_folder(sys.argv[2]).create_token('py', 'planner', ['a/', 'b/'])";
    Outcome.ofProcess(
            temp,
            "python3",
            "-B",
            "-c",
            python,
            Outcome.LAUNCHER.resolveSibling("docs/examples"),
            dir())
        .succeeded();
    assertThat(Outcome.of("token", "list", "--dir", dir()).succeeded())
        .containsPattern("feed +producer +20\\S+Z +\"acme/\"\npy +planner +never +\"a/\" \"b/\"");

    long before = snapshot();
    asFeed("load", "--replace-prefix", "acme/", pairs("acme/cars")).succeeded();
    assertThat(asFeed("segments").succeeded()).contains("Found 1 segment with 2 pairs");
    asFeed("delete", "acme/cars").succeeded();
    asFeed("revert", "--to", before, "--prefix", "acme/").succeeded();
    assertThat(count("acme/bikes")).isEqualTo(20);
    assertThat(
            launch(
                    "segments",
                    "--like=acme/cars",
                    "--min-overlap=9",
                    "--prefix=acme/",
                    "--snapshot=" + before)
                .succeeded())
        .containsPattern("20 +9 +5.\\d\\d +1.00 +acme/bikes");
    assertThat(asFeed("load", pairs("acme-secret/cars")).err()).contains("outside the token's");
    assertThat(asFeed("delete", "--prefix", "acme").err()).contains("outside the token's");
  }

  private Path pairs(String segment) throws IOException {
    return Files.writeString(
        temp.resolve("pairs.csv"), "segment,household\n#,new-1\n#,new-2\n".replace("#", segment));
  }

  private Outcome asFeed(String command, Object... options) throws Exception {
    return launch(
        command, Stream.concat(Stream.of("--token-file=feed.token"), Stream.of(options)).toArray());
  }

  /// Adds priced segments of `size`, twice that and so on.
  private static void fill(ReachClient client, int size, String... ids) {
    for (int i = 0; i < ids.length; i++) {
      String id = ids[i];
      String rows =
          IntStream.range(i, i + (i + 1) * size)
              .mapToObj(h -> id + ",h" + h + "\n")
              .collect(joining());
      client.ingest(("segment,household\n" + rows).getBytes(UTF_8));
      client.describe("segment,name,cpm\n%s,Fine %s,1\n".formatted(id, id).getBytes(UTF_8));
    }
  }

  /// Searches and plans by every prefix and word, and has the operator repeat each plan's question.
  private static List<JsonNode> answers(ReachClient client, ReachClient operator) {
    List<JsonNode> answers = new ArrayList<>();
    List<PlanRequest> plans = new ArrayList<>(List.of(plan(null, Selection.NONE)));
    // An unknown ID with the text of one of the team's prefixes.
    plans.add(
        plan(new Selection(List.of("a"), List.of()), new Selection(List.of(), List.of("acme/"))));
    Likeness like = Likeness.of("geo/ohio").withMinIndex(BigDecimal.ZERO).withMinOverlap(1);
    plans.add(plan(Selection.NONE.like(like), Selection.NONE));
    plans.add(plan(new Selection(List.of("a", "secret/"), List.of()).like(like), Selection.NONE));
    assertThat(
            client
                .plan(plan(new Selection(List.of("none/"), List.of()).like(like), Selection.NONE))
                .segments())
        .isEmpty();
    for (String words : WORDS) {
      for (String prefix : PREFIXES) {
        answers.add(lasting(client.segments(new SearchRequest(prefix, words, 2))));
        answers.add(lasting(client.segments(new SearchRequest(prefix, words, 2).like(like))));
        SegmentList page =
            client.segments(new SearchRequest(prefix, words, 1, "acme/u", null, null));
        answers.add(lasting(page));
        boolean wordsAlone = prefix.isEmpty() && !words.isEmpty();
        var some = new Selection(wordsAlone ? List.of() : List.of(prefix), List.of(), words);
        plans.add(plan(some, Selection.NONE));
        plans.add(plan(some, Selection.NONE, "acme/bikes"));
        plans.add(plan(null, some));
        plans.add(plan(new Selection(List.of("secret/"), List.of()), some));
        plans.add(
            plan(
                new Selection(some.prefixes(), List.of("geo/ohio"), words),
                new Selection(List.of(), List.of("acme/gone"))));
      }
    }
    for (PlanRequest request : plans) {
      PlanAnswer plan = client.plan(request);
      assertThat(operator.plan(plan.question()).segments()).isEqualTo(plan.segments());
      answers.add(lasting(plan).put("request", request.toString()));
    }
    return answers;
  }

  private static PlanRequest plan(
      @Nullable Selection candidates, Selection exclude, String... include) {
    return new PlanRequest(
            9, candidates, exclude, List.of(include), Target.EVERYONE, false, true, When.NOW)
        .withPricing(new Pricing(BigDecimal.TEN, null, null, null));
  }

  /// An answer without what depends on the rest of the cluster.
  private static ObjectNode lasting(Object answer) {
    ObjectNode json = Json.MAPPER.valueToTree(answer);
    json.withObjectProperty("comparison").remove("target_households");
    json.path("segments").forEach(segment -> ((ObjectNode) segment).remove("index"));
    return json.without(List.of("snapshot", "sketch", "question"));
  }
}
