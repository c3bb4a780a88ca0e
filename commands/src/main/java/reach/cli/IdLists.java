package reach.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import reach.api.IdLimits;
import reach.base.Words;
import reach.client.FileErrors;
import reach.load.text.LineEnd;
import reach.load.text.ListShape;

/// Lists of segment IDs, from the command line and from files with one ID a line.
final class IdLists {
  private static final Pattern PADDING = Pattern.compile("^\\h+|\\h+$");

  private IdLists() {}

  static List<String> of(List<String> ids, List<Path> files) {
    return of(ids, files, false);
  }

  /// @param needsLineEnd whether to refuse a file that may be cut inside its last ID
  static List<String> of(List<String> ids, List<Path> files, boolean needsLineEnd) {
    List<String> all = new ArrayList<>(decoded(ids));
    files.forEach(file -> all.addAll(read(file, needsLineEnd)));
    return all;
  }

  /// Returns the arguments, unless the JVM has put U+FFFD in place of bytes that are not UTF-8.
  static List<String> decoded(List<String> arguments) {
    for (String argument : arguments) {
      require(
          argument.indexOf('\uFFFD') < 0,
          "the argument \"%s\" is not UTF-8 text; set the terminal to UTF-8, or list IDs in a UTF-8 file"
              .formatted(argument));
    }
    return arguments;
  }

  /// An ID without what copying it from a spreadsheet or from `plan --csv` adds: blanks around it,
  /// the quotes of CSV, and the apostrophe that keeps it text.
  static String bare(String copied) {
    String id = PADDING.matcher(copied).replaceAll("");
    if (id.length() > 2 && id.startsWith("\"") && id.endsWith("\"")) {
      id = id.substring(1, id.length() - 1).replace("\"\"", "\"");
    }
    if (id.length() > 1 && id.startsWith("'") && !Character.isLetter(id.codePointAt(1))) {
      id = id.substring(1);
    }
    return id.isEmpty() ? copied : id;
  }

  /// Refuses an empty file: taken as no constraint, it would answer another question.
  private static List<String> read(Path file, boolean needsLineEnd) {
    String tooLong =
        "%s lists more than %s segments, the limit"
            .formatted(file, Words.grouped(IdLimits.PER_LIST));
    List<String> ids = new ArrayList<>();
    try (var bytes = new LineEnd(Files.newInputStream(file));
        var lines = new BufferedReader(new InputStreamReader(bytes, UTF_8.newDecoder()))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        String id = line.startsWith("\uFEFF") ? line.substring(1) : line;
        if (!id.isBlank()) {
          require(ids.size() < IdLimits.PER_LIST, tooLong);
          ids.add(id);
          bytes.noteId(id);
        }
      }
      require(
          !needsLineEnd || !bytes.mayCutId(),
          file + ": " + LineEnd.message("a shortened ID may name another segment"));
    } catch (IOException e) {
      throw FileErrors.cannotRead(file.toString(), e);
    }
    require(!ids.isEmpty(), file + " lists no segments");
    // pandas gives a column with no name the header 0, and segments are often numbered.
    require(
        !ids.getFirst().equals("0") || !ListShape.mayBeHeader(ids),
        file
            + ": its first line, 0, may be a header; remove it, or move it down if it is a segment");
    return ids;
  }
}
