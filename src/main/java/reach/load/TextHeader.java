package reach.load;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvReader.CsvReaderBuilder;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/// What the start of delimited text says about the rest.
///
/// @param line where the header is, or 0 if the user supplied it
/// @param sample the first rows below it
record TextHeader(
    char delimiter, int line, List<String> names, IdColumns columns, List<CsvRecord> sample) {
  static final int SAMPLE_BYTES = 64 * 1024;
  private static final int MOST_TITLE_LINES = 30;
  private static final List<Character> DELIMITERS = List.of(',', '\t', ';', '|');

  /// The delimiter is the one that splits a line into the wanted column names.
  static TextHeader find(byte[] start, Layout layout, RowSink sink) {
    List<Character> delimiters =
        layout.delimiter() == null ? DELIMITERS : List.of(layout.delimiter());
    if (layout.columns() != null) {
      return supplied(start, layout.columns(), delimiters, layout);
    }
    return delimiters.stream()
        .flatMap(delimiter -> search(start, delimiter, layout, sink).stream())
        .min(Comparator.comparingInt(TextHeader::line))
        .orElseThrow(() -> missing(start, layout, sink));
  }

  static CsvReaderBuilder reader(char delimiter) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .detectBomHeader(true)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }

  static boolean isBlank(List<String> cells) {
    for (String cell : cells) {
      if (!cell.isBlank()) {
        return false;
      }
    }
    return true;
  }

  /// Whether the ID columns' names have spaces around them, as in `segment, household`.
  boolean padded() {
    String segment = names.get(columns.segment());
    String household = names.get(columns.household());
    return !segment.equals(segment.strip()) || !household.equals(household.strip());
  }

  private static Optional<TextHeader> search(
      byte[] start, char delimiter, Layout layout, RowSink sink) {
    List<CsvRecord> rows = rows(start, delimiter);
    for (int i = 0; i < Math.min(rows.size(), MOST_TITLE_LINES + 1); i++) {
      int line = (int) rows.get(i).getStartingLineNumber();
      sink.atLine(line);
      List<String> names = rows.get(i).getFields();
      List<String> unquoted = names.stream().map(name -> name.replace("\"", "")).toList();
      Optional<IdColumns> columns = IdColumns.find(unquoted, layout);
      if (columns.isPresent()) {
        List<CsvRecord> sample = rows.subList(i + 1, rows.size());
        return Optional.of(new TextHeader(delimiter, line, names, columns.get(), sample));
      }
    }
    return Optional.empty();
  }

  private static TextHeader supplied(
      byte[] start, List<String> names, List<Character> delimiters, Layout layout) {
    IdColumns columns =
        IdColumns.find(names, layout)
            .orElseThrow(() -> new BadInput("--columns must name " + IdColumns.wanted(layout)));
    List<Character> fitting =
        delimiters.stream()
            .filter(
                delimiter ->
                    delimiters.size() == 1
                        || rows(start, delimiter).stream()
                            .limit(1)
                            .anyMatch(first -> first.getFieldCount() >= names.size()))
            .toList();
    if (fitting.size() != 1) {
      throw new BadInput(
          "cannot tell what splits the first row into %d columns; say with --delimiter"
              .formatted(names.size()));
    }
    char delimiter = fitting.getFirst();
    return new TextHeader(delimiter, 0, names, columns, rows(start, delimiter));
  }

  private static BadInput missing(byte[] start, Layout layout, RowSink sink) {
    List<CsvRecord> rows = rows(start, ',');
    if (rows.isEmpty()) {
      sink.atLine(0);
      return new BadInput(
          start.length == 0 ? "it is empty" : "it has no header with " + IdColumns.wanted(layout));
    }
    sink.atLine(rows.getFirst().getStartingLineNumber());
    return new BadInput(
        "found %s where a header should have %s; if it has no header, add --columns %s"
            .formatted(
                BadInput.quote(String.join(",", rows.getFirst().getFields())),
                IdColumns.wanted(layout),
                "segment,household"));
  }

  /// The rows that are not blank. A line that is not CSV is passed over, as it may be a title.
  private static List<CsvRecord> rows(byte[] start, char delimiter) {
    List<CsvRecord> rows = new ArrayList<>();
    int skipped = 0;
    while (skipped <= MOST_TITLE_LINES) {
      try {
        CsvReader<CsvRecord> reader =
            reader(delimiter)
                .allowUnclosedQuote(false)
                .ofCsvRecord(new ByteArrayInputStream(start));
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
    return rows;
  }
}
