package reach.gateway.http;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import reach.backup.JobStatus;
import reach.backup.Order;
import reach.base.Deadline;
import reach.expiry.Dating;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.BackupPlaces;
import reach.manifest.ChangeRequest;
import reach.manifest.client.ManifestClient;
import reach.names.Dictionary;
import reach.sketch.Sharding;
import reach.solver.CatchUp;
import reach.solver.PastReader;
import reach.solver.Queries;

/// The rest of the node, as a gateway uses it. The gateway closes none of these.
///
/// @param unready why the node is not ready, for `/readyz`; it must not block
/// @param obstacle why the node cannot serve until an operator steps in; it must not block
/// @param catalogWaits for whom voters that have no leader wait; it must not block
/// @param history the id of the history that the node follows, once known; it must not block
public record Backend(
    Queries queries,
    PastReader past,
    Dictionary dictionary,
    Blocks blocks,
    Dating dating,
    Backups backups,
    Erasures erasures,
    Founding founding,
    ManifestClient manifest,
    Supplier<CatchUp.Batches> largeBatches,
    Supplier<Optional<String>> unready,
    Supplier<Optional<String>> obstacle,
    Supplier<Optional<String>> catalogWaits,
    Supplier<Optional<String>> history) {

  /// As [reach.backup.Coordinator#poll].
  @FunctionalInterface
  public interface Backups {
    JobStatus poll(Order order, Deadline deadline);
  }

  /// As [reach.backup.ErasureSaver#save].
  @FunctionalInterface
  public interface Erasures {
    BackupPlaces save(long snapshot, Deadline deadline);
  }

  /// As [reach.catalog.recovery.history.FoundingCall#found].
  @FunctionalInterface
  public interface Founding {
    void found(String key, Deadline deadline);
  }

  /// As [reach.log.BlockWriter#append].
  @FunctionalInterface
  public interface Blocks {
    Saved append(
        BlockParts parts, ChangeRequest request, BooleanSupplier senderHasGone, Deadline deadline);
  }

  /// The sharding that the limits on changes go by.
  public Sharding largestGroups() {
    return manifest.layout().sets().coarsest();
  }
}
