package reach.node;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import reach.base.Clock;
import reach.control.OtherRoles;
import reach.manifest.Bulletin;
import reach.manifest.client.ManifestClient;
import reach.names.Dictionary;
import reach.solver.Solver;
import reach.stream.Lag;

/// What `status` is told of a gateway: all that `/readyz` goes by, and the lag of its sizes. A
/// missing group holds up every solver, so lag counts against health and not readiness.
final class GatewayHealth implements OtherRoles {
  private static final Duration MAX_SOLVER_LAG = Duration.ofSeconds(3);

  private final ManifestClient manifest;
  private final Solver solver;
  private final Dictionary dictionary;
  private final BooleanSupplier serves;

  /// Not behind the log, which a full feed keeps seconds ahead of the replicas.
  private final Lag behindReplicas;

  GatewayHealth(
      Clock clock,
      ManifestClient manifest,
      Solver solver,
      Dictionary dictionary,
      BooleanSupplier serves) {
    this.manifest = manifest;
    this.solver = solver;
    this.dictionary = dictionary;
    this.serves = serves;
    behindReplicas = new Lag(clock);
  }

  @Override
  public boolean ready() {
    // The metric is as exact as these calls are frequent.
    var _ = lagSeconds();
    long applied =
        manifest.applied().map(Bulletin.Applied::forLive).orElse(manifest.progress().snapshot());
    return behindReplicas.measure(solver.sizesSnapshot(), applied).compareTo(MAX_SOLVER_LAG) < 0
        && serves.getAsBoolean()
        && !solver.sizesAreInDoubt()
        && !diskIsFull()
        && manifest.lostQuorum().isEmpty();
  }

  @Override
  public boolean diskIsFull() {
    return dictionary.diskIsFull();
  }

  /// How far the sizes are behind the log.
  double lagSeconds() {
    return solver.lag(manifest.progress().snapshot()).toMillis() / 1e3;
  }
}
