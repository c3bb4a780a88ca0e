package reach.api;

/// Reach's own HTTP headers.
public final class Headers {
  /// A client's name for one change, the same in every attempt at it.
  public static final String IDEMPOTENCY_KEY = "Idempotency-Key";

  /// Is `true` in an answer that repeats the one that an earlier attempt earned.
  public static final String REPLAYED = "Idempotent-Replayed";

  /// Holds a change's [Fence].
  public static final String FENCE = "Reach-Fence";

  /// Comes with a batch's 412. Given as the query parameter `kept` at the same gateway, it stands
  /// for the batch's body and other parameters.
  public static final String KEPT = "Reach-Kept";

  /// In a batch's answer, for how many milliseconds it waited for the shards to catch up, if it
  /// did.
  public static final String HELD = "Reach-Held-Ms";

  /// In every answer and refusal: the request's ID in its gateway's log.
  public static final String REQUEST_ID = "X-Request-Id";

  private Headers() {}
}
