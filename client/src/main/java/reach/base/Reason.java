package reach.base;

/// Why a request was refused. The name crosses the network, and its [#published] one becomes the
/// problem's `type`.
public enum Reason {
  MALFORMED(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  CONFLICT(409),
  SNAPSHOT_EXPIRED(410),
  LOAD_EXPIRED(410),
  /// A change may have taken effect so long ago that its key is forgotten.
  KEY_EXPIRED(410),
  /// A change arrived after one that it could undo, and must be sent again with a new fence.
  OVERTAKEN(412),
  TOO_LARGE(413),
  UNKNOWN_SEGMENTS(422),
  FUTURE_SNAPSHOT(422),
  /// An included or counted segment has no price.
  UNPRICED_SEGMENTS(422),
  /// The included segments cost more than the budget.
  OVER_BUDGET(422),
  /// An idempotency key came with another request before.
  KEY_REUSED(422),
  OVERLOADED(429),
  UNAVAILABLE(503),
  /// Two parts of an answer disagree on their snapshot, spec, question or format version.
  MISMATCH(503),
  /// A command was decided on a state that has since changed. It did nothing, and its sender
  /// decides again.
  STALE(503),
  /// Stored bytes fail their checksum, or belong to another file.
  DAMAGED(503);

  private final int status;

  Reason(int status) {
    this.status = status;
  }

  /// The HTTP status that reports this reason.
  public int status() {
    return status;
  }

  /// The reason as the HTTP interface names it.
  public Reason published() {
    return this == STALE ? MISMATCH : this;
  }

  /// Whether the same request may succeed later, or on another node.
  public boolean retryable() {
    return status == 429 || status == 503;
  }

  /// The reason to give a client when this one came from another node. Whatever went wrong between
  /// nodes, the client's request is not at fault.
  public Reason passedOn() {
    return retryable() ? this : UNAVAILABLE;
  }
}
