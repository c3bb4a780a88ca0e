package reach.admission;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/// Moves a computation to a platform thread. A virtual thread is never preempted, so on one core a
/// long computation there would hold up every other request, and every call from another node.
public final class Offload {
  private static final Executor WORKERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("worker-", 0).factory());

  private Offload() {}

  /// The caller must hold a reservation. This ignores interrupts, so that the reservation outlasts
  /// the work.
  public static <T> T call(Supplier<T> work) {
    try {
      return CompletableFuture.supplyAsync(work, WORKERS).join();
    } catch (CompletionException wrapped) {
      throw failureOf(wrapped);
    }
  }

  /// What work on another thread threw, for its caller to throw. An error stays an error.
  public static RuntimeException failureOf(Exception wrapped) {
    return switch (wrapped.getCause()) {
      case Error error -> throw error;
      case RuntimeException failure -> failure;
      case null, default -> new IllegalStateException(wrapped);
    };
  }
}
