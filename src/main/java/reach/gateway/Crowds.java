package reach.gateway;

import java.nio.channels.SelectableChannel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;
import reach.base.Clock;
import reach.base.Deadline;

/// Notices when many clients connect at once, and knows how long each of them waited to be heard.
///
/// In a crowd, seconds pass between accepting a connection and reading its first request, in
/// handshakes and for want of a core. At other times such a gap means that the client connected
/// ahead of need, which must not cost it anything.
final class Crowds implements SelectorManager.AcceptListener {
  /// This many connections with no request yet make a crowd.
  static final int SIZE = 256;

  /// The last of a crowd are heard when it is no longer one.
  private static final Duration AFTERMATH = Duration.ofSeconds(10);

  /// A pool of unused connections looks like a crowd too, and must keep most of its time.
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  /// When each connection was accepted, until its first request.
  private final Map<SelectableChannel, Long> unheard = new ConcurrentHashMap<>();

  private final Clock clock;
  private volatile Deadline dispersed;

  Crowds(Clock clock) {
    this.clock = clock;
    dispersed = Deadline.after(clock, Duration.ZERO);
  }

  @Override
  public void onAccepting(SelectableChannel channel) {
    unheard.put(channel, clock.nanos());
  }

  @Override
  public void onAcceptFailed(SelectableChannel channel, Throwable cause) {
    unheard.remove(channel);
  }

  @Override
  public void onClosed(SelectableChannel channel) {
    unheard.remove(channel);
  }

  int unheard() {
    return unheard.size();
  }

  /// Must be told of every request. If it is the first on a connection that came in a crowd,
  /// returns the time since that was accepted, up to a limit.
  @Nullable Duration hear(Request request) {
    Object transport = request.getConnectionMetaData().getConnection().getEndPoint();
    while (transport instanceof EndPoint layer) {
      transport = layer.getTransport();
    }
    return transport instanceof SelectableChannel channel ? hear(channel) : null;
  }

  @Nullable Duration hear(SelectableChannel channel) {
    if (unheard() >= SIZE) {
      dispersed = Deadline.after(clock, AFTERMATH);
    }
    Long accepted = unheard.remove(channel);
    return accepted == null || dispersed.passed()
        ? null
        : Duration.ofNanos(Math.min(clock.nanos() - accepted, LONGEST_WAIT.toNanos()));
  }
}
