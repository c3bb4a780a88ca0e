package reach.load.folder;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;
import static reach.base.Checks.require;
import static reach.load.input.FileNames.PACKING;
import static reach.load.input.FileNames.name;
import static reach.load.input.FileNames.series;
import static reach.load.input.FileNames.stem;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import reach.client.FileErrors;
import reach.load.input.FileNames;
import reach.load.input.Input;
import reach.load.input.ReadOptions;
import reach.load.row.Schema;

/// Finds a folder's data files. A folder that describes itself is obeyed or refused.
final class Folder {

  private static final Pattern NEVER_EMPTY =
      Pattern.compile("(?i).*(" + PACKING + "|\\.(parquet|parq|pq))");

  /// What a table keeps beside its files when only some of them, or of their rows, are current.
  private static final Pattern TABLE_LOG =
      Pattern.compile(
          "_delta_log|\\.hoodie(_partition_metadata.*)?|_spark_metadata"
              + "|(v\\d+|\\d+-[-\\p{XDigit}]{36})(\\.gz)?\\.metadata\\.json(\\.gz)?");

  /// A file in the folder of one transaction of a Hive ACID table. Impala does not pad its numbers,
  /// so such a folder counts only if Hive or Impala named the file.
  private static final Pattern PART_OF_TRANSACTION =
      Pattern.compile(
          "(?:.*/)?(?:(?:base|(?:delete_)?delta)_\\d{7}(?:_v?\\d+)*/.*"
              + "|(?:base_\\d{1,3}|(?:delete_)?delta_(\\d{1,6})_\\1)/(?:\\d{6}_\\d|bucket_\\d).*"
              + "|(?:base|delta_\\d+)_\\d+/\\p{XDigit}+-\\p{XDigit}+_\\d+_data\\.\\d+\\.\\w*)");

  private static final Pattern OF_ICEBERG =
      Pattern.compile("(?!part-).*\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}.*\\.parquet");

  /// The checksum that Hadoop and Spark keep beside each part.
  private static final Pattern CHECKSUM_OF_PART =
      Pattern.compile("\\.(part-.*|\\d{6}_\\d.*)\\.crc");

  /// Hadoop, Spark, Hive and Redshift leave a part with no rows empty, where others write a header.
  private static final Pattern MAY_LACK_HEADER =
      Pattern.compile("part-(?!.*-of-).*|\\d{6}_\\d.*|.*\\d_part_\\d.*");

  /// As Beam and Hugging Face name their parts: `pairs-00001-of-00004.csv`.
  private static final Pattern COUNTED_PART = Pattern.compile("(.*?)(\\d+)-of-(\\d{1,9})(\\D.*)?");

  /// A job's spare tasks may write for this long after it has ended, and a copy has no order.
  private static final Duration STRAGGLING = Duration.ofMinutes(1);

  private Folder() {}

  /// Every file that may hold pairs is loaded, refused or noted.
  static List<Input> inputs(Path folder, ReadOptions options, Consumer<String> notes)
      throws IOException {
    List<Path> entries;
    try (Stream<Path> tree = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      entries = tree.sorted().toList();
    }
    refuseTable(folder, entries);
    List<Path> files = entries.stream().filter(entry -> !Files.isDirectory(entry)).toList();
    var hidden = new HiddenFiles(folder, options, notes);
    List<Path> inSight = files.stream().filter(file -> !hidden.isInHiddenFolder(file)).toList();
    DatabricksCommits.check(inSight);
    List<Path> visible = hidden.leaveOut(files);
    var manifests = new PartManifests(inSight);
    List<Path> parts = parts(visible, manifests, options, notes);
    checkCounts(parts);
    if (options.replacing) {
      refuseLoneChecksums(inSight, parts);
    }
    if (options.segment != null && !options.mixedIds) {
      refuseTextBesideParts(parts);
    }
    List<Input> inputs = new ArrayList<>();
    for (Path part : options.isOrdered() ? FileOrder.of(parts, Folder::modified) : parts) {
      if (Files.size(part) == 0 && options.replacing && isNeverEmpty(part, parts, options)) {
        throw Inputs.refusal(
            part
                + " has no bytes, which no whole file of its kind has, and --replace would drop the"
                + " households that it lacks; fetch it again, or delete it");
      } else if (Files.size(part) == 0 && !options.replacing) {
        notes.accept(part + ": skipped, as it is empty");
      } else {
        inputs.add(
            new Input.Stored(
                part.toString(), part, Files.size(part), true, manifests.statesSizeOf(part)));
      }
    }
    require(
        !inputs.isEmpty(),
        folder
            + " holds no CSV, TSV, Parquet or JSON Lines file"
            + (parts.isEmpty() && !visible.isEmpty()
                ? " with a usual name; to load others, such as %s, name them"
                    .formatted(visible.getFirst())
                : ""));
    return inputs;
  }

  /// Whether it is packed, or one of several parts of text that each need a header.
  private static boolean isNeverEmpty(Path part, List<Path> parts, ReadOptions options) {
    var input = new Input.Stored(part.toString(), part, 0, true);
    return NEVER_EMPTY.matcher(name(part)).matches()
        || (options.columns == null
            && name(part).matches("(?i).*\\.[ct]sv")
            && !MAY_LACK_HEADER.matcher(name(part)).matches()
            && !new Schema(input, options).suppliesSegment()
            && parts.stream().filter(other -> series(other).equals(series(part))).count() > 1);
  }

  /// A part may have been packed or unpacked since its checksum was written.
  private static void refuseLoneChecksums(List<Path> files, List<Path> parts) {
    Set<String> stems = parts.stream().map(part -> stem(part.toString())).collect(toSet());
    Set<String> series = parts.stream().map(FileNames::series).collect(toSet());
    for (Path file : files) {
      Matcher checksum = CHECKSUM_OF_PART.matcher(name(file));
      if (checksum.matches()) {
        Path part = file.resolveSibling(checksum.group(1));
        if (series.contains(series(part)) && !stems.contains(stem(part.toString()))) {
          throw Inputs.refusal(
              "%s is missing, though its checksum %s is there; copy it, or name the files to load"
                  .formatted(part, name(file)));
        }
      }
    }
  }

  private static List<Path> parts(
      List<Path> files, PartManifests manifests, ReadOptions options, Consumer<String> notes)
      throws IOException {
    Map<Path, FileKind> kinds = new LinkedHashMap<>();
    Set<String> seriesOfData = new HashSet<>();
    for (Path file : files) {
      if (!manifests.isManifest(file)) {
        kinds.put(file, FileKind.of(file, manifests.lists(file), options));
        if (kinds.get(file) == FileKind.DATA) {
          seriesOfData.add(series(file));
        }
      }
    }
    List<Path> parts = new ArrayList<>();
    kinds.forEach(
        (file, kind) -> {
          // A part that is cut short may not look like the others.
          if (seriesOfData.contains(series(file))) {
            manifests.checkListed(file);
            parts.add(file);
          } else if (kind == FileKind.MAY_HOLD_PAIRS) {
            throw Inputs.refusal(
                file
                    + " may hold pairs, but its name is not a data file's; rename it, move it away,"
                    + " or name the files to load");
          } else {
            notes.accept(file + ": skipped, as it does not seem to be data; name it to load it");
          }
        });
    return parts;
  }

  private static void refuseTable(Path folder, List<Path> entries) throws IOException {
    List<Path> suspects = new ArrayList<>(entries);
    // The folder may be one partition of a table.
    Path at = folder.toRealPath();
    String partition = "";
    for (; name(at).contains("="); at = Objects.requireNonNull(at.getParent())) {
      partition = "/" + name(at) + partition;
      for (String log : List.of("_delta_log", ".hoodie", "_spark_metadata")) {
        if (isFolder(at.resolveSibling(log))) {
          suspects.add(at.resolveSibling(log));
        }
      }
      if (hasUnfinishedParts(at.resolveSibling("_temporary"), partition)) {
        suspects.add(at.resolveSibling("_temporary"));
      }
    }
    // Iceberg keeps its log beside its folder of data.
    if (name(at).equals("data") && hasIcebergsLog(at, entries)) {
      try (Stream<Path> log = Files.list(at.resolveSibling("metadata"))) {
        log.forEach(suspects::add);
      }
    }
    for (Path entry : suspects) {
      if (TABLE_LOG.matcher(name(entry)).matches()
          || PART_OF_TRANSACTION.matcher(entry.toString()).matches()) {
        throw Inputs.refusal(
            entry
                + " shows a table whose files also hold deleted or replaced rows; export its"
                + " current rows, or name the files to load");
      }
      if (name(entry).equals("_temporary") && !isLeftByFinishedJob(entry)) {
        throw Inputs.refusal(
            entry
                + " shows an export that has not finished; wait for it, or name the files to load");
      }
    }
  }

  /// @param partition its path from the folder that has `staging`, such as `/year=2027/month=01`
  private static boolean hasUnfinishedParts(Path staging, String partition) throws IOException {
    if (!isFolder(staging)) {
      return false;
    }
    try (Stream<Path> tree = Files.walk(staging)) {
      return tree.anyMatch(entry -> entry.toString().endsWith(partition));
    }
  }

  /// A job that appends leaves the last one's `_SUCCESS` in place while it writes. A finished job's
  /// spare tasks leave only second copies of its parts.
  private static boolean isLeftByFinishedJob(Path staging) throws IOException {
    Optional<Path> success;
    try (Stream<Path> beside =
        Files.list(Objects.requireNonNull(staging.toAbsolutePath().getParent()))) {
      success = beside.filter(other -> name(other).equals("_SUCCESS")).findAny();
    }
    if (success.isEmpty()) {
      return false;
    }
    Instant end = modified(success.get()).plus(STRAGGLING);
    try (Stream<Path> later =
        Files.find(
            staging,
            Integer.MAX_VALUE,
            (path, file) ->
                file.isRegularFile()
                    && (file.lastModifiedTime().toInstant().isAfter(end)
                        || (file.size() > 0 && isOnlyStaged(path, staging))))) {
      return later.findAny().isEmpty();
    }
  }

  private static Instant modified(Path file) throws IOException {
    return Files.getLastModifiedTime(file).toInstant();
  }

  private static boolean isOnlyStaged(Path file, Path staging) {
    String finished =
        StreamSupport.stream(staging.relativize(file).spliterator(), false)
            .map(Path::toString)
            .filter(step -> step.contains("=") || step.equals(name(file)))
            .collect(joining("/"));
    return !name(file).startsWith(".") && !Files.exists(staging.resolveSibling(finished));
  }

  /// Keys may reach only a folder that happens to be named `data`. That is no cause for a refusal,
  /// unless its files are named as Iceberg's writers name theirs.
  private static boolean hasIcebergsLog(Path data, List<Path> entries) {
    Path log = data.resolveSibling("metadata");
    return entries.stream().anyMatch(entry -> OF_ICEBERG.matcher(name(entry)).matches())
        ? isFolder(log)
        : Files.isDirectory(log);
  }

  /// Unlike [Files#isDirectory], it does not take a failure for a no.
  private static boolean isFolder(Path log) {
    try {
      return Files.readAttributes(log, BasicFileAttributes.class).isDirectory();
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException failure) {
      throw Inputs.refusal(
          FileErrors.cannotRead(log.toString(), failure).detail()
              + ". It would show a table whose files also hold deleted rows; let the command look"
              + " there, or name the files to load");
    }
  }

  /// Any text passes for households alone, so one file unlike an export's parts may be about them.
  private static void refuseTextBesideParts(List<Path> files) {
    Map<Boolean, List<Path>> byText =
        files.stream().collect(partitioningBy(file -> name(file).matches("(?i)\\D*\\.txt")));
    List<Path> texts = Objects.requireNonNull(byText.get(true));
    List<Path> parts = Objects.requireNonNull(byText.get(false));
    if (!texts.isEmpty()
        && parts.size() > texts.size()
        && parts.stream().allMatch(part -> series(part).equals(series(parts.getFirst())))) {
      throw Inputs.refusal(
          "%s is unlike the parts beside it, such as %s, so it may be a note; move it away, or name the files to load"
              .formatted(texts.getFirst(), name(parts.getFirst())));
    }
  }

  private static void checkCounts(List<Path> parts) {
    record Series(String pattern, int count) {}
    Map<Series, Set<BigInteger>> found = new HashMap<>();
    for (Path part : parts) {
      Matcher name = COUNTED_PART.matcher(name(part));
      if (name.matches()) {
        String pattern = part.resolveSibling(name.group(1) + "*-of-" + name.group(3)).toString();
        found
            .computeIfAbsent(
                new Series(pattern, Integer.parseInt(name.group(3))), _ -> new HashSet<>())
            .add(new BigInteger(name.group(2)));
      }
    }
    found.forEach(
        (series, numbers) -> {
          if (numbers.size() < series.count) {
            throw Inputs.refusal(
                "%s has only %d of its parts; copy the others, or name the files to load"
                    .formatted(series.pattern, numbers.size()));
          }
        });
  }
}
