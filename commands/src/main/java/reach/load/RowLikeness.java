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
