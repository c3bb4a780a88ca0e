package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Deadline;
import reach.base.Json;
import reach.change.Days;
import reach.change.SliceFormat;
import reach.manifest.Expiry;
import reach.sketch.Household;
import reach.store.MemoryStore;
import tools.jackson.databind.JsonNode;

/// What the gateway and the sweeper write, as a plain store applies it.
class ExpiryTest extends WithStores {
  @BeforeEach
  void reportAmpleRoom() {
    leave(Long.MAX_VALUE);
  }

  @Test
  void aPairCountsForItsDaysItsOwnIncluded() {
    upload("", "web/a,old");
    setRule("web/", 3);
    upload(day(-1), "web/a,late", "crm/a,late");
    upload(day(1), "web/new,early");

    assertThat(after(1)).containsOnly("web/a,old", "web/a,late", "web/new,early", "crm/a,late");
    assertThat(after(1)).containsOnly("web/a,old", "web/new,early", "crm/a,late");
    assertThat(after(1)).containsOnly("web/new,early", "crm/a,late");
    assertThat(after(1)).containsOnly("crm/a,late");
  }

  @Test
  void aPairKeepsItsGreatestDayUntilItIsRemoved() {
    setRule("web/", 3);
    upload("", "web/a,old", "web/a,late");
    send(day(-2), "k", "segment,household,op\nweb/a,old,add\nweb/a,late,remove\nweb/a,late,add\n");

    assertThat(after(1)).containsOnly("web/a,old");
  }

  @Test
  void expiredAddsAreDroppedAndEveryReplayCountsThemAsTheFirstDid() {
    setRule("web/", 3);
    setRule("web/long/", 4);
    upload("", "web/a,old");
    String csv = "segment,household,op\nweb/a,late,add\nweb/a,old,remove\nweb/long/a,late,add\n";

    JsonNode first = json(send("day=2027-01-07", "k", csv), 200);
    JsonNode none = json(send("day=2027-01-10", "l", "segment,household\nweb/a,early\n"), 200);

    assertThat(first.get("pairs").asInt()).isEqualTo(3);
    assertThat(first.get("expired").asInt()).isEqualTo(1);
    assertThat(pairs()).containsOnly("web/long/a,late", "web/a,early");
    assertThat(after(9)).isEmpty();
    assertThat(json(send("day=2027-01-07", "k", csv), 200)).isEqualTo(first);
    assertThat(json(send("day=2027-01-10", "l", "segment,household\nweb/a,early\n"), 200))
        .isEqualTo(none);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-12",
        "2027-02-30",
        "20270105",
        "",
        "%zz",
        "%2B999999999-01-01",
        "2027-01-05&day=2027-01-06"
      })
  void aDayThatIsNoDateOrAfterTomorrowIsRefused(String day) throws IOException {
    String csv = "segment,household\na,old\n";
    try (Socket socket = server.unfinished("/v1/batches?day=" + day, csv.length(), csv)) {
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith("400");
    }
    assertThat(server.blocks).isEmpty();
  }

  @Test
  void aShorterRuleExpiresInItsOwnSnapshot() {
    setRule("web/", 5);
    setRule("web/b", 30);
    upload(day(-4), "web/a,old");
    upload(day(-9), "web/b,old");
    upload("", "web/a,late");

    setRule("web/", 4);
    assertThat(pairs()).containsOnly("web/b,old", "web/a,late");
    setRule("web/b", 0);
    assertThat(pairs()).containsOnly("web/a,late");
    assertThat(server.get("/v1/expiry").body())
        .isEqualTo("{\"rules\":[{\"prefix\":\"web/\",\"days\":4}]}");
  }

  @Test
  void aRuleThatIsEndedAndSetAgainDatesItsPairsAnew() {
    setRule("web/", 3);
    upload(day(-2), "web/a,old");
    setRule("web/", 0);
    assertThat(after(5)).containsOnly("web/a,old");

    setRule("web/", 3);

    assertThat(after(2)).containsOnly("web/a,old");
    assertThat(after(1)).isEmpty();
  }

  @Test
  void largeSegmentsAreSweptInSmallBlocksWhileTheLagShows() {
    setRule("web/", 5);
    upload(day(-4), "web/a,old", "web/b,old", "web/c,old");
    assertThat(after(0)).hasSize(3);
    assertThat(lag()).isZero();
    server.segmentSize = 5_000_000;

    setRule("web/", 4);
    server.sweeper.run();

    assertThat(pairs()).containsOnly("web/b,old", "web/c,old");
    assertThat(lag()).isPositive();
    upload(day(-3), "web/a,late");
    assertThat(after(1)).as("a sweep that spans midnight is followed by another").isEmpty();
    assertThat(lag()).isZero();
  }

  @Test
  void aLoadGoesByTheRulesAndTheDateOfItsCommit() {
    upload("", "web/a,old");
    String load =
        json(server.post("/v1/loads", "{\"mode\":\"replace\"}"), 200).get("load").asString();
    upload("load=" + load + "&" + day(-2), "web/a,old", "web/a,late");
    upload("load=" + load, "web/a,early");
    setRule("web/", 3);
    upload("load=" + load + "&" + day(-3), "web/a,late");
    assertThat(json(server.get("/v1/loads/" + load), 200).get("rows").asInt()).isEqualTo(3);
    after(1);

    json(server.post("/v1/loads/" + load + "/commit", ""), 200);

    assertThat(pairs()).containsOnly("web/a,old", "web/a,early");
    assertThat(after(2)).containsOnly("web/a,early");
    assertThat(after(1)).isEmpty();
  }

  @Test
  void aBatchThatJoinsALoadDuringItsCommitIsDatedToo() {
    upload("", "web/a,old");
    setRule("web/", 3);
    after(2);
    String load =
        json(server.post("/v1/loads", "{\"mode\":\"replace\"}"), 200).get("load").asString();
    beforeNextAppend(() -> upload("load=" + load, "web/a,late"));

    json(server.post("/v1/loads/" + load + "/commit", ""), 200);

    assertThat(after(2)).containsOnly("web/a,late");
  }

  @Test
  void aBatchOnItsWayTakesTheRuleAndTheDayOfItsCommit() {
    beforeNextAppend(() -> setRule("web/", 3));
    upload(day(-3), "web/a,old");
    assertThat(pairs()).isEmpty();

    beforeNextAppend(() -> after(1));
    upload("", "web/a,late");

    assertThat(after(2)).containsOnly("web/a,late");
  }

  @ParameterizedTest
  @ValueSource(ints = {-40, 40})
  void theGatewaysOwnClockNeitherDatesNorDrops(int daysAhead) {
    server.ownClockAheadDays = daysAhead;
    setRule("web/", 2);
    upload("", "web/a,old");
    upload(day(1), "web/a,early");

    assertThat(after(1)).containsOnly("web/a,old", "web/a,early");
    assertThat(after(1)).containsOnly("web/a,early");
  }

  @Test
  void aSweepWaitsForRoomOnTheShardsDisksAndLetsOtherRulesPass() {
    setRule("web/", 1);
    setRule("x/", 1);
    upload("", "web/a,old", "web/b,old");
    assertThat(whatFitsAfter(0)).hasSize(2);
    server.segmentSize = 1_000;
    leave(1_000);

    assertThat(whatFitsAfter(1)).hasSize(2);
    assertThat(read().warnings()).singleElement().asString().contains("disks", "web/");
    assertThat(read().sweeps()).extracting(Expiry.Sweep::prefix).containsExactly("web/");

    leave(4_000);
    server.sweeper.run();
    assertThat(pairs()).hasSize(1);

    leave(1_000_000);
    assertThat(after(0)).isEmpty();
  }

  @Test
  void allRulesThatWaitGoOnOnceThereIsRoom() {
    setRule("web/", 1);
    setRule("x/", 1);
    upload("", "web/a,old", "x/a,old");
    server.segmentSize = 1_000;
    leave(1_000);
    assertThat(whatFitsAfter(1)).hasSize(2);

    leave(1_000_000);
    server.sweeper.run();

    assertThat(after(0)).isEmpty();
  }

  @Test
  void aSweepNeedsRoomOnlyForWhatIsDue() {
    setRule("web/", 2);
    upload("", "web/all,late");
    upload(day(-1), "web/all,old", "web/cart,old");
    server.segmentSize = 1_000_000;
    server.dueIn = _ -> 1;
    leave(1_000);

    assertThat(after(1)).containsOnly("web/all,late");
    assertThat(read().sweeps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {10_000, 1_000_000})
  void aSweepPassesWhatDoesNotFitEachDayAndComesBackToIt(long size) {
    setRule("web/", 2);
    for (String name : List.of("a", "huge", "b", "large", "c")) {
      upload(day(-1), "web/" + name + ",old");
    }
    upload("", "web/a,late", "web/c,late");
    server.segmentSize = size;
    server.dueIn = name -> Map.of("web/huge", size, "web/large", 1_000L).getOrDefault(name, 1L);
    leave(1_000);

    assertThat(whatFitsAfter(1))
        .containsOnly("web/a,late", "web/huge,old", "web/large,old", "web/c,late");
    assertThat(whatFitsAfter(1)).containsOnly("web/huge,old", "web/large,old");
    int blocks = server.blocks.size();
    server.sweeper.run();
    assertThat(server.blocks).hasSize(blocks);

    leave(8_000);
    assertThat(whatFitsAfter(0)).containsOnly("web/huge,old");
    assertThat(read().warnings()).hasSize(1);
    assertThat(lag()).isPositive();

    leave(100_000_000);
    assertThat(after(0)).isEmpty();
    assertThat(read().sweeps()).isEmpty();
    assertThat(read().warnings()).isEmpty();
  }

  @Test
  void aSegmentExpiresThoughItsDuePairsDoNotFitTheDisksAtOnce() {
    upgrade();
    setRule("web/", 1);
    upload("", "web/all,old");
    server.segmentSize = 1_000;
    leave(1_000);

    assertThat(whatFitsAfter(1)).isEmpty();
  }

  @Test
  void aShorterRuleLeavesToItsSweepWhatTheDisksHaveNoRoomFor() {
    setRule("web/", 3);
    upload(day(-2), "web/a,old");
    server.segmentSize = 1_000;
    leave(1_000);

    setRule("web/", 1);
    assertThat(pairs()).hasSize(1);

    leave(1_000_000);
    assertThat(after(0)).isEmpty();
  }

  @Test
  void aSweepBarsNoFence() {
    setRule("web/", 1);
    upload("", "web/a,old");
    String before = server.get("/v1/fence").body();

    assertThat(after(1)).isEmpty();

    assertThat(server.get("/v1/fence").body()).isEqualTo(before);
  }

  @Test
  void segmentsUnderNoRuleGetNoDays() {
    setRule("web/", 1);
    server.blocks.clear();

    upload(day(-9), "crm/a,old");

    assertThat(server.changes()).singleElement().hasFieldOrPropertyWithValue("day", Days.NONE);
  }

  @Test
  void aRuleNeedsAPrefixAndUpTo180Days() {
    assertThat(problem(rule("", 3), 400)).contains("prefix must be 1 to 256 bytes");
    assertThat(problem(rule("x".repeat(257), 3), 400)).contains("prefix must be 1 to 256 bytes");
    assertThat(problem(rule("web/", 181), 400)).contains("days");
    assertThat(problem(server.post("/v1/expiry", "{\"prefix\":\"a\"}"), 400))
        .contains("days is required");
    setRule("web/", 180);
  }

  @Test
  void aClusterHasAtMostAThousandRules() {
    IntStream.range(0, 1_000).forEach(number -> setRule(number + "/", 3));

    assertThat(problem(rule("more/", 3), 409)).contains("1,000 rules");
    setRule("7/", 4);
    setRule("8/", 0);
    setRule("more/", 3);
  }

  @Test
  void aCheckpointKeepsTheDateTheRulesAndTheSweeps() {
    setRule("web/", 3);
    Expiry before = read();
    byte[] checkpoint = server.machine.capture().get();
    setRule("web/", 0);

    server.machine.restore(checkpoint);

    assertThat(read()).isEqualTo(before);
    assertThat(new String(Json.write(before), UTF_8))
        .isEqualTo(
            """
            {"today":20828,"rules":[{"prefix":"web/","days":3}],"digest":-3111004187442070106,\
            "sweeps":[{"prefix":"web/","day":20828,"next":0,"due_millis":0}]}\
            """);
  }

  private Expiry read() {
    return server.backend.manifest().expiry(Expiry.NONE, Deadline.after(Duration.ofMinutes(1)));
  }

  private void beforeNextAppend(Runnable action) {
    server.beforeAppend =
        () -> {
          server.beforeAppend = () -> {};
          action.run();
        };
  }

  private HttpResponse<String> rule(String prefix, int days) {
    return server.post("/v1/expiry", "{\"prefix\":\"%s\",\"days\":%d}".formatted(prefix, days));
  }

  private void setRule(String prefix, int days) {
    assertThat(json(rule(prefix, days), 200).get("snapshot").asLong())
        .isEqualTo(server.machine.progress().snapshot());
  }

  private String day(int fromToday) {
    return "day=" + server.today.plusDays(fromToday);
  }

  private void upload(String query, String... rows) {
    String csv = "segment,household\n" + String.join("\n", rows) + "\n";
    json(send(query, UUID.randomUUID().toString(), csv), 200);
  }

  private HttpResponse<String> send(String query, String key, String csv) {
    return server.send(
        server
            .request("/v1/batches?" + query)
            .header("Idempotency-Key", key)
            .POST(BodyPublishers.ofString(csv)));
  }

  private double lag() {
    String name = "reach_expiry_lag_seconds ";
    String line =
        server
            .get("/metrics")
            .body()
            .lines()
            .filter(each -> each.startsWith(name))
            .findAny()
            .orElseThrow();
    return Double.parseDouble(line.substring(name.length()));
  }

  /// The pairs once some days have passed, and every sweep has ended.
  private List<String> after(int days) {
    List<String> pairs = whatFitsAfter(days);
    assertThat(read().sweeps()).isEmpty();
    return pairs;
  }

  /// The same, but sweeps may still wait for room on the disks.
  private List<String> whatFitsAfter(int days) {
    server.today = server.today.plusDays(days);
    if (days > 2) {
      json(server.post("/v1/expiry/date", "{\"date\":\"%s\"}".formatted(server.today)), 200);
    }
    do {
      server.sweep();
    } while (!read().sweeps().stream().allMatch(read()::onlyWaits));
    return pairs();
  }

  private List<String> pairs() {
    var store = new MemoryStore();
    store.apply(server.changes().stream().map(SliceFormat::write).toList());
    Map<Household, String> ids =
        Stream.of("old", "late", "early").collect(Collectors.toMap(Household::of, id -> id));
    return store.days().keySet().stream()
        .map(
            pair ->
                server.dictionary.names().name(pair.segment()) + "," + ids.get(pair.household()))
        .toList();
  }
}
