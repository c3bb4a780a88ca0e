package reach.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.web.Browser.eventually;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import picocli.CommandLine;
import reach.api.ReachRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.TokenRequest;
import reach.api.When;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;
import reach.faults.TestPorts;
import reach.gateway.TestIssuer;
import tools.jackson.databind.JsonNode;

/// The planner's page in a real browser, on a real cluster that `./reach load` fills.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PageIT {
  private static final String HEADER = "segment,household\n";
  private static final String HOSTILE = "=<img src=x onerror=alert(1)>&#";
  private static final int PIN_SECONDS = 30;

  /// Stands in for a gateway that never answers, and notes a call that the page gives up.
  private static final String NO_ANSWER =
      """
      (url, { signal }) => new Promise((_, reject) => signal.addEventListener("abort", () => {
        document.body.dataset.aborted = url;
        reject(signal.reason);
      }))""";

  @TempDir static Path folder;
  private static Browser browser;
  private static ReachClient client;
  private static String page;
  private static String token;
  private static String addressOnEmptyCluster;
  private static long firstSnapshot;

  @BeforeAll
  static void start() throws Exception {
    browser = new Browser(folder);
    reach(
        "up",
        "--nodes",
        3,
        "--shards",
        4,
        "--port",
        TestPorts.reserve(),
        "--pin-seconds",
        PIN_SECONDS);
    ConnectionOptions connection =
        CommandLine.populateCommand(new ConnectionOptions(), "--dir", folder + "/cluster");
    client = connection.open();
    page = connection.urls().getFirst() + "/";
    token = connection.token();
    browser.open(page + "#token=" + token);
    browser.awaitText("#blank", "no data yet");
    run(1);
    browser.awaitText("#blank", "No household");
    addressOnEmptyCluster = browser.address();

    firstSnapshot = ingest(rows("geo/ohio", 80, 140));
    String rows =
        rows("cars/new", 0, 100)
            + rows("cars/copy", 0, 90)
            + rows("cars/used", 90, 150)
            + rows(HOSTILE, 170, 200);
    reach("load", Files.writeString(folder.resolve("pairs.csv"), HEADER + rows));
  }

  @AfterAll
  static void stop() throws Exception {
    try (var _ = browser;
        var _ = client) {
      if (Files.exists(folder.resolve("cluster"))) {
        reach("down");
      }
    }
  }

  @BeforeEach
  void openPage() {
    browser.open(page + "#token=" + token);
  }

  @AfterEach
  void noScriptFailedOrBrokeThePolicy() {
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void tokenLeavesTheAddressAndIsAskedForOnce() {
    assertThat(browser.address()).isEqualTo(page);
    browser.find("#sign-out").click();
    browser.awaitText("#sign-in", "Enter your token");
    browser.press("wrong", Keys.ENTER);
    browser.awaitText("#token-problem", "wrong");
    browser.press(token, Keys.ENTER);
    browser.awaitText("#blank", "No plan yet");

    browser.open(page);
    run(1);
    browser.awaitText("#reach", "100");
  }

  @Test
  void aUserSignsInAtTheIssuerAndComesBackToHerLink() throws Exception {
    try (var issuer = new TestIssuer(folder)) {
      reach("sign-on", "--issuer", issuer.url(), "--audience=reach", "--grant=ads=planner:cars/");
      browser.find("#sign-out").click();
      browser.awaitText("#sign-on", "Sign in");

      browser.open(page + "?code=planted&state=guessed");
      browser.awaitText("#token-problem", "did not begin in this tab");
      logIn("visitors");
      browser.awaitText("#token-problem", "no group of oidc:ann");

      browser.open(page + "#k=5&none_of=cars%2Fnew&v=1");
      logIn("ads");
      browser.awaitText("#reach", "50");
      assertThat(browser.texts("#picks .id")).containsExactly("cars/used");
      assertThat(browser.address()).startsWith(page + "#");
      assertThat(issuer.requests)
          .anyMatch(request -> request.contains("code_challenge_method=S256"))
          .anyMatch(request -> request.contains("code_verifier="))
          .noneMatch(request -> request.contains("planted"));

      // The next call is refused as an expired JWT's is.
      browser.intercept(
          "v1/plans",
          "() => { window.fetch = realFetch; return Promise.resolve(new Response('', {status: 401})); }");
      browser.find("#none_of").sendKeys("cars/copy", Keys.ENTER);
      run(4);
      eventually(() -> assertThat(browser.address()).contains("k=4"));
      assertThat(issuer.requests).anyMatch(request -> request.contains("grant_type=refresh_token"));

      browser.awaitText("#sign-out", "Sign out");
      reach("sign-on", "--off");
      eventually(
          () -> {
            browser.open(page);
            assertThat(browser.find("#token-problem").getText()).contains("sign-on is off");
          });
      assertThat(browser.find("#sign-on").isDisplayed()).isFalse();
    }
  }

  @Test
  void signingInAgainGoesOnWithWhatWasOpenedOrTyped() throws Exception {
    try (var issuer = new TestIssuer(folder)) {
      reach("sign-on", "--issuer", issuer.url(), "--audience=reach", "--grant=ads=planner");
      expire(issuer);
      choose("#open", savedPlan("'candidates': {'prefixes': ['cars/']}", "cars/copy"));
      logIn("ads");
      browser.awaitText("#plan-title", "1 segment from “written.json”");
      assertThat(browser.texts("#picks .id")).containsExactly("cars/copy");

      expire(issuer);
      choose("#compare", savedPlan("'compare': true", "cars/used"));
      logIn("ads");
      browser.awaitText("#overlap", "This plan 1 90\nwritten.json 1 60");

      expire(issuer);
      browser.find("#exclude").sendKeys("cars/n", Keys.ENTER);
      run(1);
      logIn("ads");
      browser.awaitText("#plan-title", "1 segment");
      eventually(() -> assertThat(browser.address()).contains("k=1", "exclude_prefix=cars%2Fn"));
      assertThat(browser.texts("#picks .id")).containsExactly("cars/copy");

      browser.find("#like").sendKeys("cars/new", Keys.ENTER);
      browser.find("#budget").sendKeys("1,000");
      expire(issuer);
      browser.find("#list-alike").click();
      logIn("ads");
      browser.awaitText("#alike-title", "like “cars/new”");
      assertThat(browser.find("#budget").getDomProperty("value")).isEqualTo("1,000");
      // The browser logs an error if a page that nobody has touched asks before it is left.
      browser.find("#alike-title").click();
    } finally {
      reach("sign-on", "--off");
    }
  }

  @Test
  void aTabThatCannotRenewAJwtLeavesThatToTheOneThatCan() throws Exception {
    try (var issuer = new TestIssuer(folder)) {
      reach("sign-on", "--issuer", issuer.url(), "--audience=reach", "--grant=ads=planner");
      browser.find("#sign-out").click();
      logIn("ads");
      browser.awaitText("#blank", "No plan yet");
      browser.script(
          """
          const renewal = JSON.parse(sessionStorage["reach.renewal"]);
          sessionStorage["reach.renewal"] = JSON.stringify({...renewal, jwt: arguments[0]});
          localStorage["reach.token"] = arguments[0];""",
          expiredJwt(issuer));

      browser.inSecondTab(
          () -> {
            browser.open(page + "#k=1&pool=cars/used&v=1");
            browser.awaitText("#token-problem", "Sign in again");
          },
          () -> {
            run(1);
            browser.awaitText("#reach", "100");
          },
          () -> browser.awaitText("#reach", "60"));
    } finally {
      reach("sign-on", "--off");
    }
  }

  private static String expiredJwt(TestIssuer issuer) {
    return issuer.jwtWith(Map.of("exp", 1_000_000_000L));
  }

  /// Leaves the browser with a JWT that has ended, and no way to renew it.
  private static void expire(TestIssuer issuer) {
    browser.script(
        "sessionStorage.clear(); localStorage['reach.token'] = arguments[0]", expiredJwt(issuer));
  }

  private static void logIn(String group) {
    browser.awaitText("#sign-on", "Sign in");
    browser.find("#sign-on").click();
    eventually(() -> browser.find("[name=username]").sendKeys("ann"));
    browser.find("[name=claims]").sendKeys("{\"groups\": [\"" + group + "\"]}", Keys.ENTER);
  }

  @Test
  void planShowsItsPicksCurveShareAndComparison() {
    run(2);
    browser.awaitText("#reach", "150");
    eventually(
        () ->
            assertThat(browser.texts("#picks tr"))
                .containsExactly("1 cars/new 100 100 100 90 100", "2 cars/used 60 60 50 50 150"));
    assertThat(browser.texts("#share-reached, #lift, #snapshot"))
        .containsExactly("83.3%", "+50%", String.valueOf(client.snapshot()));
    assertThat(browser.texts("#chart .u-value")).containsExactly("2", "150", "150", "150", "100");
  }

  @Test
  void aSeedListsSegmentsByIndexAndNarrowsAPlanItsLinkAndItsFile() {
    ingest(rows("geo/ohio", 80, 81)); // a saved plan is named after its snapshot
    browser.find("#like").sendKeys("geo/ohio", Keys.ENTER);
    browser.find("#min_overlap").sendKeys("10");
    browser.find("#min_index").sendKeys("0,5");
    browser.find("#list-alike").click();
    browser.awaitText("#alike-title", "2 segments like");
    assertThat(browser.texts("#alike-rows tr"))
        .containsExactly("1 cars/used 60 50 2.50", "2 cars/new 100 20 0.60");
    browser.find("#min_index").sendKeys("1");
    browser.awaitText("#stale", "You have changed the question");

    browser.find("#none_of").sendKeys("geo/ohio", Keys.ENTER);
    run(5);
    browser.awaitText("#total-note", "150 in all");
    assertThat(browser.texts("#picks .id, #picks .index"))
        .containsExactly("cars/new", "0.60", "cars/used", "2.50");

    Path saved = save();
    browser.open(sharedLink());
    browser.awaitText("#seed-note", "60 households");
    assertThat(browser.texts("#picks .id")).containsExactly("cars/new", "cars/used");
    browser.open(page);
    choose("#open", saved);
    browser.awaitText("#opened-note", "Run the plan");
    browser.find("#min_index").sendKeys(Keys.HOME, "2");
    run(5);
    browser.awaitText("#blank", "is like the seed");
    assertThat(saved.toFile().delete()).isTrue();
  }

  @Test
  void aSeedWithNoHouseholdIsSaidToHaveNone() {
    browser.open(page + "#k=5&like=cars/copy&like=cars/used&v=2");
    browser.awaitText("#blank", "No household is in the seed");
  }

  @Test
  void questionCanBeAskedFromTheKeyboard() {
    browser.find("#pool").sendKeys("cars/");
    browser.awaitText("#pool-options", "all 3 segments");
    browser.press(Keys.ARROW_DOWN, Keys.ENTER, Keys.TAB, "cars/co", Keys.ENTER, Keys.TAB, "cars/u");
    browser.awaitText("#include-options", "cars/used");
    browser.press(Keys.ARROW_DOWN, Keys.ENTER, Keys.TAB, "geo/ohio", Keys.ENTER, Keys.ENTER);
    browser.awaitText("#reach", "60");
    assertThat(browser.texts("#picks .id, #picks .gain"))
        .containsExactly("cars/used", "50", "cars/new", "10");

    browser.find("#none_of").sendKeys("cars/copy", Keys.ENTER);
    browser.awaitText("#stale", "changed the question");
    browser.press(Keys.ENTER);
    browser.awaitText("#reach", "50");
  }

  @Test
  void tabTakesTheHighlightedSuggestionAndGoesOn() {
    browser.find("#exclude").sendKeys("cars/");
    browser.awaitText("#exclude-options", "cars/new");
    browser.press(Keys.ARROW_DOWN, Keys.ARROW_DOWN, Keys.TAB, "cars/used");
    run(2);
    browser.awaitText("#reach", "150");
    assertThat(browser.texts("[data-field=exclude] .chips bdi")).containsExactly("cars/new");
    assertThat(browser.texts("#picks .id")).containsExactly("cars/used", "cars/copy");
  }

  @Test
  void tabOnAFolderOpensItAndAddsNothing() {
    browser.find("#include").click();
    browser.awaitText("#include-options", "geo/");
    browser.press(Keys.ARROW_DOWN, Keys.TAB, "u");
    eventually(
        () -> assertThat(browser.texts("#include-options bdi")).containsExactly("cars/used"));
    assertThat(browser.texts(".chips bdi")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "false, 1020, Too close to tell",
    "false, 975, Too close to tell",
    "false, 1040, ≈−3.8%",
    "false, 960, ≈+4.2%",
    "true, 1010, −1%"
  })
  void onlyADifferenceOutsideTheMarginIsALossOrAGain(boolean exact, int largest, String shown) {
    changeAnswers(
        """
        exact: %s, reach: 1000, reach_low: 990, reach_high: 1010,
        comparison: {target_households: 2000, largest_reach: %d}"""
            .formatted(exact, largest));
    run(2);
    browser.awaitText("#lift", shown);
    browser.script("document.querySelector('.figures').style.width = '190px'");
    assertThat(browser.fits("#lift")).isTrue();
  }

  @Test
  void aPlanThatIsOnlyTestedSaysSoAndCanBeProved() {
    changeAnswers("proved: false, quality_floor: 0.714");
    run(2);
    browser.awaitText("#floor", "at least 71.4% of what the best possible choice would");
    browser.awaitText("#proof", "Tested, but not proved");

    browser.intercept(
        "v1/plans",
        "(url, init) => { document.body.dataset.asked = init.body; return realFetch(url, init); }");
    browser.find("#prove").click();
    browser.awaitText("#proof", "Proved: they reach at least 95%");
    assertThat(browser.find("body").getDomAttribute("data-asked"))
        .contains("\"prove\":true", "\"snapshot\":" + client.snapshot());
    assertThat(browser.find("#prove").isDisplayed()).isFalse();
    browser.find("#share").click();
    assertThat(browser.find("#link").getDomProperty("value")).contains("prove=true");
  }

  @Test
  void pastedListBecomesSegments() {
    browser.paste("#pool", "cars/copy\r\n\r\ncars/used\r\n");
    run(5);
    browser.awaitText("#reach", "150");
    assertThat(browser.texts("#picks .id")).containsExactly("cars/copy", "cars/used");
  }

  @Test
  void hostileIdStaysTextInThePageTheLinkAndTheDownload() {
    browser.find("#include").sendKeys(HOSTILE);
    run(1);
    browser.awaitText("#reach", "30");
    browser.open(browser.address());
    browser.awaitText("#picks .id", HOSTILE);
    assertThat(browser.texts("#question img, #picks img")).isEmpty();

    browser.find("#download").click();
    long snapshot = client.snapshot();
    Path csv = folder.resolve("plan-snapshot-" + snapshot + ".csv");
    eventually(
        () ->
            assertThat(Files.readAllLines(csv))
                .containsExactly(
                    "\uFEFFrank,segment,size,gain,reach,snapshot,estimated",
                    "1,\"'" + HOSTILE + "\",30,30,30," + snapshot + ",false"));
  }

  @Test
  void sharedLinkRepeatsThePlanOnItsSnapshotAndHoldsNoToken() {
    browser.find("#pool").sendKeys("geo/");
    run(1);
    browser.awaitText("#reach", "60");
    browser.find("#share").click();
    browser.awaitText("#link-label", "repeats this plan");
    String link = browser.find("#link").getDomProperty("value");
    assertThat(link).doesNotContain(token);

    ingest(rows("geo/texas", 0, 70));
    browser.open(link);
    browser.awaitText("#picks .id", "geo/ohio");
    browser.find("#run").click();
    browser.awaitText("#picks .id", "geo/texas");

    browser.open(link.substring(0, link.length() - 8));
    browser.awaitText("#problem", "This link is damaged");
  }

  @Test
  void linkMayNameTheLargestSnapshot() {
    browser.open(page + "#k=1&snapshot=" + ((1L << 53) - 1) + "&pool_prefix=cars/&v=1");
    browser.awaitText("#problem", "snapshot does not exist");
  }

  @Test
  void unknownSegmentIsMarkedAndCanBeRemoved() {
    browser.find("#any_of").sendKeys("geo/mars");
    run(1);
    browser.awaitText("#problem", "No household is in geo/mars");
    assertThat(browser.texts(".chips .unknown bdi")).containsExactly("geo/mars");
    browser.find("#problem-action").click();
    browser.press(Keys.ENTER);
    browser.awaitText("#reach", "100");
  }

  @Test
  void emptyPoolAndEmptyTargetAreExplained() {
    browser.find("#pool").sendKeys("boats/");
    browser.awaitText("#pool-options", "No segment starts with this");
    run(1);
    browser.awaitText("#blank", "Nothing to pick");
    browser.find("#all_of").sendKeys("cars/copy", Keys.ENTER, "cars/used", Keys.ENTER, Keys.ENTER);
    browser.awaitText("#blank", "No household is in the target");
  }

  @Test
  void aHouseholdMustBeInBothListsOfAlternatives() {
    browser.find("#any_of").sendKeys("cars/copy", Keys.ENTER);
    browser.find("#also_any_of").sendKeys("cars/used", Keys.ENTER);
    run(1);
    browser.awaitText("#blank", "No household is in the target");
  }

  @Test
  void pastedIdsLoseTheirBlanksAndWhatMatchesNothingIsShown() {
    browser.paste("#exclude", "cars/new \n\tcars/copy\u00a0\ncars/gone\n");
    browser.find("#exclude").sendKeys("Geo/", Keys.ENTER);
    browser.paste("#pool", "cars/new \ncars/used \n");
    run(1);
    browser.awaitText("#picks .id", "cars/used");
    assertThat(browser.texts("#unmatched li")).containsExactly("“Geo/”", "“cars/gone”");
    assertThat(browser.find("#unmatched").getRect().y)
        .isLessThan(browser.find("#plan").getRect().y);

    browser.find("[aria-label='Remove cars/gone']").click();
    browser.find("[aria-label='Remove Geo/…']").click();
    run(1);
    eventually(() -> assertThat(browser.find("#unmatched").isDisplayed()).isFalse());
  }

  @Test
  void emptiedPoolMeansEverySegmentOnlyWhenTheUserSaysSo() {
    browser.paste("#pool", "boats/1\nboats/2\n");
    run(1);
    browser.awaitText("#problem", "2 unknown segments");
    browser.find("#problem-action").click();
    run(1);
    browser.awaitText("#problem", "The pool is now empty");
    assertThat(browser.find("#answer").getDomAttribute("aria-busy")).isEqualTo("false");

    browser.find("#problem-action").click();
    browser.awaitText("#picks .id", "cars/new");
  }

  @Test
  void formSurvivesSigningInAgain() {
    Map<String, String> planner = Map.of("name", "ana", "role", "planner");
    String issued = client.post("/v1/tokens", planner, JsonNode.class).get("token").asString();
    browser.open(page + "#token=" + issued);
    run(1);
    browser.awaitText("#picks .id", "cars/new");
    browser.paste("#exclude", "cars/new\n");

    client.delete("/v1/tokens/ana");
    try (var revoked = new ReachClient(List.of(URI.create(page)), issued)) {
      eventually(() -> assertThatThrownBy(revoked::snapshot).isInstanceOf(Refusal.class));
    }
    run(2);
    browser.awaitText("#token-problem", "revoked");
    browser.press(token, Keys.ENTER);

    browser.awaitText("#picks .id", "cars/copy");
    assertThat(browser.texts(".chips bdi")).containsExactly("cars/new");
    assertThat(browser.find("#k").getDomProperty("value")).isEqualTo("2");
  }

  @Test
  void onlyASharedLinkPins() {
    browser.open(addressOnEmptyCluster);
    browser.awaitText("#picks .id", "cars/new");

    long later = ingest(rows("cars/new", 0, 1));
    browser.reload();
    browser.awaitText("#snapshot", String.valueOf(later));
    assertThat(browser.texts("#snapshot-note")).containsExactly("The newest when it ran");
  }

  @Test
  void linkFromAnotherClusterIsRefused() {
    run(1);
    browser.awaitText("#reach", "100");
    browser.find("#share").click();
    String link = browser.find("#link").getDomProperty("value");
    String cluster = "cluster=" + client.segments("", 1).cluster();
    assertThat(link).contains(cluster);

    browser.open(link.replace(cluster, "cluster=rebuilt"));
    browser.awaitText("#problem", "another cluster");
    browser.find("#problem-action").click();
    browser.awaitText("#reach", "100");
  }

  @Test
  void keysNeverChooseFromTheListForOlderText() {
    browser.find("#include").sendKeys("cars/");
    browser.awaitText("#include-options", "cars/new");
    browser.intercept("v1/segments", NO_ANSWER);
    browser.press("used", Keys.ARROW_DOWN, Keys.ENTER);
    assertThat(browser.texts(".chips bdi")).containsExactly("cars/used");
  }

  @Test
  void typedTextIsAnIdIfASegmentHasItAndElseAPrefix() {
    browser.find("#exclude").sendKeys("cars/new ", Keys.ENTER, "geo/", Keys.ENTER, "cars/copy");
    browser.awaitText("#exclude-options", "all 1 segment");
    browser.press(Keys.ARROW_DOWN, Keys.ENTER);
    eventually(
        () ->
            assertThat(browser.texts(".chips bdi"))
                .containsExactly("cars/new", "geo/…", "cars/copy"));
  }

  @Test
  void everyEntryOfALongListCanBeSeenAndRemoved() {
    browser.paste(
        "#exclude",
        IntStream.range(0, 20).mapToObj(i -> "x/" + i + "\n").collect(Collectors.joining()));
    assertThat(browser.texts(".chips bdi")).hasSize(12);
    browser.find("[data-field=exclude] .more").click();
    browser.find("[aria-label='Remove x/15']").click();
    assertThat(browser.texts(".chips bdi")).hasSize(19).contains("x/19").doesNotContain("x/15");
    browser.find("[data-field=exclude] .clear").click();
    assertThat(browser.texts(".chips bdi")).isEmpty();
  }

  @Test
  void refusalsUseTheFormsLabels() {
    browser.paste("#include", "target.all_of\ncars/new\n");
    run(1);
    browser.awaitText("#problem", "“Must have” has 2 segments, but “Most segments” is 1");
    browser.paste("#exclude", "target.all_of\n");
    run(2);
    browser.awaitText("#problem", "“Must have” has \"target.all_of\" and so does “Never pick”");
    browser.find("#pool").sendKeys("x".repeat(257));
    run(2);
    browser.awaitText("#problem", "An entry of “Pool” must be");
  }

  @Test
  void runningPlanCanBeCancelled() {
    run(1);
    browser.awaitText("#reach", "100");
    browser.intercept("v1/plans", NO_ANSWER);
    run(2);
    browser.awaitText("#run", "Planning");
    browser.find("#cancel").click();
    browser.awaitText("#run", "Run plan");
    assertThat(browser.find("body").getDomAttribute("data-aborted")).isEqualTo("v1/plans");
    assertThat(browser.texts("#reach, #problem")).containsExactly("", "100");
  }

  @Test
  void aCancelledRunIsSaidToBeUntilTheNextBegins() {
    run(1);
    browser.awaitText("#reach", "100");
    browser.intercept("v1/plans", NO_ANSWER);
    run(1);
    browser.find("#cancel").click();
    browser.awaitText("#answer", "was cancelled");
    browser.intercept("v1/plans", "realFetch");
    run(2);
    browser.awaitText("#reach", "150");
    assertThat(browser.find("#answer").getText()).doesNotContain("was cancelled");
  }

  @Test
  void textThatIsOnlyTypedMakesAnAnswerStale() {
    run(1);
    browser.awaitText("#reach", "100");
    browser.find("#exclude").sendKeys("cars/", Keys.TAB);
    browser.awaitText("#stale", "changed the question");
  }

  @Test
  void aMessageGoesStaleAsAPlanDoes() {
    browser.find("#any_of").sendKeys("geo/mars");
    run(1);
    browser.awaitText("#problem", "geo/mars");
    assertThat(browser.find("#stale").isDisplayed()).isFalse();
    browser.find("[aria-label='Remove geo/mars']").click();
    browser.awaitText("#stale", "changed the question");

    browser.find("#pool").sendKeys("boats/");
    run(1);
    browser.awaitText("#blank", "Nothing to pick");
    assertThat(browser.find("#stale").isDisplayed()).isFalse();
    browser.find("[aria-label='Remove boats/…']").click();
    browser.awaitText("#stale", "changed the question");
  }

  @Test
  void aPasteKeepsWhatWasTyped() {
    browser.find("#exclude").sendKeys("geo/");
    browser.paste("#exclude", "cars/new\ncars/copy\n");
    run(1);
    browser.awaitText("#picks .id", "cars/used");
    assertThat(browser.texts(".chips bdi")).containsExactly("geo/…", "cars/new", "cars/copy");
  }

  @Test
  void aPastedPrefixIsAPrefix() {
    browser.paste("#exclude", "car\r\n");
    browser.paste("#exclude", "geo/\r\ncars/ne\r\n");
    run(1);
    browser.awaitText("#picks .id", HOSTILE);
    assertThat(browser.texts(".chips bdi")).containsExactly("car…", "geo/…", "cars/ne");
  }

  @Test
  void aColumnOfADownloadedPlanCanBePasted() {
    browser.paste("#none_of", "'" + HOSTILE + "\r\n\"cars/copy\"\r\n");
    browser.find("#exclude").sendKeys("'" + HOSTILE);
    run(1);
    browser.awaitText("#plan-title", "1 segment");
    assertThat(browser.texts(".chips bdi")).containsExactly(HOSTILE, HOSTILE, "cars/copy");
  }

  @Test
  void leavingAsksFirstIfTheAddressLacksTheQuestion() {
    assertThat(browser.asksBeforeLeaving()).isFalse();
    browser.paste("#exclude", "cars/new\ncars/copy\n");
    assertThat(browser.asksBeforeLeaving()).isTrue();
    run(1);
    browser.awaitText("#plan-title", "1 segment");
    assertThat(browser.asksBeforeLeaving()).isFalse();

    browser.paste(
        "#exclude",
        IntStream.range(0, 1_000).mapToObj("%0200d\n"::formatted).collect(Collectors.joining()));
    run(2);
    browser.awaitText("#plan-title", "2 segments");
    assertThat(browser.asksBeforeLeaving()).isTrue();
  }

  @Test
  void aRefusalNamesTheSecondListOfAlternatives() {
    browser.find("#all_of").sendKeys("cars/used", Keys.ENTER);
    browser.find("#also_any_of").sendKeys("cars/new", Keys.ENTER);
    browser.find("#include").sendKeys("cars/new");
    run(1);
    browser.awaitText("#problem", "and so does “And in at least one of”");
    browser.find("#also_any_of").sendKeys("x".repeat(257));
    run(1);
    browser.awaitText("#problem", "An entry of “And in at least one of” must be");
  }

  @Test
  void aProxysPageIsNotTakenForAnAnswer() {
    browser.intercept("v1/plans", "async () => new Response('<html>')");
    run(1);
    browser.awaitText("#problem", "did not come from a gateway");
  }

  @Test
  void titleSaysWhyAPlanIsShort() {
    browser.paste("#pool", "cars/new\ncars/used\n");
    run(5);
    browser.awaitText("#plan-title", "2 segments: the pool has no more");
    browser.paste("#pool", "cars/copy\n");
    run(5);
    browser.awaitText("#plan-title", "2 segments: more would add under 0.5%");
  }

  @Test
  void providersCanBeBrowsedAndSearchOverlooksCapitals() {
    browser.find("#include").click();
    browser.awaitText("#include-options", "geo/");
    browser.press(Keys.ARROW_DOWN, Keys.ENTER);
    eventually(
        () ->
            assertThat(browser.texts("#include-options bdi"))
                .containsExactly("cars/new", "cars/copy", "cars/used"));

    browser.find("#pool").sendKeys("Cars");
    browser.awaitText("#pool-options", "all 3 segments");
    browser.press(Keys.ARROW_DOWN, Keys.ENTER, "OHIO");
    browser.awaitText("#pool-options", "geo/ohio");
    assertThat(browser.texts(".chips bdi")).containsExactly("cars…");
  }

  @Test
  void restoredClustersSnapshotAndAGreatReachFitTheirCards() {
    changeAnswers("snapshot: 2 ** 44, reach: 300000000");
    run(1);
    browser.awaitText("#snapshot", "17592186044416");
    browser.script("document.querySelector('.figures').style.width = '190px'");

    assertThat(browser.fits("#snapshot")).isTrue();
    assertThat(browser.fits("#reach")).isTrue();
  }

  @Test
  void phoneShowsTheHighlightedSuggestionAndAPicksNameWithItsGain() {
    browser.onPhone(
        () -> {
          browser.find("#none_of").sendKeys(Keys.ARROW_DOWN);
          browser.awaitText("#none_of-options", "cars/");
          browser.press(Keys.ARROW_UP);
          assertThat(browser.shows("#none_of-options [aria-selected=true]")).isTrue();

          browser.press(Keys.ESCAPE, Keys.ENTER);
          browser.awaitText("#picks", HOSTILE);
          browser.script("arguments[0].scrollIntoView({block: 'center'})", browser.find(".picks"));
          assertThat(browser.shows("#picks .id")).isTrue();
          assertThat(browser.shows("#picks .gain")).isTrue();
        });
  }

  @Test
  @Order(Order.DEFAULT + 1) // its households would change the other tests' figures
  void estimateCanBeCountedExactlyAndOutlastsAFailedCount() {
    ingest(rows("wide", 1000, 901_000));
    ingest(rows("wide", 901_000, 1_801_000));
    browser.find("#pool").sendKeys("wide");
    run(1);
    browser.awaitText("#reach-note", " to ");
    assertThat(browser.texts("#reach, #share-reached, #picks .gain"))
        .hasSize(3)
        .allMatch(text -> text.startsWith("≈"));
    browser.awaitText("#estimated", "≈ marks an estimate");
    browser.find("#download").click();
    Path csv = folder.resolve("plan-snapshot-" + client.snapshot() + ".csv");
    eventually(() -> assertThat(Files.readAllLines(csv).getLast()).endsWith(",true"));

    browser.intercept("v1/plans", "async () => new Response('', {status: 503})");
    browser.find("#exact").click();
    browser.awaitText("#problem", "No answer this time");
    assertThat(browser.texts("#picks .id")).containsExactly("wide");

    browser.intercept("v1/plans", "realFetch");
    browser.find("#problem-action").click();
    browser.awaitText("#reach-note", "Counted exactly");
    assertThat(browser.find("#reach").getText()).isEqualTo("1,800,000");
    assertThat(browser.find("#plan").getText()).doesNotContain("≈");
  }

  @Test
  @Order(Order.DEFAULT + 2) // the first snapshot ages while the others run
  void expiredLinkExplainsItselfAndOffersTheNewestData() {
    var pinned =
        new ReachRequest(
            List.of("geo/ohio"), Target.EVERYONE, false, new When(firstSnapshot, null, 30_000));
    eventually(
        () ->
            assertThatThrownBy(() -> client.reach(pinned))
                .isInstanceOfSatisfying(
                    Refusal.class, e -> assertThat(e.reason()).isEqualTo(Reason.SNAPSHOT_EXPIRED)));
    browser.open(page + "#k=1&snapshot=" + firstSnapshot + "&pool_prefix=cars/&v=1");
    browser.awaitText("#problem", "has expired");
    browser.find("#problem-action").click();
    browser.awaitText("#picks .id", "cars/new");
  }

  @Test
  @Order(Order.DEFAULT + 3) // names would change the other tests' rows
  void segmentsAreFoundByWordsAndShownWithNamesThatStayText() {
    long snapshot =
        describe(
            "cars/new,Electric cars,1.5\ncars/used,%s Électric,0\ncars/copy,,0.125\n"
                .formatted(HOSTILE));
    browser.find("#include").sendKeys("éLECTRIC cars");
    browser.awaitText("#include-options", HOSTILE + " Électric\ncars/used\n60\nCPM 0.00");
    browser.press(Keys.ARROW_DOWN, Keys.ENTER);
    browser.find("#pool").sendKeys("lectric");
    browser.awaitText("#pool-options", "All with “lectric”\n2 segments");
    browser.press(Keys.ARROW_DOWN, Keys.ENTER, HOSTILE);
    run(5);
    browser.awaitText("#reach", "180");
    assertThat(browser.texts("#picks .id, #picks .cpm"))
        .containsExactly(
            HOSTILE + " Électric\ncars/used",
            "0.00",
            "Electric cars\ncars/new",
            "1.50",
            HOSTILE,
            "");
    assertThat(browser.texts("#question img, #picks img")).isEmpty();

    browser.find("#download").click();
    Path csv = folder.resolve("plan-snapshot-" + snapshot + ".csv");
    eventually(
        () ->
            assertThat(Files.readString(csv))
                .contains(
                    "estimated,name,cpm\r\n",
                    ",false,\"'" + HOSTILE + " Électric\",0\r\n",
                    ",false,\"Electric cars\",1.5\r\n",
                    ",false,,\r\n"));

    browser.find("#share").click();
    String link = browser.find("#link").getDomProperty("value");
    describe("cars/new,Petrol cars,9\n");
    browser.onPhone(
        () -> {
          browser.open(link);
          browser.awaitText("#picks", "Electric cars");
          browser.script("arguments[0].scrollIntoView({block: 'center'})", browser.find(".picks"));
          assertThat(List.of("#picks .name", "#picks .cpm", "#picks .gain"))
              .allMatch(browser::shows);
        });
    browser.find("#pool").sendKeys("geo/", Keys.ENTER);
    browser.awaitText("[data-field=pool] .chips", "Of the prefixes, only those with “lectric”");
  }

  @Test
  @Order(Order.DEFAULT + 3) // its prices would show in the other tests' tables
  void aBudgetIsTypedOnAPhoneAndItsPlanDrawsReachAgainstCost() {
    ingest(
        rows("ads/dear", 0, 100)
            + rows("ads/cheap", 0, 40)
            + rows("ads/fair", 30, 60)
            + rows("ads/unpriced", 0, 9));
    long snapshot = describe("ads/dear,,30\nads/cheap,,5\nads/fair,,10\n");
    browser.onPhone(
        () -> {
          browser.find("#pool").sendKeys("ads/", Keys.ENTER);
          browser.find("#like").sendKeys(Keys.TAB);
          browser.press("50.5", Keys.ENTER);
          // The browser has moved to the impressions, which a budget needs.
          browser.press("100", Keys.TAB, "30", Keys.TAB, Keys.ARROW_DOWN, Keys.TAB, Keys.ENTER);
          browser.awaitText("#cost-note", "of 50.50");
          assertThat(browser.texts("#reach, #cost, #chart-title, #unpriced, #picks .cost"))
              .containsExactly(
                  "60",
                  "40.00",
                  "Reach against cost",
                  "Left out: 1 segment with no price.",
                  "20.00",
                  "40.00");
          assertThat(browser.texts("#chart .u-value")).startsWith("40.00", "60");
          assertThat(browser.texts("#floor, #proof")).allMatch(text -> text.contains("budget"));
          browser.script("arguments[0].scrollIntoView({block: 'center'})", browser.find(".picks"));
          assertThat(List.of("#picks .id", "#picks .cost")).allMatch(browser::shows);
          assertThat(browser.fits("html")).isTrue();
        });
    browser.find("#download").sendKeys(Keys.ENTER);
    Path csv = folder.resolve("plan-snapshot-" + snapshot + ".csv");
    eventually(() -> assertThat(Files.readString(csv)).contains("cpm,cost\r\n", ",10,40\r\n"));

    Path saved = save();
    browser.find("#share").sendKeys(Keys.ENTER);
    String link = browser.find("#link").getDomProperty("value");
    describe("ads/fair,,20\n");
    browser.open(link);
    browser.awaitText("#cost", "40.00");
    browser.find("#plan-curve").sendKeys(Keys.ENTER);
    browser.awaitText("#curve-rows", "50.50 40.00 60 2");
    assertThat(browser.texts("#curve-rows tr"))
        .hasSize(10)
        .contains("15.15 0.00 0 0", "25.25 20.00 40 1", "45.45 40.00 60 2");
    browser.find("#curve-rows tr:nth-child(5) button").sendKeys(Keys.ENTER);
    browser.awaitText("#cost-note", "of 25.25");
    assertThat(browser.texts("#picks .id, #stale")).containsExactly("", "ads/cheap");
    browser.find("#curve-rows tr:last-child button").sendKeys(Keys.ENTER);
    browser.awaitText("#cost-note", "of 50.50");
    browser.find("#curve-chart .u-over").click();
    browser.awaitText("#cost-note", "of 25.25");
    browser.open(page);
    choose("#open", saved);
    browser.awaitText("#cost", "60.00");
    assertThat(browser.find("#budget").getDomProperty("value")).isEqualTo("50.5");
    describe("ads/fair,,\n");
    choose("#open", saved);
    browser.awaitText("#opened-note", "The cost is left out, since 1 pick has no price now.");

    browser.open(page + "#k=5&pool_prefix=ads/&impressions=100&goal=35&v=2");
    browser.awaitText("#goal-note", "No plan that costs less");
    assertThat(browser.find("#cost-note").getText()).isEqualTo("Counted exactly");
    assertThat(browser.texts("#picks .id, #cost")).containsExactly("20.00", "ads/cheap");

    browser.open(page + "#k=2&include=ads/dear&impressions=100&budget=5&v=1");
    browser.awaitText("#problem", "“Must have” costs 300, but the budget is 5.");
    browser.open(page + "#k=2&include=ads/unpriced&max_cpm=5&v=1");
    browser.awaitText("#problem", "1 segment without a price");
  }

  @Test
  void aPointOfTheCurveStaysCountedExactly() {
    ingest(rows("point/1", 0, 10));
    describe("point/1,,1\n");
    changeAnswers("exact: JSON.parse(init.body).exact ?? false");
    browser.script("location.hash = 'k=5&pool=point/1&impressions=100&budget=20&v=1'");
    browser.awaitText("#reach", "≈10");
    browser.find("#plan-curve").sendKeys(Keys.ENTER);
    browser.awaitText("#curve-rows tr:last-child", "≈10");

    browser.find("#exact").sendKeys(Keys.ENTER);

    browser.awaitText("#curve-rows tr:last-child", "20.00 1.00 10 1");
    client.deleteSegments(new Selection(List.of(), List.of("point/1")));
  }

  @Test
  void aGoalAsksForMoreSegmentsOnlyIfThoseWouldReachIt() {
    browser.open(page + "#k=1&pool_prefix=cars/&all_of=geo/ohio&goal=60&v=2");
    browser.awaitText("#goal-note", "it reaches 50. Lower the goal, or allow more segments.");
    browser.open(page + "#k=1&pool_prefix=cars/&exclude=cars/used&all_of=geo/ohio&goal=60&v=2");
    browser.awaitText("#goal-note", "it reaches 20. Lower the goal, or widen the pool.");
  }

  @Test
  void aGoalGivesTheFewestPicksOrSaysHowMuchCanBeReached() {
    browser.open(page + "#k=5&pool_prefix=cars/&all_of=geo/ohio&goal=80%25&v=2");
    browser.awaitText("#goal-note", "The goal is 48 households. No plan with fewer picks");
    assertThat(browser.texts("#picks .id, #reach, #stale")).containsExactly("", "50", "cars/used");
    assertThat(browser.asksBeforeLeaving()).isFalse();
    assertThat(sharedLink()).contains("k=5", "goal=80%25", "snapshot=");
    Path saved = save();
    browser.open(page);
    choose("#open", saved);
    browser.awaitText("#plan-title", "1 segment from");
    assertThat(browser.find("#goal").getDomProperty("value")).isEqualTo("80%");
    assertThat(browser.find("#k").getDomProperty("value")).isEqualTo("5");

    browser.find("#goal").sendKeys(Keys.BACK_SPACE, ",000");
    assertThat(browser.find("#goal").getDomProperty("validationMessage")).contains("60%");
    browser.find("#goal").clear();
    browser.find("#goal").sendKeys("61", Keys.ENTER);
    browser.awaitText("#goal-note", "it reaches 60. Lower the goal, or widen the target.");

    browser.find("#goal").clear();
    run(2);
    eventually(() -> assertThat(browser.find("#goal-note").isDisplayed()).isFalse());
  }

  private static long describe(String rows) {
    return client.describe(("segment,name,cpm\n" + rows).getBytes(UTF_8)).snapshot();
  }

  @Test
  void neitherALinkNorSigningOutDropsAQuestionUnasked() {
    browser.paste("#exclude", "cars/new\ncars/copy\n");
    browser.answerConfirmations(false);
    browser.find("#sign-out").click();
    assertThat(browser.find("body").getDomAttribute("data-confirmed")).startsWith("Forget");
    browser.script("location.hash = 'k=1&pool=cars/new&v=1'");
    eventually(
        () ->
            assertThat(browser.find("body").getDomAttribute("data-confirmed")).startsWith("Open"));
    assertThat(browser.address()).isEqualTo(page);
    assertThat(browser.texts(".chips bdi")).containsExactly("cars/new", "cars/copy");

    browser.answerConfirmations(true);
    browser.script("location.hash = 'k=1&pool=cars/new&v=1'");
    browser.awaitText("#picks .id", "cars/new");
  }

  @Test
  void aLinksWrongTokenDoesNotReplaceAGoodOne() {
    browser.open(page + "#token=wrong&k=1&pool=cars/new&v=1");
    browser.awaitText("#picks .id", "cars/new");
    browser.awaitText("#token-kept", "was refused");
  }

  @Test
  void everyBadLineOfAPasteIsNamed() {
    browser.paste(
        "#pool",
        "cars/new\n"
            + "y".repeat(300)
            + IntStream.range(0, 40)
                .mapToObj("\ncars/new\t%d"::formatted)
                .collect(Collectors.joining()));
    run(1);
    browser.awaitText("#problem-list", "“" + "y".repeat(60) + "…”");
    browser.find("#problem-action").click();
    run(1);
    browser.awaitText("#problem", "Paste only the column of IDs");
    assertThat(browser.texts("#problem-list li")).hasSize(40);
  }

  @Test
  void aThousandPastedPrefixesAreCheckedInTwoCalls() {
    browser.awaitText("#blank", "No plan yet");
    browser.intercept(
        "v1/",
        "(url, init) => { document.body.dataset.calls = Number(document.body.dataset.calls ?? 0) + 1; return realFetch(url, init); }");
    browser.paste(
        "#exclude",
        "cars/"
            + IntStream.range(1, 1_000)
                .mapToObj("\np%d/"::formatted)
                .collect(Collectors.joining()));
    eventually(() -> assertThat(browser.texts(".chips bdi")).startsWith("cars/…", "p1/"));
    assertThat(browser.find("body").getDomAttribute("data-calls")).isEqualTo("2");
    run(1);
    browser.awaitText("#unmatched-title", "999 entries match no segment");
  }

  @Test
  void phoneShowsAWholeMessage() {
    browser.onPhone(
        () -> {
          browser.paste(
              "#pool",
              IntStream.range(0, 12)
                  .mapToObj("boats/%d\n"::formatted)
                  .collect(Collectors.joining()));
          run(1);
          browser.awaitText("#problem", "12 unknown segments");
          assertThat(List.of("#problem-title", "#problem-action")).allMatch(browser::shows);
        });
  }

  @Test
  void aFailedBreakdownLeavesThePlanAndSaysSo() {
    browser.intercept("v1/reach", "async () => new Response('', {status: 503})");
    run(2);
    browser.awaitText("#no-parts", "status 503");
    assertThat(browser.texts("#picks tr")).startsWith("1 cars/new 100 100 100");
  }

  @Test
  void aSavedPlanIsOpenedOnNewerDataWithoutItsRetiredPicks() {
    ingest(rows("soon/gone", 130, 140));
    browser.open(page + "#k=2&pool=cars/new&include=soon/gone&any_of=geo/ohio&v=1");
    browser.awaitText("#reach", "30");
    Path saved = save();
    client.deleteSegments(new Selection(List.of(), List.of("soon/gone")));

    browser.onPhone(
        () -> {
          browser.open(page);
          assertThat(List.of("#open", "#sign-out")).allMatch(browser::shows);
          choose("#open", saved);
          browser.awaitText("#picks .unique", "20");
          assertThat(browser.texts("#retired-list li, #reach, #lift"))
              .containsExactly("“soon/gone”", "20", "−33.3%");
          assertThat(browser.texts(".chips bdi"))
              .containsExactly("cars/new", "soon/gone", "geo/ohio");
          assertThat(browser.find("#quality").isDisplayed()).isFalse();
          browser.script("arguments[0].scrollIntoView({block: 'center'})", browser.find(".picks"));
          assertThat(List.of("#picks .id", "#picks .in-target", "#picks .unique"))
              .allMatch(browser::shows);
          assertThat(browser.fits("html")).isTrue();
        });
  }

  @Test
  void twoPlansAreComparedEachInItsOwnTarget() throws IOException {
    browser.open(page + "#k=1&pool=cars/used&none_of=cars/copy&any_of=geo/ohio&v=1");
    browser.awaitText("#reach", "50");
    Path saved = Files.move(save(), folder.resolve("<img src=x>.json"));
    browser.open(page + "#k=1&pool=cars/new&v=1");
    browser.awaitText("#reach", "100");

    choose("#compare", Files.writeString(folder.resolve("other.json"), "{\"reach\": 1}"));
    browser.awaitText("#problem", "“other.json” is not a saved plan");
    choose("#compare", saved);
    browser.awaitText("#overlap", "Compared with “<img src=x>.json”");
    assertThat(browser.texts("#overlap tbody tr"))
        .containsExactly(
            "This plan 1 100",
            "<img src=x>.json 1 50",
            "In both 0 10",
            "Only in this plan 1 90",
            "Only in <img src=x>.json 1 40");
  }

  @Test
  void aPlanThatCameOutExactIsComparedExactly() throws IOException {
    browser.open(page + "#k=1&pool=cars/new&v=1");
    browser.awaitText("#picks .unique", "100");
    Path saved = Files.move(save(), folder.resolve("exact.json"));
    browser.intercept(
        "v1/reach",
        """
        async (url, init) => Response.json(
          {...await (await realFetch(url, init)).json(), exact: JSON.parse(init.body).exact})""");

    choose("#compare", saved);

    browser.awaitText("#overlap", "exact.json");
    assertThat(browser.texts("#overlap tbody tr")).contains("In both 1 100");
  }

  @Test
  void aTeamWithNoSegmentIsNotToldThatTheClusterIsEmpty() {
    var team = new TokenRequest("newcomer", "planner", List.of("newcomer/"), null);
    browser.open(page + "#token=" + client.createToken(team));
    browser.awaitText("#blank", "no segment that your token may see");
  }

  @Test
  void aTeamKeepsItsTokenWhenItNamesAnotherTeamsSegment() {
    var team = new TokenRequest("team", "planner", List.of("cars/u"), null);
    browser.open(page + "#token=" + client.createToken(team));
    browser.awaitText("#blank", "No plan yet");
    browser.paste("#pool", "cars/");
    browser.find("#none_of").sendKeys("geo/ohio", Keys.ENTER);
    run(5);
    browser.awaitText("#problem", "1 segment that your token may not use");
    browser.find("#problem-action").click();
    run(5);
    browser.awaitText("#reach", "60");
    assertThat(browser.texts("#picks .id")).containsExactly("cars/used");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "budget|1.000,50",
        "budget|5k",
        "budget|1,500",
        "budget|2.500",
        "budget|12.345",
        "max_cpm|$2",
        "impressions|1,5",
        "k|1.000"
      })
  void anAmountWithNoSureReadingIsRefused(String box, String typed) {
    browser.find("#impressions").sendKeys("10");
    browser.intercept("v1/plans", NO_ANSWER);
    browser.find("#" + box).clear();
    browser.find("#" + box).sendKeys(typed, Keys.ENTER);
    assertThat(browser.find("#" + box).getDomProperty("validationMessage")).contains(typed);
    assertThat(browser.texts("#run")).containsExactly("Run plan");
  }

  @Test
  void aLinksBudgetWithThreeDecimalsHasOneReading() {
    browser.open(page + "#k=2&impressions=100&budget=12.345&v=1");
    eventually(
        () -> assertThat(browser.find("#budget").getDomProperty("value")).isEqualTo("12.3450"));
    browser.find("#impressions").sendKeys("0");
    assertThat(browser.find("#budget").getDomProperty("validationMessage")).isEmpty();
  }

  @Test
  void aDecimalCommaIsADecimalPoint() {
    browser.find("#budget").sendKeys("400,50", Keys.TAB, "10", Keys.TAB, "0,75", Keys.ENTER);
    eventually(
        () -> assertThat(browser.address()).contains("budget=400.5&impressions=10&max_cpm=0.75&"));
  }

  @Test
  void aLinkKeepsItsTokensPrefixesAndANarrowerTokenIsToldSo() {
    String team =
        client.createToken(new TokenRequest("sharer", "planner", List.of("cars/u"), null));
    browser.open(page + "#token=" + team + "&k=1&pool_prefix=cars/&v=1");
    browser.awaitText("#picks .id", "cars/used");
    String teams = sharedLink();
    for (String opener : List.of(team, token)) {
      browser.open(teams + "&token=" + opener);
      browser.awaitText("#snapshot-note", "Pinned by the link");
      assertThat(browser.texts("#narrowed, #picks .id")).containsExactly("", "cars/used");
    }

    browser.open(page + "#k=1&pool_prefix=cars/&v=1");
    browser.awaitText("#picks .id", "cars/new");
    browser.open(sharedLink() + "&token=" + team);
    browser.awaitText("#narrowed", "only part of this link’s pool");
    assertThat(browser.texts("#snapshot-note")).doesNotContain("Pinned by the link");
  }

  @Test
  void wordsAndAPrefixInNeverPickBothKeepSegmentsOut() {
    browser.open(page + "#k=3&pool_prefix=cars/&exclude_words=used&v=1");
    browser.awaitText("#picks .id", "cars/new");
    browser.find("#exclude").sendKeys("cars/n", Keys.ENTER, Keys.ENTER);
    eventually(() -> assertThat(browser.texts("#picks .id")).containsExactly("cars/copy"));

    // A request's words narrow its own prefixes, and no later one.
    browser.open(page + "#k=3&pool_prefix=cars/&exclude_prefix=cars/u&exclude_words=cars&v=1");
    browser.awaitText("#reach", "100");
    browser.find("#exclude").sendKeys("cars/n", Keys.ENTER, Keys.ENTER);
    eventually(() -> assertThat(browser.texts("#picks .id")).containsExactly("cars/copy"));
  }

  @Test
  void everySetOfWordsIsKeptInTheFormALinkAndASavedPlan() {
    browser.awaitText("#blank", "No plan yet");
    addWords("#pool", "new", "used", "ohio", "copy");
    addWords("#exclude", "used", "copy");
    browser.find("#exclude").sendKeys("geo/", Keys.ENTER);
    run(9);
    browser.awaitText("#plan-title", "1 segment: the pool has no more");
    assertThat(browser.texts("#picks .id")).containsExactly("cars/new");
    List<String> chips = browser.texts(".chips bdi");
    assertThat(chips).hasSize(7);

    Path saved = save();
    browser.open(sharedLink());
    browser.awaitText("#plan-title", "1 segment: the pool has no more");
    assertThat(browser.texts(".chips bdi")).hasSameElementsAs(chips);
    assertThat(browser.texts("#narrowed, #stale")).containsOnly("");
    browser.open(page);
    choose("#open", saved);
    browser.awaitText("#opened-note", "saved picks");
    assertThat(browser.texts(".chips bdi")).hasSameElementsAs(chips);
  }

  @Test
  void aSavedPlansSelectionsEachKeepTheirOwnPrefixes() throws IOException {
    String pool =
        "[{'prefixes': ['cars/'], 'words': 'o'}, {'prefixes': ['geo/']}, {'words': 'used'}]";
    choose(
        "#open",
        savedPlan(
            "'candidates': "
                + pool
                + ", 'exclude': [{'prefixes': ['geo/'], 'words': 'o'}, {'words': 'nil'}]",
            "cars/new"));
    browser.awaitText("#opened-note", "saved picks");
    run(9);
    browser.awaitText("#unmatched", "nil");
    assertThat(browser.texts("#picks .id")).containsExactly("cars/copy", "cars/used");
    browser.open(sharedLink());
    browser.awaitText("#snapshot-note", "Pinned by the link");
    assertThat(browser.texts("#picks .id")).containsExactly("cars/copy", "cars/used");

    browser.open(page + "#k=1&exclude_or=%5B1&v=2");
    browser.awaitText("#problem", "This link is damaged");
    browser.open(
        page
            + IntStream.range(0, 33)
                .mapToObj("&exclude_words=w%d"::formatted)
                .collect(Collectors.joining("", "#k=1", "&v=1")));
    browser.awaitText("#problem", "“Never pick” holds more than 32 selections. Each set of words");
  }

  @Test
  void anotherTokenChangesNoPicksUnannounced() {
    String team = client.createToken(new TokenRequest("next", "planner", List.of("cars/u"), null));
    for (String later : List.of(team, token)) {
      browser.open(page + "#token=" + (later.equals(team) ? token : team));
      browser.awaitText("#blank", "No plan yet");
      changeAnswers("exact: JSON.parse(init.body).exact === true");
      run(1);
      browser.awaitText("#picks .id", later.equals(team) ? "cars/new" : "cars/used");
      browser.script("localStorage.setItem('reach.token', arguments[0])", later);
      browser.find("#exact").click();
      browser.awaitText("#reach-note", "Counted exactly");
      assertThat(browser.texts("#picks .id")).containsExactly("cars/used");
      assertThat(browser.find("#cut").isDisplayed()).isEqualTo(later.equals(team));
    }
  }

  @Test
  void aComparisonHasTheHeadlinesEstimateUnlessItSaysThatItsDataIsNewer() throws IOException {
    Path saved = savedPlan("'target': {}", "cars/new");
    changeAnswers("exact: false, reach: 101");
    choose("#open", saved);
    browser.awaitText("#reach", "101");
    ingest(rows("cars/new", 0, 1));
    browser.intercept(
        "v1/reach",
        "async (url, init) => Response.json({...await (await realFetch(url, init)).json(), exact: false})");
    choose("#compare", saved);
    browser.awaitText("#overlap", "This plan 1 ≈101");
    assertThat(browser.texts("#overlap tbody tr"))
        .contains("written.json 1 ≈101", "Only in this plan 0 ≈0");

    browser.intercept(
        "v1/reach",
        "async (url, init) => JSON.parse(init.body).snapshot === %s ? new Response('', {status: 410}) : realFetch(url, init)"
            .formatted(browser.find("#snapshot").getText()));
    choose("#compare", saved);
    browser.awaitText("#overlap", "This plan, on newer data 1 100");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'none_of': ['lost/1', 'geo/ohio']|80",
        "'any_of': ['lost/1', 'geo/ohio']|20",
        "'all_of': [['lost/1', 'geo/ohio'], 'cars/copy']|10",
        "'all_of': ['lost/1', 'geo/ohio']|0",
        "'any_of': ['lost/1']|0"
      })
  void aPlanWhoseTargetHasLostASegmentIsOpenedAndCompared(String target, int reach)
      throws IOException {
    Path saved = savedPlan("'target': {" + target + "}", "cars/new");
    choose("#open", saved);
    browser.awaitText(
        reach > 0 ? "#opened-note" : "#blank", "“lost/1”, which no household is in now");
    assertThat(browser.texts("#reach")).containsExactly(reach > 0 ? String.valueOf(reach) : "");

    browser.open(page + "#k=1&pool=cars/new&v=1");
    browser.awaitText("#reach", "100");
    choose("#compare", saved);
    browser.awaitText("#overlap-note", "“lost/1”");
    assertThat(browser.texts("#overlap tbody tr"))
        .contains("written.json 1 " + reach, "In both 1 " + reach);
  }

  @Test
  void aPlanIsComparedAfterItsOwnTargetWasDeleted() throws IOException {
    ingest(rows("fleeting/1", 0, 5));
    browser.open(page + "#k=1&pool=cars/new&none_of=fleeting/1&v=1");
    browser.awaitText("#reach", "95");
    client.deleteSegments(new Selection(List.of(), List.of("fleeting/1")));
    choose("#compare", savedPlan("'target': {}", "cars/copy"));
    browser.awaitText("#overlap", "In both 0 85");
  }

  @Test
  void aRivalThatIsOverTheBudgetMakesNoGain() {
    changeAnswers(
        "question: {k: 2, budget: 5}, comparison: {target_households: 180, largest_reach: 0}");
    run(2);
    browser.awaitText("#lift-note", "no one within the budget");
    assertThat(browser.texts("#lift")).containsExactly("No comparison");
  }

  @Test
  void aPhoneShowsTheReachAfterARun() {
    browser.onPhone(
        () -> {
          browser.find("#exclude").sendKeys("nil/", Keys.ENTER);
          run(2);
          browser.awaitText("#reach", "150");
          assertThat(List.of("#unmatched-title", "#reach")).allMatch(browser::shows);
        });
  }

  private static void addWords(String box, String... sets) {
    for (String words : sets) {
      browser.find(box).sendKeys(words);
      browser.awaitText(box + "-options", "All with “" + words + "”");
      browser.press(Keys.ARROW_DOWN, Keys.ENTER);
    }
  }

  @Test
  void aLinkLeavesOutExcludedIdsThatItsPoolLacks() {
    browser.open(page + "#k=3&pool_prefix=cars/&exclude=cars/used&exclude=geo/ohio&v=1");
    browser.awaitText("#picks .id", "cars/new");
    browser.find("#share").click();
    eventually(
        () ->
            assertThat(browser.find("#link").getDomProperty("value"))
                .contains("used")
                .doesNotContain("ohio"));
  }

  @Test
  void wordsThatWereTakenForAPrefixGetAdvice() {
    browser.find("#pool").sendKeys("used cars", Keys.ENTER, Keys.ENTER);
    browser.awaitText("#unmatched", "choose “All with”");
  }

  @Test
  void aSavedPlanMayHaveMoreListsThanTheForm() throws IOException {
    choose(
        "#open",
        savedPlan(
            "'target': {'all_of': [['geo/ohio'], ['cars/used'], ['cars/used', 'cars/copy']]}",
            "cars/new"));
    browser.awaitText("#opened-note", "more lists than the form has boxes");
    assertThat(browser.texts("#reach")).containsExactly("10");
  }

  @Test
  void aTeamIsToldThatASavedPlansPicksAreNotItsOwn() throws IOException {
    browser.open(
        page
            + "#token="
            + client.createToken(new TokenRequest("opener", "planner", List.of("geo/"), null)));
    browser.awaitText("#open", "Open a plan");
    choose("#open", savedPlan("'target': {}", "cars/new"));
    browser.awaitText("#blank", "Your token may not use");
  }

  @Test
  void anExactCountOfASavedPlanKeepsAPickThatWasDeletedAfterItsSnapshot() throws IOException {
    ingest(rows("brief/1", 900, 905));
    changeAnswers("exact: JSON.parse(init.body).exact === true");
    choose("#open", savedPlan("'target': {}", "cars/new", "brief/1"));
    browser.awaitText("#picks .id", "cars/new");
    client.deleteSegments(new Selection(List.of(), List.of("brief/1")));

    browser.find("#exact").click();
    browser.awaitText("#reach-note", "Counted exactly");
    assertThat(browser.texts("#picks .id")).containsExactly("cars/new", "brief/1");
  }

  @Test
  void aComparisonNamesDeletedPicksAndOutlivesACountAndAReload() throws IOException {
    Path saved = savedPlan("'target': {}", "cars/new", "long/gone");
    changeAnswers("exact: JSON.parse(init.body).exact === true");
    choose("#open", saved);
    browser.awaitText("#reach", "100");
    choose("#compare", saved);
    browser.awaitText("#overlap", "“long/gone”");
    assertThat(browser.texts("#overlap tbody tr"))
        .startsWith("This plan 1 100", "written.json 1 100");

    browser.find("#exact").click();
    browser.awaitText("#reach-note", "Counted exactly");
    browser.awaitText("#overlap", "“long/gone”");
    browser.reload();
    browser.awaitText("#overlap", "“long/gone”");
    assertThat(browser.texts("#plan-title")).containsExactly("1 segment from “written.json”");
  }

  @Test
  @Order(Order.DEFAULT + 3) // its price would show in the other tests' tables
  void aSavedPlanThatIsNowOverItsBudgetSaysSo() throws IOException {
    ingest(rows("risen/1", 0, 10));
    describe("risen/1,,70\n");
    Path saved = savedPlan("'impressions': 1000, 'budget': 600", "risen/1");
    choose("#open", saved);
    browser.awaitText("#opened-note", "100.00 more than the budget of 600.00");
    choose("#compare", saved);
    browser.awaitText("#overlap", "written.json 1 10 700.00");
  }

  @Test
  void aPhoneKeepsLongFiguresUnderTheirHeadings() {
    changeAnswers(
        """
        exact: false, cost: 123456.78, cost_low: 123000, cost_high: 124000,
        segments: [{id: "cars/new", size: 7654321, gain: 7654321, cpm: 1.5, cost: 123456.78}]""");
    browser.onPhone(
        () -> {
          run(1);
          browser.awaitText("#picks .unique", "100");
          browser.script(
              "document.querySelectorAll('#picks :is(.in-target, .unique)').forEach((td) => td.textContent = '≈7,654,321')");
          for (int column = 5; column <= 9; column++) {
            String cell = ":nth-child(%d)".formatted(column);
            assertThat(browser.find("#picks td" + cell).getRect().x)
                .isEqualTo(browser.find(".picks th" + cell).getRect().x);
            assertThat(browser.fits("#picks td" + cell)).isTrue();
          }
        });
  }

  private static String sharedLink() {
    browser.find("#share").click();
    return browser.find("#link").getDomProperty("value");
  }

  /// @param fields of its question, in JSON with single quotes
  private static Path savedPlan(String fields, String... picks) throws IOException {
    String segments =
        Stream.of(picks).map("{'id': '%s'}"::formatted).collect(Collectors.joining(", "));
    String json =
        "{'question': {'k': 5, %s}, 'reach': 1, 'snapshot': 1, 'segments': [%s]}"
            .formatted(fields, segments);
    return Files.writeString(folder.resolve("written.json"), json.replace('\'', '"'));
  }

  private static Path save() {
    Path file = folder.resolve("plan-snapshot-" + client.snapshot() + ".json");
    // The browser would give another name to a second plan of one snapshot.
    var _ = file.toFile().delete();
    browser.find("#save").sendKeys(Keys.ENTER);
    eventually(() -> assertThat(file).isNotEmptyFile());
    return file;
  }

  /// Presses a button by keyboard, and answers the dialog that it would open with a file.
  private static void choose(String button, Path file) {
    WebElement input = browser.find(button + "-file");
    browser.script(
        "arguments[0].onclick = (click) => { click.target.dataset.asked = 1; return false; }",
        input);
    browser.find(button).sendKeys(Keys.ENTER);
    assertThat(input.getDomAttribute("data-asked")).isEqualTo("1");
    input.sendKeys(file.toString());
  }

  /// Overwrites some fields of the gateway's plans, which are given as in a JavaScript object.
  private static void changeAnswers(String fields) {
    browser.intercept(
        "v1/plans",
        "async (url, init) => Response.json({...await (await realFetch(url, init)).json(), %s})"
            .formatted(fields));
  }

  private static void run(int k) {
    browser.find("#k").clear();
    browser.find("#k").sendKeys(String.valueOf(k), Keys.ENTER);
  }

  private static long ingest(String rows) {
    return client.ingest((HEADER + rows).getBytes(UTF_8)).snapshot();
  }

  private static String rows(String segment, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(household -> segment + "," + household + "\n")
        .collect(Collectors.joining());
  }

  private static void reach(String command, Object... arguments) throws Exception {
    List<String> line =
        Stream.concat(
                Stream.of("./reach", command, "--dir", folder.resolve("cluster")),
                Stream.of(arguments))
            .map(String::valueOf)
            .toList();
    Process process = new ProcessBuilder(line).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
