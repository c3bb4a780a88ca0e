package reach.runtime;

import java.time.Duration;
import java.util.function.LongFunction;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;

/// A request for whatever follows a snapshot, which the server holds until something does.
///
/// Silence may only mean that nothing has happened. So the reply is *due* once the caller knows of
/// a later snapshot, and only then does a slow server count as slow.
///
/// @param newest the newest snapshot that the caller knows to exist
/// @param request makes the request, given `newest`. So a hedge tells its server what is due.
/// @param delay how long a reply that is due may take before another server is asked as well
public record LongPoll(
    String method, long after, Watermark newest, LongFunction<byte[]> request, Duration delay) {
  /// A server answers with nothing after this long, so an idle link makes one call in this time.
  public static final Duration HOLD = Duration.ofSeconds(2);

  static final Duration TIMEOUT = HOLD.plusSeconds(4);

  /// How long a server may wait for something to send. It must not answer a request that is due
  /// with nothing, since that reply would end the caller's hedges.
  public static Deadline holdUntil(long after, long wanted, Deadline deadline) {
    return wanted > after ? deadline : deadline.atMost(HOLD);
  }

  /// Holds a request until `available` passes `after`, and says whether it did. Refuses instead if
  /// the request is due.
  public static boolean hold(
      Scheduler scheduler, Watermark available, long after, long wanted, Deadline deadline) {
    Duration timeout = holdUntil(after, wanted, deadline).remaining();
    boolean arrived = available.awaitAbove(after, scheduler, timeout);
    if (!arrived) {
      refuseIfDue(after, wanted);
    }
    return arrived;
  }

  /// For a server that has held a request in vain.
  public static void refuseIfDue(long after, long wanted) {
    if (wanted > after) {
      throw new Refusal(Reason.UNAVAILABLE, "it has nothing after snapshot " + after);
    }
  }
}
