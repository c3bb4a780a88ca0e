package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.FormSetting;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.ErasureSlices;
import reach.gateway.TestGateway.Pair;
import reach.gateway.batch.DigestFolder;
import reach.gateway.batch.FormConverter;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.runtime.Versioned;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

/// Digests in hexadecimal and in Base64, in new clusters and in those of earlier releases.
class DigestFormTest extends WithStores {
  private static final String HEX = "fbff" + "0123456789abcde".repeat(4);
  private static final String UPPER = HEX.toUpperCase(Locale.ROOT);
  private static final String BASE64 =
      Base64.getEncoder().encodeToString(HexFormat.of().parseHex(HEX));
  private static final String URL =
      Base64.getUrlEncoder().encodeToString(HexFormat.of().parseHex(HEX));
  private static final String BARE = URL.replace("=", "");
  private static final List<String> SPELLINGS =
      List.of(HEX, UPPER, BASE64, URL, BARE, BASE64.replace("=", ""));

  @ParameterizedTest
  @ValueSource(strings = {"", "?verbatim_ids=true"})
  void aNewClusterTakesEveryFormForOneHousehold(String query) throws IOException {
    found();
    for (String id : List.of(BASE64, HEX, URL, BARE)) {
      json(batch(query, "s," + id + ",add"), 200);
      assertHolds("s", HEX);
      json(batch(query, "s," + URL + ",remove"), 200);
      assertHolds("s");
    }
  }

  @Test
  void aBatchMayRemoveOneFormAndAddTheOther() throws IOException {
    found();
    add(HEX);
    json(batch("", "s," + HEX + ",remove", "s," + BASE64 + ",add"), 200);
    assertHolds("s", HEX);
  }

  @Test
  void formsThatRaceThroughTwoGatewaysAreOneHousehold() throws IOException {
    found();
    try (Gateway other = server.anotherGateway()) {
      URI batches = URI.create("http://127.0.0.1:" + other.port() + "/v1/batches");
      var base64 = server.batch(BodyPublishers.ofString("segment,household\ns," + BASE64 + "\n"));
      beforeTheNextAppend(() -> json(server.send(base64.uri(batches)), 200));
      add(HEX);
    }
    assertHolds("s", HEX);
  }

  @Test
  void twoTeamsFormsOfADigestAreOneHousehold() throws IOException {
    found();
    for (String team : List.of("a", "b")) {
      String wanted =
          "{\"name\": \"%s\", \"role\": \"producer\", \"prefixes\": [\"%1$s/\"]}".formatted(team);
      String token = json(server.post("/v1/tokens", wanted), 201).get("token").asString();
      String csv = "segment,household\n%s/1,%s\n".formatted(team, team.equals("a") ? HEX : BASE64);
      var request = server.anonymous("/v1/batches").header("Authorization", "Bearer " + token);
      json(server.send(request.POST(BodyPublishers.ofString(csv))), 200);
    }
    assertThat(contents(stores)).containsOnlyKeys(Pair.of("a/1", HEX), Pair.of("b/1", HEX));
  }

  @Test
  void aLoadOfBothFormsHasOneHousehold() {
    found();
    String load = load(HEX);
    json(stage(load, BASE64), 200);
    json(commit(load), 200);
    assertThat(server.saved()).containsOnly(Pair.of("s", HEX));
  }

  @Test
  void aSteadyFeedOfBothFormsAsksNeitherTheCatalogNorTheShards() {
    found();
    add(HEX);
    add(HEX);
    server.beforeCommand = DigestFormTest::beAway;
    server.beforeErased = DigestFormTest::beAway;
    json(server.upload("segment,household\ns,%s\ns,%s\n".formatted(BASE64, HEX)), 200);
  }

  @ParameterizedTest
  @EnumSource(names = {"HEX", "BASE64"})
  void convertingAllocatesNothingForARow(DigestForm form) {
    var stated = new FormSetting(64, form, List.of(DigestForm.AS_WRITTEN), null);
    DigestSettings settings = DigestSettings.NEW.with(stated);
    var folder = new DigestFolder(false, settings, () -> settings);
    byte[][] ids = SPELLINGS.stream().map(id -> id.getBytes(UTF_8)).toArray(byte[][]::new);
    FormConverter.Target nowhere = (_, _, _, _) -> {};
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int rows = 100_000;
    long before = 0;
    for (int row = -rows; row < rows; row++) {
      before = row == 0 ? threads.getCurrentThreadAllocatedBytes() : before;
      byte[] id = ids[Math.floorMod(row, ids.length)];
      folder.fold(id, 0, id.length, row % 5 == 0, nowhere);
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(rows);
  }

  @Test
  void base64IsPutInTheCaseOfItsLengthWhichIsThenInUse() throws IOException {
    found();
    json(set("'length': 64, 'case': 'upper'"), 200);
    add(BASE64);
    assertHolds("s", UPPER);

    add("q6urq6urq6urq6urq6urqw==");
    problem(set("'length': 32, 'case': 'upper'"), 409);
  }

  @Test
  void theCaseOfTheLengthOfBase64ChangesNoForm() throws IOException {
    found();
    add(HEX);
    json(set("'length': 44, 'case': 'lower'"), 200);
    server.switchGateway();
    add(BASE64);
    assertHolds("s", HEX);
  }

  @Test
  void aFormThatAnEmptyClusterOnceHadLeavesNoTrace() throws IOException {
    found();
    json(setForm("as_written", false), 200);
    json(setForm("hex", false), 200);
    SPELLINGS.forEach(this::add);
    assertHolds("s", HEX);
  }

  @Test
  @ExpectedToFail("ordinary IDs that look like Base64 with no padding may have pairs as written")
  void unpaddedBase64IsConvertedAgainOnceAsWrittenHasEnded() throws IOException {
    found();
    json(setForm("as_written", false), 200);
    add(HEX);
    json(setForm("hex", true), 200);
    server.switchGateway();
    add(BARE);
    assertHolds("s", HEX);
  }

  @Test
  void idsOfDecimalDigitsPutTheirFormInUse() throws IOException {
    found();
    String digits = "7".repeat(64);
    add(digits);
    problem(setForm("base64", false), 409);
    json(setForm("base64", true), 200);
    server.switchGateway();
    remove(digits);
    assertHolds("s");
  }

  @Test
  void anOperatorMayAllowBothForms() throws IOException {
    found();
    add(HEX);
    json(setForm("as_written", false), 200);
    server.switchGateway();
    add(BASE64);
    assertHolds("s", HEX, BASE64);
    remove(BASE64);
    assertHolds("s", HEX);
  }

  @Test
  void butNotUnforcedOnceSomeWereConverted() throws IOException {
    found();
    add(BASE64);
    json(set("'length': 44, 'case': 'lower'"), 200);
    assertThat(problem(setForm("as_written", false), 409)).contains("--force");
    add(BASE64);
    assertHolds("s", HEX);
  }

  @ParameterizedTest
  @ValueSource(strings = {"hex", "base64", "base64url_unpadded", "as_written"})
  void aPairIsRemovedInTheSpellingThatAddedItWhateverTheFormHasBecome(String first)
      throws IOException {
    upgradeAfter(() -> SPELLINGS.forEach(this::add));
    for (String form : List.of(first, "base64url", "hex", "as_written")) {
      json(setForm(form, true), 200);
      server.switchGateway();
      SPELLINGS.forEach(this::remove);
      assertHolds("s");
      SPELLINGS.forEach(this::add);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"base64", "base64url_unpadded", "as_written"})
  void anErasureInAnyFormOutlastsEveryChangeOfForm(String form) throws IOException {
    found();
    add(HEX);
    change("/v1/erasures", "{'households': ['" + BARE + "']}");
    json(setForm(form, true), 200);
    server.switchGateway();
    server.beforeErased = DigestFormTest::beAway;
    SPELLINGS.forEach(this::add);
    assertHolds("s");
  }

  @Test
  void anUpgradedClusterConvertsOnlyOnceItsFormIsStated() throws IOException {
    upgradeAfter(
        () -> {
          add(HEX);
          assertThat(problem(setForm("hex", false), 409)).contains("reach upgrade");
        });
    server.knownAt = _ -> Set.of(Household.of(HEX));
    assertThat(problem(batch("", "s," + BASE64 + ",add"), 400))
        .contains("reach digests --length 64 --form hex");
    problem(setForm("base64", false), 409);

    json(setForm("hex", false), 200);
    add(BASE64);
    assertHolds("s", HEX);
    assertThat(server.get("/v1/digests").body())
        .contains("\"forms\":[{\"length\":64,\"form\":\"hex\"}]");
  }

  @Test
  void oneThatHasBase64ConvertsToThat() throws IOException {
    upgradeAfter(() -> add(BASE64));
    problem(setForm("hex", false), 409);
    json(setForm("base64", false), 200);
    Stream.of(HEX, UPPER, URL).forEach(this::add);
    assertHolds("s", BASE64);
    remove(UPPER);
    assertHolds("s");
  }

  @Test
  void itsIdsThatOnlyLookLikeUnpaddedBase64KeepTheirFingerprints() throws IOException {
    String ordinary = "0ujtsYcgvSTl8PAuAdqWYSMnLOw";
    upgradeAfter(() -> add(ordinary));
    json(set("'length': 40, 'form': 'hex'"), 200);
    add(ordinary);
    assertHolds("s", ordinary);
  }

  @Test
  void anEmptyClusterConvertsFromItsUpgradeOn() throws IOException {
    upgradeAfter(() -> {});
    add(BASE64);
    assertHolds("s", HEX);
  }

  @Test
  void soDoesOneThatWasFoundedAtLevel8AndHasHadHexadecimalButNoBase64() throws IOException {
    foundAt(FormatLevel.SECOND);
    String ordinary = "0ujtsYcgvSTl8PAuAdqWYSMnLOw";
    upgradeAfter(() -> List.of(HEX, ordinary).forEach(this::add));
    List.of(BASE64, URL, ordinary).forEach(this::add);
    assertHolds("s", HEX, ordinary);
  }

  @ParameterizedTest
  @ValueSource(strings = {"level 7", "Base64", "open load", "erasure", "both cases", "loss"})
  void oneThatMayHaveAnotherFormWaitsForAnOperator(String cause) {
    foundAt(cause.equals("level 7") ? FormatLevel.FIRST : FormatLevel.SECOND);
    server.machine.apply(
        Versioned.write(new Envelope(0, new Command.RaiseLevel(FormatLevel.SECOND))));
    add("h");
    switch (cause) {
      case "Base64" -> add(URL);
      case "open load" -> assertThat(load(URL)).isNotEmpty();
      case "erasure" -> change("/v1/erasures", "{'households': ['h']}");
      case "both cases" -> json(set("'length': 64, 'case': 'as_written'"), 200);
      case "loss" ->
          server.machine.apply(Versioned.write(new Envelope(0, new Command.RecordLoss(1))));
      default -> {}
    }
    upgrade();
    assertThat(server.machine.layout().view().level()).isEqualTo(FormatLevel.NEWEST);
    assertThat(server.get("/v1/digests").body()).doesNotContain("\"length\":64,\"form\"");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlierReleasesErasureFollowsItsDigestIntoTheStatedForm(boolean erasedInHex)
      throws IOException {
    String erased = erasedInHex ? HEX : BASE64;
    String stored = erasedInHex ? BASE64 : HEX;
    upgradeAfter(
        () -> {
          add(stored);
          eraseInOneForm(erased);
        });
    json(setForm(erasedInHex ? "base64" : "hex", false), 200);
    server.beforeErased = DigestFormTest::beAway;
    problem(batch("", "s," + erased + ",add"), 503);
    problem(batch("", "s," + stored + ",add"), 503);

    server.beforeErased = () -> {};
    add(erased);
    assertHolds("s");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNKNOWN")
  void anEarlierReleasesErasureHoldsUnderEveryForcedForm(DigestForm forced) throws IOException {
    upgradeAfter(
        () -> {
          add(URL);
          eraseInOneForm(URL);
        });
    json(setForm(forced.label(), true), 200);
    SPELLINGS.forEach(this::add);
    assertHolds("s");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void aRemovalReachesEveryFormThatWasHashedAsWritten(int spelling) throws IOException {
    foundAt(FormatLevel.FIRST);
    upgradeAfter(() -> add(SPELLINGS.get(spelling)));
    json(setForm("as_written", true), 200);
    remove("ab".repeat(32));
    add("ab".repeat(32));
    // As through another gateway, so this one still has the older setting.
    var set = new Command.SetDigestForm(64, DigestForm.HEX, DigestForm.AS_WRITTEN);
    server.machine.apply(Versioned.write(new Envelope(0, set)));

    problem(batch("", "s," + HEX + ",remove"), 503);
    remove(HEX);
    assertHolds("s", "ab".repeat(32));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noFormIsAssumedAndTheSameDigestInAnyOtherIsRefused(boolean padded) {
    foundAt(FormatLevel.SECOND);
    upgradeAfter(() -> add(padded ? URL : BARE));
    server.knownAt = _ -> Set.of(Household.of(padded ? URL : BARE));
    assertThat(server.get("/v1/digests").body()).doesNotContain("\"length\":64,\"form\"");
    assertThat(problem(batch("", "s," + HEX + ",add"), 400)).contains("twice");
    assertThat(problem(batch("", "s," + BASE64 + ",add"), 400)).contains("twice");
  }

  @Test
  void aFormThatTheThirdLevelAssumedIsCheckedAndCanBeMended() throws IOException {
    foundAt(FormatLevel.SECOND);
    add(BARE);
    server
        .machine
        .layout()
        .members()
        .forEach(
            node ->
                server.machine.apply(
                    Versioned.write(new Envelope(0, new Command.Boot(node, null)))));
    server.machine.apply(
        Versioned.write(new Envelope(0, new Command.RaiseLevel(FormatLevel.THIRD))));
    upgrade();
    server.switchGateway();
    server.knownAt = _ -> Set.of(Household.of(BARE));
    for (String id : List.of(HEX, BASE64)) {
      assertThat(problem(batch("", "s," + id + ",add"), 400)).contains("--form base64url_unpadded");
    }

    json(setForm("base64url_unpadded", false), 200);
    SPELLINGS.forEach(this::add);
    assertHolds("s", BARE);
  }

  /// As releases before 0.9.0 did.
  private void eraseInOneForm(String id) {
    var parts = ErasureSlices.of(List.of(Household.of(id)), new Sharding(6, 3));
    var request = new ChangeRequest(null, new ChangeRequest.Erase());
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    var _ = server.backend.blocks().append(BlockParts.of(parts), request, () -> false, deadline);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchOnItsWayIsSentAgainIfItsFormIsNoLongerTheClusters(boolean fromLevel8)
      throws IOException {
    add(HEX);
    if (!fromLevel8) {
      upgrade();
    }
    beforeTheNextAppend(
        () -> {
          upgrade();
          json(setForm("hex", false), 200);
        });
    problem(batch("", "s," + BASE64 + ",add"), 503);
    add(BASE64);
    assertHolds("s", HEX);
  }

  @Test
  void anOpenLoadCommitsOnlyIfItIsInTheStatedForm() {
    add("h");
    String inHex = load(HEX);
    String inBase64 = load(BASE64);
    upgrade();
    json(stage(inBase64, "h"), 200);
    json(stage(inBase64, "ab".repeat(32)), 200);
    json(setForm("hex", false), 200);
    server.machine.restore(server.machine.save());

    assertThat(problem(commit(inBase64), 409)).contains("load again");
    json(stage(inHex, BASE64), 200);
    json(commit(inHex), 200);
  }

  @Test
  void aRestoreChecksForErasuresThatAnotherBackupHasInOneFormAlone() {
    DigestSettings converting = DigestSettings.NEW.with(new FormSetting(64, DigestForm.HEX));
    assertThat(converting.mayMissErasuresOf(DigestSettings.NEW)).isTrue();
    assertThat(
            converting.mayMissErasuresOf(converting.with(new FormSetting(64, DigestForm.BASE64))))
        .isFalse();
    assertThat(DigestSettings.NEW.mayMissErasuresOf(converting)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'length': 44, 'form': 'hex'",
        "'length': 64, 'form': 'unknown'",
        "'length': 64, 'form': 'hex', 'case': 'lower'",
        "'length': 64"
      })
  void anOddSettingIsRefused(String setting) {
    found();
    problem(set(setting), 400);
  }

  private static void beAway() {
    throw new Refusal(Reason.UNAVAILABLE, "it does not answer");
  }

  private void found() {
    server.machine.apply(Versioned.write(new Envelope(0, new Command.Found("first"))));
  }

  /// As the release of that level did, whose solver had the same number.
  private void foundAt(int level) {
    var found = new Command.Found("first", SketchSpec.DEFAULT.withSolver(level), level);
    server.machine.apply(Versioned.write(new Envelope(0, found)));
  }

  private void upgradeAfter(Runnable earlier) {
    earlier.run();
    upgrade();
    server.machine.restore(server.machine.save());
  }

  private void beforeTheNextAppend(Runnable step) {
    server.beforeAppend =
        () -> {
          server.beforeAppend = () -> {};
          step.run();
        };
  }

  private void assertHolds(String segment, String... households) throws IOException {
    assertThat(contents(stores).keySet())
        .hasSameElementsAs(Stream.of(households).map(id -> Pair.of(segment, id)).toList());
  }

  private HttpResponse<String> set(String fields) {
    return server.post("/v1/digests", "{" + fields.replace('\'', '"') + "}");
  }

  private HttpResponse<String> setForm(String form, boolean force) {
    return set("'length': 64, 'form': '%s', 'force': %b".formatted(form, force));
  }

  private void add(String household) {
    json(batch("", "s," + household + ",add"), 200);
  }

  private void remove(String household) {
    json(batch("", "s," + household + ",remove"), 200);
  }

  private HttpResponse<String> batch(String query, String... rows) {
    String csv = "segment,household,op\n" + String.join("\n", rows) + "\n";
    return server.send(keyed(UUID.randomUUID().toString(), "/v1/batches" + query, csv));
  }

  private String load(String household) {
    String id = change("/v1/loads", "{'mode': 'replace'}").get("load").asString();
    json(stage(id, household), 200);
    return id;
  }

  private HttpResponse<String> stage(String load, String household) {
    return server.post("/v1/batches?load=" + load, "segment,household\ns," + household + "\n");
  }

  private HttpResponse<String> commit(String load) {
    return server.post("/v1/loads/" + load + "/commit", "");
  }
}
