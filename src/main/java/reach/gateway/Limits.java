package reach.gateway;

import java.util.Locale;
import reach.names.NameList;

/// The stated limits of the HTTP interface.
final class Limits {
  static final int ID_BYTES = NameList.MAX_NAME_BYTES;
  static final int BATCH_ROWS = 1_000_000;

  /// A row of two IDs made of quotes, each doubled, with their delimiters.
  static final int ROW_BYTES = 2 * (2 * ID_BYTES + 2) + 3;

  static final long BATCH_BYTES = (BATCH_ROWS + 1L) * ROW_BYTES;
  static final int QUERY_BYTES = 64 << 20;
  static final int CONTROL_BYTES = 64 << 10;
  static final int LIST_IDS = 100_000;
  static final int K = 10_000;
  static final int TIMEOUT_MS = 3_600_000;
  static final int SEARCH_RESULTS = 1_000;

  private Limits() {}

  /// A number as the docs write it, such as `100,000`.
  static String grouped(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /// The start of a user's text, for a message.
  static String quoted(String text) {
    int[] start = text.codePoints().limit(ID_BYTES).toArray();
    String shown = new String(start, 0, start.length);
    return "\"" + shown + (shown.length() < text.length() ? "...\"" : "\"");
  }
}
