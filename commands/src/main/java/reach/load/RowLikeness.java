package reach.load;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.List;
import java.util.regex.Pattern;

/// Tells rows from titles and headers, by how much their cells look like those of other rows.
final class RowLikeness {
  /// A name, or a title in words alone.
  private static final Pattern WORDS =
      Pattern.compile("(?i)[\\p{L}_ -]+(md5|sha-?1|sha-?256)?[\\p{L}_ -]*|md5|sha1");

  private static final Pattern DIGITS = Pattern.compile("\\d+");
  private static final Pattern LETTERS = Pattern.compile("\\p{L}+");
  private static final Pattern ID_WITH_DIGIT = Pattern.compile("[^\\s\\d]*\\d\\S*");
  private static final int ROWS_COMPARED = 50;
  private static final int MOST_KINDS = 20;

  private RowLikeness() {}

  static boolean isWords(String cell) {
    return WORDS.matcher(cell).matches();
  }

  /// Whether a cell is no word, and is like one of the first that the rows have in a column.
  static boolean isLike(String cell, int column, List<CsvRecord> rows) {
    return !cell.isBlank()
        && !isWords(cell)
        && rows.stream()
            .limit(ROWS_COMPARED)
            .filter(row -> column < row.getFieldCount())
            .anyMatch(row -> areAlike(cell, row.getField(column)));
  }

  /// As [#isLike], but numbers of any length are alike, and the row on one line is left out.
  static boolean mayBeAmong(String cell, int column, List<CsvRecord> rows, long exceptLine) {
    return !cell.isBlank()
        && !isWords(cell)
        && rows.stream()
            .limit(ROWS_COMPARED)
            .filter(row -> column < row.getFieldCount())
            .filter(row -> row.getStartingLineNumber() != exceptLine)
            .map(row -> Ids.unpadded(row.getField(column)))
            .anyMatch(other -> areAlike(cell, other) || form(cell).equals(form(other)));
  }

  /// Whether the rows have this segment in a column, or another of its provider, as in `acme/`.
  static boolean isSegment(String cell, int column, List<CsvRecord> rows) {
    String provider = cell.substring(0, cell.indexOf('/') + 1);
    return cells(column, rows).stream()
        .anyMatch(other -> provider.isEmpty() ? other.equals(cell) : other.startsWith(provider));
  }

  /// Whether a column's values are many and not words, unlike those that name a kind of ID.
  static boolean holdsIds(int column, List<CsvRecord> rows) {
    List<String> cells = cells(column, rows);
    List<String> distinct = cells.stream().distinct().toList();
    long ids = distinct.stream().filter(cell -> !isWords(cell)).count();
    return ids * 2 > distinct.size() && (ids * 2 > cells.size() || ids > MOST_KINDS);
  }

  /// Whether the rows number their IDs after one prefix and the cell after another, as `Q1` does
  /// above `h1` and `h2`.
  static boolean hasOtherPrefix(String cell, int column, List<CsvRecord> rows) {
    List<String> cells = cells(column, rows);
    List<String> prefixes = cells.stream().map(RowLikeness::prefix).distinct().toList();
    return cells.size() > 1 && prefixes.size() == 1 && !prefixes.contains(prefix(cell));
  }

  /// A column's cells that are not blank.
  static List<String> cells(int column, List<CsvRecord> rows) {
    return rows.stream()
        .filter(row -> column < row.getFieldCount())
        .map(row -> row.getField(column))
        .filter(cell -> !cell.isBlank())
        .toList();
  }

  private static String prefix(String cell) {
    return DIGITS.matcher(cell).replaceAll("");
  }

  /// As `h-9` and `h-10` are by their form, and two digests or numbers by their length.
  private static boolean areAlike(String one, String other) {
    if (one.length() == other.length()
        && ID_WITH_DIGIT.matcher(one).matches()
        && ID_WITH_DIGIT.matcher(other).matches()
        && marks(one).equals(marks(other))) {
      return true;
    }
    return !DIGITS.matcher(one).matches() && form(one).equals(form(other));
  }

  private static String marks(String cell) {
    return form(cell).replace("a", "").replace("0", "");
  }

  private static String form(String cell) {
    return DIGITS.matcher(LETTERS.matcher(cell).replaceAll("a")).replaceAll("0");
  }
}
