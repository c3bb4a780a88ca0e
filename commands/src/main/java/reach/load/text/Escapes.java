package reach.load.text;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reach.load.input.BadInput;

/// The backslash escapes that ClickHouse, PostgreSQL and MySQL write in their text formats. CSV has
/// none, and nothing in a file says which kind it is: `CORP\tom` is an ID in one, and has a tab in
/// the other.
public final class Escapes {
  static final String REMEDY = "export as CSV with quotes and no backslash escapes";

  private static final String LETTERS = "0bfnrtv";
  private static final String CONTROLS = "\0\b\f\n\r\t\13";
  private static final Pattern ESCAPE = Pattern.compile("\\\\([" + LETTERS + "\\\\'\",;|\t\r\n])");

  private Escapes() {}

  public static boolean areIn(String text) {
    return text.indexOf('\\') >= 0 && ESCAPE.matcher(text).find();
  }

  /// What the text stands for, if a database escaped it.
  public static String decode(String text) {
    return ESCAPE
        .matcher(text)
        .replaceAll(
            escape -> {
              int letter = LETTERS.indexOf(escape.group(1));
              return Matcher.quoteReplacement(
                  letter < 0 ? escape.group(1) : CONTROLS.substring(letter, letter + 1));
            });
  }

  static BadInput refusal(String role, String text) {
    return new BadInput(
        "the %s %s has a backslash that may be a database's escape; %s, or pass --verbatim-ids if it is meant"
            .formatted(role, BadInput.quote(text), REMEDY));
  }
}
