package reach.load;

import static reach.base.Checks.require;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reach.client.FileErrors;

/// Turns the paths that a user names into inputs.
final class Inputs {
  private static final Path STANDARD_INPUT = Path.of("-");

  /// A known extension, or none as in `part-00000`, and then perhaps a compressor's.
  private static final Pattern DATA_FILE =
      Pattern.compile(
          "(?is)(.*\\.(csv|tsv|tab|psv|txt|parquet|parq|pq)|[^.]*\\d[^.]*)|.*\\.(gz|gzip|zst|zstd)");

  private Inputs() {}

  /// Refuses a path that is missing, or a folder with no data, before anything is loaded.
  static List<Input> of(List<Path> paths, InputStream stdin, Consumer<String> notes) {
    List<Input> inputs = new ArrayList<>();
    for (Path path : paths.stream().distinct().toList()) {
      try {
        if (path.equals(STANDARD_INPUT)) {
          inputs.add(Input.ofPipe("standard input", stdin, Loader.CHECKED_BYTES));
        } else if (Files.isDirectory(path)) {
          inputs.addAll(inFolder(path, notes));
        } else if (Files.isRegularFile(path)) {
          inputs.add(new Input.Stored(path.toString(), path, Files.size(path)));
        } else {
          InputStream pipe = Files.newInputStream(path);
          inputs.add(Input.ofPipe(path.toString(), pipe, Loader.CHECKED_BYTES));
        }
      } catch (IOException e) {
        throw FileErrors.cannotRead(path.toString(), e);
      } catch (UncheckedIOException e) {
        throw FileErrors.cannotRead(path.toString(), Objects.requireNonNull(e.getCause()));
      }
    }
    return inputs;
  }

  private static List<Input> inFolder(Path folder, Consumer<String> notes) throws IOException {
    List<Path> files;
    try (Stream<Path> tree = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      files =
          tree.filter(file -> !Files.isDirectory(file) && !isHidden(folder.relativize(file)))
              .sorted()
              .toList();
    }
    List<Input> inputs = new ArrayList<>();
    for (Path file : files) {
      if (!DATA_FILE.matcher(String.valueOf(file.getFileName())).matches()) {
        notes.accept(file + ": skipped, as its name is not a data file's; name it to load it");
      } else if (Files.size(file) == 0) {
        notes.accept(file + ": skipped, as it is empty");
      } else {
        inputs.add(new Input.Stored(file.toString(), file, Files.size(file)));
      }
    }
    require(!inputs.isEmpty(), folder + " holds no CSV, TSV or Parquet file");
    return inputs;
  }

  /// Spark and Hadoop mark what is not data with a leading `_` or `.`.
  private static boolean isHidden(Path relative) {
    for (Path part : relative) {
      if (part.toString().startsWith(".") || part.toString().startsWith("_")) {
        return true;
      }
    }
    return false;
  }
}
