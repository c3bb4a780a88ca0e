package reach.load.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reach.load.input.BadInput;

/// Puts the CSV parser's failures in a user's words.
final class ParseFailures {
  private static final Pattern LINE_IN_MESSAGE = Pattern.compile("line (\\d+)");

  private ParseFailures() {}

  /// The parser gives the line only in its message.
  static long lineOf(CsvParseException failure) {
    Matcher line = LINE_IN_MESSAGE.matcher(String.valueOf(failure.getMessage()));
    return line.find() ? Long.parseLong(line.group(1)) : 1;
  }

  /// @param advice follows a fault in quoting
  static BadInput explain(CsvParseException failure, int longest, String advice) {
    if (failure.getCause() instanceof OutOfMemoryError inParser) {
      throw inParser;
    }
    String cause =
        String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
    if (cause.contains("Unclosed")) {
      return new BadInput("a quote is opened and never closed" + advice);
    }
    if (cause.contains("after closing quote")) {
      return new BadInput(
          "text follows a closing quote; inside quotes, write a quote as \"\", and not with a backslash"
              + advice);
    }
    if (cause.contains("maximum buffer size") || cause.contains("size of")) {
      return new BadInput(
          "the row is over %,d characters long, or a quote is never closed".formatted(longest));
    }
    return new BadInput(cause);
  }
}
