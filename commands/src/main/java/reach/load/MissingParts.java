package reach.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.load.input.FileNames;
import reach.load.input.Input;

/// Refuses a replacement whose parts' numbers have a gap, if it also lacks about as many pairs as
/// those parts would hold. A gap alone proves nothing, since some writers skip empty parts. Others
/// write them with no bytes, as a failed copy does, so such a part counts as a gap, unless its
/// checksum file shows that it was written so. A manifest with sizes shows that none is missing.
final class MissingParts {
  /// As Spark, Hive, Redshift, BigQuery and DuckDB number their parts.
  private static final Pattern PART =
      Pattern.compile(
          "(?:part[-_.](?:[mr]-)?|data_|.*\\D(?=0{7})|(?=0\\d{3}))0*(\\d{1,5})(?:[-_.].*)?");

  /// The names of writers that count from 0. Others may count from 1.
  private static final Pattern FROM_ZERO =
      Pattern.compile("(?!.*-of-)((.*\\D)?0\\d{4}|0\\d{3}_part).*");

  /// A smaller loss is a day's ordinary change, whatever the names are.
  private static final double LEAST_SHARE = 0.05;

  /// Hadoop's `.crc` file has a header of this size, and then four bytes for each chunk of data.
  private static final int CHECKSUM_HEADER_BYTES = 8;

  private MissingParts() {}

  static void check(List<Input.Stored> files, long distinctPairs, long pairsBefore) {
    if (files.stream().allMatch(Input.Stored::hasListedSize)) {
      return;
    }
    boolean fromZero =
        files.stream().allMatch(file -> FROM_ZERO.matcher(FileNames.name(file.path())).matches());
    check(files, MissingParts::exportOf, _ -> fromZero ? 0 : 1, distinctPairs, pairsBefore);
    // One partition may have a number that another has lost. Its own may start anywhere.
    check(files, MissingParts::partitionOf, NavigableSet::first, distinctPairs, pairsBefore);
  }

  private static void check(
      List<Input.Stored> files,
      Function<Path, String> folderOf,
      ToIntFunction<NavigableSet<Integer>> firstOf,
      long distinctPairs,
      long pairsBefore) {
    Map<String, NavigableSet<Integer>> byFolder = new TreeMap<>();
    List<String> missing = new ArrayList<>();
    for (Input.Stored file : files) {
      Matcher name = PART.matcher(FileNames.name(file.path()));
      if (name.matches()) {
        byFolder
            .computeIfAbsent(folderOf.apply(file.path()), _ -> new TreeSet<>())
            .add(Integer.valueOf(name.group(1)));
        if (file.size() == 0 && !wasWrittenEmpty(file.path())) {
          missing.add("byte in " + file.name());
        }
      }
    }
    int present =
        Math.max(1, byFolder.values().stream().mapToInt(NavigableSet::size).sum() - missing.size());
    byFolder.forEach(
        (folder, numbers) ->
            gaps(firstOf.applyAsInt(numbers), numbers)
                .forEach(number -> missing.add("part %d of %s".formatted(number, folder))));
    double share = (double) missing.size() / (missing.size() + present);
    if (!missing.isEmpty()
        && pairsBefore - distinctPairs > Math.max(LEAST_SHARE, share / 2) * (double) pairsBefore) {
      throw new Refusal(
          Reason.CONFLICT,
          "%s distinct rows would replace %s pairs, and there is no %s, so a part may be missing; if the export is whole, pass --allow-shrink"
              .formatted(
                  Words.grouped(distinctPairs), Words.grouped(pairsBefore), missing.getFirst()));
    }
  }

  private static boolean wasWrittenEmpty(Path part) {
    try {
      return Files.size(part.resolveSibling("." + FileNames.name(part) + ".crc"))
          == CHECKSUM_HEADER_BYTES;
    } catch (IOException _) {
      return false;
    }
  }

  /// The partitions of an export may share one series of numbers.
  private static String exportOf(Path file) {
    Path folder = file.toAbsolutePath().getParent();
    while (folder != null && FileNames.name(folder).contains("=")) {
      folder = folder.getParent();
    }
    return String.valueOf(folder);
  }

  private static String partitionOf(Path file) {
    return String.valueOf(file.toAbsolutePath().getParent());
  }

  private static IntStream gaps(int first, NavigableSet<Integer> numbers) {
    return IntStream.range(first, numbers.last()).filter(number -> !numbers.contains(number));
  }
}
