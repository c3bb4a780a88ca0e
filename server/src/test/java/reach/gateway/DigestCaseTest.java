package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.DigestCase;
import reach.api.DigestSettings;
import reach.api.DigestText;
import reach.base.DigestCases;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.TestGateway.Pair;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.runtime.Versioned;
import reach.sketch.Household;

/// The case and the lengths of digests, in new clusters and in those of earlier releases, and the
/// checks of Base64 where its form is unknown.
class DigestCaseTest extends WithGateway {
  private static final String DIGEST =
      "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";
  private static final String MIXED = DIGEST.substring(0, 32) + upper(DIGEST.substring(32));
  private static final String BASE64 =
      Base64.getEncoder().encodeToString(HexFormat.of().parseHex(DIGEST));
  private static final String MD5 = DIGEST.substring(32);
  private static final String DEVICE = "123e4567-e89b-12d3-a456-426614174000";
  private static final String VERBATIM = "?verbatim_ids=true";
  private static final long UPPER_64 = (long) DigestCases.UPPER << DigestCases.shiftOf(64);

  @ParameterizedTest
  @ValueSource(strings = {DIGEST, DEVICE})
  void aNewClusterFoldsAddsAndRemovalsToLowerCase(String id) {
    json(add("", upper(id)), 200);
    json(add("?padded_ids=true", id), 200);
    json(remove(upper(id)), 200);
    assertThat(server.saved())
        .containsExactly(Pair.of("s", id), Pair.of("s", id), Pair.of("-s", id));
  }

  @Test
  void rowsForOnePairKeepTheirOrderHoweverItsDigestIsSpelled() {
    String csv =
        "segment,household,op\ns,%s,add\ns,%s,add\ns,\"%s\",remove\n"
            .formatted(DIGEST, MIXED, upper(DIGEST));
    json(server.send(keyed("/v1/batches", csv)), 200);
    assertThat(server.saved())
        .containsExactly(Pair.of("s", DIGEST), Pair.of("s", DIGEST), Pair.of("-s", DIGEST));
  }

  @Test
  void eachLengthHasACaseOfItsOwn() {
    json(set(64, "upper"), 200);
    json(set(36, "as_written"), 200);
    json(add("", DIGEST, MIXED, DEVICE, upper(DEVICE), "A".repeat(256)), 200);
    assertSaved(upper(DIGEST), DEVICE, upper(DEVICE), "a".repeat(256));
    assertThat(json(server.get("/v1/digests"), 200))
        .hasToString(
            "{'lengths':[{'length':36,'case':'as_written'},{'length':64,'case':'upper'},{'length':156,'case':'lower'}],'other_lengths':'lower'}"
                .replace('\'', '"'));
  }

  @Test
  void otherIdsAndSegmentsKeepTheirCase() {
    String[] others = {"Bob", "AB".repeat(15), "G" + upper(DIGEST)};
    json(add("", others), 200);
    assertSaved(others);
    json(server.upload("segment,household\n" + upper(DIGEST) + ",h\n"), 200);
    assertThat(server.saved()).contains(Pair.of(upper(DIGEST), "h"));
  }

  @Test
  void digestsInBase64GoBesideHexadecimalOnesOnlyOnceTheyAreAllowed() {
    json(add("", DIGEST), 200);
    server.knownAt = _ -> Set.of(Household.of(DIGEST));
    assertThat(problem(add("", BASE64), 400)).contains("Base64", "reach digests");
    json(remove(BASE64), 200);
    json(set(44, "lower"), 200);
    json(add("", BASE64, DIGEST), 200);
  }

  @Test
  void hexadecimalDigestsGoBesideOnesInBase64OnlyOnceTheyAreAllowed() {
    problem(add("", BASE64, DIGEST), 400);
    json(add("", BASE64, DEVICE), 200);
    server.knownAt = _ -> Set.of(Household.of(BASE64));
    assertThat(problem(add("", DIGEST), 400)).contains("Base64");
    json(set(44, "lower"), 200);
    json(add("", DIGEST), 200);
  }

  @Test
  void feedsInTheTwoFormsNeedNoSettingUntilTheyShareAHousehold() {
    json(add("", "ab".repeat(32)), 200);
    json(add("", BASE64), 200);
    server.knownAt = _ -> Set.of(Household.of(BASE64));
    problem(add("", DIGEST), 400);
    json(add("", "ab".repeat(32)), 200);
    json(add("", BASE64), 200);
    assertThat(problem(add("", upper(DIGEST)), 400)).contains("count twice");
    server.erasedAt = _ -> Stream.of(Household.of(BASE64));
    json(add("", DIGEST), 200);

    server.knownAt =
        _ -> {
          throw new Refusal(Reason.UNAVAILABLE, "a group has no replica");
        };
    json(add("", BASE64), 200);
  }

  @Test
  void aGatewayKnowsAtOnceWhatAnotherHasDoneAboutBase64() {
    json(add("", "ab".repeat(32)), 200);
    json(add("", "ab".repeat(32)), 200);
    // A load shows in the settings only as it commits, which passes no batch through this gateway.
    String load = load(BASE64);
    json(add("", "ab".repeat(32)), 200);
    json(commit(load), 200);
    server.knownAt = _ -> Set.of(Household.of(BASE64));
    assertThat(problem(add("", DIGEST), 400)).contains("count twice");
    json(set(44, "lower"), 200);
    json(add("", DIGEST), 200);
  }

  @Test
  void aTeamDoesNotLearnWhichDigestsTheClusterHas() {
    json(add("", DIGEST), 200);
    server.knownAt = _ -> Set.of(Household.of(DIGEST), Household.of(BASE64));
    json(addAsTeam(BASE64), 200);
    json(addAsTeam(DIGEST), 200);
    assertThat(problem(addAsTeam(BASE64, DIGEST), 400)).contains("count twice");
  }

  @Test
  void aTeamsOwnDigestInASecondFormIsRefused() {
    json(addAsTeam(DIGEST), 200);
    server.knownAt = _ -> Set.of(Household.of(DIGEST));
    problem(addAsTeam(BASE64), 400);
  }

  @Test
  void aLoadMayChangeTheEncodingOfThePrefixThatItReplaces() {
    problem(stage(openOverHex(", \"prefix\": \"t\""), "t", BASE64), 400);
    json(stage(openOverHex(", \"prefix\": \"s\""), "s", BASE64), 200);
  }

  @Test
  void soMayALoadWithNoPrefix() {
    String beside = openOverHex("");
    json(stage(beside, "t", BASE64), 200);
    assertThat(problem(commit(beside), 400)).contains(BASE64, "count twice");
    json(commit(load(BASE64)), 200);
  }

  @Test
  void anyGatewayRefusesACommitThatLeavesTheOtherFormUntilThatIsGoneOrAllowed() throws Exception {
    String first = openOverHex("");
    String second = openOverHex("");
    json(stage(first, "t", BASE64), 200);
    json(stage(second, "u", BASE64), 200);
    server.machine.restore(server.machine.save());
    server.switchGateway();
    problem(commit(first), 400);

    server.knownAt = _ -> Set.of();
    json(commit(first), 200);
    server.knownAt = _ -> Set.of(Household.of(DIGEST));
    problem(commit(second), 400);
    json(set(44, "lower"), 200);
    json(commit(second), 200);
  }

  @Test
  void soMayOneWhoseLaterBatchHasAnotherSegmentOfTheHousehold() {
    json(server.upload("segment,household\nt,%s\ns,%1$s\n".formatted(DIGEST)), 200);
    server.knownAt = _ -> Set.of(Household.of(DIGEST));
    String load = load(BASE64);
    json(server.post("/v1/batches?load=" + load, "segment,household\nt," + BASE64 + "\n"), 200);
    json(commit(load), 200);
  }

  @Test
  void bothFormsOfADigestInOneLoadAreRefused() {
    String load = load(DIGEST);
    assertThat(List.of(add("?load=" + load, BASE64).statusCode(), commit(load).statusCode()))
        .contains(400);
  }

  @Test
  void twoGatewaysCompareTheBatchesOfOneLoad() throws Exception {
    String load = load(DIGEST);
    server.switchGateway();
    assertThat(List.of(add("?load=" + load, BASE64).statusCode(), commit(load).statusCode()))
        .contains(400);
  }

  @Test
  void theyFindSharedDigestsAtTheEndOfLargeBatches() throws Exception {
    String load = load(DIGEST);
    json(add("?load=" + load, digests(0, 40_000, HexFormat.of()::formatHex)), 200);
    server.machine.restore(server.machine.save());
    server.switchGateway();
    Function<byte[], String> base64 = Base64.getEncoder()::encodeToString;
    json(add("?load=" + load, digests(40_000, 50_000, base64)), 200);
    String[] shared = digests(-20_000, 0, base64);
    System.arraycopy(digests(30_000, 40_000, base64), 0, shared, 10_000, 10_000);
    assertThat(problem(add("?load=" + load, shared), 400)).contains("count twice");

    json(add("?load=" + load, digests(-20_000, 0, HexFormat.of()::formatHex)), 200);
    json(commit(load), 200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sortedSourcesAreComparedThoughTheirFirstDigestsDiffer(boolean staged) {
    String[] both =
        Stream.concat(
                Stream.of(digests(0, 20_000, HexFormat.of()::formatHex)).sorted(),
                Stream.of(digests(0, 20_000, Base64.getEncoder()::encodeToString)).sorted())
            .toArray(String[]::new);
    assertThat(problem(add(staged ? "?load=" + load("h") : "", both), 400)).contains("count twice");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitIsRefusedIfTheOtherFormCameWhileItsLoadWasOpen(boolean loadsHex) {
    json(server.upload("segment,household\nfeed,h\n"), 200);
    String load = load(loadsHex ? DIGEST : BASE64);
    String fed = loadsHex ? BASE64 : DIGEST;
    json(server.upload("segment,household\nfeed," + fed + "\n"), 200);
    server.knownAt = _ -> Set.of(Household.of(fed));
    assertThat(problem(commit(load), 400)).contains("count twice");

    json(stage(load, "feed", "h"), 200);
    json(commit(load), 200);
  }

  private static String[] digests(int from, int to, Function<byte[], String> encode) {
    return IntStream.range(from, to)
        .mapToObj(
            seed -> {
              var digest = new byte[32];
              new SplittableRandom(seed).nextBytes(digest);
              return encode.apply(digest);
            })
        .toArray(String[]::new);
  }

  @Test
  void ofTwoFormsThatRaceOnlyOneIsSaved() {
    json(set(64, "lower"), 200);
    assertThat(statusWhileAddingHex(() -> add("", BASE64))).isEqualTo(400);
    assertSaved(DIGEST);
    json(remove(DIGEST), 200);
    json(add("", BASE64), 200);
  }

  @Test
  void aTeamDoesNotLearnWhichDigestsAreBeingSaved() {
    assertThat(statusWhileAddingHex(() -> addAsTeam(BASE64))).isEqualTo(200);
  }

  @Test
  void aLoadInOneFormStopsNoOtherLoad() {
    var _ = load(DIGEST);
    json(commit(load(BASE64)), 200);
  }

  private int statusWhileAddingHex(Supplier<HttpResponse<String>> request) {
    var status = new AtomicInteger();
    server.beforeAppend =
        () -> {
          server.beforeAppend = () -> {};
          status.set(request.get().statusCode());
        };
    json(add("", DIGEST), 200);
    return status.get();
  }

  private String openOverHex(String fields) {
    json(add("", DIGEST), 200);
    server.knownAt = _ -> Set.of(Household.of(DIGEST));
    var load = json(server.post("/v1/loads", "{\"mode\": \"replace\"" + fields + "}"), 200);
    return load.get("load").asString();
  }

  private HttpResponse<String> stage(String load, String segment, String household) {
    return server.post(
        "/v1/batches?load=" + load, "segment,household\n" + segment + "," + household + "\n");
  }

  @Test
  void aVerbatimBatchIsNotFoldedAndNeedsACaseThatKeepsItsSpelling() {
    assertThat(problem(add(VERBATIM, upper(DIGEST)), 400)).contains("count twice");
    json(set(64, "as_written"), 200);
    json(add(VERBATIM, upper(DIGEST), MIXED), 200);
    assertSaved(upper(DIGEST), MIXED);
  }

  @Test
  void aSteadyFeedDoesNotAskTheCatalogForTheSettings() {
    apply(new Envelope(0, new Command.Found("first")));
    json(add("", DIGEST), 200);
    json(add("", DIGEST), 200);
    var commands = new AtomicInteger();
    server.beforeCommand = commands::incrementAndGet;
    json(add("", upper(DIGEST)), 200);
    json(add("", "h"), 200);
    assertThat(commands).hasValue(0);
  }

  @Test
  void aSettledCaseOfAnEarlierReleaseRefusesTheOtherUntilItIsFolded() {
    storeAs(2, UPPER_64);
    json(add("", upper(DIGEST)), 200);
    for (var refused : List.of(add("", DIGEST), add("", MIXED), remove(DIGEST))) {
      assertThat(problem(refused, 400))
          .contains("`reach digests --length 64 --case upper`", "as_written");
    }

    json(set(64, "upper"), 200);
    json(add("", DIGEST), 200);
    assertSaved(upper(DIGEST));
  }

  @Test
  void anUpgradedClusterWithFeedsInBothCasesTakesThemAsWritten() {
    storeAs(2, UPPER_64);
    json(set(64, "as_written"), 200);
    json(add("", DIGEST, upper(DIGEST)), 200);
    assertSaved(DIGEST, upper(DIGEST));
  }

  @Test
  void anUpgradedClusterFoldsNoNewLengthUnasked() {
    storeAs(2, 0);
    assertThat(problem(add("", upper(DEVICE)), 400)).contains("--length 36");
    json(add("", DIGEST), 200);
    json(set(36, "upper"), 200);
    json(add("", upper(DEVICE)), 200);
    assertSaved(DIGEST, upper(DEVICE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCaseThatIsUnknownOrGuessedRefusesDigestsUntilItIsNamed(boolean guessed) {
    storeAs(null, 0);
    if (guessed) {
      apply(new Envelope(0, new Command.GuessCase(UPPER_64, true), 2, null));
      storeAs(2, UPPER_64);
    }
    for (var refused : List.of(add("", DIGEST), add("", upper(DIGEST)), remove(upper(DIGEST)))) {
      assertThat(problem(refused, 400)).contains("does not know", "reach digests --length 64");
    }
    server.assertNothingSaved();

    json(set(64, "lower"), 200);
    json(add("", upper(DIGEST)), 200);
    assertSaved(DIGEST);
  }

  @Test
  void anUnknownCaseStopsNoErasureNoVerbatimBatchAndNoOtherId() {
    storeAs(null, 0);
    json(server.post("/v1/erasures", "{\"households\": [\"" + MIXED + "\"]}"), 200);
    json(add(VERBATIM, upper(DIGEST), MD5), 200);
    json(add("", "h", "1".repeat(64)), 200);
    problem(add("", upper(DIGEST)), 400);
  }

  @ParameterizedTest
  @CsvSource({"lower,upper", "lower,as_written", "as_written,lower", "upper,lower"})
  void aCaseThatIsInUseIsChangedOnlyByForce(String first, String second) {
    json(set(64, first), 200);
    json(set(64, first), 200);
    assertThat(problem(set(64, second), 409)).contains("--force", "--replace");
    json(force(second), 200);
    assertThat(server.get("/v1/digests").body()).contains("\"case\":\"" + second);
  }

  @Test
  void theCaseThatFirstDigestsGotIsInUse() {
    storeAs(2, UPPER_64);
    problem(set(64, "lower"), 409);
    json(add("", DEVICE), 200);
    problem(set(36, "upper"), 409);
  }

  @Test
  void aLateRepeatOfAForcedChangeUndoesNoLaterOne() {
    json(set(64, "lower"), 200);
    json(force("upper"), 200);
    json(force("as_written"), 200);
    var upper = new DigestSettings.Length(64, DigestCase.UPPER);
    apply(new Envelope(0, new Command.SetDigestCase(upper, DigestCase.LOWER)));
    assertThat(server.get("/v1/digests").body()).contains("as_written");
  }

  @ParameterizedTest
  @CsvSource({"0,lower", "28,lower", "63,lower", "160,lower", "64,only_lower", "64,unknown"})
  void anOddSettingIsRefused(int length, String letterCase) {
    problem(set(length, letterCase), 400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"upper", "as_written"})
  void aBatchThatWasFoldedUnderAnotherSettingIsNotCommitted(String next) {
    json(set(64, "lower"), 200);
    server.beforeAppend =
        () -> {
          server.beforeAppend = () -> {};
          json(force(next), 200);
        };
    var batch = keyed("/v1/batches", "segment,household\ns," + upper(DIGEST) + "\n");
    problem(server.send(batch), 503);
    assertThat(server.blocks).isEmpty();

    json(server.send(batch), 200);
    assertSaved(upper(DIGEST));
  }

  @Test
  void aGatewayThatHasMissedAChangeSavesNothingInTheOldCase() {
    letTheGatewayKeepItsSettings();
    json(set(64, "lower"), 200);
    json(add("", DIGEST), 200);
    server.blocks.clear();
    json(force("upper"), 200);

    problem(add("", DIGEST), 503);
    json(add("", DIGEST), 200);
    assertSaved(upper(DIGEST));
  }

  @Test
  void aLoadThatWasFoldedUnderAnotherSettingIsNotCommitted() {
    String load = load(DIGEST);
    json(set(64, "upper"), 200);
    server.machine.restore(server.machine.save());

    problem(add("?load=" + load, DIGEST), 409);
    assertThat(problem(commit(load), 409)).contains("load again");
    json(server.send(server.request("/v1/loads/" + load).DELETE()), 200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", VERBATIM})
  void addsOfASecondLengthAreRefusedUntilItIsAllowed(String query) {
    json(add(query, DIGEST), 200);
    assertThat(problem(add(query, MD5), 400))
        .contains("of 32 characters beside ones of 64", "`reach digests --length 32 --case lower`");
    json(remove(MD5), 200);

    json(set(32, "lower"), 200);
    json(add(query, MD5, DIGEST), 200);
    problem(add(query, DIGEST.substring(24)), 400);
  }

  @Test
  void neitherARemovalNorARefusedBatchMakesALengthTheFirst() {
    problem(add("", DIGEST, MD5), 400);
    problem(add("", MD5, "NULL"), 400);
    server.assertNothingSaved();
    json(remove(MD5), 200);
    json(add("", DIGEST), 200);
  }

  @Test
  void ofTwoFirstLengthsThatRaceOnlyOneIsSaved() {
    server.beforeAppend =
        () -> {
          server.beforeAppend = () -> {};
          json(add("", DIGEST), 200);
        };
    problem(add("", MD5), 400);
    assertSaved(DIGEST);
  }

  @Test
  void aLoadMakesItsLengthTheFirstOnlyAsItCommits() {
    String first = load(MD5);
    String second = load(DIGEST);
    problem(add("?load=" + first, DIGEST), 400);
    server.machine.restore(server.machine.save());

    json(commit(second), 200);
    assertThat(problem(commit(first), 400)).contains("--length 32");
    json(set(32, "lower"), 200);
    json(commit(first), 200);
  }

  @Test
  void idsThatAreNoHashesGoBesideAnyLength() {
    String[] others = {
      DEVICE,
      DEVICE + "-001",
      DEVICE + "-1234",
      "1".repeat(32),
      "7".repeat(40),
      MD5 + "f",
      DIGEST.substring(16)
    };
    json(add("", others), 200);
    json(add("", DIGEST), 200);
    json(add("", others), 200);
    problem(add("", MD5), 400);
  }

  @Test
  void anUpgradedClusterAllowsTheLengthsThatItHasSeen() {
    storeAs(2, UPPER_64 | DigestCases.LOWER);
    json(add("", MD5, upper(DIGEST)), 200);
    problem(add("", DIGEST.substring(24)), 400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasureInOneCaseFollowsTheHouseholdIntoANewCase(boolean staged) {
    apply(new Envelope(0, new Command.Found("first")));
    letTheGatewayKeepItsSettings();
    json(add("", "a".repeat(64)), 200);
    // The gateway now keeps settings that will look right again.
    json(add("", "a".repeat(64)), 200);
    json(force("as_written"), 200);
    eraseAsWritten(MIXED);
    json(force("lower"), 200);
    problem(add("", MIXED), 503);

    for (int feed = 0; feed < 2; feed++) {
      json(staged ? commit(load(MIXED)) : add("", MIXED, "B".repeat(64)), 200);
    }
    assertThat(server.erased())
        .containsExactlyInAnyOrder(
            Stream.concat(DigestText.everyFormOf(MIXED), Stream.of(DIGEST))
                .map(Household::of)
                .toArray(Household[]::new));
    assertThat(json(server.get("/v1/digests"), 200).has("refolded")).isFalse();
  }

  @Test
  void aVerbatimAddIsLookedUpAmongErasuresToo() {
    apply(new Envelope(0, new Command.Found("first")));
    json(set(36, "as_written"), 200);
    eraseAsWritten(upper(DEVICE));
    json(server.post("/v1/digests", "{\"length\": 36, \"case\": \"lower\", \"force\": true}"), 200);
    json(add(VERBATIM, DEVICE), 200);
    assertThat(server.erased()).contains(Household.of(DEVICE));
  }

  @Test
  void aVerbatimErasureCoversBothCasesWhereTheyAreOneHousehold() {
    json(set(36, "upper"), 200);
    eraseAsWritten(upper(DEVICE));
    assertThat(server.erased()).contains(Household.of(DEVICE), Household.of(upper(DEVICE)));
  }

  @Test
  void aGatewayThatHasMissedAChangeSavesNoVerbatimAddInTheOldCase() {
    letTheGatewayKeepItsSettings();
    json(set(64, "lower"), 200);
    json(add(VERBATIM, DIGEST), 200);
    String load = load("h");
    json(add(VERBATIM + "&load=" + load, DIGEST), 200);
    json(force("upper"), 200);

    problem(add(VERBATIM, DIGEST), 503);
    assertThat(problem(add(VERBATIM, DIGEST), 400)).contains("count twice");
    assertThat(problem(commit(load), 409)).contains("load again");
  }

  @Test
  void anErasureDoesNotReachASpellingThatIsKeptApartAgain() {
    refoldAfterErasing("C".repeat(64));
    json(add("", DIGEST), 200);
    json(force("as_written"), 200);
    eraseAsWritten(upper(DIGEST));

    problem(add("", DIGEST), 503);
    json(add("", DIGEST), 200);
    assertThat(server.erased()).doesNotContain(Household.of(DIGEST));
  }

  @Test
  void digestsThatCannotBeCheckedAgainstErasuresWaitUntilTheShardsAnswer() {
    refoldAfterErasing(upper(DIGEST));
    server.beforeErased =
        () -> {
          throw new Refusal(Reason.UNAVAILABLE, "no replica answers");
        };
    problem(add("", DIGEST), 503);
    json(add("", "h"), 200);
    server.beforeErased = () -> {};
    json(add("", DIGEST), 200);
    assertThat(server.erased()).contains(Household.of(DIGEST));
  }

  @Test
  void theCaseOfIdsThatAreOnlyAsLongAsAHashIsInUseToo() {
    apply(new Envelope(0, new Command.Found("first")));
    json(add("", DEVICE + "-0a1"), 200);
    server.machine.restore(server.machine.save());
    assertThat(problem(set(40, "upper"), 409)).contains("--force");
    json(add("", DIGEST), 200);
    json(set(40, "lower"), 200);
  }

  /// Until Base64 is allowed, it reads them for every batch of hashes.
  private void letTheGatewayKeepItsSettings() {
    json(set(44, "lower"), 200);
  }

  private void refoldAfterErasing(String household) {
    apply(new Envelope(0, new Command.Found("first")));
    letTheGatewayKeepItsSettings();
    json(set(64, "as_written"), 200);
    eraseAsWritten(household);
    json(force("lower"), 200);
  }

  private void eraseAsWritten(String household) {
    json(server.post("/v1/erasures" + VERBATIM, "{\"households\": [\"" + household + "\"]}"), 200);
  }

  /// Commits a batch as an earlier release did.
  ///
  /// @param rules 2 for release 0.6.0, and null for those before it
  private void storeAs(@Nullable Integer rules, long cases) {
    var digests = new ChangeRequest.Digests(new DigestCases(cases), new DigestCases(cases));
    var request =
        new ChangeRequest(
            null, null, null, null, null, null, digests, null, null, null, null, null);
    var block = new Block(new BlockId(0, -1 - cases), 0, 1, List.of("n0", "n1", "n2"));
    apply(new Envelope(0, new Command.Found("first"), rules, null));
    apply(new Envelope(0, new Command.Commit(block, List.of(request)), rules, null));
  }

  private void apply(Envelope command) {
    server.machine.apply(Versioned.write(command));
    server.machine.restore(server.machine.save());
  }

  private void assertSaved(String... households) {
    assertThat(server.saved().stream().map(Pair::household))
        .hasSameElementsAs(Stream.of(households).map(Household::of).toList());
  }

  private HttpResponse<String> set(int length, String letterCase) {
    return server.post(
        "/v1/digests", "{\"length\": %d, \"case\": \"%s\"}".formatted(length, letterCase));
  }

  private HttpResponse<String> force(String letterCase) {
    return server.post(
        "/v1/digests", "{\"length\": 64, \"case\": \"%s\", \"force\": true}".formatted(letterCase));
  }

  private String load(String household) {
    String id =
        json(server.post("/v1/loads", "{\"mode\": \"replace\"}"), 200).get("load").asString();
    json(add("?load=" + id, household), 200);
    return id;
  }

  private HttpResponse<String> commit(String load) {
    return server.post("/v1/loads/" + load + "/commit", "");
  }

  private HttpResponse<String> add(String query, String... households) {
    return server.post(
        "/v1/batches" + query, "segment,household\ns," + String.join("\ns,", households) + "\n");
  }

  private HttpResponse<String> addAsTeam(String... households) {
    String team =
        "{\"name\": \"%s\", \"role\": \"producer\", \"prefixes\": [\"acme/\"]}"
            .formatted(UUID.randomUUID());
    String token = json(server.post("/v1/tokens", team), 201).get("token").asString();
    String csv = "segment,household\nacme/1," + String.join("\nacme/1,", households) + "\n";
    return server.send(
        server
            .anonymous("/v1/batches")
            .header("Authorization", "Bearer " + token)
            .POST(BodyPublishers.ofString(csv)));
  }

  private HttpResponse<String> remove(String household) {
    return server.send(keyed("/v1/batches", "segment,household,op\ns," + household + ",remove\n"));
  }

  private HttpRequest.Builder keyed(String path, String body) {
    return server
        .request(path)
        .header("Idempotency-Key", UUID.randomUUID().toString())
        .POST(BodyPublishers.ofString(body));
  }

  private static String upper(String id) {
    return id.toUpperCase(Locale.ROOT);
  }
}
