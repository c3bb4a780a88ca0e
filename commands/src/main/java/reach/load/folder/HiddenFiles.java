package reach.load.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import reach.load.input.FileNames;
import reach.load.input.Input;
import reach.load.input.ReadOptions;
import reach.load.row.Schema;

/// Spark and Hadoop mark what is not data with a leading `_` or `.`. Other writers name folders
/// after values, which may start so too. So hidden data is refused, unless it is known whose it is.
record HiddenFiles(Path folder, ReadOptions options, Consumer<String> notes) {
  /// A partition may be named as it likes. Snowflake and Arrow keep rows with a null in the others.
  private static final Pattern HIDDEN =
      Pattern.compile("(?s)\\..*|(?!_NULL_$|__HIVE_DEFAULT_PARTITION__$)_[^=]*");

  /// What tools write beside data, and has no rows.
  private static final Pattern MARK =
      Pattern.compile(
          "_SUCCESS.*|_(started|committed)_.*|_(common_)?metadata|\\.DS_Store|\\.git\\w+"
              + "|\\.(_.*|.*\\.crc|~lock\\..*|.*\\.sw[op])");

  /// Where tools keep unfinished parts, or their own copies.
  private static final Pattern STAGING =
      Pattern.compile(
          "_temporary|_tmp\\..*|_impala_insert_staging|__magic.*|__MACOSX"
              + "|\\.((hive|spark|trino)-staging.*|git|ipynb_checkpoints|snapshot|Trash.*)");

  private static final Pattern OLD_COPIES = Pattern.compile("(?i)[._](old|bak|backup|archive)");

  boolean isInHiddenFolder(Path file) {
    return hiddenFolder(file, HIDDEN).isPresent();
  }

  /// Returns the files that are not hidden. Refuses any of the others that may be part of the data.
  List<Path> leaveOut(List<Path> files) throws IOException {
    List<Path> visible = new ArrayList<>();
    Set<Path> skipped = new LinkedHashSet<>();
    for (Path file : files) {
      if (!isInHiddenFolder(file) && !HIDDEN.matcher(FileNames.name(file)).matches()) {
        visible.add(file);
      } else if (!MARK.matcher(FileNames.name(file)).matches() && !isEmpty(file)) {
        skipped.add(toSkip(file));
      }
    }
    skipped.forEach(path -> notes.accept(path + ": skipped, as it is hidden; name it to load it"));
    return visible;
  }

  /// The file, or the folder that it is skipped with.
  private Path toSkip(Path file) throws IOException {
    Optional<Path> known =
        hiddenFolder(file, STAGING).or(() -> hiddenFolder(file, OLD_COPIES).filter(this::isNoId));
    if (known.isEmpty() && FileKind.mayBeHiddenData(file, options)) {
      throw Inputs.refusal(
          ("%s may hold pairs, but %s is hidden by its first character; rename it, move it away, or"
                  + " name the files to load. In a partition's value, write a / as %%2F")
              .formatted(file, FileNames.name(hiddenFolder(file, HIDDEN).orElse(file))));
    }
    return known.orElse(file);
  }

  /// A writer that does not escape `tech/.old` leaves the rest of that ID below its partition.
  private boolean isNoId(Path hidden) {
    var input = new Input.Stored(hidden.toString(), hidden, 0, true);
    return options.namesSegment() || !new Schema(input, options).suppliesSegment();
  }

  /// The outermost folder with such a name between [#folder] and a file.
  private Optional<Path> hiddenFolder(Path file, Pattern names) {
    Path relative = folder.relativize(file);
    for (int depth = 1; depth < relative.getNameCount(); depth++) {
      if (names.matcher(relative.getName(depth - 1).toString()).matches()) {
        return Optional.of(folder.resolve(relative.subpath(0, depth)));
      }
    }
    return Optional.empty();
  }

  /// A link that leads nowhere counts, as an editor's lock is one.
  private static boolean isEmpty(Path file) throws IOException {
    return !Files.isRegularFile(file) || Files.size(file) == 0;
  }
}
