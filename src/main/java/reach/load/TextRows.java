package reach.load;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Reads delimited text.
final class TextRows {
  /// Room for a household in two million segments.
  private static final int LONGEST_LIST_ROW = 64 * 1024 * 1024;

  /// Small, so that a quote that is never closed is found before it has filled the heap.
  private static final int LONGEST_PAIR_ROW = 1024 * 1024;

  private static final Pattern LINE_IN_MESSAGE = Pattern.compile("line (\\d+)");

  /// What spreadsheets and data frames make of IDs: `1.23457E+11`, `1234.0`, `1,234` and `#N/A`.
  private static final Pattern REWRITTEN_ID =
      Pattern.compile(
          "\\d([.,]\\d+)?[Ee]\\+\\d+|\\d+[.,]0+|\\d{1,3}([,\\h]\\d{3})+|#(N/A|[A-Z/0]+[!?])");

  private final TextHeader header;
  private final IdColumns columns;
  private final RowSink sink;
  private final SegmentLists lists;
  private final boolean trim;
  private final String segmentName;
  private final String householdName;
  private boolean paddingNeedsNote;
  private boolean repeatNeedsNote = true;

  private TextRows(TextHeader header, Layout layout, RowSink sink) {
    this.header = header;
    this.columns = header.columns();
    this.sink = sink;
    this.lists = new SegmentLists(layout);
    this.trim = Objects.requireNonNullElse(layout.trim(), header.padded());
    this.paddingNeedsNote = layout.trim() == null;
    this.segmentName = header.names().get(columns.segment()).strip();
    this.householdName = header.names().get(columns.household()).strip();
  }

  static void read(InputStream in, Layout layout, RowSink sink) throws IOException {
    byte[] start = in.readNBytes(TextHeader.SAMPLE_BYTES);
    new TextRows(TextHeader.find(start, layout, sink), layout, sink)
        .readRows(new SequenceInputStream(new ByteArrayInputStream(start), in));
  }

  private void readRows(InputStream in) throws IOException {
    if (header.line() > 1) {
      sink.note("took line %d as the header and skipped what is above it".formatted(header.line()));
    }
    noteRewrittenId();
    if (columns.listed()) {
      learnListSeparator();
    }
    int longest = columns.listed() ? LONGEST_LIST_ROW : LONGEST_PAIR_ROW;
    var handler = CsvRecordHandler.of(row -> row.maxFieldSize(longest).maxRecordSize(longest));
    try (CsvReader<CsvRecord> rows =
        TextHeader.reader(header.delimiter())
            .allowUnclosedQuote(false)
            .trimWhitespacesAroundQuotes(trim)
            .maxBufferSize(longest)
            .build(handler, in)) {
      rows.skipLines(Math.max(0, header.line() - 1));
      for (CsvRecord row : rows) {
        if (row.getStartingLineNumber() > header.line()) {
          sink.atLine(row.getStartingLineNumber());
          readRow(row);
        }
      }
    } catch (CsvParseException e) {
      throw explain(e, longest);
    }
  }

  /// Such text is a valid ID, but it splits one household in two or merges many, for good.
  private void noteRewrittenId() {
    for (CsvRecord row : header.sample()) {
      // In a list, a comma may part two numbers.
      String segment = columns.listed() ? "" : cell(row, columns.segment());
      for (String id : List.of(cell(row, columns.household()), segment)) {
        if (REWRITTEN_ID.matcher(id.strip()).matches()) {
          sink.note(
              "took %s on line %d as an ID, exactly as written; if a spreadsheet changed it, export the column as text"
                  .formatted(BadInput.quote(id), row.getStartingLineNumber()));
          return;
        }
      }
    }
  }

  private void learnListSeparator() {
    for (CsvRecord row : header.sample()) {
      if (row.getFieldCount() > columns.segment()) {
        sink.atLine(row.getStartingLineNumber());
        lists.learn(row.getField(columns.segment()));
      }
    }
  }

  private void readRow(CsvRecord row) {
    String household = cell(row, columns.household());
    String segment = cell(row, columns.segment());
    if (household.isBlank() || segment.isBlank()) {
      if (TextHeader.isBlank(row.getFields())) {
        return;
      }
      if (row.getFieldCount() <= Math.max(columns.household(), columns.segment())) {
        throw wrongWidth(row, "");
      }
    }
    if (repeatsHeader(household, segment)) {
      return;
    }
    List<String> segments = columns.listed() ? lists.split(segment) : List.of(unpad(segment));
    if (row.getFieldCount() > header.names().size()) {
      segments = withOverflow(row, segments);
    }
    sink.row(unpad(household), segments);
  }

  private static String cell(CsvRecord row, int column) {
    return column < row.getFieldCount() ? row.getField(column) : "";
  }

  /// Files that were joined end to end repeat their header, and their byte-order mark.
  private boolean repeatsHeader(String household, String segment) {
    boolean repeats = isName(household, householdName) && isName(segment, segmentName);
    if (repeats && repeatNeedsNote) {
      repeatNeedsNote = false;
      sink.note("skipped rows that repeat the header");
    }
    return repeats;
  }

  private static boolean isName(String cell, String name) {
    return cell.length() >= name.length()
        && cell.replace("\uFEFF", "").strip().equalsIgnoreCase(name);
  }

  /// A list in the last column may run on over the delimiter. Anywhere else, a cell too many means
  /// that the columns may have shifted.
  private List<String> withOverflow(CsvRecord row, List<String> segments) {
    List<String> overflow = row.getFields().subList(header.names().size(), row.getFieldCount());
    if (TextHeader.isBlank(overflow)) {
      return segments;
    }
    if (!columns.listed() || columns.segment() != header.names().size() - 1) {
      throw wrongWidth(row, "; put quotes around an ID that contains the delimiter");
    }
    List<String> all = new ArrayList<>(segments);
    overflow.forEach(cell -> all.addAll(lists.splitOverflow(cell)));
    return all;
  }

  private String unpad(String id) {
    String bare = id.strip();
    if (paddingNeedsNote && bare.length() != id.length()) {
      paddingNeedsNote = false;
      sink.note(
          (trim
                  ? "removed spaces around IDs such as %s, as the header has them too; --no-trim"
                      + " keeps them"
                  : "kept the spaces around IDs such as %s; --trim removes them")
              .formatted(BadInput.quote(id)));
    }
    return trim ? bare : id;
  }

  private BadInput wrongWidth(CsvRecord row, String advice) {
    return new BadInput(
        "the header has %d columns and this row has %d: %s%s"
            .formatted(
                header.names().size(),
                row.getFieldCount(),
                IdColumns.show(row.getFields()),
                advice));
  }

  /// The parser gives the line only in its message.
  private BadInput explain(CsvParseException failure, int longest) {
    if (failure.getCause() instanceof OutOfMemoryError inParser) {
      throw inParser;
    }
    Matcher line = LINE_IN_MESSAGE.matcher(String.valueOf(failure.getMessage()));
    sink.atLine(line.find() ? Long.parseLong(line.group(1)) : 1);
    String cause =
        String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
    if (cause.contains("Unclosed")) {
      return new BadInput("a quote is opened and never closed");
    }
    if (cause.contains("after closing quote")) {
      return new BadInput("text follows a closing quote; inside quotes, write a quote as \"\"");
    }
    if (cause.contains("maximum buffer size") || cause.contains("size of")) {
      return new BadInput(
          "the row is over %,d characters long, or a quote is never closed".formatted(longest));
    }
    return new BadInput(cause);
  }
}
