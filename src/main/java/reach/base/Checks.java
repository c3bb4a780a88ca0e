package reach.base;

/// Checks that stay on in production.
public final class Checks {
  private Checks() {}

  /// Refuses bad input as [Reason#MALFORMED].
  public static void require(boolean condition, String detail) {
    if (!condition) {
      throw new Refusal(Reason.MALFORMED, detail);
    }
  }

  /// Fails on a broken invariant, which is a bug and not the caller's fault.
  public static void invariant(boolean condition, String detail) {
    if (!condition) {
      throw new IllegalStateException(detail);
    }
  }
}
