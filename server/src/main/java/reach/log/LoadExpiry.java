package reach.log;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import reach.change.Change;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.client.ManifestClient;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;

/// Abandons the loads that have been left open, so that the stores drop their pairs.
///
/// An expiry is a block like any other change. A replica that decided for itself could drop pairs
/// that a commit later in the log needs.
public final class LoadExpiry implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(30);

  private final Host host;
  private final BlockCommitter committer;
  private final Supplier<List<CloseLoad>> endings;
  private final Loop loop;

  private LoadExpiry(Host host, ManifestClient manifest, Supplier<List<CloseLoad>> endings) {
    this.host = host;
    this.endings = endings;
    committer = new BlockCommitter(host, manifest);
    loop = new Loop(host.scheduler(), "load-expiry");
  }

  /// @param endings may be out of date, since the catalog rejects the expiry of a load in use
  public static LoadExpiry start(
      Host host, ManifestClient manifest, Supplier<List<CloseLoad>> endings) {
    var expiry = new LoadExpiry(host, manifest, endings);
    expiry.loop.start(expiry::step);
    return expiry;
  }

  private Duration step() {
    for (CloseLoad ending : endings.get()) {
      committer.commit(
          List.of(
              BlockParts.sharing(
                  host.config().sharding().groups(), new Change.Abandon(ending.load()))),
          List.of(new ChangeRequest(null, ending)),
          () -> true,
          host.scheduler().after(Timing.LONG_TIMEOUT));
    }
    return PERIOD;
  }

  @Override
  public void close() {
    loop.close();
  }
}
