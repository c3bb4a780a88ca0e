package reach.node;

import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import reach.base.Checks;
import reach.runtime.Loop;
import reach.runtime.Timing;

/// Stops a voter when its certificate expires. Its peers close their links to it, but nothing
/// closes Raft's connections. Its next start reads a new certificate, if there is one.
final class CertificateWatch implements Loop.Step {
  private final Instant expiry;
  private final InstantSource time;

  /// A node that starts with an expired certificate makes no connection, and can say why.
  private final boolean wasValid;

  CertificateWatch(Instant expiry, InstantSource time) {
    this.expiry = expiry;
    this.time = time;
    wasValid = !time.instant().isAfter(expiry);
  }

  @Override
  public Duration run() {
    if (wasValid && time.instant().isAfter(expiry)) {
      throw Checks.fatal(new IOError(new IOException("this node's certificate has expired")));
    }
    return Timing.IDLE_PERIOD;
  }
}
