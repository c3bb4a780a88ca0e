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

  /// Stops the node unless the condition holds. Use it only for what no input, peer or disk fault
  /// can cause; those get a [Refusal].
  public static void invariant(boolean condition, String detail) {
    if (!condition) {
      throw broken(detail);
    }
  }

  /// Stops the node. Write `throw broken(...)`, since outside a node this returns.
  public static BrokenInvariant broken(String detail) {
    return fatal(new BrokenInvariant(detail));
  }

  /// Stops the node, for a fault that only a restart mends. Write `throw fatal(...)`.
  ///
  /// A node halts in its handler of uncaught exceptions. The error is handed to that handler here,
  /// because futures and some libraries catch even errors.
  public static <E extends Error> E fatal(E failure) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    return failure;
  }
}
