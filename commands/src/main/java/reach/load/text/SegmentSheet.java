package reach.load.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldModifier;
import de.siegmar.fastcsv.reader.FieldModifiers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.load.input.BadInput;
import reach.load.input.Format;
import reach.load.input.ReadOptions;
import reach.load.row.Ids;
import reach.load.row.Schema;

/// Text with a row for each segment, in the encodings and layouts that a load reads.
final class SegmentSheet {
  static final int ABSENT = -1;

  /// Far more than a valid row takes.
  private static final int LONGEST_ROW = 1 << 16;

  private final InputStream rest;
  private final byte[] start;
  private final List<String> skipped = new ArrayList<>();
  private long line = 1;

  /// The line that names a column of segments.
  record Header(char delimiter, int line, List<String> names) {
    /// The one column with such a name, or [#ABSENT].
    int column(Predicate<String> isNamed) {
      List<String> found = names.stream().filter(isNamed).toList();
      if (found.size() > 1) {
        throw new BadInput(
            "the columns %s have the same meaning; rename one".formatted(BadInput.quote(found)));
      }
      return found.isEmpty() ? ABSENT : names.indexOf(found.getFirst());
    }

    int segment() {
      return column(Schema::namesOneSegment);
    }

    /// Refuses a row whose cells may have shifted.
    void checkWidth(List<String> cells) {
      if (cells.size() < RowShape.filled(names) || RowShape.filled(cells) > names.size()) {
        throw new BadInput(
            "the header has %d columns and this row has %d; %s"
                .formatted(
                    RowShape.filled(names),
                    cells.size(),
                    cells.stream().anyMatch(cell -> cell.endsWith("\\"))
                        ? Escapes.REMEDY
                        : "put quotes around a cell that contains the delimiter"));
      }
    }

    boolean isPadded() {
      return names.stream().anyMatch(name -> !name.equals(Ids.unpadded(name)));
    }

    /// Refuses what has a row's width, and yet is several rows or another header.
    ///
    /// @param isTight whether no cell of the sheet starts with a space
    private void checkIsOneRow(
        List<String> cells, boolean isTight, int lastRead, Predicate<String> matters) {
      String id = cells.get(Math.min(segment(), cells.size() - 1));
      for (int column = 0; column < cells.size(); column++) {
        String cell = cells.get(column);
        if (RowShape.swallowsRows(cell, column, RowShape.filled(names), delimiter)
            && (column == segment()
                || (!(isTight && isProse(cell))
                    && (column < lastRead || hiddenIds(cells, column).anyMatch(matters))))) {
          throw new BadInput(
              "a quote opens %s, which seems to swallow the rows below it; put that cell in quotes, and double those inside it, or if it does span lines, join them"
                  .formatted(BadInput.quote(cell)));
        }
      }
      if ((Schema.namesOneSegment(id) || RateCard.namesDetail(id))
          && cells.stream().anyMatch(RateCard::namesDetail)
          && cells.stream().anyMatch(Schema::namesOneSegment)) {
        throw new BadInput(
            BadInput.quote(cells)
                + " is a second header with other columns; give each file by itself");
      }
    }

    /// Whether a space follows each delimiter in a cell, as it does a comma in a sentence.
    private boolean isProse(String cell) {
      return cell.replace(delimiter + " ", "").indexOf(delimiter) < 0;
    }

    /// The segments, as written and bare, of the other rows that there would be if one cell's
    /// quotes were ordinary text.
    private Stream<String> hiddenIds(List<String> cells, int column) {
      String own = cells.get(Math.min(segment(), cells.size() - 1));
      String between = String.valueOf(delimiter);
      return IntStream.range(0, cells.size())
          .mapToObj(at -> at == column ? cells.get(at) : cells.get(at).replace(delimiter, ' '))
          .collect(Collectors.joining(between))
          .lines()
          .flatMap(
              text -> Stream.of(text.split(Pattern.quote(between), -1)).skip(segment()).limit(1))
          .filter(id -> !id.equals(own))
          .flatMap(id -> Stream.of(id, Apostrophes.unguarded(Ids.unpadded(id))))
          .distinct();
    }

    private boolean isRepeatedBy(List<String> cells) {
      return cells.size() == names.size()
          && IntStream.range(0, cells.size())
              .allMatch(at -> cells.get(at).equalsIgnoreCase(Ids.unpadded(names.get(at))));
    }
  }

  SegmentSheet(InputStream in) throws IOException {
    rest = in;
    start = in.readNBytes(TextHeader.SAMPLE_BYTES);
  }

  /// The line that was read last, for any failure.
  long line() {
    return line;
  }

  /// What was taken for a title or a header of several columns, though a segment may be named so.
  List<String> skipped() {
    return skipped;
  }

  /// @param isComplete whether the names of a line are enough for a header
  Optional<Header> header(Predicate<Header> isComplete) {
    if (Format.of(start) != Format.TEXT && Format.of(start) != Format.EMPTY) {
      throw new BadInput("it is a workbook, JSON or a packed file; save it as CSV");
    }
    Optional<Header> header =
        TextHeader.DELIMITERS.stream()
            .flatMap(this::headers)
            .filter(isComplete)
            .min(Comparator.comparingInt(Header::line));
    header.ifPresent(this::refuseRowsAbove);
    return header;
  }

  private Stream<Header> headers(char delimiter) {
    List<CsvRecord> rows = TextHeader.rows(start, delimiter, new ReadOptions());
    List<CsvRecord> naming =
        rows.stream()
            .filter(row -> row.getFields().stream().anyMatch(Schema::namesOneSegment))
            .toList();
    return rows.stream()
        .limit(TextHeader.MOST_TITLE_LINES + 1)
        .filter(
            row -> naming.contains(row) && naming.stream().noneMatch(other -> areIds(row, other)))
        .map(row -> new Header(delimiter, (int) row.getStartingLineNumber(), row.getFields()));
  }

  /// As `Acme;Segment;One` and `Acme;Segment;Two` are. Two headers would have rows between them.
  private static boolean areIds(CsvRecord one, CsvRecord other) {
    return Math.abs(one.getStartingLineNumber() - other.getStartingLineNumber()) == 1
        && one.getFieldCount() == other.getFieldCount()
        && !one.getFields().equals(other.getFields())
        && one.getFieldCount() > 1
        && IntStream.range(0, one.getFieldCount())
            .anyMatch(
                at ->
                    Schema.namesOneSegment(one.getField(at))
                        && Schema.namesOneSegment(other.getField(at)))
        && one.getFields().stream().noneMatch(RateCard::namesDetail);
  }

  /// Sorting or joining files can put rows above the header. A title is one cell, and above a
  /// single column it must be unlike the segments.
  private void refuseRowsAbove(Header header) {
    List<CsvRecord> rows = TextHeader.rows(start, header.delimiter, new ReadOptions());
    Predicate<CsvRecord> isInWords =
        row -> TextHeader.TITLE.matcher(row.getField(0).strip()).matches();
    boolean idsAreInWords =
        rows.stream().filter(row -> row.getStartingLineNumber() > header.line).anyMatch(isInWords);
    int named = RowShape.filled(header.names);
    for (CsvRecord row : rows) {
      line = row.getStartingLineNumber();
      if (row.getFieldCount() > 1) {
        skipped.add(String.join(String.valueOf(header.delimiter), row.getFields()));
      }
      if (line == header.line) {
        return;
      }
      boolean isNarrow = row.getFieldCount() < named || RowShape.filled(row.getFields()) == 1;
      boolean isTitle =
          (isInWords.test(row) && !idsAreInWords)
              || (named > 1 && isNarrow && IdShape.of(row.getField(0).strip()) != IdShape.CODE);
      skipped.add(row.getField(0));
      skipped.add(Apostrophes.unguarded(Ids.unpadded(row.getField(0))));
      if (!isTitle) {
        throw new BadInput(
            "%s looks like a row, but the header is below it, on line %d; put the header first"
                .formatted(BadInput.quote(row.getFields()), header.line));
      }
    }
  }

  /// Gives the cells of each row below the header, but for empty rows and repeats of the header.
  ///
  /// @param lastRead the last column with a detail. A quoted cell that hid rows before it would
  ///   give its own row another's.
  /// @param matters whether it would do harm if a quoted cell hid a row with this segment
  void readRows(Header header, int lastRead, Predicate<String> matters, Consumer<List<String>> sink)
      throws IOException {
    boolean padded = header.isPadded();
    boolean isTight =
        !padded
            && TextHeader.rows(start, header.delimiter, new ReadOptions()).stream()
                .flatMap(row -> row.getFields().stream())
                .noneMatch(cell -> cell.startsWith(" "));
    read(
        TextHeader.reader(header.delimiter, new ReadOptions()).trimWhitespacesAroundQuotes(padded),
        new QuotesAfterSpace(),
        header.line,
        written -> {
          List<String> cells = padded ? written.stream().map(Ids::unpadded).toList() : written;
          if (!header.isRepeatedBy(cells)) {
            header.checkIsOneRow(cells, isTight, lastRead, matters);
            sink.accept(cells);
          }
        });
  }

  /// Gives each line that is not blank, as it is written.
  void readLines(Consumer<String> sink) throws IOException {
    var unquoted = new ReadOptions();
    unquoted.quotes = false;
    read(
        TextHeader.reader('\0', unquoted),
        FieldModifiers.NOP,
        0,
        cells -> sink.accept(String.join("\0", cells)));
  }

  /// Refuses what a decoder could not read.
  static String decoded(String cell, String role) {
    if (cell.indexOf('\uFFFD') >= 0) {
      throw new BadInput("the " + role + " is not valid UTF-8; save the file as UTF-8");
    }
    return cell;
  }

  private void read(
      CsvReader.CsvReaderBuilder reader,
      FieldModifier cells,
      int headerLine,
      Consumer<List<String>> sink)
      throws IOException {
    var in = new SequenceInputStream(new ByteArrayInputStream(start), rest);
    try (CsvReader<CsvRecord> rows =
        reader.maxBufferSize(2 * LONGEST_ROW).build(TextHeader.handler(LONGEST_ROW, cells), in)) {
      rows.skipLines(Math.max(0, headerLine - 1));
      for (CsvRecord row : rows) {
        line = row.getStartingLineNumber();
        if (line > headerLine && !TextHeader.isBlank(row.getFields())) {
          sink.accept(withoutMark(row.getFields()));
        }
      }
    } catch (CsvParseException e) {
      line = ParseFailures.lineOf(e);
      throw ParseFailures.explain(e, LONGEST_ROW, "");
    }
  }

  /// Each of several joined files may start with a byte-order mark.
  private static List<String> withoutMark(List<String> cells) {
    return cells.getFirst().startsWith("\uFEFF")
        ? Stream.concat(Stream.of(cells.getFirst().substring(1)), cells.stream().skip(1)).toList()
        : cells;
  }
}
