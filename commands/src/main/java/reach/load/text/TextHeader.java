package reach.load.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvReader.CsvReaderBuilder;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import de.siegmar.fastcsv.reader.FieldModifiers;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reach.api.IdLimits;
import reach.load.input.BadInput;
import reach.load.input.ReadOptions;
import reach.load.row.ColumnNames;
import reach.load.row.IdColumns;
import reach.load.row.Ids;
import reach.load.row.RowSink;
import reach.load.row.Schema;

/// What the start of delimited text says about the rest.
///
/// @param line where the header is, or 0 if the text has none
/// @param sample the first rows below it
public record TextHeader(
    char delimiter, int line, List<String> names, IdColumns columns, List<CsvRecord> sample) {
  static final int SAMPLE_BYTES = 64 * 1024;
  static final int MOST_TITLE_LINES = 30;
  static final List<Character> DELIMITERS = List.of(',', '\t', ';', '|');

  /// Unicode keeps this code out of text, so as the quote it turns quoting off.
  private static final char NO_QUOTE = '\uFFFF';

  /// A comment, Excel's line that names the delimiter, or one cell that has a space or ends in a
  /// colon.
  static final Pattern TITLE = Pattern.compile("#.*|sep=.?|[^{,\t;| ]*( [^,\t;|]*|:)");

  /// A lone line that may be a column's name. Digits in one say which digest it holds, or that a
  /// tool has numbered it.
  private static final Pattern NAME =
      Pattern.compile(
          "(?i)([\\p{L}_ -]|md5|sha-?1|sha-?256)+|0|_.*|(?-i:[VX]1)|f0_|(col|column|field)_?0?[01]");

  private static final Pattern DATE_OR_PHRASE =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d.*|\\d\\d?[/.]\\d\\d?[/.]\\d+|20\\d\\d(0[1-9]|1[0-2])[0-3]\\d|.*\\s.*");

  private static final int MOST_PROVIDERS = 20;

  /// A title may have a line such as `Q1-2027`. More of them are a list.
  private static final int MOST_CODES_IN_TITLE = 2;

  /// How many bytes the whole lines at the start of a slow pipe take, or 0 if they are too few to
  /// find the header. Only the next line can tell whether a lone word is a header or a household,
  /// and a header may still follow what looks like a title.
  public static int usableLines(byte[] start) {
    int end = wholeLines(start);
    List<String> lines =
        new String(start, 0, end, UTF_8)
            .lines()
            .filter(line -> !line.isBlank())
            .map(line -> line.replaceAll("[\"\uFEFF]", "").strip())
            .limit(MOST_TITLE_LINES + 2)
            .toList();
    List<String> rest = lines.stream().dropWhile(TITLE.asMatchPredicate()).toList();
    boolean tooFew = rest.isEmpty() || (rest.size() == 1 && isName(rest.getFirst()));
    return tooFew && lines.size() <= MOST_TITLE_LINES + 1 ? 0 : end;
  }

  /// How many bytes there are up to the last line end.
  static int wholeLines(byte[] start) {
    int end = start.length;
    while (end > 0 && start[end - 1] != '\n') {
      end--;
    }
    return end;
  }

  /// The delimiter is the one that splits a line into the wanted column names.
  static TextHeader find(byte[] start, Schema schema, RowSink sink) {
    return new Search(start, schema, sink).find();
  }

  static CsvReaderBuilder reader(char delimiter, ReadOptions options) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .quoteCharacter(Boolean.FALSE.equals(options.quotes) ? NO_QUOTE : '"')
        .allowUnclosedQuote(false)
        .detectBomHeader(true)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }

  /// @param longest the most characters in a row
  static CsvRecordHandler handler(int longest) {
    return handler(longest, FieldModifiers.NOP);
  }

  static CsvRecordHandler handler(int longest, FieldModifier cells) {
    return CsvRecordHandler.of(
        row ->
            row.maxFields(longest)
                .maxFieldSize(longest)
                .maxRecordSize(longest)
                .fieldModifier(cells));
  }

  /// The rows that are not blank. A line that is not CSV is passed over, as it may be a title.
  static List<CsvRecord> rows(byte[] start, char delimiter, ReadOptions options) {
    List<CsvRecord> rows = new ArrayList<>();
    int skipped = 0;
    while (skipped <= MOST_TITLE_LINES) {
      try {
        CsvReader<CsvRecord> reader =
            reader(delimiter, options)
                .build(handler(2 * SAMPLE_BYTES), new ByteArrayInputStream(start));
        reader.skipLines(skipped);
        reader.stream().filter(row -> !isBlank(row.getFields())).forEach(rows::add);
        break;
      } catch (CsvParseException e) {
        skipped =
            1
                + Math.max(
                    skipped, rows.isEmpty() ? 0 : (int) rows.getLast().getStartingLineNumber());
      }
    }
    // The sample may end inside a row.
    return start.length == SAMPLE_BYTES && rows.size() > 2
        ? rows.subList(0, rows.size() - 1)
        : rows;
  }

  static boolean isBlank(List<String> cells) {
    for (String cell : cells) {
      if (!cell.isBlank()) {
        return false;
      }
    }
    return true;
  }

  /// Whether a stream has yet to give the rows by which the others are judged. Only a second row
  /// shows whether the first starts with its number.
  boolean lacksRows(Schema schema) {
    List<CsvRecord> rows =
        sample.stream()
            .filter(row -> !row.getField(0).startsWith("# ") && !schema.namesIds(row.getFields()))
            .limit(2)
            .toList();
    return rows.isEmpty()
        || (rows.size() == 1
            && columns.listed()
            && schema.options().listSeparator() == null
            && rows.getFirst().getFieldCount() == names.size() + 1
            && rows.getFirst().getField(0).matches("[01]"));
  }

  /// Whether the ID columns' names have spaces around them, as in `segment, household`.
  boolean padded() {
    return idCells(names).stream().anyMatch(name -> !name.equals(Ids.unpadded(name)));
  }

  /// What the sample has in a column, without blank cells or spaces around the others.
  List<String> cells(int column) {
    return cells(column, sample);
  }

  private static List<String> cells(int column, List<CsvRecord> rows) {
    return rows.stream()
        .filter(row -> column < row.getFieldCount())
        .map(row -> Ids.unpadded(row.getField(column)))
        .filter(cell -> !cell.isEmpty())
        .toList();
  }

  private static boolean isName(String cell) {
    return cell.length() <= IdLimits.BYTES && NAME.matcher(cell).matches();
  }

  private List<String> idCells(List<String> cells) {
    List<String> ids = new ArrayList<>();
    for (int column = 0; column < Math.min(cells.size(), names.size()); column++) {
      if (columns.holdsId(column)) {
        ids.add(cells.get(column));
      }
    }
    return ids;
  }

  private static final class Search {
    private final byte[] start;
    private final Schema schema;
    private final ReadOptions options;
    private final RowSink sink;
    private final List<Character> delimiters;

    Search(byte[] start, Schema schema, RowSink sink) {
      this.start = start;
      this.schema = schema;
      this.options = schema.options();
      this.sink = sink;
      Character chosen = options.delimiter();
      delimiters = chosen == null ? DELIMITERS : List.of(chosen);
    }

    TextHeader find() {
      if (options.columns != null) {
        return supplied(options.columns);
      }
      Optional<TextHeader> found =
          delimiters.stream()
              .flatMap(delimiter -> written(delimiter).stream())
              .min(Comparator.comparingInt(TextHeader::line));
      found.ifPresent(this::refuseRow);
      found.filter(_ -> !options.skipTitle).ifPresent(this::refuseRowsAbove);
      return splitAsItsRows(found.orElseGet(this::withoutHeader));
    }

    /// A first line of one cell shows no delimiter, but the rows below it may have one. An ID such
    /// as `auth0|17` is likelier than a header that names only some columns.
    private TextHeader splitAsItsRows(TextHeader header) {
      if (header.names.size() > 1 || !header.columns.isStored(header.columns.household())) {
        return header;
      }
      for (char delimiter : delimiters.subList(1, delimiters.size())) {
        List<CsvRecord> split =
            rows(delimiter).stream()
                .filter(row -> row.getStartingLineNumber() > header.line && row.getFieldCount() > 1)
                .toList();
        if (split.isEmpty() || split.size() * 2 < header.sample.size()) {
          continue;
        }
        if (header.line > 0 && split.stream().allMatch(Search::hasOneCell)) {
          return written(delimiter).orElse(header);
        }
        if (header.line == 0 || delimiter != '|' || !mayBeProvidersIds(split)) {
          sink.atLine(split.getFirst().getStartingLineNumber());
          throw new BadInput(
              ("%s has more columns than the first line; name them all in a header, or pass"
                      + " %s if each line is one ID")
                  .formatted(
                      BadInput.quote(split.getFirst().getFields()),
                      options.erasing ? "--whole-lines" : "--delimiter ,"));
        }
      }
      return header;
    }

    /// In `auth0|17`, one of a few names comes first, and no date follows.
    private static boolean mayBeProvidersIds(List<CsvRecord> split) {
      long names = cells(0, split).stream().distinct().count();
      List<String> ids = cells(1, split);
      long dates = ids.stream().filter(DATE_OR_PHRASE.asMatchPredicate()).count();
      return names <= Math.clamp(ids.stream().distinct().count() / 2, 2, MOST_PROVIDERS)
          && dates * 2 <= split.size();
    }

    private static boolean hasOneCell(CsvRecord row) {
      return isBlank(row.getFields().subList(1, row.getFieldCount()));
    }

    private Optional<TextHeader> written(char delimiter) {
      List<CsvRecord> rows = rows(delimiter);
      for (int i = 0; i < Math.min(rows.size(), MOST_TITLE_LINES + 1); i++) {
        int line = (int) rows.get(i).getStartingLineNumber();
        sink.atLine(line);
        List<String> names = rows.get(i).getFields();
        Optional<IdColumns> columns = schema.find(names);
        if (columns.isPresent()) {
          List<CsvRecord> sample = rows.subList(i + 1, rows.size());
          return Optional.of(new TextHeader(delimiter, line, names, columns.get(), sample));
        }
      }
      return Optional.empty();
    }

    private void refuseRow(TextHeader header) {
      if (mayBeRow(header)) {
        sink.atLine(header.line);
        throw new BadInput(
            ("%s could be the header or a row; say which column holds the households with"
                    + " --household-column, or if there is no header, %s")
                .formatted(
                    BadInput.quote(header.names),
                    options.erasing ? "add one" : "name them all with --columns"));
      }
    }

    /// Where one name makes a header, a row such as `h1,household` has it too. Words are then below
    /// it, and not IDs. Also it comes again beside other cells, or those are no names.
    private boolean mayBeRow(TextHeader header) {
      List<String> names = header.names;
      int id = header.columns.household();
      if (header.columns.isStored(header.columns.segment())
          || options.householdColumn != null
          || names.size() < 2) {
        return false;
      }
      List<String> below = header.cells(id).stream().distinct().toList();
      return below.stream().filter(TextHeader::isName).count() * 2 >= Math.max(1, below.size())
          && (names.stream().anyMatch(name -> IdShape.of(name) == IdShape.CODE && !isName(name))
              || header.sample.stream()
                  .map(CsvRecord::getFields)
                  .anyMatch(next -> next.indexOf(names.get(id)) == id && !isRepeat(next, names)));
    }

    private static boolean isRepeat(List<String> cells, List<String> names) {
      return Schema.plain(cells.toString()).equals(Schema.plain(names.toString()));
    }

    /// Sorting or joining files can put rows above the header, and those are not a title.
    private void refuseRowsAbove(TextHeader header) {
      List<CsvRecord> above =
          rows(header.delimiter).stream()
              .takeWhile(row -> row.getStartingLineNumber() < header.line)
              .toList();
      boolean isList = above.stream().filter(Search::isLoneCode).count() > MOST_CODES_IN_TITLE;
      for (CsvRecord row : above) {
        if ((isList && isLoneCode(row))
            || (holdsHousehold(row.getFields(), header) && !isLabelled(row, above, header))
            || !isTitle(row.getFields(), header)) {
          sink.atLine(row.getStartingLineNumber());
          throw new BadInput(
              ("%s looks like a row, but the header is below it, on line %d; pass --skip-title"
                      + " if it is a title, or %s to read every line")
                  .formatted(
                      BadInput.quote(row.getFields()),
                      header.line,
                      options.erasing
                          ? "put the header first"
                          : "name the columns with --columns"));
        }
      }
    }

    /// As `Account,5512345` is, if its label comes once and an empty line sets the title off.
    private static boolean isLabelled(CsvRecord row, List<CsvRecord> above, TextHeader header) {
      return above.getLast().getStartingLineNumber() < header.line - 1
          && IdShape.of(row.getField(0)) == IdShape.WORD
          && above.stream().filter(each -> each.getField(0).equals(row.getField(0))).count() == 1;
    }

    private static boolean isLoneCode(CsvRecord row) {
      return hasOneCell(row) && IdShape.of(Ids.unpadded(row.getField(0))) == IdShape.CODE;
    }

    /// Whether a line cannot be a row: it has another width, an empty ID, or one cell in words that
    /// is unlike the households.
    private boolean isTitle(List<String> cells, TextHeader header) {
      IdColumns columns = header.columns;
      int filled = RowShape.filled(cells);
      List<String> ids = header.idCells(cells);
      if ((cells.size() < RowShape.filled(header.names) && !options.raggedRows)
          || (filled > header.names.size() && !columns.listed())
          || ids.size() < header.idCells(header.names).size()
          || ids.stream().anyMatch(String::isBlank)) {
        return true;
      }
      String first = Ids.unpadded(cells.getFirst());
      return filled == 1
          && TITLE.matcher(first).matches()
          && (first.startsWith("# ")
              || header.cells(0).stream().noneMatch(TITLE.asMatchPredicate()));
    }

    /// A joined file may have other columns, or another delimiter. A title starts with words.
    private static boolean holdsHousehold(List<String> cells, TextHeader header) {
      List<String> households = header.cells(header.columns.household());
      List<String> parts =
          Stream.of(String.join(",", cells).split("[,\t;|]", -1)).map(Ids::unpadded).toList();
      String first = parts.getFirst();
      if (TITLE.matcher(first).matches()) {
        return DoubleLines.hasTwoColumns(first)
            && ListShape.isIdBeside(first.split(" ", 2)[0], households);
      }
      return parts.stream().anyMatch(part -> ListShape.isIdBeside(part, households));
    }

    /// Only a list of households can do without a header, as its columns cannot be swapped.
    private TextHeader withoutHeader() {
      Optional<CsvRecord> widest =
          delimiters.stream()
              .flatMap(delimiter -> rows(delimiter).stream().limit(1))
              .max(Comparator.comparingInt(CsvRecord::getFieldCount));
      sink.atLine(widest.map(CsvRecord::getStartingLineNumber).orElse(0L));
      if (widest.isEmpty()) {
        throw new BadInput("it has no header with " + schema.wanted());
      }
      List<String> first = widest.get().getFields();
      if (first.size() == 1 && schema.suppliesSegment() && options.householdColumn == null) {
        if (ListShape.mayBeHeader(cells(0, rows(delimiters.getFirst())))) {
          throw new BadInput(
              ("%s is unlike the lines below it, so it may be a header or a title; pass"
                      + " --household-column %1$s if it is, or %s if it is an ID")
                  .formatted(
                      BadInput.quote(first),
                      options.erasing ? "--whole-lines" : "--columns household"));
        }
        return supplied(List.of("household"));
      }
      throw new BadInput(
          ("found the columns %s where a header should have %s; if that line is a row, name its"
                  + " columns in their order %s")
              .formatted(
                  BadInput.quote(first),
                  schema.wanted(),
                  options.erasing
                      ? "in a header, or pass --whole-lines if it is one ID"
                      : "with --columns"));
    }

    private TextHeader supplied(List<String> names) {
      IdColumns columns =
          schema
              .find(names)
              .orElseThrow(() -> new BadInput("--columns must name " + schema.wanted()));
      char delimiter = delimiterFor(names.size());
      var header = new TextHeader(delimiter, 0, names, columns, rows(delimiter));
      header.sample.stream().limit(1).forEach(first -> refuseOwnHeader(header, first));
      return header;
    }

    /// A header with known names is skipped later. One with other names would become a pair.
    private void refuseOwnHeader(TextHeader header, CsvRecord first) {
      sink.atLine(first.getStartingLineNumber());
      List<String> ids = header.idCells(first.getFields());
      if (!options.verbatimIds
          && !options.mixedIds
          && (ids.stream().allMatch(ColumnNames::isName) || areNumberedNames(ids, header))
          && schema.find(first.getFields()).isEmpty()) {
        throw new BadInput(
            ("%s looks like a header; say which column is which with --segment-column and"
                    + " --household-column, without --columns, or pass --mixed-ids if it is a row")
                .formatted(BadInput.quote(first.getFields())));
      }
    }

    /// As in `0,1` and `_col0,_col1`, above IDs that are not so.
    private static boolean areNumberedNames(List<String> ids, TextHeader header) {
      return ids.size() == 2
          && IdShape.stem(ids.getFirst()).equals(IdShape.stem(ids.getLast()))
          && ids.stream().allMatch(id -> id.matches("\\D*0?\\d\\D*"))
          && (ListShape.mayBeHeader(header.cells(header.columns.segment()))
              || ListShape.mayBeHeader(header.cells(header.columns.household())));
    }

    private char delimiterFor(int columns) {
      if (delimiters.size() == 1) {
        return delimiters.getFirst();
      }
      List<Character> fitting =
          delimiters.stream()
              .filter(
                  delimiter ->
                      rows(delimiter).stream()
                          .limit(1)
                          .anyMatch(first -> first.getFieldCount() >= Math.max(2, columns)))
              .toList();
      if (fitting.isEmpty() && columns == 1) {
        return delimiters.getFirst();
      }
      if (fitting.size() != 1) {
        throw new BadInput(
            "cannot tell what splits the first row into %d columns; say with --delimiter"
                .formatted(columns));
      }
      return fitting.getFirst();
    }

    private List<CsvRecord> rows(char delimiter) {
      return TextHeader.rows(start, delimiter, options);
    }
  }
}
