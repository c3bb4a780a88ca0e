package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import reach.api.DigestForm;
import reach.api.DigestText;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.SliceFormat;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.runtime.Versioned;
import reach.sketch.Household;
import reach.sketch.Sharding;

class ErasuresTest extends WithGateway {
  private String erase(String household) {
    return json(post("", household), 200).get("erasure").asString();
  }

  private HttpResponse<String> post(String query, String... households) {
    return server.post(
        "/v1/erasures" + query, Json.MAPPER.writeValueAsString(Map.of("households", households)));
  }

  private List<Long> erased() {
    return server.changes().stream()
        .flatMap(change -> Arrays.stream(((Change.Erase) change).households().positions()).boxed())
        .toList();
  }

  @Test
  @ExpectedToFail(
      value = "the ID has the cluster's name, and the catalog does not keep when that changed",
      withExceptions = MultipleFailuresError.class)
  void aRepeatGetsTheFirstIdThoughALossHasRenamedTheCluster() {
    var erasure =
        server
            .request("/v1/erasures")
            .header("Idempotency-Key", "once")
            .POST(BodyPublishers.ofString("{\"households\": [\"h\"]}"));
    String first = json(server.send(erasure), 200).get("erasure").asString();
    server.machine.apply(Versioned.write(new Envelope(0, new Command.RecordLoss(7))));

    String again = json(server.send(erasure), 200).get("erasure").asString();
    assertThat(erased()).hasSize(1);
    assertSoftly(promise -> promise.assertThat(again).isEqualTo(first));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1234.0", " h-1", "h-2\r", "\uFEFFh-3", "'h-4'", "NULL"})
  void anIdThatAToolHasChangedIsRefusedUnlessItIsMeant(String changed) {
    assertThat(problem(post("", "h-0", changed), 400)).contains("households[1]", "verbatim_ids");
    server.assertNothingSaved();
    json(post("?padded_ids=true", changed), changed.startsWith(" ") ? 200 : 400);
    json(post("?verbatim_ids=true", changed), 200);
    assertThat(erased()).containsOnly(Household.of(changed).position());
  }

  @Test
  void aVerbatimErasureCoversBothCasesOfALengthThatTheClusterFolds() {
    json(server.post("/v1/digests", "{\"length\": 64, \"case\": \"upper\"}"), 200);
    json(post("?verbatim_ids=true", "C".repeat(32), "d".repeat(64), "e".repeat(40)), 200);
    assertThat(erased())
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(
                    "C".repeat(32),
                    "c".repeat(32),
                    "cccccccc-cccc-cccc-cccc-cccccccccccc",
                    "d".repeat(64),
                    "D".repeat(64),
                    "e".repeat(40),
                    "E".repeat(40))
                .flatMap(DigestText::everyFormOf)
                .distinct()
                .map(id -> Household.of(id).position())
                .toList());
  }

  @Test
  void aDigestIsErasedInBothCasesUnlessItIsMeantAsWritten() {
    json(server.post("/v1/digests", "{\"length\": 32, \"case\": \"as_written\"}"), 200);
    json(post("?verbatim_ids=true", "C".repeat(32)), 200);
    json(post("", "a".repeat(32), "B".repeat(64), "h-Ab"), 200);
    assertThat(erased())
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(
                    "C".repeat(32),
                    "a".repeat(32),
                    "A".repeat(32),
                    "cccccccc-cccc-cccc-cccc-cccccccccccc",
                    "aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa",
                    "b".repeat(64),
                    "B".repeat(64),
                    "h-Ab")
                .flatMap(DigestText::everyFormOf)
                .distinct()
                .map(id -> Household.of(id).position())
                .toList());
  }

  @Test
  void numbersThatHavePairsWithLeadingZerosAreCountedEvenOnceTheyAreErasedWithout() {
    Set<Household> known =
        Stream.of("000007", "012345", "123456", "0123456", "7", "000009")
            .map(Household::of)
            .collect(Collectors.toSet());
    server.knownAt = _ -> known;
    server.erasedAt = _ -> Stream.of(Household.of("7"), Household.of("000009"));
    var answer = json(post("", "7", "8", "9", "12345", "123456"), 200);
    assertThat(answer.get("with_leading_zeros").asInt()).isEqualTo(2);
    assertThat(erased()).hasSize(5);
    assertThat(json(post("", "12345", "012345"), 200).has("with_leading_zeros")).isFalse();
  }

  @Test
  void aDigestThatHasPairsWithItsLeadingZerosIsCounted() {
    server.knownAt = _ -> Set.of(Household.of("00" + "a".repeat(62)));
    server.erasedAt = _ -> Stream.empty();
    var answer = json(post("", "A".repeat(62), "b".repeat(63)), 200);
    assertThat(answer.path("with_leading_zeros").asInt(0)).isOne();
  }

  @Test
  void soIsALongNumberAndOneThatHasLostManyZeros() {
    String account = "1".repeat(21);
    server.knownAt =
        _ ->
            Stream.of("0" + account, "0000012345", "1000000000")
                .map(Household::of)
                .collect(Collectors.toSet());
    server.erasedAt = _ -> Stream.empty();
    assertThat(json(post("", account), 200).path("with_leading_zeros").asInt(0)).isOne();
    assertThat(json(post("", "12345", "1000000000"), 200).path("with_leading_zeros").asInt(0))
        .isOne();
  }

  @Test
  @ExpectedToFail("a twin is erased only in the forms that the cluster has had")
  void aUuidStaysErasedWithoutDashesUnderALaterForm() {
    String uuid = "123e4567-e89b-12d3-a456-426614174000";
    json(post("", uuid), 200);
    String later = DigestText.converted(uuid.replace("-", ""), DigestForm.BASE64);
    assertThat(erased()).contains(Household.of(later).position());
  }

  @Test
  void foundCountsEachIdThatWasKnownJustBeforeInEitherCaseOnce() {
    var known =
        Stream.of("h-1", "a".repeat(32), "A".repeat(32), "b".repeat(32))
            .map(Household::of)
            .collect(Collectors.toSet());
    server.knownAt = snapshot -> snapshot == 0 ? known : Set.of();
    server.erasedAt = _ -> Stream.empty();
    var answer = json(post("", "h-1", "h-1", "h-2", "a".repeat(32), "B".repeat(32)), 200);
    assertThat(answer.get("found").asInt()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "?verbatim_ids=true"})
  void aDigestInAnyEncodingIsFoundAndErasedInEveryOther(String query) {
    server.erasedAt = _ -> Stream.empty();
    String bare = "q6ur" + "+/v7".repeat(4) + "qw";
    String url = bare.replace("+/", "-_");
    List<String> forms =
        List.of("ababab" + "fb".repeat(12) + "ab", bare, bare + "==", url, url + "==");
    for (String stored : forms) {
      server.knownAt = _ -> Set.of(Household.of(stored));
      for (String listed : forms) {
        server.blocks.clear();
        assertThat(json(post(query, listed), 200).get("found").asInt()).isOne();
        assertThat(server.erased()).as(listed).contains(Household.of(stored));
      }
    }
  }

  @Test
  void aRepeatCountsThePairsFromBeforeTheErasureThatItNames() {
    String first = erase("h-1");
    server.knownAt = _ -> Set.of(Household.of("h-1"));
    server.erasedAt = at -> at == 0 ? Stream.empty() : server.erased();
    String body = "{\"households\": [\"h-1\"], \"repeats\": \"%s\"}";
    assertThat(json(post("", "h-1"), 200).get("found").asInt()).isZero();
    assertThat(json(server.post("/v1/erasures", body.formatted(first)), 200).get("found").asInt())
        .isOne();
    problem(server.post("/v1/erasures", body.formatted("nonsense")), 404);
  }

  @Test
  void anIdThatWasOnlyErasedBeforeIsNotFound() {
    server.knownAt = _ -> Set.of(Household.of("h-1"), Household.of("ann@example.com"));
    server.erasedAt = at -> at == 0 ? Stream.of(Household.of("ann@example.com")) : server.erased();
    var answer = json(post("", "h-1", "h-2", "ann@example.com"), 200);
    assertThat(answer.get("found").asInt()).isOne();
    assertThat(answer.get("erased_before").asInt()).isOne();
  }

  @Test
  void aReplayRepeatsTheFirstCountWhateverTheShardsNowSay() {
    var request =
        server
            .request("/v1/erasures")
            .header("Idempotency-Key", "k")
            .POST(BodyPublishers.ofString("{\"households\": [\"h-1\"]}"));
    server.knownAt = _ -> Set.of(Household.of("h-1"));
    server.erasedAt = _ -> Stream.empty();
    var first = json(server.send(request), 200);
    server.knownAt =
        _ -> {
          throw new Refusal(Reason.SNAPSHOT_EXPIRED, "it is no longer kept");
        };
    assertThat(json(server.send(request), 200)).isEqualTo(first);
    assertThat(first.get("found").asInt()).isOne();
  }

  @Test
  void anErasureHoldsThoughTheShardsCannotSayWhomItFound() {
    server.knownAt =
        _ -> {
          throw new Refusal(Reason.UNAVAILABLE, "no replica answers");
        };
    assertThat(json(post("", "h-1"), 200).get("found").isNull()).isTrue();
    assertThat(erased()).containsOnly(Household.of("h-1").position());
  }

  @Test
  void aHouseholdGoesAsWrittenToItsOwnGroupAlone() {
    json(post("?verbatim_ids=true", " 1.0"), 200);

    Household household = Household.of(" 1.0");
    byte[] slice =
        server.blocks.getFirst().slices()[new Sharding(6, 3).groupOf(household.placement())];
    var erased = (Change.Erase) SliceFormat.read(slice).getFirst();
    assertThat(erased.households().positions()).containsExactly(household.position());
    assertThat(server.changes()).hasSize(1);
    problem(server.post("/v1/erasures", "{\"households\": []}"), 400);
  }

  @Test
  void anErasureIsPurgedOnlyOnceTheCatalogSaysSo() {
    String first = "/v1/erasures/" + erase("1");
    String second = "/v1/erasures/" + erase("2");
    assertThat(server.get(first).body()).isEqualTo("{\"purged\":false}");
    server.machine.apply(Versioned.write(new Envelope(0, new Command.MarkPurged(0, 1))));

    assertThat(server.get(first).body()).isEqualTo("{\"purged\":true}");
    assertThat(server.get(second).body()).isEqualTo("{\"purged\":false}");
    problem(server.get(second + "0"), 404);
    problem(server.get("/v1/erasures/nonsense"), 404);
    server.history = Optional.of("second");
    assertThat(problem(server.get(first), 410)).contains("send it again");
  }
}
