package reach.load.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import reach.load.input.FileNames;
import reach.load.input.Format;
import reach.load.input.Input;
import reach.load.input.ReadOptions;
import reach.load.row.Schema;
import reach.load.text.JsonRows;

/// What a file in a folder is, going by its name and its first bytes.
enum FileKind {
  DATA,
  /// To skip it could lose pairs, and to load one that is left over, such as `pairs.csv.1`, would
  /// add old ones.
  MAY_HOLD_PAIRS,
  OTHER;

  /// A known extension, or none as in `part-00000` and Spark's `part-00000-….c000`. Archives count,
  /// so that they are refused with their cause.
  private static final Pattern DATA_NAME =
      Pattern.compile(
          ("(?is)(?!.*\\.json$).*%s(\\.(bz2|xz|lz4|zip))?|part-.*\\.json|[^.]*\\d[^.]*(\\.c\\d{3,})?"
                  + "|.*(%s|\\.tar|\\.tgz)")
              .formatted(FileNames.FORMAT, FileNames.PACKING));

  /// Documents, scripts, pictures, checksums, markers, and copies that are plainly marked as old.
  private static final Pattern OTHER_NAME =
      Pattern.compile(
          "(?is)(readme|(?-i:LICEN[CS]E)|(md5|sha\\d*)sums)(\\.txt)?|licen[cs]e|notice|changelog"
              + "|makefile|success|done|.*\\.(csv|txt)\\.metadata"
              + "|.*\\.(md|rst|html?|pdf|docx?|pptx?|rtf|sql|sh|py|r|ipynb|ya?ml|toml|ini|xml|avsc"
              + "|png|jpe?g|gif|svg|webp|ico|bmp|tiff?|pyc|jar"
              + "|db|crc|md5|sha\\d*(sum)?|sig|bak|old|orig)|.*~");

  /// JSON that describes an export, and so may name its columns.
  private static final Pattern DESCRIPTION =
      Pattern.compile("(?is)(.*[._-])?(schema|meta(data)?|manifest)\\.json");

  /// A table in another format, or a data file's name with more after it: rotated, split,
  /// encrypted, or still being copied.
  private static final Pattern LIKE_DATA =
      Pattern.compile(
          "(?is)(?!.*\\.(json|log)$)(.*(%s|%s)[._-].*|part-.*|.*\\.(orc|arrow|feather|gpg|pgp|7z|deflate|snappy|lzo|br))"
              .formatted(FileNames.FORMAT, FileNames.PACKING));

  /// Says that a file is complete, and may hold its count of rows.
  private static final Pattern MARKER = Pattern.compile("(?is).*\\.(done|ok|ready|success|ctl)");

  /// Text about an export. Nothing in it need differ from a list of households.
  private static final Pattern COMPANION =
      Pattern.compile(
          "(?is)(notes?|readme.*|info|log|summary|stats|counts?|schema|meta(data)?|version"
              + "|(.*[ ._-])?((row|record|line)[ _-]?counts?|checksums?|file[ _-]?list))\\.txt");

  /// Bytes that no text has, or the armour of an encrypted file. Either may be any rows.
  private static final Pattern OPAQUE =
      Pattern.compile("[\\x03-\\x06\\x0E-\\x19]|\\A-----BEGIN (PGP MESSAGE|AGE ENCRYPTED)");

  private static final Pattern SIGNATURE = Pattern.compile("-----BEGIN PGP (SIGNATURE|PUBLIC KEY)");

  private static final int LONGEST_MARKER = 256;

  private static final Pattern CELL_BREAK = Pattern.compile("[,\t;|\r\n]");
  private static final Pattern JSON_NAME = Pattern.compile("\"([^\"]*)\"\\s*:");

  /// @param isListed whether a manifest lists it
  static FileKind of(Path file, boolean isListed, ReadOptions options) throws IOException {
    String name = FileNames.name(file);
    if (OTHER_NAME.matcher(name).matches()) {
      return OTHER;
    }
    if (!isListed
        && COMPANION.matcher(name).matches()
        && new Schema(stored(file), options).suppliesSegment()) {
      return Files.size(file) == 0 ? OTHER : MAY_HOLD_PAIRS;
    }
    if (isListed || (DATA_NAME.matcher(name).matches() && !DESCRIPTION.matcher(name).matches())) {
      return DATA;
    }
    if (!Files.isRegularFile(file) || Files.size(file) == 0) {
      return OTHER;
    }
    Input input = stored(file);
    return ofContent(name, start(input), new Schema(input, options));
  }

  /// Most hidden files are logs, locks and settings, so both the name and the first bytes must be
  /// like those of data.
  static boolean mayBeHiddenData(Path file, ReadOptions options) throws IOException {
    String name = FileNames.name(file).replaceFirst("^[._]", "");
    if (OTHER_NAME.matcher(name).matches()
        || DESCRIPTION.matcher(name).matches()
        || !(DATA_NAME.matcher(name).matches()
            || LIKE_DATA.matcher(name).matches()
            || isJson(name))) {
      return false;
    }
    Input input = stored(file);
    return mayHoldPairs(start(input), new Schema(input, options));
  }

  private static Input stored(Path file) throws IOException {
    return new Input.Stored(file.toString(), file, Files.size(file), true);
  }

  private static byte[] start(Input input) throws IOException {
    try (InputStream in = input.open()) {
      return in.readNBytes(Format.START_BYTES);
    }
  }

  private static boolean isJson(String name) {
    return name.matches("(?is).*\\.json");
  }

  /// Without its zeros and its mark, UTF-16 shows its ASCII names.
  private static String text(byte[] start) {
    return new String(start, UTF_8).replace("\0", "").replace("\uFFFD", "");
  }

  private static FileKind ofContent(String name, byte[] start, Schema schema) {
    // Some tools give a marker's name to the data itself, which has more than one line.
    boolean isOneLine = text(start).strip().lines().count() <= 1;
    if (MARKER.matcher(name).matches() && start.length <= LONGEST_MARKER && isOneLine) {
      return OTHER;
    }
    if (SIGNATURE.matcher(text(start)).lookingAt()) {
      return OTHER;
    }
    if (OPAQUE.matcher(text(start)).find()) {
      return MAY_HOLD_PAIRS;
    }
    boolean isDescription = DESCRIPTION.matcher(name).matches();
    if (isJson(name) && Format.of(start) == Format.JSON_LINES) {
      // One object alone may describe the columns, unless the file is numbered as a part is.
      int fewestRows = name.matches("(?s).*\\d.*") && !isDescription ? 1 : 2;
      var json = JsonRows.Start.of(start);
      if (json.rows() >= fewestRows && schema.namesIds(json.names())) {
        return DATA;
      }
    }
    return !isDescription && (LIKE_DATA.matcher(name).matches() || mayHoldPairs(start, schema))
        ? MAY_HOLD_PAIRS
        : OTHER;
  }

  private static boolean mayHoldPairs(byte[] start, Schema schema) {
    String text = text(start);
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
