package reach.node;

import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// JSON files that an operator may read and edit. Each has a `version`, and needs every field.
public final class SettingsFile {
  private SettingsFile() {}

  /// Refuses a file of another version before looking at its other fields.
  public static <T> T read(Path file, int version, Class<T> type) throws IOException {
    return read(file, version, type, _ -> {});
  }

  /// @param complete adds the fields that an earlier release did not write
  public static <T> T read(Path file, int version, Class<T> type, Consumer<ObjectNode> complete)
      throws IOException {
    try {
      JsonNode tree = Json.MAPPER.readTree(Files.readAllBytes(file));
      JsonNode found = tree.path("version");
      require(
          found.isInt() && found.intValue() == version,
          "%s has version %s; this build reads %d"
              .formatted(file, found.isMissingNode() ? "none" : found, version));
      complete.accept((ObjectNode) tree);
      return Json.MAPPER
          .readerFor(type)
          .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .readValue(tree);
    } catch (JacksonException e) {
      String cause = e.getCause() instanceof Refusal bad ? bad.detail() : e.getOriginalMessage();
      throw new Refusal(Reason.MALFORMED, file + ": " + cause);
    }
  }

  /// Indented, one field a line.
  public static String format(Object settings) {
    return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(settings) + "\n";
  }
}
