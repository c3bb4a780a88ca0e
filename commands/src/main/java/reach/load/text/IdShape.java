package reach.load.text;

import java.util.regex.Pattern;

/// The rough shapes that a line of a list can have. Nearly every ID is a [#CODE], and nearly no
/// header, comment or note is.
enum IdShape {
  /// It has a digit or an `@`, as numbers, digests, UUIDs and e-mail addresses do.
  CODE,
  /// It has neither.
  WORD,
  /// It is a date, ends in dots, starts with a sign as `_col0` does, or has one inside as `rows=5`.
  LABEL,
  /// It has a space inside.
  PHRASE,
  /// It starts as a comment does.
  COMMENT;

  static final Pattern COMMENT_MARK = Pattern.compile("#+|--+|//+|/\\*+|;+");

  private static final Pattern DIGITS = Pattern.compile("\\d+");

  /// IPv6 or MAC. A time of day has fewer colons.
  private static final Pattern NETWORK_ADDRESS =
      Pattern.compile("(?=[\\p{XDigit}:./]++$)(.*::.*|([^:]*+:){5}.*)");

  private static final int DATE_LENGTH = "2027-01-06".length();

  /// @param id has no spaces around it
  static IdShape of(String id) {
    if (isComment(id)) {
      return COMMENT;
    }
    if (id.indexOf(' ') >= 0) {
      return PHRASE;
    }
    if (hasSignInside(id) || startsWithSign(id) || isDate(id) || id.endsWith("...")) {
      return LABEL;
    }
    for (int at = id.length() - 1; at >= 0; at--) {
      char next = id.charAt(at);
      if ((next >= '0' && next <= '9') || next == '@') {
        return CODE;
      }
    }
    return WORD;
  }

  /// Base64 ends in equals signs.
  private static boolean hasSignInside(String id) {
    return (id.indexOf(':') >= 0 && !NETWORK_ADDRESS.matcher(id).matches())
        || id.indexOf('|') >= 0
        || (id.indexOf('=') >= 0 && !id.endsWith("="));
  }

  private static boolean isDate(String id) {
    return id.length() == DATE_LENGTH
        && ((id.charAt(4) == '-' && id.charAt(7) == '-')
            || (id.charAt(2) == '/' && id.charAt(5) == '/'));
  }

  private static boolean startsWithSign(String id) {
    return !id.isEmpty()
        && switch (id.charAt(0)) {
          case '_', '$', '%', '*', '!', '?', '<' -> id.indexOf('@') < 0;
          default -> false;
        };
  }

  /// It runs on every row, so the first character spares most of them the pattern.
  static boolean isComment(String cell) {
    return !cell.isEmpty()
        && switch (cell.charAt(0)) {
          case '#', '-', '/', ';' -> COMMENT_MARK.matcher(cell).lookingAt();
          default -> false;
        };
  }

  /// What numbered IDs share: `h-9` and `h-10` both give `h-0`.
  static String stem(String id) {
    return DIGITS.matcher(id).replaceAll("0");
  }
}
