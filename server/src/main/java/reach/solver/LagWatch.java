package reach.solver;

import java.time.Duration;
import reach.manifest.Bulletin;
import reach.manifest.client.ManifestClient;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.stream.Lag;

/// Keeps a solver's [CatchUp] up to date.
public final class LagWatch implements Loop.Step {
  private static final Duration PERIOD = Duration.ofMillis(250);

  private final Solver solver;
  private final ManifestClient manifest;
  private final OtherGateways others;
  private final Lag behindReplicas;

  public LagWatch(Routes routes, Solver solver, ManifestClient manifest) {
    this.solver = solver;
    this.manifest = manifest;
    others = new OtherGateways(routes, solver.catchUp()::isNear);
    behindReplicas = new Lag(routes.scheduler().clock());
  }

  /// Not behind the log, which a full feed keeps seconds ahead of the replicas.
  public Duration lag() {
    long applied =
        manifest.applied().map(Bulletin.Applied::forLive).orElse(manifest.progress().snapshot());
    return behindReplicas.measure(solver.sizesSnapshot(), applied);
  }

  @Override
  public Duration run() {
    CatchUp catchUp = solver.catchUp();
    boolean hasSizes = solver.ready();
    boolean hearsCatalog = hasSizes || manifest.applied().isPresent();
    Duration lag = lag();
    boolean mayNeedOthers = !catchUp.isLevel() || lag.compareTo(CatchUp.MAX_LAG) >= 0;
    if (!mayNeedOthers) {
      others.forget();
    }
    catchUp.update(
        new CatchUp.Observation(
            hearsCatalog, hasSizes, lag, mayNeedOthers ? others.state() : CatchUp.Others.UNKNOWN));
    return catchUp.isLevel() ? PERIOD : Timing.RETRY_PERIOD;
  }
}
