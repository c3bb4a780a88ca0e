package reach.rpc;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;

/// Carries a [Refusal] across the network, and out of a future.
public final class Refusals {
  /// Ends the detail of a call whose peer's machine answered that nothing listens on its port.
  public static final String NOT_LISTENING = "nothing is listening there";

  private Refusals() {}

  private record Sent(Reason reason, String detail, List<String> segments) {}

  /// Waits for a call, and throws its refusal unwrapped.
  public static <T> T await(CompletableFuture<T> call) {
    try {
      return call.get();
    } catch (ExecutionException e) {
      throw of(e);
    } catch (InterruptedException _) {
      throw interrupted(call);
    }
  }

  /// Waits a while for a call, and says whether it has ended, well or badly.
  public static boolean endsWithin(CompletableFuture<?> call, Duration timeout) {
    try {
      return Timers.await(call, timeout);
    } catch (Refusal _) {
      throw interrupted(call);
    }
  }

  private static Refusal interrupted(CompletableFuture<?> call) {
    Thread.currentThread().interrupt();
    call.cancel(false);
    return new Refusal(Reason.UNAVAILABLE, "interrupted while waiting for a reply");
  }

  /// The refusal inside a failure. Any other failure becomes `UNAVAILABLE`.
  public static Refusal of(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return of(cause);
    }
    if (failure instanceof Refusal refusal) {
      return refusal;
    }
    var refusal = new Refusal(Reason.UNAVAILABLE, failure.toString());
    refusal.initCause(failure);
    return refusal;
  }

  public static byte[] encode(Refusal refusal) {
    return Json.write(new Sent(refusal.reason(), refusal.detail(), refusal.segments()));
  }

  public static Refusal decode(byte[] bytes) {
    Sent sent = Json.read(bytes, Sent.class);
    return new Refusal(sent.reason(), sent.detail(), sent.segments());
  }

  static Refusal tooLarge(String what, int bytes) {
    return new Refusal(
        Reason.TOO_LARGE,
        "%s has %d bytes; the limit is %d".formatted(what, bytes, Transport.MAX_MESSAGE_BYTES));
  }
}
