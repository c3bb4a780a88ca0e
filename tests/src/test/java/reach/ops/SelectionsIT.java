package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.text.Normalizer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.api.Selection;
import reach.api.Target;
import reach.api.TokenRequest;
import reach.api.When;
import reach.client.ReachClient;
import reach.faults.TestPorts;

/// Lists of selections on a real cluster. No two segments share a household, so a plan picks its
/// whole pool.
class SelectionsIT extends WithCluster {
  private record Segment(String id, String name) {}

  private static final List<String> TOPICS = List.of("auto", "travel", "health", "rosé", "rose");
  private static final List<String> PREFIXES =
      List.of("a", "acme/", "acme/1", "ajax/", "zenith/", "zenith/2", "none/");
  private static final List<String> WORDS =
      List.of("", "", "auto", "travel", "health fans", "rosé", "rose\u0301", "rose", "ajax", "nil");
  private static final List<Segment> SEGMENTS =
      Stream.of("acme/", "ajax/", "zenith/")
          .flatMap(
              seller ->
                  IntStream.range(0, TOPICS.size())
                      .mapToObj(i -> new Segment(seller + i, TOPICS.get(i) + " fans")))
          .toList();

  @Test
  void aSegmentIsSelectedIfAnySelectionSelectsIt() throws Exception {
    up("--nodes", 3, "--shards", 6, "--groups", 3, "--port", TestPorts.reserve()).succeeded();
    try (ReachClient operator = client()) {
      for (Segment each : SEGMENTS) {
        var form = each.id.startsWith("acme/") ? Normalizer.Form.NFC : Normalizer.Form.NFD;
        operator.ingest("segment,household\n#,of-#\n".replace("#", each.id).getBytes(UTF_8));
        String row = each.id + "," + Normalizer.normalize(each.name, form) + ",1\n";
        operator.describe(("segment,name,cpm\n" + row).getBytes(UTF_8));
      }
      var agency = new TokenRequest("agency", "planner", List.of("acme/", "zenith/2"), 3600);
      try (var team = new ReachClient(folder().blueprint().urls(), operator.createToken(agency))) {
        checkRandomLists(operator, operator, SEGMENTS);
        checkRandomLists(
            team,
            operator,
            SEGMENTS.stream().filter(each -> each.id.matches("acme/.|zenith/2")).toList());
      }
      checkCommand();
      checkIncludesBudgetsAndPins(operator);
    }
  }

  private static void checkRandomLists(
      ReachClient client, ReachClient operator, List<Segment> seen) {
    var random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      List<Selection> pool = draw(random, 1 + random.nextInt(trial % 30 == 0 ? 32 : 3), seen);
      List<Selection> barred = draw(random, random.nextInt(4), seen);
      PlanRequest request = request(Selection.anyOf(pool), Selection.anyOf(barred));
      PlanAnswer plan = client.plan(request);
      assertThat(picks(plan))
          .as("%s", request)
          .containsExactlyInAnyOrderElementsOf(
              seen.stream()
                  .filter(each -> selects(pool, each) && !selects(barred, each))
                  .map(Segment::id)
                  .toList());
      assertThat(plan.unmatched())
          .as("%s", request)
          .containsExactlyInAnyOrderElementsOf(
              unmatched(Stream.concat(pool.stream(), barred.stream()).toList(), seen));
      assertThat(operator.plan(plan.question()).segments()).isEqualTo(plan.segments());
    }
  }

  private static List<Selection> draw(Random random, int count, List<Segment> seen) {
    return Stream.generate(
            () ->
                new Selection(
                    random
                        .ints(random.nextInt(3), 0, PREFIXES.size())
                        .mapToObj(PREFIXES::get)
                        .toList(),
                    random
                        .ints(random.nextInt(4) / 3, 0, seen.size())
                        .mapToObj(i -> seen.get(i).id)
                        .toList(),
                    WORDS.get(random.nextInt(WORDS.size()))))
        .filter(each -> !each.equals(Selection.NONE))
        .limit(count)
        .toList();
  }

  private static boolean selects(List<Selection> list, Segment segment) {
    return list.stream()
        .anyMatch(each -> each.segments().contains(segment.id) || matches(each, segment));
  }

  private static boolean matches(Selection selection, Segment segment) {
    String words = Normalizer.normalize(selection.words(), Normalizer.Form.NFC);
    return (selection.prefixes().isEmpty()
            ? !words.isEmpty()
            : selection.prefixes().stream().anyMatch(segment.id::startsWith))
        && Stream.of(words.split(" ")).allMatch((segment.id + " " + segment.name)::contains);
  }

  private static List<String> unmatched(List<Selection> all, List<Segment> seen) {
    return Stream.concat(
            all.stream()
                .flatMap(each -> each.prefixes().stream())
                .filter(prefix -> seen.stream().noneMatch(each -> each.id.startsWith(prefix))),
            all.stream()
                .filter(
                    each ->
                        !each.words().isEmpty()
                            && seen.stream().noneMatch(one -> matches(each, one)))
                .map(Selection::words))
        .distinct()
        .toList();
  }

  private void checkCommand() throws Exception {
    assertThat(
            planned(
                "--words=auto",
                "--words=health",
                "--exclude-words=health",
                "--exclude-prefix=zenith/"))
        .containsExactly("acme/0", "ajax/0");
    assertThat(planned("--prefix=acme/", "--words=auto", "--words=travel", "--candidate=ajax/4"))
        .containsExactly("acme/0", "acme/1", "ajax/4");
    assertThat(
            planned(
                "--prefix=ajax/",
                "--exclude-words=auto",
                "--exclude-words=ros",
                "--exclude=ajax/1"))
        .containsExactly("ajax/2");
    Object[] tooMany = IntStream.range(0, 33).mapToObj(i -> "--exclude-words=w" + i).toArray();
    assertThat(launch("plan", tooMany).err()).contains("--exclude-words at most 32 times");

    String saved = launch("plan", "--words=auto", "--words=travel", "--json").succeeded();
    assertThat(
            launch("count", "--plan", Files.writeString(temp.resolve("plan.json"), saved))
                .succeeded())
        .contains("Reach: 6 households");
  }

  private List<String> planned(String... options) throws Exception {
    Object[] all = Stream.concat(Stream.of("--csv"), Stream.of(options)).toArray();
    return launch("plan", all)
        .succeeded()
        .lines()
        .skip(1)
        .map(row -> row.split("\"", -1)[1])
        .toList();
  }

  private static void checkIncludesBudgetsAndPins(ReachClient client) {
    Selection barred = words("auto").or(words("travel")).or(words("ros"));
    assertThatThrownBy(() -> client.plan(request(null, barred, When.NOW, "ajax/1")))
        .hasMessageContaining("\"ajax/1\" but exclude.words rules it out");
    var twoHouseholds = new Pricing(null, 1000, null, new BigDecimal("2"));
    assertThat(
            picks(
                client.plan(
                    request(null, barred, When.NOW, "zenith/2").withPricing(twoHouseholds))))
        .containsExactly("zenith/2", "acme/2");

    PlanAnswer before = client.plan(request(null, barred));
    client.describe("segment,name\nacme/2,Travel\n".getBytes(UTF_8));
    assertThat(picks(client.plan(request(null, barred)))).containsExactly("ajax/2", "zenith/2");
    assertThat(picks(client.plan(request(null, barred, new When(before.snapshot(), null, 30_000)))))
        .containsExactly("acme/2", "ajax/2", "zenith/2");
  }

  private static Selection words(String text) {
    return new Selection(List.of(), List.of(), text);
  }

  private static List<String> picks(PlanAnswer plan) {
    return plan.segments().stream().map(PlanAnswer.Pick::id).toList();
  }

  private static PlanRequest request(@Nullable Selection candidates, Selection exclude) {
    return request(candidates, exclude, When.NOW);
  }

  private static PlanRequest request(
      @Nullable Selection candidates, Selection exclude, When when, String... include) {
    return new PlanRequest(
        99, candidates, exclude, List.of(include), Target.EVERYONE, false, false, when);
  }
}
