package reach.node;

import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import org.apache.commons.io.function.IOSupplier;
import reach.base.Checks;
import reach.runtime.Loop;
import reach.runtime.Timing;

/// Stops a node whose certificate has expired, once its next start would read a valid one. A roll
/// cannot do that: its first node never gets ready while the others are shut out.
final class RenewalWatch implements Loop.Step {
  private final IOSupplier<Instant> expiryOnDisk;
  private final InstantSource time;
  private final Instant expiry;

  RenewalWatch(IOSupplier<Instant> expiryOnDisk, InstantSource time) throws IOException {
    this.expiryOnDisk = expiryOnDisk;
    this.time = time;
    expiry = expiryOnDisk.get();
  }

  /// Why the node is shut out, if it is.
  Optional<String> obstacle() {
    return time.instant().isAfter(expiry)
        ? Optional.of("this node's certificate expired at " + expiry)
        : Optional.empty();
  }

  @Override
  public Duration run() {
    if (obstacle().isPresent() && isRenewed()) {
      throw Checks.fatal(
          new IOError(
              new IOException(
                  "this node's certificate has expired; start it again to use the new one")));
    }
    return Timing.IDLE_PERIOD;
  }

  private boolean isRenewed() {
    try {
      return expiryOnDisk.get().isAfter(time.instant());
    } catch (IOException _) {
      // It may be half written.
      return false;
    }
  }
}
