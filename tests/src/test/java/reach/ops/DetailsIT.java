package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.SearchRequest;
import reach.api.SegmentList;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.client.ReachClient;
import reach.faults.TestPorts;
import reach.io.SafeFiles;
import reach.runtime.LiveFiles;

/// Names and prices on a real cluster, through the commands and the clients.
class DetailsIT extends WithCluster {
  /// More than one request holds, and more than the dictionary sorts together.
  private static final int SEGMENTS = 120_000;

  private static String id(int number) {
    return "p" + number % 7 + "/" + number;
  }

  private static SegmentList.Entry entry(int number) {
    String name =
        (number % 1000 == 0 ? "=Électric, \"" : "Petrol ") + (number % 3 == 0 ? "cars" : "bikes");
    return new SegmentList.Entry(id(number), 1, name, new BigDecimal(number % 100 + ".125"));
  }

  private Path write(String name, String header, IntFunction<String> row) throws IOException {
    return Files.write(
        temp.resolve(name),
        Stream.concat(Stream.of(header), IntStream.range(0, SEGMENTS).mapToObj(row)).toList());
  }

  private static List<SegmentList.Entry> list(
      ReachClient client, String words, @Nullable Long snapshot) {
    List<SegmentList.Entry> all = new ArrayList<>();
    for (var request = Optional.of(new SearchRequest("", words, 1000, "", snapshot, null));
        request.isPresent(); ) {
      SegmentList page = client.segments(request.get());
      all.addAll(page.segments());
      request = request.get().following(page);
    }
    return all;
  }

  private static List<SegmentList.Entry> entries(IntPredicate wanted) {
    return IntStream.range(0, SEGMENTS)
        .filter(wanted)
        .mapToObj(DetailsIT::entry)
        .sorted(Comparator.comparing(SegmentList.Entry::id))
        .toList();
  }

  private static PlanRequest plan(
      @Nullable Selection candidates, Selection exclude, @Nullable Long snapshot) {
    return new PlanRequest(
        200,
        candidates,
        exclude,
        List.of(),
        Target.EVERYONE,
        false,
        false,
        new When(snapshot, null, 30_000));
  }

  @Test
  void detailsBelongToTheirSnapshotAndSurviveMendingAndARestore() throws Exception {
    up("--nodes", 3, "--shards", 6, "--groups", 3, "--port", TestPorts.reserve()).succeeded();
    launch(
            "load",
            "--many-segments",
            write("pairs.csv", "segment,household", i -> id(i) + ",h" + i))
        .succeeded();
    List<SegmentList.Entry> newest;
    try (ReachClient client = client()) {
      PlanRequest unworded = plan(new Selection(List.of("p1/10"), List.of()), Selection.NONE, null);
      PlanAnswer bare = client.plan(unworded);
      assertThat(list(client, "P3/ 999", null))
          .isNotEmpty()
          .allMatch(each -> each.id().matches("p3/.*999.*"));
      describeAll();
      PlanAnswer named = client.plan(unworded);
      assertThat(named.segments())
          .hasSize(200)
          .allMatch(pick -> pick.name() != null && pick.cpm() != null);
      assertThat(named.sketch().rounds()).isEqualTo(bare.sketch().rounds());

      client.describe("segment,name\np0/0,\np1/1,Now électric\n".getBytes(UTF_8));
      client.describe("cpm,segment\n1000,p1/1\n".getBytes(UTF_8));
      checkPins(client, bare.snapshot(), named.snapshot());
      checkCommands();
      newest = list(client, "ÉLECTRIC", null);
      assertThat(newest)
          .hasSize(120)
          .contains(new SegmentList.Entry("p1/1", 1, "Now électric", new BigDecimal("1000")));
      client.deleteSegments(new Selection(List.of(), List.of("p1/1")));
    }
    awaitStored();
    kill(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      damageDetails(node);
    }
    up().succeeded();
    try (ReachClient client = client()) {
      await()
          .atMost(WAIT)
          .ignoreExceptions()
          .until(
              () ->
                  list(client, "petrol p2/ CARS", null)
                      .equals(entries(i -> i % 21 == 9 && i % 1000 != 0)));
    }
    launch("backup", "--to", temp.resolve("backups")).succeeded();
    down();
    SafeFiles.deleteTree(dir());

    up("--nodes", 3, "--shards", 4, "--groups", 2, "--port", TestPorts.reserve()).succeeded();
    launch("restore", "--from", temp.resolve("backups")).succeeded();
    try (ReachClient client = client()) {
      client.ingest("segment,household\np1/1,back\n".getBytes(UTF_8));
      assertThat(list(client, "électric", null)).isEqualTo(newest);
      assertThat(list(client, "", null))
          .filteredOn(each -> !each.id().matches("p./[01]"))
          .isEqualTo(entries(i -> i > 1));
    }
    Path example = Outcome.LAUNCHER.resolveSibling("docs/examples/reach_client.py");
    assertThat(Outcome.ofProcess(temp, "python3", example, dir()).succeeded())
        .contains("example/travel is Frequent flyers at 2.5");
  }

  private void describeAll() throws Exception {
    Path card =
        write(
            "card.csv",
            "segment,name,cpm\nnobody/1,x,1",
            i ->
                "%s,\"%s\",%s"
                    .formatted(id(i), entry(i).name().replace("\"", "\"\""), entry(i).cpm()));
    long before = snapshot();
    Outcome refused =
        launch(
            "describe",
            Files.writeString(temp.resolve("bad.csv"), Files.readString(card) + "p0/0,x,free\n"));
    assertThat(refused.exit()).isEqualTo(1);
    assertThat(refused.err()).contains("line 120003: the cpm must be");
    assertThat(snapshot()).isEqualTo(before);
    assertThat(launch("describe", card).succeeded())
        .contains("120,001 rows", "1 unknown segment", "nobody/1");
  }

  private void checkPins(ReachClient client, long bare, long named) throws IOException {
    assertThat(list(client, "électric", bare)).isEmpty();
    assertThat(list(client, "", named)).isEqualTo(entries(_ -> true));
    var candidates =
        new Selection(List.of("p0/", "p1/1", "p1/8", "q/"), List.of("p2/2"), "électric");
    var exclude = new Selection(List.of(), List.of(), "BIKES électric");
    List<String> expected =
        entries(i -> i == 2 || (i % 3000 == 0 && id(i).matches("p0/.*|p1/[18].*"))).stream()
            .map(each -> each.id() + each.name() + each.cpm())
            .toList();
    for (URI gateway : folder().blueprint().urls()) {
      try (var one = new ReachClient(List.of(gateway), folder().token())) {
        PlanAnswer plan = one.plan(plan(candidates, exclude, named));
        assertThat(plan.segments())
            .map(pick -> pick.id() + pick.name() + pick.cpm())
            .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(plan.unmatched()).containsExactly("q/");
      }
    }
    PlanAnswer now =
        client.plan(plan(candidates, new Selection(List.of("p6/"), List.of(), "trikes"), null));
    assertThat(now.segments()).map(PlanAnswer.Pick::id).contains("p1/1").doesNotContain("p0/0");
    assertThat(now.unmatched()).containsExactly("q/", "trikes");
  }

  private void checkCommands() throws Exception {
    assertThat(launch("segments", "lectric", "--limit", 1).succeeded())
        .contains("0.125  p0/105000  =Électric, \"cars", "120 segments with 120 pairs");
    assertThat(launch("segments", "--csv", "--prefix", "p0/").succeeded().lines())
        .hasSize(1 + Math.ceilDiv(SEGMENTS, 7))
        .startsWith("segment,size,name,cpm", "\"p0/0\",1,,0.125")
        .contains("\"p0/7000\",1,\"'=Électric, \"\"bikes\",0.125");
    String listing = launch("segments", "lectric", "--csv").succeeded();
    Path edited =
        Files.writeString(temp.resolve("listing.csv"), listing.replace("name,cpm", "Name,CPM"));
    assertThat(launch("describe", edited).succeeded()).contains("Sent 120 rows");
    assertThat(launch("segments", "lectric", "--csv").succeeded()).isEqualTo(listing);
    assertThat(launch("segments", "now", "--json").succeeded()).contains("\"cpm\":1000}");
    assertThat(launch("plan", "--words", "lectric", "--exclude-words", "=", "--csv").succeeded())
        .matches("rank,.*,estimated,name,cpm\n1,\"p1/1\",1,1,1,\\d+,false,\"Now électric\",1000\n");
  }

  /// Overwrites some pages of each large file, in another place on each node.
  private void damageDetails(int node) throws IOException {
    try (Stream<Path> files = LiveFiles.walk(data(node))) {
      List<Path> large =
          files
              .filter(
                  file -> file.toString().endsWith(".details") && file.toFile().length() > 500_000)
              .toList();
      assertThat(large).hasSize(3);
      for (Path file : large) {
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, 100_000 * node, 100_000 * node + 10_000, (byte) 0);
        Files.write(file, bytes);
      }
    }
  }
}
