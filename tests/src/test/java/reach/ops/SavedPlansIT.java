package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.api.Selection;
import reach.client.ReachClient;
import reach.faults.TestPorts;

/// Saved plans and breakdowns on a real cluster, through the commands and the clients.
class SavedPlansIT extends WithCluster {
  @Test
  void savedPlansAreExplainedAndComparedAfterAPickIsRetired() throws Exception {
    up("--nodes", 1, "--shards", 6, "--groups", 3, "--port", TestPorts.reserve()).succeeded();
    try (ReachClient client = client()) {
      String pairs =
          rows("a/1", 0, 100)
              + rows("a/2", 80, 150)
              + rows("a/3", 150, 160)
              + rows("b/1", 60, 200)
              + rows("geo", 20, 180);
      client.ingest(("segment,household\n" + pairs).getBytes(UTF_8));
      client.describe("segment,name\na/1,=Cars\n".getBytes(UTF_8));
      Path first = save("first.json", "--prefix a/ --any-of geo");
      Path second = save("second.json", "--prefix b/");
      long snapshot = client.deleteSegments(new Selection(List.of(), List.of("a/3")));

      assertThat(launch("count", "--plan", first, "--breakdown").succeeded())
          .contains(
              "3 segments, which reached 140 households",
              """
              Skipped: no household is in "a/3".
              #  size  in target  gain  unique  segment  name
              1   100         80    80      60  a/1      =Cars
              2    70         70    50      50  a/2

              In at least 1 segment   130
              In at least 2 segments   20

              Reach: 130 households (exact) on snapshot %d
              That is 81.3%% of the target's 160."""
                  .formatted(snapshot));
      assertThat(launch("count", "--plan", first, "--bought", "b/1", "--csv").succeeded())
          .contains("\"a/1\",100,40,40,40," + snapshot + ",false,\"'=Cars\",");
      assertThat(launch("count", "--plan", first, "--plan", second).succeeded())
          .containsPattern(
              "In both plans +90\nOnly in .*first.json +40\nOnly in .*second.json +50");

      client.ingest(("segment,household\n" + rows("old", 0, 10)).getBytes(UTF_8));
      Path outside = save("outside.json", "--candidate a/1 --none-of old");
      Path inside = save("inside.json", "--candidate a/1 --any-of old");
      client.deleteSegments(new Selection(List.of(), List.of("old")));
      Outcome recounted = launch("count", "--plan", outside);
      assertThat(recounted.succeeded()).contains("Reach: 100 ");
      assertThat(recounted.err()).contains("\"old\", which no household is in now");
      assertThat(launch("count", "--plan", inside).err())
          .contains("no household is in the target of");
      assertThat(launch("count", "--plan", outside, "--none-of", "typo").exit()).isEqualTo(1);
      assertThat(recountInPython(outside).succeeded()).contains("100 ['old']");
      assertThat(recountInPython(inside).err()).contains("Refused", "old");
    }
    assertThat(launch("count", "a/1", "a/3").err()).contains("a/3");
    assertThat(launch("count", "a/1", "a/3", "--skip-unknown").succeeded()).contains("Reach: 100 ");
    assertThat(launch("count", "a/1", "--skip-unknown", "--snapshot", 5).err())
        .contains("never had");
    for (String other : List.of("null", "rank,segment\n")) {
      assertThat(launch("count", "--plan", Files.writeString(temp.resolve("x"), other)).err())
          .contains("not a saved plan");
    }
    Path many =
        Files.write(temp.resolve("many"), IntStream.range(0, 1001).mapToObj(i -> "s" + i).toList());
    assertThat(launch("count", "--segment-file", many, "--breakdown").err())
        .contains("at most 1,000 segments");
    Path example = Outcome.LAUNCHER.resolveSibling("docs/examples/reach_client.py");
    assertThat(Outcome.ofProcess(temp, "python3", example, dir()).succeeded())
        .contains("dropping example/news would lose 500");
  }

  private Outcome recountInPython(Path plan) throws Exception {
    String script =
        """
        import json, sys
        sys.path.insert(0, sys.argv[1])
        from reach_client import Reach
        answer = Reach.in_folder(sys.argv[2]).recount(json.load(open(sys.argv[3])))
        print(answer["reach"], answer["unmatched"])
        """;
    Path examples = Outcome.LAUNCHER.resolveSibling("docs/examples");
    return Outcome.ofProcess(temp, "python3", "-B", "-c", script, examples, dir(), plan);
  }

  private Path save(String name, String options) throws Exception {
    Object[] words = ("--json " + options).split(" ", -1);
    return Files.writeString(temp.resolve(name), launch("plan", words).succeeded());
  }

  private static String rows(String segment, int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> segment + ",h" + i + "\n").collect(joining());
  }
}
