package reach.load.folder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tools.jackson.databind.DeserializationFeature.FAIL_ON_TRAILING_TOKENS;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.base.Json;
import reach.load.input.FileNames;
import reach.load.input.Format;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/// Holds a folder to the manifests in it. Redshift's lists an export's parts with their sizes:
///
///     {"entries": [{"url": "s3://bucket/pairs/0000_part_00", "meta": {"content_length": 26}}]}
///
/// Athena's has a part on each line. Any other JSON lists those of its strings that are named
/// as data files are. A file that lists no part is no manifest, whatever its name.
final class PartManifests {
  private static final Pattern NAME = Pattern.compile("(?i).*manifest(\\.(json|csv|txt))?");
  private static final Pattern ADDRESS = Pattern.compile("\\w+://[^,\t]*");
  private static final Pattern JSON_START = Pattern.compile("\\uFEFF?\\s*(\\{\\s*\"|\\[\\s*[{\"])");
  private static final Pattern PART =
      Pattern.compile(
          "(?i)(?!.*\\.json$).*(%s|%s)|(.*/)?(part-\\d|\\d+_part_\\d)[^/]*"
              .formatted(FileNames.FORMAT, FileNames.PACKING));

  private static final String REMEDY = "or name the files to load";

  /// @param size in bytes, or negative if it is not stated
  private record Entry(String url, long size) {}

  private final Map<String, Path> filesByName = new HashMap<>();
  private final List<Path> manifests = new ArrayList<>();
  private final Set<Path> listed = new HashSet<>();
  private final Set<Path> sized = new HashSet<>();

  /// Refuses files that lack a listed part, or have it at another size.
  PartManifests(List<Path> files) throws IOException {
    files.forEach(file -> filesByName.put(file.toString(), file));
    for (Path file : files) {
      List<Entry> entries = NAME.matcher(FileNames.name(file)).matches() ? entries(file) : null;
      if (entries != null) {
        manifests.add(file);
        listed.addAll(partsOf(file, entries));
      }
    }
  }

  private Set<Path> partsOf(Path manifest, List<Entry> entries) throws IOException {
    Map<Path, String> urls = new HashMap<>();
    for (Entry entry : entries) {
      String other = urls.put(checked(manifest, entry), entry.url);
      // A manifest may give both a part's name and its address.
      if (other != null && !endsWithPath(other, entry.url) && !endsWithPath(entry.url, other)) {
        throw Inputs.refusal(
            "%s lists %s and %s, and the folder has one file for both; copy them with their folders, %s"
                .formatted(manifest, other, entry.url, REMEDY));
      }
    }
    return urls.keySet();
  }

  private static boolean endsWithPath(String url, String path) {
    return ("/" + url).endsWith(path.startsWith("/") ? path : "/" + path);
  }

  private Path checked(Path manifest, Entry entry) throws IOException {
    Path part = part(manifest, entry.url);
    if (entry.size >= 0 && Files.size(part) != entry.size) {
      throw Inputs.refusal(
          "%s has %,d bytes, and %s says %,d; copy it again, %s"
              .formatted(part, Files.size(part), manifest, entry.size, REMEDY));
    }
    if (entry.size >= 0) {
      sized.add(part);
    }
    return part;
  }

  boolean isManifest(Path file) {
    return manifests.contains(file);
  }

  boolean lists(Path file) {
    return listed.contains(file);
  }

  boolean statesSizeOf(Path file) {
    return sized.contains(file);
  }

  /// Refuses a part that lies under a manifest and is in none: an earlier export may have left it.
  void checkListed(Path part) {
    for (Path manifest : manifests) {
      if (!lists(part) && (manifest.getParent() == null || part.startsWith(manifest.getParent()))) {
        throw Inputs.refusal(
            "%s is not listed in %s, and may be left from an earlier export; move it away, %s"
                .formatted(part, manifest, REMEDY));
      }
    }
  }

  /// Null if the file is no manifest.
  private static @Nullable List<Entry> entries(Path file) throws IOException {
    byte[] start;
    try (var in = Files.newInputStream(file)) {
      start = in.readNBytes(Format.MAGIC_BYTES);
    }
    List<String> urls = new ArrayList<>();
    if (JSON_START.matcher(new String(start, UTF_8)).lookingAt()) {
      JsonNode json = firstValue(file);
      if (json.path("entries").isArray()) {
        return json.path("entries").valueStream().map(PartManifests::entry).toList();
      }
      addParts(json, urls);
    } else {
      try (var text =
          new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8))) {
        text.lines()
            .takeWhile(ADDRESS.asMatchPredicate().or(PART.asMatchPredicate()))
            .forEach(urls::add);
      }
    }
    return urls.isEmpty() ? null : urls.stream().map(url -> new Entry(url, -1)).toList();
  }

  private static Entry entry(JsonNode entry) {
    long size = entry.path("meta").path("content_length").asLong(-1);
    return new Entry(entry.path("url").asString(""), size);
  }

  private static JsonNode firstValue(Path file) throws IOException {
    try (var parser = Json.MAPPER.createParser(Files.newInputStream(file))) {
      return Json.MAPPER.reader().without(FAIL_ON_TRAILING_TOKENS).readTree(parser);
    } catch (JacksonException _) {
      throw Inputs.refusal("%s is not whole JSON; copy it again, %s".formatted(file, REMEDY));
    }
  }

  private static void addParts(JsonNode json, List<String> urls) {
    if (json.isString() && PART.matcher(json.stringValue()).matches()) {
      urls.add(json.stringValue());
    }
    json.propertyNames().stream().filter(PART.asMatchPredicate()).forEach(urls::add);
    json.forEach(inner -> addParts(inner, urls));
  }

  /// The export has been copied since, so only the end of a part's address still holds.
  private Path part(Path manifest, String url) {
    String folder = manifest.getParent() == null ? "" : manifest.getParent() + "/";
    String rest = url;
    while (!filesByName.containsKey(folder + rest) && rest.contains("/")) {
      rest = rest.substring(rest.indexOf('/') + 1);
    }
    Path part = filesByName.get(folder + rest);
    if (part == null) {
      throw Inputs.refusal(
          "%s lists %s, which the folder lacks; copy it there, %s"
              .formatted(manifest, url, REMEDY));
    }
    return part;
  }
}
