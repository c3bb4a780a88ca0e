package reach.load.text;

import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reach.api.IdLimits;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.client.FileErrors;
import reach.load.input.BadInput;
import reach.load.row.Ids;
import reach.load.row.Schema;
import reach.load.text.SegmentSheet.Header;

/// Reads a list of segments: one ID a line, or the column that a header names.
public final class SegmentFile {
  /// Columns that cannot say that only some rows, or some of a segment's pairs, are meant.
  private static final Set<String> DETAILS = Set.of("", "size", "name", "segmentname", "cpm");

  /// A line's first cell, and what follows its delimiter.
  private static final Pattern CELLS =
      Pattern.compile("(?s)(\\h*\"(?:[^\"]|\"\")*+\" *|[^,\t;|]*)(?:[,\t;|](.*))?");

  /// How the headers of `segments`, `count` and `plan` start.
  private static final Pattern LISTING =
      Pattern.compile("segment,size,(name,cpm|in_target)|rank,segment,size,gain");

  private static final Pattern EMPTY_CELLS = Pattern.compile("(?:[,;|\\h]|\"\")*+");

  /// One ID. Only the cluster can tell which spelling is meant, since a segment may have either.
  ///
  /// @param bare without what a spreadsheet or `plan --csv` adds: blanks, empty cells, quotes, and
  ///   the apostrophe that keeps it text
  /// @param hasMore whether the bare ID is just the first of several cells
  /// @param isListed whether a command seems to have written it, and so guarded every such ID
  public record Line(String written, String bare, boolean hasMore, boolean isListed) {
    private Line(String written, String bare, boolean hasMore) {
      this(written, bare, hasMore, /* isListed= */ false);
    }

    public static Line of(String written) {
      Matcher cells = CELLS.matcher(written);
      if (!cells.matches()) {
        return new Line(written, written, false);
      }
      String id = Ids.unpadded(cells.group(1));
      if (id.length() > 2 && id.startsWith("\"") && id.endsWith("\"")) {
        id = id.substring(1, id.length() - 1).replace("\"\"", "\"");
      }
      return id.isEmpty()
          ? new Line(written, Ids.unpadded(written), false)
          : new Line(
              written,
              Apostrophes.unguarded(id),
              cells.group(2) != null && !EMPTY_CELLS.matcher(cells.group(2)).matches());
    }
  }

  private final List<Line> lines = new ArrayList<>();
  private final LineEnd end;

  private SegmentFile(LineEnd end) {
    this.end = end;
  }

  /// Refuses an empty file: taken as no constraint, it would answer another question.
  ///
  /// @param changes whether the segments are to be changed, so that no column may be ignored
  /// @param needsLineEnd whether to refuse a file that may be cut inside its last ID
  /// @param skipped is given what was taken for a title or a header
  /// @param mayBeSegment whether the cluster may ever have had an ID
  public static List<Line> read(
      Path file,
      boolean changes,
      boolean needsLineEnd,
      Consumer<List<String>> skipped,
      Predicate<String> mayBeSegment) {
    List<Line> lines;
    try (var in = new LineEnd(Files.newInputStream(file))) {
      var sheet = new SegmentSheet(in);
      try {
        lines = new SegmentFile(in).read(sheet, changes, mayBeSegment);
        skipped.accept(sheet.skipped());
      } catch (BadInput e) {
        throw new Refusal(
            Reason.MALFORMED, "%s, line %d: %s".formatted(file, sheet.line(), e.getMessage()));
      }
      require(
          !needsLineEnd || !in.mayCutId(),
          file + ": " + LineEnd.message("a shortened ID may name another segment"));
    } catch (IOException e) {
      throw FileErrors.cannotRead(file.toString(), e);
    }
    require(!lines.isEmpty(), file + " lists no segments");
    // pandas gives a column with no name the header 0, and segments are often numbered.
    require(
        !lines.getFirst().bare.equals("0")
            || !ListShape.mayBeHeader(lines.stream().map(Line::bare).toList()),
        file
            + ": its first line, 0, may be a header; remove it, or move it down if it is a segment");
    return lines;
  }

  private List<Line> read(SegmentSheet sheet, boolean changes, Predicate<String> mayBeSegment)
      throws IOException {
    Optional<Header> found = sheet.header(SegmentFile::isNoId);
    if (found.isEmpty()) {
      sheet.readLines(this::addLine);
      return lines;
    }
    Header header = found.get();
    int segment = header.segment();
    for (String name : header.names()) {
      if (changes && !isIdOrDetail(name)) {
        throw new BadInput(
            "the column %s may say that not all of each segment is meant; remove it if all is"
                .formatted(BadInput.quote(name)));
      }
    }
    boolean isListing = LISTING.matcher(String.join(",", header.names())).lookingAt();
    sheet.readRows(
        header,
        SegmentSheet.ABSENT,
        mayBeSegment,
        cells -> {
          header.checkWidth(cells);
          String id = cells.get(segment);
          add(
              new Line(
                  id, Apostrophes.unguarded(Ids.unpadded(id)), /* hasMore= */ false, isListing));
          if (segment == cells.size() - 1) {
            end.noteId(id);
          }
        });
    return lines;
  }

  /// `Acme|Segment|One` and `Segment, Luxury` are IDs.
  private static boolean isNoId(Header header) {
    return (header.delimiter() != '|' && !header.isPadded())
        || header.names().stream().allMatch(SegmentFile::isIdOrDetail);
  }

  private static boolean isIdOrDetail(String column) {
    return Schema.namesOneSegment(column) || DETAILS.contains(Schema.plain(column));
  }

  private void addLine(String written) {
    if (!EMPTY_CELLS.matcher(written).matches()) {
      add(Line.of(written));
      end.noteId(written);
    }
  }

  private void add(Line line) {
    if (SegmentSheet.decoded(line.written, "segment").isBlank()) {
      throw new BadInput("the segment is empty");
    }
    if (lines.size() == IdLimits.PER_LIST) {
      throw new BadInput(
          "it lists more than %s segments, the limit".formatted(Words.grouped(IdLimits.PER_LIST)));
    }
    lines.add(line);
  }
}
