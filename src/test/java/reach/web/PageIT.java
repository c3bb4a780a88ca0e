package reach.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.web.Browser.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
import org.openqa.selenium.Keys;
import picocli.CommandLine;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.base.Reason;
import reach.base.Refusal;
import reach.client.Connection;
import reach.client.ReachClient;
import reach.faults.TestPorts;

/// The planner's page in a real browser, on a real cluster that `./reach load` fills.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PageIT {
  private static final String HEADER = "segment,household\n";
  private static final String HOSTILE = "=<img src=x onerror=alert(1)>&#";
  private static final int PIN_SECONDS = 30;

  @TempDir static Path folder;
  private static Browser browser;
  private static ReachClient client;
  private static String page;
  private static String token;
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
    Connection connection =
        CommandLine.populateCommand(new Connection(), "--dir", folder + "/cluster");
    client = connection.open();
    page = connection.urls().getFirst() + "/";
    token = connection.token();
    browser.open(page + "#token=" + token);
    browser.awaitText("#blank", "no data yet");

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
  void planShowsItsPicksCurveShareAndComparison() {
    run(2);
    browser.awaitText("#reach", "150");
    assertThat(browser.texts("#picks tr"))
        .containsExactly("1 cars/new 100 100 100", "2 cars/used 60 50 150");
    assertThat(browser.texts("#share-reached, #lift, #snapshot"))
        .containsExactly("83.3%", "+50%", String.valueOf(client.snapshot()));
    assertThat(browser.texts("#chart .u-value")).containsExactly("2", "150", "150", "150", "100");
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
  void pastedListBecomesSegments() {
    browser.script(
        """
        const clipboardData = new DataTransfer();
        clipboardData.setData("text", "cars/copy\\r\\n\\r\\ncars/used\\r\\n");
        arguments[0].dispatchEvent(new ClipboardEvent("paste", {clipboardData}));
        """,
        browser.find("#pool"));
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
                    "\uFEFFrank,segment,size,gain,reach,snapshot",
                    "1,\"'" + HOSTILE + "\",30,30,30," + snapshot));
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
  @Order(Order.DEFAULT + 1) // its households would change the other tests' figures
  void estimateCanBeCountedExactly() {
    ingest(rows("wide", 1000, 901_000));
    ingest(rows("wide", 901_000, 1_801_000));
    browser.find("#pool").sendKeys("wide");
    run(1);
    browser.awaitText("#reach-note", " to ");
    browser.find("#exact").click();
    browser.awaitText("#reach-note", "Counted exactly");
    assertThat(browser.find("#reach").getText()).isEqualTo("1,800,000");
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
