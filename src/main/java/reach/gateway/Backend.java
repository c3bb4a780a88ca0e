package reach.gateway;

import java.util.function.BooleanSupplier;
import reach.base.Deadline;
import reach.manifest.ManifestClient;
import reach.names.Dictionary;
import reach.solver.Queries;

/// The rest of the node, as a gateway uses it. The gateway closes none of these.
///
/// @param ready whether the node has caught up, for `/readyz`; it must not block
public record Backend(
    Queries queries,
    Dictionary dictionary,
    Blocks blocks,
    ManifestClient manifest,
    BooleanSupplier ready) {

  /// Makes one slice for each group durable, and returns the snapshot that holds them.
  @FunctionalInterface
  public interface Blocks {
    long append(byte[][] slices, Deadline deadline);
  }
}
