package reach.api;

/// The HTTP headers that make a retry safe.
public final class Headers {
  /// A client's name for one change, the same in every attempt at it.
  public static final String IDEMPOTENCY_KEY = "Idempotency-Key";

  /// Is `true` in an answer that repeats the one that an earlier attempt earned.
  public static final String REPLAYED = "Idempotent-Replayed";

  /// Holds a change's [Fence].
  public static final String FENCE = "Reach-Fence";

  private Headers() {}
}
