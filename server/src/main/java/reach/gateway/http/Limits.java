package reach.gateway.http;

import reach.api.IdLimits;
import reach.api.PlanRequest;
import reach.base.Words;

/// The stated limits of the HTTP interface.
public final class Limits {
  public static final int ID_BYTES = IdLimits.BYTES;
  public static final int BATCH_ROWS = 1_000_000;

  /// A row of two IDs made of quotes, each doubled, and the longer op, with their delimiters.
  public static final int ROW_BYTES = 2 * (2 * ID_BYTES + 2) + ",\"remove\"".length() + 3;

  public static final long BATCH_BYTES = (BATCH_ROWS + 1L) * ROW_BYTES;
  public static final int QUERY_BYTES = 64 << 20;
  public static final int CONTROL_BYTES = 64 << 10;
  public static final int LIST_IDS = IdLimits.PER_LIST;
  public static final int ALTERNATIVE_LISTS = 32;
  public static final int K = PlanRequest.MAX_K;
  public static final int TIMEOUT_MS = 3_600_000;
  public static final int SEARCH_RESULTS = 1_000;

  private Limits() {}

  /// The start of a user's text, for a message.
  public static String quoted(String text) {
    return Words.quoted(text, ID_BYTES);
  }
}
