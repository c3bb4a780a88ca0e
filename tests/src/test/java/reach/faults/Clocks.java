package reach.faults;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;

/// Sets the dates of nodes that were started with [#option].
public record Clocks(Path folder) {
  /// In place of a node's name: those that have no date of their own.
  public static final String ALL = "all";

  /// For `reach up`.
  public String option() {
    return "--java-option=-Dreach.test.clock-offsets=" + folder.toAbsolutePath();
  }

  /// Puts a clock at noon, so that no midnight comes unasked.
  public void set(String node, LocalDate date) throws IOException {
    Duration offset = Duration.between(Instant.now(), date.atTime(12, 0).toInstant(ZoneOffset.UTC));
    Path draft = Files.createDirectories(folder).resolve("draft");
    Files.move(Files.writeString(draft, offset.toString()), folder.resolve(node), ATOMIC_MOVE);
  }

  public void mend(String node) throws IOException {
    Files.deleteIfExists(folder.resolve(node));
  }
}
