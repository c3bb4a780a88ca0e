package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/// Judges a file in a folder whose name is not a data file's. To skip one that holds pairs would
/// lose them, and to load one that is left over, such as `pairs.csv.1`, would add old ones.
final class StrayFile {
  /// Documents, scripts, pictures, checksums, markers, and copies that are plainly marked as old.
  private static final Pattern NOT_DATA =
      Pattern.compile(
          "(?is)(readme|(?-i:LICEN[CS]E)|(md5|sha\\d*)sums)(\\.txt)?|licen[cs]e|notice|changelog"
              + "|makefile|success|done|(.*[._-])?schema\\.json|.*\\.(csv|txt)\\.metadata"
              + "|.*\\.(md|rst|html?|pdf|docx?|pptx?|rtf|sql|sh|py|r|ipynb|ya?ml|toml|ini|xml|avsc"
              + "|png|jpe?g|gif|svg|db|crc|md5|sha\\d*(sum)?|sig|asc|bak|old|orig)|.*~");

  /// A table in another format, or a data file's name with more after it: rotated, split,
  /// encrypted, or still being copied.
  private static final Pattern LIKE_DATA =
      Pattern.compile(
          "(?is)(?!.*\\.(json|log)$)(.*(%s|%s)[._-].*|part-.*|.*\\.(orc|arrow|feather|gpg|pgp|7z))"
              .formatted(Folder.FORMAT, Folder.PACKING));

  /// Says that a file is complete, and may hold its count of rows.
  private static final Pattern MARKER = Pattern.compile("(?is).*\\.(done|ok|ready|success|ctl)");

  private static final int LONGEST_MARKER = 256;

  private static final Pattern CELL_BREAK = Pattern.compile("[,\t;|\r\n]");
  private static final Pattern JSON_NAME = Pattern.compile("\"([^\"]*)\"\\s*:");

  private StrayFile() {}

  static boolean isNotData(Path file) {
    return NOT_DATA.matcher(Folder.name(file)).matches();
  }

  static boolean mayHoldPairs(Path file, ReadOptions options) throws IOException {
    String name = Folder.name(file);
    if (isNotData(file) || !Files.isRegularFile(file) || Files.size(file) == 0) {
      return false;
    }
    if (MARKER.matcher(name).matches() && isMarker(file)) {
      return false;
    }
    if (LIKE_DATA.matcher(name).matches()) {
      return true;
    }
    var input = new Input.Stored(file.toString(), file, Files.size(file), true);
    try (InputStream in = input.open()) {
      return mayHoldPairs(in.readNBytes(TextHeader.SAMPLE_BYTES), new Schema(input, options));
    }
  }

  /// Some tools give such a name to the data itself, which has more than one line.
  private static boolean isMarker(Path file) throws IOException {
    return Files.size(file) <= LONGEST_MARKER
        && new String(Files.readAllBytes(file), UTF_8).strip().lines().count() <= 1;
  }

  private static boolean mayHoldPairs(byte[] start, Schema schema) {
    // Without its zeros and its mark, UTF-16 shows its ASCII names.
    String text = new String(start, UTF_8).replace("\0", "").replace("\uFFFD", "");
    return switch (Format.of(start)) {
      case EMPTY -> false;
      case PARQUET, GZIP, ZSTD, TAR, UNSUPPORTED -> true;
      case JSON_LINES, JSON_ARRAY ->
          schema.namesIds(JSON_NAME.matcher(text).results().map(name -> name.group(1)).toList());
      case TEXT -> {
        Character delimiter = schema.options().delimiter();
        String cells = delimiter == null ? text : text.replace(delimiter, ',');
        boolean needsNoHeader = schema.options().columns != null || schema.suppliesSegment();
        yield needsNoHeader || schema.namesIds(List.of(CELL_BREAK.split(cells)));
      }
    };
  }
}
