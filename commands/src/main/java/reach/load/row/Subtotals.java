package reach.load.row;

import java.util.regex.Pattern;

/// Finds rows such as `cars Count,40` in one input: the segment above with a word, and a number
/// unlike the households.
public final class Subtotals {
  private static final Pattern WORD = Pattern.compile("(?i)\\W*((sub)?total|count|sum)\\W*");

  private String lastSegment = "";
  private String lastHousehold = "";
  private long rowsOfLastSegment;

  /// Takes every row in turn.
  public boolean includes(String segment, String household) {
    boolean continues = segment.equals(lastSegment);
    boolean found = !continues && isSubtotal(segment, household);
    rowsOfLastSegment = continues ? rowsOfLastSegment + 1 : 1;
    lastSegment = segment;
    lastHousehold = household;
    return found;
  }

  private boolean isSubtotal(String segment, String household) {
    if (rowsOfLastSegment == 0
        || segment.indexOf(' ') < 0
        || !(segment.startsWith(lastSegment + " ") || segment.endsWith(" " + lastSegment))
        || !isNumber(household)) {
      return false;
    }
    boolean counts = household.equals(Long.toString(rowsOfLastSegment));
    boolean saysSo = WORD.matcher(segment.replace(lastSegment, "")).matches();
    boolean isUnlike =
        !isNumber(lastHousehold) || Math.abs(household.length() - lastHousehold.length()) > 1;
    return isUnlike ? counts || saysSo : counts && saysSo;
  }

  private static boolean isNumber(String id) {
    return id.chars().allMatch(Character::isDigit);
  }
}
