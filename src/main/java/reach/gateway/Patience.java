package reach.gateway;

import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import reach.api.When;
import reach.base.Clock;
import reach.base.Deadline;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import tools.jackson.core.JacksonException;

/// Holds the waits before a request is admitted to its `timeout_ms`. That field is in the body, so
/// a request that must wait has its body read early, if it is short and has fully arrived. Used by
/// the request's thread.
final class Patience {
  /// Well under the usual limits, since such a client has also waited unseen to connect.
  private static final Duration LIMIT_IN_CROWD = Duration.ofSeconds(20);

  private final Context context;
  private final boolean cameInCrowd;
  private @Nullable Long waitingSince;
  private long waitedMs;
  private boolean admitted;
  private byte @Nullable [] body;
  private @Nullable Duration timeout;

  Patience(Context context) {
    this.context = context;
    Duration unheard = Upload.of(context).waitInCrowd();
    cameInCrowd = unheard != null;
    if (unheard != null) {
      waited(unheard);
    }
  }

  /// The end of a wait that begins now and has a limit of its own.
  Deadline atMost(Duration limit) {
    if (admitted) {
      return Deadline.after(limit);
    }
    long since = waited(Duration.ZERO);
    if (body == null) {
      peek();
    }
    return timeout == null
        ? Deadline.after(limit)
        : new Deadline(Clock.SYSTEM, since + timeout.toNanos()).atMost(limit);
  }

  /// Counts a wait that has just ended, and returns when the first one began.
  long waited(Duration time) {
    long began = System.nanoTime() - time.toNanos();
    if (waitingSince == null || began - waitingSince < 0) {
      waitingSince = began;
    }
    return waitingSince;
  }

  /// Refuses if the request may not wait any longer.
  void check() {
    atMost(Duration.ofMillis(Limits.TIMEOUT_MS)).check("room in the gateway");
  }

  /// Ends the waiting, and returns the body if it has been read.
  @Nullable InputStream admit() {
    admitted = true;
    if (waitingSince != null) {
      waitedMs = Duration.ofNanos(System.nanoTime() - waitingSince).toMillis();
    }
    return body == null ? null : new ByteArrayInputStream(body);
  }

  /// The same, less the time that has gone on waiting.
  When left(When when) {
    Duration left = left(Duration.ofMillis(when.timeoutMs()));
    return new When(when.snapshot(), when.minSnapshot(), (int) left.toMillis());
  }

  /// For an admitted request that has no `timeout_ms`.
  Deadline deadline(Duration usual) {
    return Deadline.after(cameInCrowd ? left(LIMIT_IN_CROWD) : usual);
  }

  private Duration left(Duration limit) {
    if (waitedMs >= limit.toMillis()) {
      throw new Refusal(Reason.UNAVAILABLE, "timed out waiting for room in the gateway");
    }
    return limit.minusMillis(waitedMs);
  }

  private void peek() {
    int length = context.req().getContentLength();
    if (length <= 0 || !Lanes.hasShortBody(context) || context.header(Header.EXPECT) != null) {
      return;
    }
    try {
      InputStream in = context.req().getInputStream();
      if (in.available() >= length) {
        body = in.readNBytes(length);
        int stated = Json.MAPPER.readTree(body).path("timeout_ms").asInt(0);
        timeout = stated > 0 ? Duration.ofMillis(stated) : null;
      }
    } catch (IOException | JacksonException _) {
      // Whatever is wrong with the body is reported when it is read in earnest.
    }
  }
}
