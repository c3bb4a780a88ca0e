package reach.manifest.client;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.manifest.Command;
import reach.runtime.Coalescer;
import reach.runtime.Host;
import reach.runtime.Timing;

/// The fencing token under which a node reports what data it holds. The catalog gives the node a
/// new one at each start, and whenever the node gives up a copy. From then on it acts on no report
/// under an older one, so a disk that was emptied or restored cannot inherit what its predecessor
/// claimed.
public final class BootNumber {

  private final Host host;
  private final long process;
  private final AtomicLong number = new AtomicLong();
  private final Coalescer.Read<Long> renewal;

  /// @param householdLimit see [Command.Boot]
  public BootNumber(Host host, ManifestClient manifest, @Nullable Long householdLimit) {
    this.host = host;
    process = host.scheduler().randomLong();
    var count = new AtomicLong();
    renewal =
        Coalescer.sharing(
            host.scheduler(),
            "a boot number",
            () -> {
              Deadline deadline = host.scheduler().after(Timing.ATTEMPT_TIMEOUT);
              if (!host.config().founders().contains(host.config().self())) {
                // Voters that restart count on a member to vouch, which it does once it has read.
                var _ = manifest.progressSinceStart(deadline);
              }
              var request = new Command.BootRequest(process, count.incrementAndGet());
              var boot = new Command.Boot(host.config().self(), request, householdLimit);
              long given = manifest.submit(boot, deadline).number();
              return number.accumulateAndGet(given, Math::max);
            });
  }

  /// The current number, or 0 before the first. Read it before the facts that are reported with it,
  /// so that a renewal in between voids the report.
  public long get() {
    return number.get();
  }

  /// A random number that tells this process from the node's others.
  public long process() {
    return process;
  }

  /// Voids every claim made so far. The client's layout and progress are then current too.
  public void renew() {
    renewal.get(host.scheduler().after(Timing.LONG_TIMEOUT));
  }
}
