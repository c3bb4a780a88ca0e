package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import reach.api.ExpiryRule;
import reach.base.Deadline;
import reach.change.Days;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.manifest.Restore;
import reach.runtime.Versioned;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;
import tools.jackson.databind.JsonNode;

/// Most voters' clocks jump. Each segment has one pair, so its name stands for that.
class DateJumpTest extends WithStores {
  private static final LocalDate START = LocalDate.of(2027, 1, 10);

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.SECOND, FormatLevel.THIRD})
  void afterAWeekOffSweepsWaitForTheOperatorButBatchesDoNot(int level) throws IOException {
    begin(level);

    showDay(7);
    add("", "web/new");

    assertThat(days()).isEqualTo(Map.of("web/old", -4, "web/new", 7));
    assertThat(warnings()).singleElement().asString().contains("--confirm-date 2027-01-17");
    assertThat(server.get("/metrics").body()).contains("reach_expiry_unconfirmed_days 7.0");

    assertThat(json(confirm(7), 200).get("date").asString()).isEqualTo("2027-01-17");

    assertThat(days()).isEqualTo(Map.of("web/new", 7));
    assertThat(warnings()).isEmpty();
    assertThat(server.get("/metrics").body()).contains("reach_expiry_unconfirmed_days 0.0");
    showDay(9);
    assertThat(warnings()).isEmpty();
  }

  @Test
  void aConfirmedDateHasOneEntryInTheHistory() throws IOException {
    begin(FormatLevel.FOURTH);
    showDay(7);
    json(confirm(7), 200);
    json(confirm(7), 200);
    assertThat(server.get("/v1/history").body()).containsOnlyOnce("confirmed the date 2027-01-17");
  }

  @Test
  void theStatusSaysWhenTheVotersDatesDiffer() throws IOException {
    begin(FormatLevel.NEWEST);
    showDay(1);
    server.votersDatesDiffer = true;
    assertThat(warnings()).singleElement().asString().contains("are refused", "no two agree");
    server.votersDatesDiffer = false;
    assertThat(warnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.SECOND, FormatLevel.THIRD})
  void clocksThatAreMendedInTimeCostNothingAndNeedNoConfirmation(int level) throws IOException {
    begin(level);
    showDay(3);
    add("", "web/new");
    assertThat(days()).containsKey("web/old");

    showDay(0);

    assertThat(problem(confirm(3), 409)).contains("2027-01-10", "2027-01-13");
    assertThat(days()).isEqualTo(Map.of("web/old", -4, "web/new", 3));
    assertThat(warnings()).isEmpty();
    showDay(2);
    assertThat(days()).containsOnlyKeys("web/new");
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.SECOND, FormatLevel.THIRD})
  void noOtherChangeDropsAPairByAnUnconfirmedDate(int level) throws IOException {
    begin(level);
    add(day(-2), "web/reverted");
    long before = snapshot();
    change("/v1/deletions", "{'segments':['web/reverted']}");
    add("", "crm/undated");
    showDay(400);

    assertThat(add(day(-1), "web/late").get("expired").asInt()).isZero();
    assertThat(add(day(-5), "web/due").get("expired").asInt()).isOne();
    add(day(401), "web/tomorrow");
    String load = change("/v1/loads", "{'mode':'replace'}").get("load").asString();
    add("load=" + load + "&" + day(-1), "web/loaded");
    add("load=" + load, "web/committed");
    change("/v1/loads/" + load + "/commit", "");
    change("/v1/reverts", "{'snapshot':%d,'segments':['web/reverted']}".formatted(before));
    change("/v1/expiry", "{'prefix':'web/','days':3}");
    change("/v1/expiry", "{'prefix':'crm/','days':1}");

    assertThat(days())
        .isEqualTo(
            Map.of(
                "web/reverted", -2,
                "web/late", -1,
                "web/loaded", -1,
                "web/committed", 400,
                "web/tomorrow", 401,
                "crm/undated", 400));
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.SECOND, FormatLevel.THIRD})
  void aConfirmationHoldsForItsOwnDateAlone(int level) throws IOException {
    begin(level);
    showDay(7);
    add("", "web/new");
    problem(confirm(0), 409);
    problem(confirm(8), 409);
    assertThat(days()).containsKey("web/old");
    json(confirm(7), 200);
    json(confirm(7), 200);

    showDay(40);
    problem(confirm(7), 409);

    assertThat(days()).containsOnlyKeys("web/new");
    assertThat(warnings()).hasSize(1);
  }

  @Test
  void aConfirmationThatReachesTheCatalogAfterTheClocksAreMendedExpiresNothing()
      throws IOException {
    begin(FormatLevel.THIRD);

    apply(new Command.SetDate(Days.of(START), Days.of(START) + 40));

    assertThat(days()).containsKey("web/old");
    assertThat(server.machine.expiry().today()).isEqualTo(Days.of(START));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{'date':''}", "{'date':'2027-02-30'}", "{'date':20270110}"})
  void aConfirmationNeedsADate(String body) {
    assertThat(problem(server.post("/v1/expiry/date", body.replace('\'', '"')), 400))
        .contains("date");
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.SECOND, FormatLevel.THIRD})
  void stepsOfTwoDaysPassAndOneOfThreeWaits(int level) throws IOException {
    begin(level);
    for (int day = 2; day <= 10; day += 2) {
      showDay(day);
      assertThat(days()).isEmpty();
      add(day(day - 4), "web/old");
    }

    showDay(13);

    assertThat(days()).containsKey("web/old");
    assertThat(warnings()).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "each step looks like two days in which no gateway ran",
      withExceptions = MultipleFailuresError.class)
  void clocksThatRunAheadInSmallStepsExpireNoPairEarly() throws IOException {
    begin(FormatLevel.NEWEST);
    add("", "web/new");
    for (int day = 2; day <= 6; day += 2) {
      showDay(day);
      var _ = days();
    }

    showDay(0);

    Map<String, Integer> left = days();
    assertSoftly(promise -> promise.assertThat(left).containsKey("web/new"));
  }

  @Test
  @ExpectedToFail(
      value = "lowering days to today would age every pair while clocks are behind",
      withExceptions = MultipleFailuresError.class)
  void aPairThatWasDatedByFastClocksExpiresOnTime() throws IOException {
    begin(FormatLevel.NEWEST);
    showDay(40);
    add("", "web/new");

    for (int day = 0; day <= 6; day++) {
      showDay(day);
      var _ = days();
    }

    Map<String, Integer> left = days();
    assertThat(left).doesNotContainKey("web/old");
    assertSoftly(promise -> promise.assertThat(left).isEmpty());
  }

  @Test
  void pairsOfADateThatWasBehindLastUntilTheMendedDateIsConfirmed() throws IOException {
    begin(FormatLevel.THIRD);
    showDay(-40);
    add("", "web/new");

    showDay(0);

    assertThat(days()).containsOnlyKeys("web/old", "web/new");
    assertThat(warnings()).singleElement().asString().contains("batches again");
  }

  @Test
  void anUpgradeConfirmsNoJump() throws IOException {
    begin(FormatLevel.SECOND);
    showDay(40);
    assertThat(days()).containsKey("web/old");

    server.machine.layout().members().forEach(member -> apply(new Command.Boot(member, null)));
    apply(new Command.RaiseLevel(FormatLevel.THIRD));

    assertThat(days()).containsKey("web/old");
    json(confirm(40), 200);
    assertThat(days()).isEmpty();
  }

  @Test
  void aGatewayThatHasNotHeardOfTheFirstRuleMakesNoJump() {
    add(day(0), "crm/a");
    var rule = new ChangeRequest.SetRule(new ExpiryRule("web/", 5));
    var _ =
        server
            .backend
            .blocks()
            .append(
                BlockParts.sharing(stores.size()),
                new ChangeRequest(null, rule),
                () -> false,
                Deadline.after(Duration.ofMinutes(1)));

    showDay(40);
    add(day(40), "crm/a");

    assertThat(server.machine.expiry().today()).isEqualTo(Days.of(START));
  }

  @Test
  void aRestoreGoesByTheVotersDateWhateverTheEmptyClusterHad() {
    found(FormatLevel.THIRD);
    change("/v1/expiry", "{'prefix':'web/','days':5}");
    long view = server.machine.layout().view().version();
    apply(new Command.BeginRestore(view, "a backup", 815, 1, SketchSpec.DEFAULT));
    Restore restore = server.machine.layout().view().restore();
    apply(new Command.RestoreExpiry(restore.origin(), List.of(new ExpiryRule("web/", 5))));

    showDay(40);
    server.sweeper.run();

    assertThat(server.machine.expiry().today()).isEqualTo(Days.of(START) + 40);
  }

  /// Leaves a pair that is due tomorrow.
  private void begin(int level) {
    found(level);
    change("/v1/expiry", "{'prefix':'web/','days':5}");
    add(day(-4), "web/old");
  }

  private void found(int level) {
    FormatLevel.learn(level);
    leave(Long.MAX_VALUE);
    apply(new Command.Found("first", SketchSpec.DEFAULT, level));
    var status =
        new ClusterStatus(
            true, "n0", 0, 0, 0, 0, 0, 0, List.of(), List.of(), null, List.of(), level);
    server.transport.serve(ClusterStatus.METHOD, (_, _) -> Versioned.write(status));
    server.onCommit =
        (parts, snapshot) -> {
          for (int group = 0; group < stores.size(); group++) {
            stores.get(group).apply(snapshot, 0, List.of(parts.forStore(group)));
          }
        };
  }

  private void showDay(int sinceStart) {
    server.today = START.plusDays(sinceStart);
  }

  private void apply(Command command) {
    byte[] outcome = server.machine.apply(Versioned.write(new Envelope(0, command)));
    assertThat(Versioned.read(outcome, Outcome.class).detail()).isEmpty();
  }

  private static String day(int sinceStart) {
    return "day=" + START.plusDays(sinceStart);
  }

  private JsonNode add(String query, String segment) {
    return change("/v1/batches?" + query, "segment,household\n" + segment + ",h\n");
  }

  private HttpResponse<String> confirm(int sinceStart) {
    return server.post(
        "/v1/expiry/date", "{\"date\":\"%s\"}".formatted(START.plusDays(sinceStart)));
  }

  private List<String> warnings() {
    JsonNode warnings = json(server.get("/v1/status"), 200).get("warnings");
    return warnings.valueStream().map(JsonNode::asString).toList();
  }

  /// By segment, its pair's day counted from the start, once the sweeps have ended.
  private Map<String, Integer> days() throws IOException {
    do {
      server.sweeper.run();
    } while (!server.machine.expiry().sweeps().isEmpty());
    return contents(stores).entrySet().stream()
        .collect(
            Collectors.toMap(
                pair -> pair.getKey().segment(), pair -> pair.getValue() - Days.of(START)));
  }
}
