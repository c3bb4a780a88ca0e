package reach.expiry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.format.DateTimeParseException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Reason;
import reach.base.Refusal;

/// The time of day that a node goes by.
public final class WallClock {
  /// For tests: a system property that names a folder. A file there with the node's name, or else
  /// one named `all`, holds a duration such as `P30D` to add to the machine's time. That is like
  /// setting the machine's clock, so the date moves only if most voters were started with it.
  public static final String OFFSETS_PROPERTY = "reach.test.clock-offsets";

  private static final Logger LOG = LoggerFactory.getLogger(WallClock.class);

  private WallClock() {}

  public static InstantSource of(String node) {
    String folder = System.getProperty(OFFSETS_PROPERTY);
    if (folder == null) {
      return InstantSource.system();
    }
    LOG.warn("This node's date is moved by the files in {}, which is only for tests", folder);
    return () -> Instant.now().plus(offsetIn(Path.of(folder), node));
  }

  private static Duration offsetIn(Path folder, String node) {
    return Stream.of(node, "all")
        .map(folder::resolve)
        .filter(Files::exists)
        .findFirst()
        .map(WallClock::read)
        .orElse(Duration.ZERO);
  }

  private static Duration read(Path file) {
    try {
      return Duration.parse(Files.readString(file).strip());
    } catch (IOException | DateTimeParseException e) {
      throw new Refusal(Reason.UNAVAILABLE, file + " does not hold a duration such as P30D");
    }
  }
}
