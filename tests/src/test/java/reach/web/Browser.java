package reach.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;

/// Headless Chromium. It and its driver come from the `PATH`, so Selenium fetches nothing.
final class Browser implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final ChromeDriver driver;

  Browser(Path downloads) {
    var options =
        new ChromeOptions()
            .setBinary(program("chromium", "chromium-browser", "google-chrome"))
            .addArguments(
                "--headless",
                "--window-size=1360,1200",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync")
            .setExperimentalOption(
                "prefs", Map.of("download.default_directory", downloads.toString()));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium does not start as root without it
    }
    var service = new ChromeDriverService.Builder().usingDriverExecutable(program("chromedriver"));
    driver = new ChromeDriver(service.build(), options);
  }

  static void eventually(ThrowingRunnable assertion) {
    await().atMost(PATIENCE).pollInSameThread().ignoreExceptions().untilAsserted(assertion);
  }

  /// Loads the page afresh, even if only the fragment differs from the present address.
  void open(String url) {
    driver.get("about:blank");
    driver.get(url);
  }

  String address() {
    return driver.getCurrentUrl();
  }

  WebElement find(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  /// The visible text of every match.
  List<String> texts(String selector) {
    return driver.findElements(By.cssSelector(selector)).stream().map(WebElement::getText).toList();
  }

  void awaitText(String selector, String text) {
    eventually(() -> assertThat(find(selector).getText()).contains(text));
  }

  /// Types into whatever has the focus.
  void press(CharSequence... keys) {
    driver.switchTo().activeElement().sendKeys(keys);
  }

  void script(String source, Object... arguments) {
    driver.executeScript(source, arguments);
  }

  /// Whether the page would have the browser ask before it is left.
  boolean asksBeforeLeaving() {
    return Boolean.FALSE.equals(
        driver.executeScript(
            "return dispatchEvent(new Event('beforeunload', {cancelable: true}))"));
  }

  /// Until the page is loaded again, gives this answer to `confirm`, and keeps the question in the
  /// body's `data-confirmed`.
  void answerConfirmations(boolean answer) {
    script(
        "const answer = arguments[0]; window.confirm = (text) => { document.body.dataset.confirmed = text; return answer; }",
        answer);
  }

  /// Runs some steps in a second tab, and between them others in the first.
  void inSecondTab(Runnable before, Runnable inFirst, Runnable after) {
    String first = driver.getWindowHandle();
    String second = driver.switchTo().newWindow(WindowType.TAB).getWindowHandle();
    try {
      before.run();
      driver.switchTo().window(first);
      inFirst.run();
      driver.switchTo().window(second);
      after.run();
    } finally {
      driver.switchTo().window(second).close();
      driver.switchTo().window(first);
    }
  }

  void reload() {
    driver.navigate().refresh();
  }

  void paste(String selector, String text) {
    script(
        """
        const clipboardData = new DataTransfer();
        clipboardData.setData("text", arguments[1]);
        arguments[0].dispatchEvent(new ClipboardEvent("paste", {clipboardData}));
        """,
        find(selector),
        text);
  }

  /// Until the page is loaded again, answers its calls to a path with a JavaScript function of
  /// `fetch`'s arguments. The real one is `realFetch`.
  void intercept(String path, String function) {
    script(
        """
        const realFetch = window.realFetch ??= fetch.bind(window);
        window.fetch = (url, init) => (url.startsWith(arguments[0]) ? %s : realFetch)(url, init);
        """
            .formatted("(" + function + ")"),
        path);
  }

  /// Whether the first match is on the screen from side to side, and nothing covers it.
  boolean shows(String selector) {
    return Boolean.TRUE.equals(
        driver.executeScript(
            """
            const { left, right, top, bottom } = arguments[0].getBoundingClientRect();
            return [left + 3, right - 3].every(
              (x) => arguments[0].contains(document.elementFromPoint(x, (top + bottom) / 2)));
            """,
            find(selector)));
  }

  /// Whether the first match's content is no wider than it is.
  boolean fits(String selector) {
    return Boolean.TRUE.equals(
        driver.executeScript(
            "return arguments[0].scrollWidth <= arguments[0].clientWidth", find(selector)));
  }

  /// Runs some steps on a phone's screen.
  void onPhone(Runnable steps) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 640, "deviceScaleFactor", 1, "mobile", true));
    try {
      steps.run();
    } finally {
      driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  /// Script errors and policy violations since the last call. A refused API call is neither.
  List<String> errors() {
    return driver.manage().logs().get("browser").getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.matches(".*/v1/.* Failed to load resource.*"))
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static File program(String... names) {
    Optional<File> found =
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .flatMap(folder -> Stream.of(names).map(name -> new File(folder, name)))
            .filter(File::canExecute)
            .findFirst();
    String missing = "the page's tests need " + names[0] + " on the PATH";
    assumeTrue(found.isPresent() || "true".equals(System.getenv("CI")), missing);
    return found.orElseThrow(() -> new AssertionError(missing));
  }
}
