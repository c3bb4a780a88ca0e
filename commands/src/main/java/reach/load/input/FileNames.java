package reach.load.input;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/// What the names of an export's files say: their format, and which are parts of one series.
public final class FileNames {
  public static final String FORMAT =
      "\\.(?:csv|tsv|tab|psv|txt|parquet|parq|pq|jsonl|ndjson|json)";
  public static final String PACKING = "\\.(?:gz|gzip|zst|zstd)";

  private static final Pattern EXTENSIONS =
      Pattern.compile("(?i)(%s)?(%s)?$".formatted(FORMAT, PACKING));

  private FileNames() {}

  public static String name(Path path) {
    return String.valueOf(path.getFileName());
  }

  /// A name or path without the extensions of its format.
  public static String stem(String name) {
    return EXTENSIONS.matcher(name).replaceFirst("");
  }

  /// The same for files whose names differ only in their numbers.
  public static String series(Path file) {
    return name(file).replaceAll("\\d+", "0");
  }

  /// The largest file beside a part whose name differs only in its numbers. It may be that part.
  public static Input largestPartLike(Input.Stored part) throws IOException {
    try (Stream<Path> beside =
        Files.list(Objects.requireNonNull(part.path().toAbsolutePath().getParent()))) {
      Path largest =
          beside
              .filter(file -> series(file).equals(series(part.path())) && Files.isRegularFile(file))
              .max(Comparator.comparingLong(file -> Uncheck.apply(Files::size, file)))
              .orElse(part.path());
      return new Input.Stored(largest.toString(), largest, Files.size(largest), true);
    }
  }
}
