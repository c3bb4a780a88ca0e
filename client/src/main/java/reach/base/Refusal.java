package reach.base;

import java.util.List;

/// A request that cannot be answered, with a message that names the cause.
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  /// A row that keeps a batch from being saved.
  ///
  /// @param line where the row starts; the header is line 1
  public record BadRow(int line, String detail) {}

  private final Reason reason;
  private final boolean earlierAttemptOpen;
  private final transient List<BadRow> badRows;
  private final transient List<String> segments;

  public Refusal(Reason reason, String detail) {
    this(reason, detail, List.of());
  }

  /// @param segments the segment IDs at fault
  public Refusal(Reason reason, String detail, List<String> segments) {
    this(reason, detail, segments, List.of());
  }

  public Refusal(Reason reason, String detail, List<String> segments, List<BadRow> badRows) {
    this(reason, detail, segments, badRows, false);
  }

  private Refusal(
      Reason reason,
      String detail,
      List<String> segments,
      List<BadRow> badRows,
      boolean earlierAttemptOpen) {
    super(detail);
    this.earlierAttemptOpen = earlierAttemptOpen;
    this.badRows = List.copyOf(badRows);
    this.reason = reason;
    this.segments = List.copyOf(segments);
  }

  /// Refuses CSV, and names the first of its bad rows.
  ///
  /// @param cutShort whether the search for them was given up
  public static Refusal ofBadRows(Reason reason, List<BadRow> badRows, boolean cutShort) {
    BadRow first = badRows.get(0);
    String others =
        badRows.size() == 1
            ? ""
            : "; bad_rows lists %s%s rows"
                .formatted(cutShort ? "the first " : "", Words.grouped(badRows.size()));
    String detail = "line " + first.line() + ": " + first.detail() + others;
    return new Refusal(reason, detail, List.of(), badRows);
  }

  /// This refusal of one attempt at a change, where another attempt got no answer.
  public Refusal afterUnansweredAttempt() {
    String detail = detail() + "; an earlier attempt got no answer, and may have taken effect";
    return new Refusal(reason, detail, segments, badRows, true);
  }

  /// Whether a change that ended with this refusal may have taken effect all the same.
  public boolean inDoubt() {
    return earlierAttemptOpen || reason.retryable();
  }

  public Reason reason() {
    return reason;
  }

  public String detail() {
    return String.valueOf(getMessage());
  }

  public List<String> segments() {
    return segments;
  }

  public List<BadRow> badRows() {
    return badRows;
  }
}
