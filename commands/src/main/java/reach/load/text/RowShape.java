package reach.load.text;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reach.load.input.BadInput;
import reach.load.input.ReadOptions;
import reach.load.row.IdColumns;
import reach.load.row.SegmentLists;

/// Checks that each row of delimited text has the header's shape. In one that does not, the cells
/// may have shifted or been cut, and an ID is then not what the writer meant.
final class RowShape {
  private final TextHeader header;
  private final SegmentLists lists;
  private final ReadOptions options;

  /// The header's columns, less any without a name at its end.
  private final int named;

  private final boolean endsInList;

  /// A spreadsheet pads the header above lists that run on, and also above notes that have no name.
  /// Only an option, or a row that goes on past the padding, tells which these are.
  private final boolean paddingIsAmbiguous;

  /// How many cells the first row has. They exceed [#named] if every row ends in a delimiter.
  private int width;

  RowShape(TextHeader header, SegmentLists lists, ReadOptions options) {
    this.header = header;
    this.lists = lists;
    this.options = options;
    named = filled(header.names());
    endsInList = header.columns().listed() && header.columns().segment() == named - 1;
    paddingIsAmbiguous =
        named < header.names().size()
            && options.listSeparator() == null
            && header.sample().stream()
                .allMatch(row -> filled(row.getFields()) <= header.names().size());
  }

  /// Whether the row's list goes on over the delimiter, as in `007,a,b,c`.
  boolean runsOn(CsvRecord row) {
    return endsInList
        && row.getFieldCount() > named
        && lists.maySeparate(header.delimiter())
        && filled(row.getFields()) > named;
  }

  void check(CsvRecord row) {
    if (paddingIsAmbiguous && runsOn(row)) {
      throw new BadInput(
          ("%s has cells under a column with no name, which could be more segments or something else;"
                  + " pass the delimiter as --list-separator if the lists run on, or name the column")
              .formatted(BadInput.quote(row.getFields())));
    }
    int cells = row.getFieldCount();
    if (cells == width && cells <= header.names().size()) {
      return;
    }
    if ((cells < named || cells > header.names().size())
        && row.getFields().stream()
            .limit(runsOn(row) ? named - 1 : named)
            .anyMatch(cell -> cell.endsWith("\\"))) {
      throw wrongWidth(
          row, "; a backslash does not escape the delimiter or a line's end, so " + Escapes.REMEDY);
    }
    if (cells < named) {
      IdColumns columns = header.columns();
      if (!options.raggedRows || lacks(row, columns.segment()) || lacks(row, columns.household())) {
        throw wrongWidth(
            row,
            lacks(row, columns.segment()) || lacks(row, columns.household())
                ? ""
                : "; it may be cut short, but if its last cells are just empty, pass --ragged-rows");
      }
      return;
    }
    if (endsInList && lists.maySeparate(header.delimiter())) {
      return;
    }
    if (filled(row.getFields()) > header.names().size()) {
      throw wrongWidth(
          row,
          endsInList
              ? "; its lists have another separator, so the header may lack a column's name"
              : "; put quotes around a cell that contains the delimiter, or "
                  + (options.erasing && header.line() == 0
                      ? "pass --whole-lines"
                      : "name every column"));
    }
    if (width == 0) {
      width = cells;
    }
    if (cells != width && !options.raggedRows) {
      throw new BadInput(
          ("the first row has %d cells and this one has %d: %s; put quotes around a cell that contains"
                  + " the delimiter, or if none does, pass --ragged-rows")
              .formatted(width, cells, BadInput.quote(row.getFields())));
    }
  }

  /// Refuses a quoted cell whose lines would each be a row if its quotes were ordinary text.
  void checkQuotes(int column, String cell) {
    if (options.quotes == null && swallowsRows(cell, column, named, header.delimiter())) {
      throw new BadInput(
          ("a quote opens %s, which seems to swallow the rows below it; pass --no-quotes if quotes"
                  + " are ordinary text in this file, or --quotes if the cell does span lines")
              .formatted(BadInput.quote(cell)));
    }
  }

  /// Whether the first rows start with a number that the header has no name for, as R writes them.
  /// A list that runs on would hide that extra cell.
  boolean hasRowNumbers() {
    if (!endsInList || options.listSeparator() != null || header.sample().size() < 2) {
      return false;
    }
    Set<String> households = new HashSet<>();
    int last = -1;
    for (CsvRecord row : header.sample()) {
      if (row.getFieldCount() != named + 1
          || !row.getField(0).matches("0|[1-9]\\d{0,8}")
          || Integer.parseInt(row.getField(0)) <= last
          || !households.add(row.getField(1))) {
        return false;
      }
      last = Integer.parseInt(row.getField(0));
    }
    return header.sample().stream().anyMatch(this::runsOn)
        && header.sample().stream().noneMatch(row -> households.contains(row.getField(named)));
  }

  private boolean lacks(CsvRecord row, int column) {
    return header.columns().isStored(column) && column >= row.getFieldCount();
  }

  /// @param named how many columns a row has
  static boolean swallowsRows(String cell, int column, int named, char delimiter) {
    int firstBreak = cell.indexOf('\n') >= 0 ? cell.indexOf('\n') : cell.indexOf('\r');
    if (firstBreak < 0) {
      return false;
    }
    int lastBreak = Math.max(cell.lastIndexOf('\n'), cell.lastIndexOf('\r'));
    return count(delimiter, cell.substring(0, firstBreak)) >= named - 1 - column
        && count(delimiter, cell.substring(lastBreak)) >= column;
  }

  private static long count(char delimiter, String text) {
    return text.chars().filter(next -> next == delimiter).count();
  }

  /// How many cells there are up to the last that is not blank.
  static int filled(List<String> cells) {
    int count = cells.size();
    while (count > 0 && cells.get(count - 1).isBlank()) {
      count--;
    }
    return count;
  }

  private BadInput wrongWidth(CsvRecord row, String advice) {
    return new BadInput(
        "the header has %d column%s and this row has %d: %s%s"
            .formatted(
                named,
                named == 1 ? "" : "s",
                row.getFieldCount(),
                BadInput.quote(row.getFields()),
                advice));
  }
}
