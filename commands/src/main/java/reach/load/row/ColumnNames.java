package reach.load.row;

import java.util.regex.Pattern;

/// Finds the name of a column among one input's households, where joining files has left a header
/// with other names than the first.
public final class ColumnNames {
  private static final Pattern NAME =
      Pattern.compile(
          "[A-Z]?[a-z]+([A-Z][a-z]+)*(Id|ID|Code|Key|Name|Hash)s?"
              + "|(?i:[a-z_ ]*((md5|sha1|sha256)[a-z_ ]*)?"
              + "[_ ](id|code|key|name|hash|email|md5|sha1|sha256)s?"
              + "|(u|uu|hh|user|device|customer|cookie|ma|household|seg|segment|audience)?ids?"
              + "|(e-?mail|household|hh|user|segment|seg|audience)s?|idfa|md5|sha1|sha256)");

  /// Words that may each be an ID, but hardly both in one row.
  private static final Pattern PAIR_OF_NAMES =
      Pattern.compile(
          "(?i)(audience|segment|cohort|list|group|tag|category)s?,"
              + "(subscriber|member|customer|person|contact|device|visitor|profile|account)s?");

  private static final Pattern SIZED_TYPE =
      Pattern.compile("(?i)(u?int|float|utf|n?varchar|[iu](?=32|64))\\d{1,3}");

  private static final int LONGEST = 31;

  /// A bit for each length at which a household has been a word.
  private int wordLengths;

  /// Whether it is a column's type, as a second line of the header may give.
  public static boolean isType(String cell) {
    return SIZED_TYPE.matcher(cell).matches();
  }

  public static boolean isName(String cell) {
    return NAME.matcher(cell).matches();
  }

  /// IDs of letters spell a name now and then. So only the first word of each length is judged.
  ///
  /// @param segment empty unless the row has a cell for it
  public boolean standsOut(String segment, String household) {
    if (household.length() > LONGEST || !isWord(household)) {
      return false;
    }
    int bit = 1 << household.length();
    boolean isFirst = (wordLengths & bit) == 0;
    wordLengths |= bit;
    return (isFirst && isName(household))
        || (!segment.isEmpty() && PAIR_OF_NAMES.matcher(segment + "," + household).matches());
  }

  /// Whether it has no digit, or its first is that of a digest's name.
  private static boolean isWord(String cell) {
    for (int at = 0; at < cell.length(); at++) {
      if (cell.charAt(at) >= '0' && cell.charAt(at) <= '9') {
        return cell.regionMatches(true, at - 3, "sha", 0, 3)
            || cell.regionMatches(true, at - 2, "md5", 0, 3);
      }
    }
    return true;
  }
}
