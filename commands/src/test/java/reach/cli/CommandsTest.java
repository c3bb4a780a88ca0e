package reach.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;
import reach.api.DigestText;
import reach.api.SegmentList;
import reach.api.Selection;
import reach.base.Json;
import reach.client.FakeGateway;
import reach.ops.UpgradeCommand;
import tools.jackson.databind.node.ObjectNode;

class CommandsTest {
  private static final String STATUS_OF_NO_NODES =
      """
      "healthy":true,"leader":"n0","snapshot":1,"truncated":0,"log_bytes":0,"missing_block_copies":0,
      "missing_group_copies":0,"moving_groups":0,"unavailable_shards":[],"nodes":[],"level":9\
      """;

  private static final String PLAN =
      """
      {"snapshot":8,"reach":1500,"reach_low":1490,"reach_high":1510,"exact":false,\
      "quality_floor":0.861,"segments":[\
      {"id":"cars \\"é\\"","gain":1200,"size":12000},{"id":"=1+1","gain":200,"size":900},\
      {"id":"a\\u001b[2J\\u009b","gain":100,"size":100}],\
      "sketch":{"spec":1,"rounds":2,"sampled_households":9,"pairs":9,"scanned_pairs":9,"bytes":9},\
      "comparison":{"target_households":3000,"largest_reach":1300}}""";

  @TempDir Path folder;

  private record Run(int code, String out, String err, String request) {}

  @Test
  void everyPlanOptionReachesTheRequest() throws IOException {
    String list = Files.writeString(folder.resolve("ids"), "\uFEFFf,1\r\n\r\n007\r\n").toString();
    String options =
        "-k 5 --prefix p/ --candidate c --candidate-file LIST --exclude-prefix q/ --exclude e"
            + " --include i2 --include i1 --all-of a --any-of-file LIST --bought n --min-snapshot 4"
            + " --exact --compare --prove --timeout-ms 9000 --cluster c1 --all-of-any w,x --all-of-any y";
    String[] arguments =
        Stream.of(options.split(" "))
            .map(word -> word.replace("LIST", list))
            .toArray(String[]::new);

    assertThat(Json.MAPPER.readTree(run(new PlanCommand(), 200, PLAN, arguments).request()))
        .isEqualTo(
            Json.MAPPER.readTree(
                """
                {"k": 5, "candidates": {"prefixes": ["p/"], "segments": ["c", "f,1", "007"]},
                 "exclude": {"prefixes": ["q/"], "segments": ["e"]}, "include": ["i2", "i1"],
                 "target": {"all_of": ["a", ["w", "x"], ["y"]],
                            "any_of": ["f,1", "007"], "none_of": ["n"]},
                 "min_snapshot": 4, "exact": true, "compare": true, "timeout_ms": 9000,
                 "prove": true, "cluster": "c1"}"""));
  }

  @Test
  void optionsAddToASavedQuestionsListsAndReplaceItsNumbers() throws IOException {
    String saved =
        planWith(
            """
            "question": {"k": 7, "candidates": {"prefixes": ["p/"], "like": {"all_of": ["l"]}},
             "exclude": {"segments": ["e"]}, "target": {"any_of": ["t"]}, "impressions": 3, "budget": 9}""");
    String file = Files.writeString(folder.resolve("plan.json"), saved).toString();

    Run again = run(new PlanCommand(), 200, PLAN, "--from", file, "--budget=5", "--include=i");

    assertThat(Json.MAPPER.readTree(again.request()))
        .isEqualTo(
            Json.MAPPER.readTree(
                """
                {"k": 7, "exclude": {"prefixes": [], "segments": ["e"]}, "include": ["i"],
                 "candidates": {"prefixes": ["p/"], "segments": [],
                                "like": {"all_of": ["l"], "any_of": [], "none_of": []}},
                 "target": {"all_of": [], "any_of": ["t"], "none_of": []}, "impressions": 3,
                 "budget": 5, "exact": false, "compare": false, "timeout_ms": 30000}"""));
  }

  @Test
  void anyOfWidensASavedTargetAndANewPoolKeepsTheSavedSeed() throws IOException {
    String saved =
        planWith(
            """
            "question": {"k": 7, "target": {"any_of": ["ohio"]},
             "candidates": {"prefixes": ["p/"], "like": {"all_of": ["l"]}, "min_overlap": 5}}""");
    String file = Files.writeString(folder.resolve("plan.json"), saved).toString();

    Run plan =
        run(
            new PlanCommand(),
            200,
            PLAN,
            "--from",
            file,
            "--any-of=texas",
            "--prefix=q/",
            "--min-index=3");
    Run count = run(new CountCommand(), 400, "{}", "--plan", file, "--any-of=texas");

    assertThat(plan.request())
        .contains("[\"q/\"]", "[\"l\"]", "\"min_overlap\":5", "\"min_index\":3");
    assertThat(List.of(plan.request(), count.request()))
        .allSatisfy(request -> assertThat(request).contains("\"any_of\":[\"ohio\",\"texas\"]"));
  }

  @Test
  void aPlanForAGoalIsSavedWithTheGoalAndTheUsersOwnLimits() throws IOException {
    List<Integer> limits = new CopyOnWriteArrayList<>();
    Function<FakeGateway.Request, FakeGateway.Reply> planner =
        request -> {
          int k = Json.MAPPER.readTree(request.body()).path("k").asInt();
          limits.add(k);
          var plan = (ObjectNode) Json.MAPPER.readTree(PLAN);
          plan.withArray("segments").removeIf(pick -> k == 1 && pick.path("gain").asInt() < 1200);
          plan.put("reach", k == 1 ? 1200 : 1500).putObject("question").put("k", k);
          return new FakeGateway.Reply(200, plan.toString());
        };
    String saved = run(new PlanCommand(), planner, "-k=3", "--goal=40%", "--json").out();
    String file = Files.writeString(folder.resolve("plan.json"), saved).toString();
    limits.clear();

    assertThat(run(new PlanCommand(), planner, "--from", file).out()).contains("Goal: 1,200 of");
    assertThat(limits).startsWith(3).endsWith(1);
  }

  @Test
  void tableSpellsOutControlCharacters() throws IOException {
    assertThat(run(new PlanCommand(), 200, PLAN, "-k", "3").out())
        .isEqualTo(
            """
            #    size    gain   reach  segment
            1  12,000  ~1,200  ~1,200  cars "é"
            2     900    ~200  ~1,400  =1+1
            3     100    ~100  ~1,500  a\\u001b[2J\\u009b

            ~ marks an estimate. A small gain can be far off, and --exact counts it.
            Reach: 1,500 households (1,490 to 1,510, with 99.9% confidence) on snapshot 8
            That is 50.0% of the target's estimated 3,000. Buying the 3 largest would reach about 1,300.
            Quality: at least 86.1% of the best possible reach. 95% of exact greedy's is tested. Add --prove for a proof.
            """);
  }

  @Test
  void exactGainsAreNotMarkedAsEstimates() throws IOException {
    String exact = PLAN.replace("\"exact\":false", "\"exact\":true");
    assertThat(run(new PlanCommand(), 200, exact).out()).contains("1,200").doesNotContain("~");
    assertThat(run(new PlanCommand(), 200, exact, "--csv").out()).contains(",1400,8,false\n");
  }

  @Test
  void aDifferenceFromTheLargestInsideTheMarginIsSaidToBe() throws IOException {
    assertThat(run(new PlanCommand(), 200, PLAN.replace("1300", "1520")).out())
        .contains("about 1,520, which is too close to tell from the plan.");
  }

  @Test
  void unmatchedComesBeforeThePicks() throws IOException {
    String answer = planWith("\"unmatched\": [\"Zenith/\", \"a \"]");
    String warning = "Unmatched: no segment matches \"Zenith/\", \"a \".";

    List<String> table = run(new PlanCommand(), 200, answer).out().lines().toList();
    assertThat(table.getFirst()).startsWith(warning);
    assertThat(table.get(3)).startsWith("1  12,000");

    Run csv = run(new PlanCommand(), 200, answer, "--csv");
    assertThat(csv.err()).contains(warning);
    assertThat(csv.out()).startsWith("rank,");
  }

  @Test
  void qualityIsInTheSummaryAndBesideTheCsv() throws IOException {
    String answer = planWith("\"proved\": true");
    String quality = "at least 86.1% of the best possible reach. 95% of exact greedy's is proved.";
    assertThat(run(new PlanCommand(), 200, answer).out()).contains(quality);
    assertThat(run(new PlanCommand(), 200, answer, "--csv").err()).contains(quality);
  }

  @Test
  void summarySaysWhyAPlanIsShortAndHowToRepeatIt() throws IOException {
    assertThat(run(new PlanCommand(), 200, PLAN).out()).contains("more would add under 0.5%");
    String answer = planWith("\"pool_exhausted\": true, \"cluster\": \"c1\"");
    assertThat(run(new PlanCommand(), 200, answer).out())
        .contains("not 300: there are no more candidates", "--snapshot 8 --cluster c1");
  }

  @Test
  void exclusionsCopiedFromCsvAreLeftOutUnlessTheyMatchAsTheyAre() throws IOException {
    Path file = Files.writeString(folder.resolve("ids"), "'9001\n\"'007\"\na \n'80s\n");

    Run run = run(new PlanCommand(), having("'80s", PLAN), "--exclude-file", file.toString());

    assertThat(Json.MAPPER.readTree(run.request()).at("/exclude/segments"))
        .hasToString("[\"9001\",\"007\",\"a\",\"'80s\"]");
  }

  /// A gateway whose searches list one segment.
  private static Function<FakeGateway.Request, FakeGateway.Reply> having(String id, String answer) {
    String list =
        "{\"snapshot\":2,\"matches\":1,\"pairs\":1,\"segments\":[{\"id\":\"%s\",\"size\":1}]}"
            .formatted(id);
    return request ->
        new FakeGateway.Reply(200, request.uri().contains("/segments") ? list : answer);
  }

  @Test
  void aListOfSegmentsIsReadAsASpreadsheetSavesIt() throws IOException {
    for (String text :
        List.of(
            "a/1,\r\na/2,\r\n,\r\n",
            "\"a/1\"\n\"a/2\"\n",
            "Never pick\nSegment ID\na/1\na/2\n",
            "name;segment\nAutos;a/1\nPets;a/2\n")) {
      for (var charset : List.of(UTF_8, UTF_16)) {
        String file = Files.writeString(folder.resolve("ids"), text, charset).toString();
        Run run =
            run(
                new PlanCommand(),
                having("a/1", PLAN),
                "--exclude-file",
                file,
                "--candidate-file",
                file);
        for (String list : List.of("/exclude/segments", "/candidates/segments")) {
          assertThat(Json.MAPPER.readTree(run.request()).at(list)).hasToString("[\"a/1\",\"a/2\"]");
        }
      }
    }
  }

  @Test
  void aSegmentIsNeverSkippedAsATitleOrHeader() throws IOException {
    for (String id : List.of("m1", "Auto intenders")) {
      Path file = Files.writeString(folder.resolve("ids"), id + "\nsegment,name\nm3,x\n");
      Run run = run(new PlanCommand(), having(id, PLAN), "--exclude-file", file.toString());
      assertThat(run.code()).isOne();
      assertThat(run.err()).contains(id, "header");
    }
    Path file = Files.writeString(folder.resolve("ids"), "A|Segment|1\nb\n");
    Run run = run(new PlanCommand(), having("b", PLAN), "--exclude-file", file.toString());
    assertThat(run.request()).contains("[\"A|Segment|1\",\"b\"]");
  }

  @Test
  void anExclusionWithASecondColumnIsNotPassedOver() throws IOException {
    Path file = Files.writeString(folder.resolve("ids"), "a/1,Autos\n");
    Run run = run(new PlanCommand(), having("a/1", PLAN), "--exclude-file", file.toString());
    assertThat(run.code()).isOne();
    assertThat(run.err()).contains("name the columns");
  }

  @Test
  void aListingsApostropheIsAGuardThoughAnotherSegmentHasIt() throws IOException {
    var segments = new TreeSet<>(List.of("'80s fans", "80s fans"));
    Path list =
        Files.writeString(folder.resolve("ids"), "segment,size,name,cpm\n\"'80s fans\",1,,\n");
    run(
        new DeleteCommand(),
        asked -> deletingTwoAtMost(segments, asked),
        "--segment-file",
        list.toString());
    assertThat(segments).containsExactly("'80s fans");
  }

  @Test
  void aDeletedChildWithASiblingIsOneId() throws IOException {
    assertDeletingAChildAgainKeeps("Autos", "Autos|New");
  }

  @Test
  void aDeletedOnlyChildIsOneId() throws IOException {
    assertDeletingAChildAgainKeeps("Autos");
  }

  @Test
  void anExcludedRowOfAnIdAndItsNameIsNotTakenForAChild() throws IOException {
    var segments = new TreeSet<>(List.of("Autos", "Autos|New"));
    Function<FakeGateway.Request, FakeGateway.Reply> gateway =
        asked ->
            asked.uri().startsWith("/v1/segment")
                ? deletingTwoAtMost(segments, asked)
                : new FakeGateway.Reply(200, PLAN);
    Path list = Files.writeString(folder.resolve("ids"), "Autos|Auto intenders\n");
    assertThat(run(new PlanCommand(), gateway, "--exclude-file", list.toString()).err())
        .contains("name the columns");
    Files.writeString(list, "Autos|Never loaded\nAutos|New\n");
    assertThat(run(new PlanCommand(), gateway, "--exclude-file", list.toString()).code()).isZero();
  }

  @Test
  void aDeletedChildExplainsALineAboveIt() throws IOException {
    assertThat(excluding("Autos|Never\nAutos|Used\n").code()).isZero();
  }

  @Test
  void aChildThatTheClusterNeverHadNeedsNoQuotesInAListThatIsNoTable() throws IOException {
    assertThat(excluding("Autos|Never\nAutos\n").request()).contains("Autos|Never");
    assertThat(excluding("Autos|Never\nAutos;Never\nAutos|Used\n").code()).isZero();
    assertThat(excluding("Autos|Never\nPets|Never\n").err()).contains("put it in quotes");
    assertThat(excluding("\"Autos|Never\"\n").request()).contains("[\"Autos|Never\"]");
  }

  @Test
  void aDatabasesSpellingInAListStandsForItsSegmentUnlessBothExist() throws IOException {
    assertThat(excluding("Women\\'s Used\nCORP\\tom\n").request())
        .contains("\"Women's Used\"", "\"CORP\\\\tom\"");

    var segments = new TreeSet<>(List.of("Women's Used", "Women\\'s Used"));
    String list = Files.writeString(folder.resolve("ids"), "Women\\'s Used\n").toString();
    Function<FakeGateway.Request, FakeGateway.Reply> gateway =
        asked -> deletingTwoAtMost(segments, asked);
    assertThat(run(new DeleteCommand(), gateway, "--segment-file", list).err())
        .contains("backslash", "--verbatim-ids");
    run(new DeleteCommand(), gateway, "--segment-file", list, "--verbatim-ids");
    assertThat(segments).containsExactly("Women's Used");
    assertThat(run(new DeleteCommand(), gateway, "--segment-file", list).err())
        .contains("backslash", "--verbatim-ids");
    assertThat(segments).containsExactly("Women's Used");

    Function<FakeGateway.Request, FakeGateway.Reply> neverHadTheSpelling =
        asked ->
            asked.uri().startsWith("/v1/segment-ids") && asked.uri().contains("%5C")
                ? new FakeGateway.Reply(200, "{\"known\":false}")
                : gateway.apply(asked);
    run(new DeleteCommand(), neverHadTheSpelling, "--segment-file", list);
    assertThat(segments).isEmpty();
  }

  @Test
  void theClusterTellsANoteOfTwoLinesFromTwoRows() throws IOException {
    assertThat(excluding("segment,note\ncars,\"Sources\nweb,app\"\n").code()).isZero();
    assertThat(excluding("segment,note\ncars,\"Game\nAutos|Used,55\"\n").err()).contains("swallow");
  }

  @Test
  void aGatewayThatIsTooOldForSeveralSelectionsIsNamedAsTheCause() throws IOException {
    String problem =
        "{\"type\": \"urn:reach:problem:malformed\", \"detail\": \"exclude must be an object\"}";
    Run run =
        run(new PlanCommand(), 400, problem, "--exclude-words=health", "--exclude-prefix=zenith/");
    assertThat(run.err()).contains("runs release 0.8.0");
  }

  private Run excluding(String list) throws IOException {
    var segments = new TreeSet<>(List.of("Autos"));
    return run(
        new PlanCommand(),
        asked ->
            asked.uri().startsWith("/v1/segment")
                ? deletingTwoAtMost(segments, asked)
                : new FakeGateway.Reply(200, PLAN),
        "--exclude-file",
        Files.writeString(folder.resolve("ids"), list).toString());
  }

  private void assertDeletingAChildAgainKeeps(String... live) throws IOException {
    var segments = new TreeSet<>(List.of(live));
    String list = Files.writeString(folder.resolve("ids"), "Autos|Used\n").toString();
    Run run =
        run(
            new DeleteCommand(),
            asked -> deletingTwoAtMost(segments, asked),
            "--allow-unknown",
            "--segment-file",
            list);
    assertThat(run.code()).as(run.err()).isZero();
    assertThat(segments).containsExactly(live);
  }

  @Test
  void aDeletionNeverGuessesWhatItsFileMeans() throws IOException {
    var gateway = having("a ", "{\"snapshot\":9}");
    String padded = Files.writeString(folder.resolve("ids"), "a \n").toString();
    assertThat(run(new DeleteCommand(), gateway, "--segment-file", padded).err())
        .contains("--verbatim-ids");
    var segments = new TreeSet<>(List.of("a", "a "));
    run(
        new DeleteCommand(),
        request -> deletingTwoAtMost(segments, request),
        "--verbatim-ids",
        "--segment-file",
        padded);
    assertThat(segments).containsExactly("a");
    String pairs = Files.writeString(folder.resolve("ids"), "segment,household\na,1\n").toString();
    Run refused = run(new DeleteCommand(), gateway, "--segment-file", pairs);
    assertThat(refused.err()).contains("\"household\"");
    assertThat(refused.request()).isEmpty();
  }

  @Test
  void argumentThatTheTerminalGarbledIsRefused() throws IOException {
    for (String option : List.of("--exclude", "--exclude-prefix", "--prefix", "--bought")) {
      Run run = run(new PlanCommand(), 200, PLAN, option, "m\uFFFDnchen");
      assertThat(run.err()).contains("is not UTF-8 text");
      assertThat(run.code()).isEqualTo(1);
      assertThat(run.request()).isEmpty();
    }
  }

  @Test
  void planOnANewClusterPointsToLoad() throws IOException {
    String empty = PLAN.replace("\"snapshot\":8", "\"snapshot\":0").replaceFirst("\\[.*]", "[]");
    assertThat(run(new PlanCommand(), 200, empty).out()).contains("no pairs", "reach load");
  }

  @Test
  void addressWithoutASchemeIsShownTheRightForm() throws IOException {
    for (String url : List.of("127.0.0.1:7400", "localhost:7400")) {
      assertThat(run(new PlanCommand(), 200, PLAN, "--url", url).err())
          .endsWith("looks like http://127.0.0.1:7400, not " + url + "\n");
    }
  }

  @Test
  void jsonIsTheAnswerAsSent() throws IOException {
    assertThat(run(new PlanCommand(), 200, PLAN, "--json").out()).isEqualTo(PLAN + "\n");
  }

  @Test
  void csvHoldsNoFormula() throws IOException {
    assertThat(run(new PlanCommand(), 200, PLAN, "--csv").out().lines())
        .containsExactly(
            "rank,segment,size,gain,reach,snapshot,estimated",
            "1,\"cars \"\"é\"\"\",12000,1200,1200,8,true",
            "2,\"'=1+1\",900,200,1400,8,true",
            "3,\"a\\u001b[2J\\u009b\",100,100,1500,8,true");
  }

  @Test
  void refusalIsOneLineThatNamesTheSegments() throws IOException {
    String problem = "{\"detail\": \"unknown segments\", \"unknown_segments\": [\"x\\ny\"]}";
    Run run = run(new CountCommand(), 422, problem, "x\ny");
    assertThat(run.code()).isEqualTo(1);
    assertThat(run.out()).isEmpty();
    assertThat(run.err()).endsWith("reach: unknown segments: x\\u" + "000ay\n");
  }

  @Test
  void emptyListFileIsNotTakenForNoConstraint() throws IOException {
    Path empty = Files.writeString(folder.resolve("ids"), "\n");
    Run run = run(new PlanCommand(), 200, PLAN, "--candidate-file", empty.toString());
    assertThat(run.err()).endsWith("lists no segments\n");
    assertThat(run.request()).isEmpty();
  }

  @Test
  void countPrintsOneLine() throws IOException {
    String answer = "{\"snapshot\":2,\"reach\":1,\"reach_low\":1,\"reach_high\":1,\"exact\":true}";
    assertThat(run(new CountCommand(), 200, answer, "a", "--exact").out())
        .isEqualTo("Reach: 1 household (exact) on snapshot 2\n");
  }

  @Test
  void loadSendsBatchesAndNamesTheSnapshot() throws IOException {
    Path file = Files.writeString(folder.resolve("a.tsv"), "household\tsegment\n1\ta,b\n");
    Run run =
        run(new LoadCommand(), 200, "{\"snapshot\":3,\"pairs\":1}", file.toString(), "--progress");
    assertThat(run.request()).isEqualTo("segment,household\n\"a,b\",1\n");
    assertThat(run.out())
        .startsWith("Loaded 1 pair from 1 file")
        .endsWith(
            "The snapshot before was 2. Snapshot 3 holds them, except for any erased households.\n");
    assertThat(run.err()).contains("100%");
    assertThat(run(new LoadCommand(), 200, "{}", file.toString(), "--check").request()).isEmpty();
  }

  @Test
  void anAddressThatCannotBeUsedIsRefusedWithItsCause() throws IOException {
    assertThat(run(new LoadCommand(), 200, "{}", "--check", "gs://exports/a.csv").err())
        .contains("no gs:// addresses");
    assertThat(run(new LoadCommand(), 200, "{}", "--check", "absent.csv").err())
        .contains("no such file");
  }

  @Test
  void deleteSplitsWhatIsTooMuchAndSaysSo() throws IOException {
    var segments =
        new TreeSet<>(List.of("a/1", "a/2", "a/3", "a/4", "a/5", "b/1", "c", "d", "e", "kept"));
    Run run =
        run(
            new DeleteCommand(),
            request -> deletingTwoAtMost(segments, request),
            "c",
            "d",
            "e",
            "--prefix",
            "a/",
            "--prefix",
            "b/",
            "--prefix",
            "typo");

    assertThat(segments).containsExactly("kept");
    assertThat(run.out())
        .contains("under \"a/\"", "1 segment with 1 pair under \"b/\"", "3 segments by ID (\"c\", ")
        .contains("split by segment");
    assertThat(run.err()).contains("no segment matched", "typo").hasLineCount(1);
  }

  @Test
  void revertSplitsWhatIsTooMuchAmongTheSegmentsOfThenAndOfNow() throws IOException {
    List<String> reverted = new CopyOnWriteArrayList<>();
    String history =
        """
        {"entries": [
          {"time": "2027-01-31T23:00:01Z", "token": "t", "action": "delete", "snapshot": 1, "prefixes": ["c/"]},
          {"time": "2027-01-31T23:00:00Z", "token": "t", "action": "batches", "before": 0, "snapshot": 2, "prefixes": ["a/"]}]}""";
    Function<FakeGateway.Request, FakeGateway.Reply> gateway =
        request -> {
          if (request.uri().startsWith("/v1/history")) {
            return new FakeGateway.Reply(200, history);
          }
          if (request.uri().startsWith("/v1/segments")) {
            return deletingTwoAtMost(
                Set.of("a/both", request.uri().contains("snapshot=1") ? "a/then" : "a/now"),
                request);
          }
          var asked = Json.MAPPER.readTree(request.body());
          if (!asked.get("prefixes").isEmpty() || asked.get("segments").size() > 2) {
            return new FakeGateway.Reply(413, "{}");
          }
          asked.get("segments").forEach(id -> reverted.add(id.asString()));
          return new FakeGateway.Reply(200, "{\"snapshot\":9,\"added\":5,\"removed\":1}");
        };

    Run run = run(new RevertCommand(), gateway, "--to", "1", "--prefix", "a/", "b");

    assertThat(reverted).containsExactly("a/both", "a/now", "a/then", "b");
    assertThat(run.out()).contains("added 10 pairs and removed 2", "into 2", "before was 2");
    assertThat(run.err())
        .contains("in the middle of the batches by t at 2027-01-31T23:00:00.000Z", "revert to 0")
        .doesNotContain("delete");
    assertThat(run(new RevertCommand(), 410, "{\"detail\":\"gone\"}", "--to", "1", "b").err())
        .isEqualTo("reach: gone\n");
  }

  @Test
  void deleteDoesNotClaimWhatMatchedNothing() throws IOException {
    var segments = new TreeSet<>(List.of("a/1"));
    Run run =
        run(new DeleteCommand(), request -> deletingTwoAtMost(segments, request), "--prefix", "A/");

    assertThat(run.out()).startsWith("Nothing matched");
  }

  @Test
  void deleteFindsWhatMatchedNothingWithATokenThatMayNotCount() throws IOException {
    var segments = new TreeSet<>(List.of("a/10"));
    Function<FakeGateway.Request, FakeGateway.Reply> gateway =
        request ->
            request.uri().equals("/v1/reach")
                ? new FakeGateway.Reply(403, "{\"detail\":\"no\"}")
                : deletingTwoAtMost(segments, request);
    Run run = run(new DeleteCommand(), gateway, "--allow-unknown", "a/1");

    assertThat(run.out()).startsWith("Nothing matched");
    assertThat(run.err()).contains("no segment matched \"a/1\"");
  }

  @Test
  void deleteFailsForANameThatTheClusterNeverHadAndDeletesTheOthers() throws IOException {
    var segments = new TreeSet<>(List.of("cars", "kept"));
    Function<FakeGateway.Request, FakeGateway.Reply> gateway =
        request ->
            request.uri().endsWith("?known_only=true")
                ? new FakeGateway.Reply(409, "{\"unknown_segments\":[\"bots\"]}")
                : deletingTwoAtMost(segments, request);
    Run run = run(new DeleteCommand(), gateway, "cars", "bots");

    assertThat(run.code()).isOne();
    assertThat(run.err()).contains("never had", "bots", "--allow-unknown");
    assertThat(segments).containsExactly("kept");
    assertThat(run(new DeleteCommand(), gateway, "bots", "--allow-unknown").code()).isZero();
  }

  @Test
  void replaceNamesAFileThatLeavesItsSegmentAsItWas() throws IOException {
    Path files = Files.createDirectory(folder.resolve("files"));
    Files.writeString(files.resolve("cars.csv"), "household\n1\n");
    Files.writeString(files.resolve("boats.csv"), "household\n");
    String everyAnswer =
        """
        {"load": "l", "snapshot": 3, "max_pairs": 9, "rows": 1, "segments": 1, "pairs": 1,
         "fits": true}""";

    Run run =
        run(
            new LoadCommand(),
            200,
            everyAnswer,
            "--replace",
            "--segment-from-name",
            files.toString());

    assertThat(run.out()).startsWith("Replaced 1 segment");
    assertThat(run.err()).contains("boats.csv", "stays as it was").doesNotContain("cars.csv");
    assertThat(run.err()).contains("left 1 segment with no rows unchanged, such as boats");
    assertThat(run.code()).isEqualTo(1);
  }

  @Test
  void emptyAlternativeIsRefusedByItsOption() throws IOException {
    Run run = run(new PlanCommand(), 200, PLAN, "--all-of-any", "a,");
    assertThat(run.err()).contains("--all-of-any has an empty ID");
    assertThat(run.request()).isEmpty();
  }

  /// Its searches list three segments at most.
  private static FakeGateway.Reply deletingTwoAtMost(
      Set<String> segments, FakeGateway.Request request) {
    if (request.uri().startsWith("/v1/segments")) {
      String prefix = URI.create(request.uri()).getQuery().split("[=&]", -1)[1];
      var found =
          segments.stream()
              .filter(id -> id.startsWith(prefix))
              .limit(3)
              .map(id -> new SegmentList.Entry(id, 1))
              .toList();
      return new FakeGateway.Reply(
          200, new String(Json.write(new SegmentList(1, found.size(), found)), UTF_8));
    }
    if (request.uri().startsWith("/v1/segment-ids")) {
      return new FakeGateway.Reply(200, "{\"known\":" + request.uri().endsWith("Used") + "}");
    }
    if (request.uri().equals("/v1/reach")) {
      return new FakeGateway.Reply(413, "{}");
    }
    Selection asked = Json.read(request.body().getBytes(UTF_8), Selection.class);
    List<String> doomed =
        segments.stream()
            .filter(
                id ->
                    asked.segments().contains(id)
                        || asked.prefixes().stream().anyMatch(id::startsWith))
            .toList();
    if (doomed.size() > 2) {
      return new FakeGateway.Reply(413, "{}");
    }
    doomed.forEach(segments::remove);
    return new FakeGateway.Reply(200, "{\"snapshot\":9}");
  }

  @Test
  void eraseTakesNoDoubtfulLineForAnId() throws IOException {
    String answer = "{\"erasure\":\"e\",\"snapshot\":9}";
    String headed =
        Files.writeString(folder.resolve("a.csv"), "household,day\r\n007,1\r\n").toString();
    String commas = Files.writeString(folder.resolve("b.txt"), "007,1\n\"x\" y\n").toString();

    assertThat(run(new EraseCommand(), 200, answer, headed).request())
        .isEqualTo("{\"households\":[\"007\"]}");
    Run refused = run(new EraseCommand(), 200, answer, commas);
    assertThat(refused.request()).isEmpty();
    assertThat(refused.err()).contains("--whole-lines");
    assertThat(run(new EraseCommand(), 200, answer, commas, "--whole-lines").request())
        .isEqualTo("{\"households\":[\"007,1\",\"\\\"x\\\" y\"]}");
  }

  @Test
  void aRepeatedErasureSucceedsUnlessItsIdsHaveAnotherFormThanTheClusters() throws IOException {
    String repeat = "{\"erasure\":\"e\",\"snapshot\":9,\"found\":0,\"erased_before\":1,";
    String answers =
        repeat + "\"lengths\":[{\"length\":64,\"case\":\"lower\"}],\"other_lengths\":\"lower\"}";
    for (String id : List.of("ab".repeat(32), "4100200", "ann@example.com", "ab".repeat(16))) {
      Path list = Files.writeString(folder.resolve("a.csv"), "household\n" + id + "\n");
      Run run = run(new EraseCommand(), 200, answers, list.toString());
      assertThat(run.out()).contains("Found 0 of 1");
      assertThat(run.code()).as(id).isEqualTo(id.contains("@") || id.length() == 32 ? 1 : 0);
    }
  }

  @Test
  void aRepeatedErasureFailsIfItsDigestsHavePairsInTheOtherEncoding() throws IOException {
    String repeat =
        "{\"erasure\":\"e\",\"snapshot\":9,\"found\":0,\"erased_before\":1,\"lengths\":[{\"length\":32,\"case\":\"lower\"}],\"other_lengths\":\"lower\"";
    String list =
        Files.writeString(folder.resolve("a.csv"), "q6urq6urq6urq6urq6urqw==\n").toString();
    assertThat(run(new EraseCommand(), 200, repeat + "}", list).code()).isZero();
    Run wrong = run(new EraseCommand(), 200, repeat + ",\"in_other_encoding\":1}", list);
    assertThat(wrong.code()).isOne();
    assertThat(wrong.err()).contains("Base64");
  }

  @Test
  void soDoesOneThatFindsSomebodyOrAllowsUnknownHouseholds() throws IOException {
    String answer = "{\"erasure\":\"e\",\"snapshot\":9,\"found\":1,\"in_other_encoding\":1}";
    String list =
        Files.writeString(folder.resolve("a.csv"), "q6urq6urq6urq6urq6urqw==\n").toString();
    assertThat(run(new EraseCommand(), 200, answer, list).code()).isOne();
    assertThat(run(new EraseCommand(), 200, answer, list, "--allow-unknown").code()).isOne();
  }

  /// The gateway may be the drained one, whose release overlooks itself.
  @Test
  void anUpgradeIsNotAskedForWhileADrainedNodeRunsTheOlderRelease() throws IOException {
    String node =
        """
        {"name":"%s","roles":["GATEWAY"],"domain":"a","alive":true,"boot":1,"ready":true,"lag":0,
         "draining":true,"drained":true,"groups":0,"disk_bytes":0,"level":%d}\
        """;
    String nodes = "\"nodes\":[%s,%s]".formatted(node.formatted("n1", 10), node.formatted("n2", 9));
    String answer = "{" + STATUS_OF_NO_NODES.replace("\"nodes\":[]", nodes) + "}";

    assertThat(run(new UpgradeCommand(), 200, answer).err()).contains("new release: n2.");
  }

  @Test
  void anUpgradeAsksForTheFormOfDigestsOnlyWhereItIsUnknown() throws IOException {
    String answer =
        "{" + STATUS_OF_NO_NODES + ",\"lengths\":[],\"other_lengths\":\"lower\",\"forms\":[%s]}";
    List<String> forms =
        DigestText.LENGTHS.stream().map("{\"length\":%d,\"form\":\"hex\"}"::formatted).toList();
    assertThat(run(new UpgradeCommand(), 200, answer.formatted("")).out())
        .contains("level 9", "reach digests");
    assertThat(run(new UpgradeCommand(), 200, answer.formatted(String.join(",", forms))).out())
        .contains("level 9")
        .doesNotContain("digests");
  }

  @Test
  void whileTheShardsAreAwayOnlyDigestsOfAnotherLengthFailAnErasure() throws IOException {
    String answer =
        "{\"erasure\":\"e\",\"snapshot\":9,\"found\":null,\"lengths\":[{\"length\":32,\"case\":\"lower\"}],\"other_lengths\":\"lower\"}";
    Path list = Files.writeString(folder.resolve("a.csv"), "q6urq6urq6urq6urq6urqw==\n");
    assertThat(run(new EraseCommand(), 200, answer, list.toString()).code()).isZero();
    Files.writeString(list, "a1".repeat(20) + "\n");
    assertThat(run(new EraseCommand(), 200, answer, list.toString()).code()).isOne();
    Files.writeString(list, "a1".repeat(16) + "\n");
    assertThat(run(new EraseCommand(), 200, answer, list.toString()).code()).isZero();
  }

  @Test
  void nothingThatTheShardsDidNotCountPassesForAnErasureInAFormThatMayBeForeign()
      throws IOException {
    String answer =
        "{\"erasure\":\"e\",\"snapshot\":9,\"found\":null,\"lengths\":[#],\"other_lengths\":\"lower\"}";
    String hashed = answer.replace("#", "{\"length\":64,\"case\":\"lower\"}");
    String plain = answer.replace("#", "");
    Path list = Files.writeString(folder.resolve("a.csv"), "ann@example.com\n");
    assertThat(run(new EraseCommand(), 200, hashed, list.toString()).err())
        .contains("not known whether", "cluster's form");
    assertThat(run(new EraseCommand(), 200, plain, list.toString()).code()).isZero();
  }

  @Test
  void aListOfAddressesIsJudgedByACountThatComesLate() throws IOException {
    String answer =
        "{\"erasure\":\"e\",\"snapshot\":9,\"found\":#,\"lengths\":[{\"length\":64,\"case\":\"lower\"}],\"other_lengths\":\"lower\"}";
    Path list = Files.writeString(folder.resolve("a.csv"), "ann@example.com\n");
    for (int found = 0; found < 2; found++) {
      String late = "" + found;
      Function<FakeGateway.Request, FakeGateway.Reply> gateway =
          request ->
              new FakeGateway.Reply(
                  200,
                  answer.replace(
                      "#", request.body().contains("\"repeats\":\"e\"") ? late : "null"));
      Run run = run(new EraseCommand(), gateway, list.toString());
      assertThat(run.out()).contains("Found " + found + " of 1");
      assertThat(run.code()).isEqualTo(1 - found);
    }
  }

  @Test
  void anUncountedErasureInAForeignFormFailsUntilItsRepeatIsCounted() throws IOException {
    String answer =
        "{\"erasure\":\"e\",\"snapshot\":9,\"found\":null,\"lengths\":[{\"length\":64,\"case\":\"lower\"}],\"other_lengths\":\"lower\"}";
    Path list = Files.writeString(folder.resolve("a.csv"), "ann@example.com\n");
    Run uncounted = run(new EraseCommand(), 200, answer, list.toString());
    assertThat(uncounted.code()).isOne();
    assertThat(uncounted.err()).contains("--repeats e ");

    Run again =
        run(new EraseCommand(), 200, answer.replace("null", "1"), "--repeats=e", list.toString());
    assertThat(again.request()).contains("\"repeats\":\"e\"");
    assertThat(again.code()).isZero();
  }

  @Test
  void anErasureFailsIfTheClusterKnewNoneOfTheIdsWithATrait() throws IOException {
    List<String> addresses =
        IntStream.range(0, 500).mapToObj(n -> (n % 9 == 0 ? "A" : "a") + n + "@b.com").toList();

    assertThat(erase(addresses, id -> id.startsWith("a")).code()).isOne();
    assertThat(erase(addresses, id -> id.length() < 10).err()).contains("cut to a width");
    assertThat(erase(addresses, id -> id.hashCode() % 2 == 0).code()).isZero();
  }

  @Test
  void anErasureAndItsRetryFailWhileTheClusterHasTheNumbersWithZeros() throws IOException {
    String list = Files.writeString(folder.resolve("a.csv"), "household\n7\n123456\n").toString();
    for (String counts : List.of("\"found\":1", "\"found\":0,\"erased_before\":2")) {
      String answer = "{\"erasure\":\"e\",\"snapshot\":9," + counts;
      String withZeros = answer + ",\"with_leading_zeros\":1}";
      Run failed = run(new EraseCommand(), 200, withZeros, list);
      assertThat(failed.code()).isOne();
      assertThat(failed.err()).contains("leading zeros");
      assertThat(run(new EraseCommand(), 200, withZeros, "--allow-unknown", list).code()).isZero();
      assertThat(run(new EraseCommand(), 200, answer + "}", list).code()).isZero();
    }
  }

  @Test
  @ExpectedToFail("the cluster does not remember which erased IDs had pairs")
  void theRetryOfAnErasureWithAnOddTraitFailsToo() throws IOException {
    List<String> names =
        IntStream.range(0, 500).mapToObj(n -> (n % 9 == 0 ? "rené-" : "ann-") + n).toList();
    assertThat(erase(names, id -> id.startsWith("ann")).code()).isOne();

    String answer = "{\"erasure\":\"e\",\"snapshot\":9,\"found\":0,\"erased_before\":500}";
    assertThat(run(new EraseCommand(), 200, answer, folder.resolve("a.csv").toString()).code())
        .isOne();
  }

  private Run erase(List<String> ids, Predicate<String> isKnown) throws IOException {
    Path list =
        Files.write(
            folder.resolve("a.csv"), Stream.concat(Stream.of("household"), ids.stream()).toList());
    return run(
        new EraseCommand(),
        request -> {
          long found =
              Json.MAPPER
                  .readTree(request.body())
                  .path("households")
                  .valueStream()
                  .filter(id -> isKnown.test(id.asString()))
                  .count();
          return new FakeGateway.Reply(
              200, "{\"erasure\":\"e\",\"snapshot\":9,\"found\":%d}".formatted(found));
        },
        list.toString());
  }

  @Test
  void aRowOfTotalsIsNoSegmentOfAList() throws IOException {
    String list =
        Files.writeString(folder.resolve("a.csv"), "segment,size\na/1,5\nTotal,5\n").toString();
    var segments = new TreeSet<>(List.of("a/1", "Total"));
    Run refused =
        run(
            new DeleteCommand(),
            asked -> deletingTwoAtMost(segments, asked),
            "--segment-file",
            list);
    assertThat(refused.err()).contains("row of totals", "--verbatim-ids");
    assertThat(segments).hasSize(2);
    run(
        new DeleteCommand(),
        asked -> deletingTwoAtMost(segments, asked),
        "--segment-file",
        list,
        "--verbatim-ids");
    assertThat(segments).isEmpty();

    for (String known : List.of("a/1", "Total")) {
      Run plan = run(new PlanCommand(), having(known, PLAN), "--exclude-file", list);
      assertThat(plan.request()).contains("a/1");
      assertThat(plan.request().contains("Total")).isEqualTo(known.equals("Total"));
    }
  }

  @Test
  void aListThatMayBeCutInsideItsLastIdTakesOutNoBystander() throws IOException {
    String answer = "{\"erasure\":\"e\",\"snapshot\":9}";
    String cut = Files.writeString(folder.resolve("a.txt"), "1500\n15").toString();

    for (Run refused :
        List.of(
            run(new EraseCommand(), 200, answer, cut),
            run(new DeleteCommand(), 200, answer, "--segment-file", cut))) {
      assertThat(refused.request()).isEmpty();
      assertThat(refused.err()).contains("may be cut short", "--unended-line");
    }
    assertThat(run(new EraseCommand(), 200, answer, cut, "--unended-line").request())
        .isEqualTo("{\"households\":[\"1500\",\"15\"]}");
    var segments = new TreeSet<>(List.of("15", "7"));
    run(
        new DeleteCommand(),
        request -> deletingTwoAtMost(segments, request),
        "--segment-file",
        cut,
        "--unended-line");
    assertThat(segments).containsExactly("7");
  }

  @Test
  void anUnendedListIsTakenIfItsIdsHaveOneLength() throws IOException {
    String whole = Files.writeString(folder.resolve("a.txt"), "1501\r\n1502").toString();

    assertThat(run(new EraseCommand(), 200, "{\"erasure\":\"e\",\"snapshot\":9}", whole).request())
        .isEqualTo("{\"households\":[\"1501\",\"1502\"]}");
    var segments = new TreeSet<>(List.of("1501", "1502", "7"));
    run(
        new DeleteCommand(),
        request -> deletingTwoAtMost(segments, request),
        "--segment-file",
        whole);
    assertThat(segments).containsExactly("7");
  }

  @Test
  void aHeaderThatPandasWroteDeletesNoSegment() throws IOException {
    String list = Files.writeString(folder.resolve("a.txt"), "0\n7101\n7102\n").toString();

    Run refused = run(new DeleteCommand(), 200, "{\"snapshot\":9}", "--segment-file", list);
    assertThat(refused.request()).isEmpty();
    assertThat(refused.err()).contains("may be a header");
  }

  /// Gives this answer to the first request for a path, and 401 to the rest.
  private static Function<FakeGateway.Request, FakeGateway.Reply> revokedAfter(
      String path, FakeGateway.Reply first) {
    var seen = new AtomicInteger();
    return request -> {
      if (!request.uri().contains(path)) {
        return new FakeGateway.Reply(
            200,
            "{\"load\":\"l\",\"snapshot\":1,\"max_pairs\":9,\"rows\":1,\"segments\":1,\"pairs\":1,\"fits\":true}");
      }
      return seen.incrementAndGet() == 1
          ? first
          : new FakeGateway.Reply(401, "{\"detail\":\"revoked\"}");
    };
  }

  @Test
  void aChangeThatMayHaveBeenMadeIsNeverSaidNotToBe() throws IOException {
    String pairs =
        Files.writeString(folder.resolve("a.csv"), "segment,household\na,1\n").toString();
    var lost = FakeGateway.Reply.HANG_UP;
    assertThat(run(new LoadCommand(), revokedAfter("/batches", lost), pairs).err())
        .contains("may have been saved", "before this command was 2")
        .doesNotContain("Nothing was");
    assertThat(run(new LoadCommand(), revokedAfter("/commit", lost), "--replace", pairs).err())
        .contains("the next may have been", "before this command was 2")
        .doesNotContain("Nothing was");

    Path many =
        Files.write(
            folder.resolve("b.txt"), IntStream.range(0, 100_001).mapToObj(n -> "h" + n).toList());
    var erased = new FakeGateway.Reply(200, "{\"erasure\":\"e\",\"snapshot\":9}");
    assertThat(run(new EraseCommand(), revokedAfter("/erasures", erased), many.toString()).err())
        .contains("100,000 households erased")
        .doesNotContain("Nothing was");
  }

  private static String planWith(String fields) {
    return "{" + fields + "," + PLAN.substring(1);
  }

  private Run run(Object command, int status, String answer, String... arguments)
      throws IOException {
    return run(command, _ -> new FakeGateway.Reply(status, answer), arguments);
  }

  private Run run(
      Object command,
      Function<FakeGateway.Request, FakeGateway.Reply> behaviour,
      String... arguments)
      throws IOException {
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();
    PrintStream realOut = System.out;
    PrintStream realErr = System.err;
    try (var gateway =
        new FakeGateway(
            asked ->
                asked.uri().equals("/v1/snapshot")
                    ? new FakeGateway.Reply(200, "{\"snapshot\":2}")
                    : behaviour.apply(asked))) {
      Files.writeString(folder.resolve("token"), "secret\n");
      Files.writeString(
          folder.resolve("cluster.json"),
          "{\"urls\": [\"%s\"], \"nodes\": []}".formatted(gateway.url()));
      System.setOut(new PrintStream(out, true, UTF_8));
      System.setErr(new PrintStream(err, true, UTF_8));
      int code =
          new CommandLine(command)
              .execute(
                  Stream.concat(Stream.of("--dir", folder.toString()), Stream.of(arguments))
                      .toArray(String[]::new));
      String request = gateway.requests().isEmpty() ? "" : gateway.requests().getLast().body();
      return new Run(code, out.toString(UTF_8), err.toString(UTF_8), request);
    } finally {
      System.setOut(realOut);
      System.setErr(realErr);
    }
  }
}
