package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpRequest.BodyPublishers;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.api.HistoryPage;
import reach.base.Json;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.runtime.Versioned;
import reach.wire.FormatLevel;
import tools.jackson.databind.JsonNode;

class HistoryTest extends WithStores {
  private static final Instant NOON = Instant.parse("2026-03-01T12:00:00Z");

  @Test
  void everyChangeHasOneEntryAndRepeatsAndRefusalsHaveNone() {
    begin();
    add("a/1,x\na/2,x\n");
    add("b/1,y\n");
    long before = snapshot();
    for (int copy = 0; copy < 2; copy++) {
      json(server.send(keyed("d", "/v1/deletions", "{'prefixes': ['a/']}")), 200);
    }
    problem(server.send(keyed("e", "/v1/deletions", "{'prefixes': ['typo/']}")), 409);
    change("/v1/reverts", "{'snapshot': %d, 'segments': ['a/1']}".formatted(before));
    load("b/1,y\nb/1,z\n", "POST", "/commit");
    load("b/1,w\n", "DELETE", "");
    change("/v1/erasures", "{'households': ['secret-household']}");
    json(server.post("/v1/details", "segment,name\nb/1,B\nunknown,U\n"), 200);
    change("/v1/pin-period", "{'pin_seconds': 7200}");
    String secret = issue("ann", "");
    // It was not draining, so this changes nothing.
    json(server.send(server.request("/v1/nodes/n1/drain").DELETE()), 200);
    server.machine.restore(server.machine.save());

    List<HistoryPage.Entry> all = history("", TestGateway.TOKEN).reversed();
    assertThat(all.getFirst().detail()).isEqualTo("format level 10");
    assertThat(all.subList(1, all.size()))
        .allMatch(entry -> entry.token().equals("(founding)") && entry.time().equals(NOON))
        .extracting("action", "prefixes", "segments", "pairs")
        .containsExactly(
            tuple("batches", List.of("a/1", "a/2", "b/1"), null, 3L),
            tuple("delete", List.of("a/"), 2L, 2L),
            tuple("revert", List.of("a/1"), 1L, 1L),
            tuple("replace", List.of("b/1"), 1L, 2L),
            tuple("erase", null, null, null),
            tuple("details", List.of("b/1"), 1L, null),
            tuple("settings", null, null, null),
            tuple("tokens", null, null, null));
    assertThat(history("?prefix=a/", TestGateway.TOKEN))
        .extracting("action")
        .containsExactly("erase", "revert", "delete", "batches");
    assertThat(server.get("/v1/history").body()).doesNotContain("secret-household", secret);
  }

  @Test
  void othersSeeOnlyTheirOwnAndNotAnEarlierTokensOfTheSameName() {
    begin();
    add("a/1,x\n");
    String first = issue("feed", ", 'prefixes': ['b/']");
    var batch = server.batch(BodyPublishers.ofString("segment,household\nb/1,x\n"));
    json(server.send(batch.setHeader("Authorization", "Bearer " + first)), 200);

    assertThat(history("", first)).extracting("token", "pairs").containsExactly(tuple("feed", 1L));
    assertThat(server.get("/metrics").body())
        .containsPattern(
            "reach_token_last_write_seconds\\{role=\"producer\",token=\"feed\"} 1.7723664E9");

    json(server.send(server.request("/v1/tokens/feed").DELETE()), 200);
    assertThat(history("", issue("feed", ", 'prefixes': ['c/']"))).isEmpty();
    assertThat(server.get("/metrics").body()).doesNotContain("last_write_seconds{role=\"producer");
  }

  @Test
  void aSpecThatTheClusterActivatesByItselfHasOneEntry() {
    begin();
    var activate = new Command.ActivateSpec(2, server.machine.newestSpec().spec().withSolver(99));
    for (int copy = 0; copy < 2; copy++) {
      server.machine.apply(Versioned.write(new Envelope(0, activate)));
    }

    assertThat(history("?since=2026-03-01", TestGateway.TOKEN))
        .extracting("token", "detail")
        .containsOnlyOnce(tuple("(cluster)", "sketch spec 2"));
  }

  @Test
  void timesChooseEntriesAndSnapshots() {
    begin();
    add("a/1,x\n");
    long early = snapshot();
    stamp(NOON.plusSeconds(90));
    add("a/1,y\n");

    assertThat(history("?since=2026-03-01T13:01:00%2B01:00", TestGateway.TOKEN))
        .extracting("snapshot")
        .containsExactly(snapshot());
    assertThat(history("?since=2026-03-01", TestGateway.TOKEN))
        .extracting("action")
        .containsExactly("batches", "batches", "settings");
    assertThat(
            json(server.get("/v1/history/snapshot?at=2026-03-01T12:01:29.999Z"), 200)
                .get("snapshot")
                .asLong())
        .isEqualTo(early);
    assertThat(
            json(server.get("/v1/history/snapshot?at=2026-03-01T12:01:30Z"), 200)
                .get("snapshot")
                .asLong())
        .isEqualTo(snapshot());
    problem(server.get("/v1/history/snapshot?at=2026-03-01T11:59:59Z"), 410);
    problem(server.get("/v1/history/snapshot?at=2999-01-01"), 422);
  }

  @Test
  void aRuleOrPinPeriodThatChangesNothingHasNoEntry() {
    beginAtTheNewestLevel();
    for (int copy = 0; copy < 2; copy++) {
      change("/v1/expiry", "{'prefix': 'a/', 'days': 30}");
      change("/v1/pin-period", "{'pin_seconds': 7200}");
    }
    change("/v1/expiry", "{'prefix': 'typo/', 'days': 0}");

    assertThat(history("", TestGateway.TOKEN))
        .extracting("detail")
        .startsWith("pin period in seconds: 7200", "expiry in days: 30", "format level 10");
  }

  @Test
  void aChangeToPairsNamesTheSnapshotBeforeIt() {
    beginAtTheNewestLevel();
    long empty = snapshot();
    add("a/1,x\n");
    add("a/1,y\n");
    long full = snapshot();
    change("/v1/deletions", "{'prefixes': ['a/']}");

    assertThat(history("?prefix=a/", TestGateway.TOKEN))
        .extracting("before")
        .containsExactly(full, empty);
  }

  @Test
  void pagesListBatchesOnceThoughTheyGrowBetweenAnyTwo() {
    beginAtTheNewestLevel();
    add("a/1,x\n");
    for (int grownAfter = 0; grownAfter < 5; grownAfter++) {
      for (int days = 1; days <= 3; days++) {
        change("/v1/expiry", "{'prefix': 'b/', 'days': %d}".formatted(days));
      }
      var actions = new ArrayList<String>();
      for (String after = ""; after != null; ) {
        JsonNode page = json(server.get("/v1/history?limit=1" + after), 200);
        if (actions.size() == grownAfter) {
          add("a/1,y\n");
        }
        actions.addAll(page.findValuesAsString("action"));
        after = page.has("next") ? "&after=" + page.get("next").asString() : null;
      }
      assertThat(actions).containsOnlyOnce("batches").hasSameSizeAs(history("", TestGateway.TOKEN));
    }
  }

  @Test
  void badRequestsAreRefusedByName() {
    assertThat(problem(server.get("/v1/history"), 409)).contains("reach upgrade");
    begin();
    for (String query :
        List.of(
            "since=yesterday",
            "since=2026-03-01T12:00",
            "since=2026-02-30",
            "limit=0",
            "limit=1001",
            "after=x",
            "token=a",
            "prefix=%FF")) {
      assertThat(problem(server.get("/v1/history?" + query), 400))
          .contains(query.substring(0, query.indexOf('=')));
    }
    assertThat(problem(server.get("/v1/history/snapshot?at=12"), 400)).contains("at takes a time");
    assertThat(problem(server.get("/v1/history/snapshot"), 400)).contains("at takes a time");
  }

  private void begin() {
    upgrade();
    stamp(NOON);
    json(server.get("/v1/snapshot"), 200);
  }

  private void beginAtTheNewestLevel() {
    begin();
    server.machine.apply(
        Versioned.write(new Envelope(0, new Command.RaiseLevel(FormatLevel.FOURTH))));
    json(server.get("/v1/snapshot"), 200);
  }

  private void stamp(Instant time) {
    server.machine.apply(Versioned.write(new Envelope(0, new Command.Stamp(time.toEpochMilli()))));
  }

  private void add(String rows) {
    json(server.upload("segment,household\n" + rows), 200);
  }

  private void load(String rows, String method, String ending) {
    String id =
        json(server.post("/v1/loads", "{\"mode\": \"replace\"}"), 200).get("load").asString();
    json(server.post("/v1/batches?load=" + id, "segment,household\n" + rows), 200);
    var end = server.request("/v1/loads/" + id + ending).method(method, BodyPublishers.noBody());
    assertThat(server.send(end).statusCode()).isBetween(200, 204);
  }

  private String issue(String name, String more) {
    String body = "{'name': '%s', 'role': 'producer'%s}".formatted(name, more).replace('\'', '"');
    return json(server.post("/v1/tokens", body), 201).get("token").asString();
  }

  private List<HistoryPage.Entry> history(String query, String token) {
    var request =
        server.anonymous("/v1/history" + query).header("Authorization", "Bearer " + token);
    return Json.MAPPER.treeToValue(json(server.send(request), 200), HistoryPage.class).entries();
  }
}
