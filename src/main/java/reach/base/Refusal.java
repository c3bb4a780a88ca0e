package reach.base;

import java.util.List;

/// A request that cannot be answered, with a message that names the cause.
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Reason reason;
  private final transient List<String> segments;

  public Refusal(Reason reason, String detail) {
    this(reason, detail, List.of());
  }

  /// @param segments the segment IDs at fault
  public Refusal(Reason reason, String detail, List<String> segments) {
    super(detail);
    this.reason = reason;
    this.segments = List.copyOf(segments);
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
}
