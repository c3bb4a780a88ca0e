package reach.load.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reach.base.Json;
import reach.load.input.FileNames;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/// Holds a folder to the marks that Databricks writes beside an export's parts. The parts of a failed or overwritten export stay there until a `VACUUM`. A write leaves `_started_ID`, and then `_committed_ID`:
///
///     {"added": ["part-00000-tid-ID-….csv"], "removed": []}
final class DatabricksCommits {
  private static final Pattern WRITE_OF_PART = Pattern.compile("part-\\d+-tid-(\\d+)-.*");
  private static final String OR_NAME = ", or name the files to load";

  private DatabricksCommits() {}

  /// @param files those in folders that are not hidden
  static void check(List<Path> files) throws IOException {
    Set<String> added = new TreeSet<>();
    Set<String> removed = new HashSet<>();
    Set<String> present = new HashSet<>();
    for (Path file : files) {
      present.add(file.toString());
      if (FileNames.name(file).startsWith("_committed_")) {
        JsonNode commit = read(file);
        commit.path("added").forEach(part -> added.add(beside(file, part.asString(""))));
        commit.path("removed").forEach(part -> removed.add(beside(file, part.asString(""))));
      }
    }
    for (Path file : files) {
      // A vacuum lists old marks as removed, and leaves them for the next.
      if (removed.contains(file.toString()) && !FileNames.name(file).startsWith("_")) {
        throw Inputs.refusal(
            file + " was overwritten by a later export; VACUUM the folder" + OR_NAME);
      }
      Matcher part = WRITE_OF_PART.matcher(FileNames.name(file));
      if (part.matches()
          && Stream.of("_started_", "_committed_")
              .anyMatch(mark -> present.contains(beside(file, mark + part.group(1))))
          && !added.contains(file.toString())) {
        throw Inputs.refusal(
            file + " is not committed; wait for its export, VACUUM the folder" + OR_NAME);
      }
    }
    for (String part : added) {
      if (!removed.contains(part) && !present.contains(part)) {
        throw Inputs.refusal(
            "the folder lacks " + part + ", which its export committed; copy it there" + OR_NAME);
      }
    }
  }

  private static String beside(Path file, String name) {
    return file.getParent() == null ? name : file.getParent() + "/" + name;
  }

  private static JsonNode read(Path commit) throws IOException {
    try (var in = Files.newInputStream(commit)) {
      return Json.MAPPER.readTree(in);
    } catch (JacksonException e) {
      throw Inputs.refusal(commit + " is not whole JSON; copy it again" + OR_NAME);
    }
  }
}
