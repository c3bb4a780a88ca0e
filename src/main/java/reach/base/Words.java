package reach.base;

import java.util.Locale;

/// Values as messages show them, whatever the locale.
public final class Words {
  private Words() {}

  /// A number as the docs write it, such as `100,000`.
  public static String grouped(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /// A user's text in quotes, cut after `most` characters.
  public static String quoted(String text, int most) {
    int[] start = text.codePoints().limit(most).toArray();
    String shown = new String(start, 0, start.length);
    return "\"" + shown + (shown.length() < text.length() ? "...\"" : "\"");
  }
}
