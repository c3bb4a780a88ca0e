package reach.node;

import java.util.function.BooleanSupplier;
import reach.control.OtherRoles;
import reach.manifest.client.ManifestClient;
import reach.names.Dictionary;
import reach.solver.CatchUp;
import reach.solver.LagWatch;
import reach.solver.Solver;

/// What `status` is told of a gateway: all that `/readyz` goes by, and the lag of its sizes even if
/// every gateway has it.
final class GatewayHealth implements OtherRoles {
  private final ManifestClient manifest;
  private final Solver solver;
  private final Dictionary dictionary;
  private final BooleanSupplier serves;
  private final LagWatch watch;

  GatewayHealth(
      LagWatch watch,
      ManifestClient manifest,
      Solver solver,
      Dictionary dictionary,
      BooleanSupplier serves) {
    this.manifest = manifest;
    this.solver = solver;
    this.dictionary = dictionary;
    this.serves = serves;
    this.watch = watch;
  }

  @Override
  public boolean ready() {
    // The metric is as exact as these calls are frequent.
    var _ = lagSeconds();
    return watch.lag().compareTo(CatchUp.MAX_LAG) < 0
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
