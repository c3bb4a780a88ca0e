package reach.load.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.load.input.BadInput;
import reach.load.input.ReadOptions;
import reach.load.row.BracketList;
import reach.load.row.IdColumns;
import reach.load.row.Ids;
import reach.load.row.JsonCell;
import reach.load.row.Op;
import reach.load.row.PairCheck;
import reach.load.row.RowSink;
import reach.load.row.Schema;
import reach.load.row.SegmentLists;

/// Reads delimited text.
public final class TextRows {
  /// Room for a household in two million segments.
  private static final int LONGEST_LIST_ROW = 64 * 1024 * 1024;

  /// Small, so that a quote that is never closed is found before it has filled the heap.
  private static final int LONGEST_PAIR_ROW = 1024 * 1024;

  private static final int IDS_THAT_SHOW_A_LENGTH = 100;
  private static final int ROWS_COMPARED = 50;

  private static final String OR_NO_QUOTES =
      "; if quotes are ordinary text in this file, pass --no-quotes";

  private final TextHeader header;
  private final IdColumns columns;
  private final Schema schema;
  private final ReadOptions options;
  private final RowSink sink;
  private final SegmentLists lists;
  private final RowShape shape;
  private final StrayLines strays;
  private final PairCheck pairs;

  /// Whether the header has spaces around its names, and the user has not said what to do.
  private final boolean padded;

  /// The last row, if it said `household` in another column and was taken for a row.
  private @Nullable Doubt doubt;

  private record Doubt(CsvRecord row, int column) {}

  /// How many households there have been, or -1 once their lengths have differed.
  private long idsOfOneLength;

  private int idLength;
  private boolean ranOn;
  private @Nullable String quotedList;
  private boolean paddingNeedsNote = true;
  private boolean repeatNeedsNote = true;

  private TextRows(TextHeader header, Schema schema, RowSink sink) {
    this.header = header;
    this.columns = header.columns();
    this.schema = schema;
    this.options = schema.options();
    this.sink = sink;
    this.lists = new SegmentLists(options, sink.listSigns());
    this.shape = new RowShape(header, lists, options);
    this.strays = new StrayLines(header, options);
    this.pairs = new PairCheck(schema);
    this.padded = options.trim == null && header.padded();
  }

  public static void read(LineEnd in, int sampleBytes, Schema schema, RowSink sink)
      throws IOException {
    byte[] start = in.readNBytes(Math.min(TextHeader.SAMPLE_BYTES, sampleBytes));
    boolean isWhole = start.length < Math.min(TextHeader.SAMPLE_BYTES, sampleBytes);
    TextHeader header = TextHeader.find(start, schema, sink);
    while (!isWhole && start.length < TextHeader.SAMPLE_BYTES && header.lacksRows(schema)) {
      byte[] more = Arrays.copyOf(start, TextHeader.SAMPLE_BYTES);
      int count = in.read(more, start.length, more.length - start.length);
      isWhole = count < 0;
      start = Arrays.copyOf(more, start.length + Math.max(0, count));
      int lines = isWhole ? start.length : TextHeader.wholeLines(start);
      header = TextHeader.find(Arrays.copyOf(start, lines), schema, sink);
    }
    var rows = new TextRows(header, schema, sink);
    if (isWhole) {
      rows.strays.checkWhole(header);
    }
    rows.readRows(new SequenceInputStream(new ByteArrayInputStream(start), in), in);
  }

  private void readRows(InputStream in, LineEnd end) throws IOException {
    if (header.line() > 1) {
      sink.note("took line %d as the header and skipped what is above it".formatted(header.line()));
    }
    if (columns.listed()) {
      learnListSeparator();
    }
    int longest = columns.listed() ? LONGEST_LIST_ROW : LONGEST_PAIR_ROW;
    try (CsvReader<CsvRecord> rows =
        TextHeader.reader(header.delimiter(), options)
            .trimWhitespacesAroundQuotes(padded || Boolean.TRUE.equals(options.trim))
            .maxBufferSize(longest)
            .build(TextHeader.handler(longest), in)) {
      rows.skipLines(Math.max(0, header.line() - 1));
      var each = new Lookahead(rows.iterator());
      while (each.hasNext()) {
        CsvRecord row = each.next();
        if (row.getStartingLineNumber() > header.line()) {
          sink.atLine(row.getStartingLineNumber());
          if (isNoRow(row)) {
            continue;
          }
          if (end.isMissing() && !options.unendedLine && beginsTheHeader(row) && !each.hasNext()) {
            throw new BadInput(LineEnd.message("it is the start of a second header"));
          }
          boolean isShort = endsInShortId(row);
          end.noteId(row.getField(row.getFieldCount() - 1));
          if (end.isMissing()
              && !options.unendedLine
              && (isShort || mayTakeOutABystander(row, end))
              && !each.hasNext()) {
            throw new BadInput(
                LineEnd.message(
                    isShort
                        ? "its household is shorter than all the others"
                        : "a shortened ID would take out another's pairs"));
          }
          readRow(row, each);
        }
      }
    } catch (CsvParseException e) {
      sink.atLine(ParseFailures.lineOf(e));
      throw ParseFailures.explain(e, longest, OR_NO_QUOTES);
    }
  }

  /// One or two letters alone may well be an ID.
  private boolean beginsTheHeader(CsvRecord row) {
    String line = String.join("\n", row.getFields()).replace("\uFEFF", "");
    return line.length() > 2
        && String.join("\n", header.names()).regionMatches(true, 0, line, 0, line.length());
  }

  /// Whether a row ends in a household that is the first to fall short of one length.
  private boolean endsInShortId(CsvRecord row) {
    if (columns.household() != row.getFieldCount() - 1 || idsOfOneLength < 0) {
      return false;
    }
    int length = row.getField(columns.household()).length();
    boolean isShort = length < idLength && idsOfOneLength >= IDS_THAT_SHOW_A_LENGTH;
    idsOfOneLength = idsOfOneLength == 0 || length == idLength ? idsOfOneLength + 1 : -1;
    idLength = length;
    return isShort;
  }

  /// The length of a list says nothing of its last ID's.
  private boolean mayTakeOutABystander(CsvRecord row, LineEnd end) {
    return removesByItsLastCell(row) && (end.mayCutId() || columns.listed());
  }

  private boolean removesByItsLastCell(CsvRecord row) {
    return (options.erasing
            || options.remove
            || (columns.hasOp() && !Op.adds(cell(row, columns.op()))))
        && (columns.holdsId(row.getFieldCount() - 1) || shape.runsOn(row));
  }

  /// The first rows are looked at together, as one of them can settle how to read another.
  private void learnListSeparator() {
    if (shape.hasRowNumbers()) {
      CsvRecord first = header.sample().getFirst();
      sink.atLine(first.getStartingLineNumber());
      throw new BadInput(
          ("the rows seem to start with a row number that the header lacks: %s; name that column,"
                  + " or if the lists run on, pass the delimiter as --list-separator")
              .formatted(BadInput.quote(first.getFields())));
    }
    for (CsvRecord row : header.sample()) {
      sink.atLine(row.getStartingLineNumber());
      lists.learn(cell(row, columns.segment()));
    }
    if (header.sample().stream().anyMatch(shape::runsOn)) {
      lists.learnRunOn(header.delimiter());
      ranOn = true;
    }
  }

  /// Whether a line is blank, or repeats the header.
  private boolean isNoRow(CsvRecord row) {
    if (row.getField(0).isBlank() && TextHeader.isBlank(row.getFields())) {
      return true;
    }
    settleDoubt(row);
    return isHeader(row);
  }

  private void readRow(CsvRecord row, Lookahead below) {
    shape.check(row);
    checkOtherCells(row);
    String household = unpad(cell(row, columns.household()));
    if (!options.verbatimIds && Escapes.areIn(household)) {
      throw Escapes.refusal("household", household);
    }
    String segment = cell(row, columns.segment());
    strays.check(row, household, segment, below);
    List<String> ids = columns.listed() ? segments(row, segment) : List.of(unpad(segment));
    pairs.checkCells(header.names(), columns, household, ids);
    if (!options.verbatimIds && columns.isStored(columns.segment())) {
      for (String id : ids) {
        if (Escapes.areIn(id) && !options.allowedSegments.contains(id)) {
          throw Escapes.refusal("segment", id);
        }
      }
    }
    sink.row(household, ids, columns.change().of(column -> new JsonCell.Text(cell(row, column))));
  }

  private void checkOtherCells(CsvRecord row) {
    if (columns.hasOp()) {
      columns.startRow(new JsonCell.Text(cell(row, columns.op())));
    }
    int cells =
        shape.runsOn(row) ? columns.segment() : Math.min(row.getFieldCount(), columns.stored());
    for (int column = 0; column < cells; column++) {
      if (!columns.holdsId(column)) {
        shape.checkQuotes(column, row.getField(column));
        columns.others().check(column, row.getField(column));
      }
    }
  }

  private List<String> segments(CsvRecord row, String list) {
    shape.checkQuotes(columns.segment(), list);
    if (!shape.runsOn(row)) {
      return split(list);
    }
    if (endsInTheHeader(row)) {
      throw new BadInput(
          BadInput.quote(row.getFields())
              + " ends in the header; load the files that were joined one by one");
    }
    lists.learnRunOn(header.delimiter());
    ranOn = true;
    List<String> all = new ArrayList<>();
    for (int column = columns.segment(); column < row.getFieldCount(); column++) {
      if (column > columns.segment()) {
        lists.checkRunOn(row.getField(column - 1), header.delimiter(), row.getField(column));
      }
      all.addAll(split(row.getField(column)));
    }
    lists.ranOn(header.delimiter());
    return all;
  }

  private boolean endsInTheHeader(CsvRecord row) {
    return row.getField(row.getFieldCount() - 1).equals(header.names().getLast())
        && String.join("\n", row.getFields()).endsWith(String.join("\n", header.names()));
  }

  /// Where lists run on, a cell may have been quoted to keep one segment whole.
  private List<String> split(String cell) {
    if (cell.indexOf(header.delimiter()) >= 0 && !BracketList.opens(cell.strip())) {
      quotedList = cell;
    }
    if (ranOn && quotedList != null && options.listSeparator() == null) {
      throw new BadInput(
          ("lists run on over the delimiter, so the quoted %s could be one segment or several; give"
                  + " each pair its own row, or pass the delimiter as --list-separator to split it")
              .formatted(BadInput.quote(quotedList)));
    }
    return lists.split(cell);
  }

  private String cell(CsvRecord row, int column) {
    if (!columns.isStored(column)) {
      return columns.constant(column);
    }
    return column < row.getFieldCount() ? row.getField(column) : "";
  }

  /// Files that were joined end to end repeat their header, and their byte-order mark. Refuses a
  /// header that puts the IDs elsewhere.
  private boolean isHeader(CsvRecord row) {
    boolean namesHousehold = !columns.isStored(columns.household());
    for (int column = 0; column < row.getFieldCount() && !namesHousehold; column++) {
      namesHousehold = schema.mayNameHousehold(row.getField(column));
    }
    IdColumns again = namesHousehold ? schema.find(row.getFields()).orElse(null) : null;
    if (again == null) {
      return false;
    }
    if (saysHouseholdBesideAnId(row, again)) {
      doubt = new Doubt(row, again.household());
      return false;
    }
    if (again.segment() != columns.segment()
        || again.household() != columns.household()
        || !again.change().all().equals(columns.change().all())
        || again.listed() != columns.listed()) {
      throw secondHeader(row);
    }
    if (repeatNeedsNote) {
      repeatNeedsNote = false;
      sink.note("skipped rows that repeat the header");
    }
    return true;
  }

  /// One word is all that shows the header of households alone, and any column may hold that word.
  private boolean saysHouseholdBesideAnId(CsvRecord row, IdColumns again) {
    String id = Ids.unpadded(cell(row, columns.household()).replace("\uFEFF", ""));
    return !again.isStored(again.segment())
        && again.household() != columns.household()
        && !header.names().contains(id)
        && mayBeHousehold(id, row);
  }

  /// Below a second header, the column that said `household` goes on with households.
  private void settleDoubt(CsvRecord next) {
    Doubt last = doubt;
    doubt = null;
    if (last != null
        && last.column < next.getFieldCount()
        && mayBeHousehold(Ids.unpadded(next.getField(last.column)), last.row)) {
      sink.atLine(last.row.getStartingLineNumber());
      throw secondHeader(last.row);
    }
  }

  /// Whether a code has the stem or the length of a household in another of the first rows.
  private boolean mayBeHousehold(String cell, CsvRecord except) {
    return IdShape.of(cell) != IdShape.WORD
        && !cell.isEmpty()
        && header.sample().stream()
            .limit(ROWS_COMPARED)
            .filter(row -> row.getStartingLineNumber() != except.getStartingLineNumber())
            .map(row -> Ids.unpadded(cell(row, columns.household())))
            .anyMatch(
                id ->
                    id.length() == cell.length()
                        || IdShape.stem(id).equals(IdShape.stem(cell))
                        || (id.contains("@") && cell.contains("@")));
  }

  private BadInput secondHeader(CsvRecord row) {
    return new BadInput(
        "%s is a header with other columns than %s; load the files that were joined one by one"
            .formatted(BadInput.quote(row.getFields()), BadInput.quote(header.names())));
  }

  private String unpad(String id) {
    String bare = padded ? Ids.unpadded(id) : id;
    if (paddingNeedsNote && bare.length() != id.length()) {
      paddingNeedsNote = false;
      sink.note(
          "removed spaces around IDs such as %s, as the header has them too; --no-trim keeps them"
              .formatted(BadInput.quote(id)));
    }
    return bare;
  }
}
