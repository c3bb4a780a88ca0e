package reach.load.text;

/// The count of rows with which a trailer ends, as in `EOF6` or `TRL202701080000006`.
final class RowCount {
  /// A count may include the header and the trailer.
  private static final int OTHER_LINES = 2;

  /// A number with fewer digits is too often that near the count by chance.
  private static final int LONG_NUMBER = 3;

  private RowCount() {}

  /// Whether a line is a label with no digits, and then the count. A date may come between them, if
  /// zeros set the count apart.
  static boolean ends(String line, long rowsAbove) {
    int start = labelLength(line);
    long most = rowsAbove + (line.length() - start >= LONG_NUMBER ? OTHER_LINES : 0);
    for (long count = rowsAbove; count <= most; count++) {
      if (endsInDigitsOf(line, count)) {
        String before = line.substring(0, line.length() - Long.toString(count).length());
        return line.chars().limit(start).noneMatch(Character::isDigit)
            && (before.length() == start
                || before.substring(start).equals("0")
                || before.endsWith("00"));
      }
    }
    return false;
  }

  /// How much of a line comes before the digits at its end.
  static int labelLength(String line) {
    int start = line.length();
    while (start > 0 && Character.isDigit(line.charAt(start - 1))) {
      start--;
    }
    return start;
  }

  /// It runs on every row, so it makes no string.
  private static boolean endsInDigitsOf(String line, long number) {
    int at = line.length();
    long rest = number;
    do {
      if (at == 0 || line.charAt(--at) != '0' + rest % 10) {
        return false;
      }
      rest /= 10;
    } while (rest > 0);
    return true;
  }
}
