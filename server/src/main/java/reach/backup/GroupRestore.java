package reach.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import reach.archive.Archive;
import reach.archive.Backup;
import reach.archive.Chunk;
import reach.archive.DetailExport;
import reach.archive.Location;
import reach.archive.SavedErasures;
import reach.archive.SavedStore;
import reach.archive.SnapshotExport;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.change.ErasureSlices;
import reach.cluster.Role;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.Restore;
import reach.manifest.client.ManifestClient;
import reach.manifest.client.SendWindow;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.shard.ReplicaFolders;

/// A shard node's part in a restore: it fetches one saved group, and loads its snapshot through the
/// log like any producer. The node need not hold any of those households itself.
public final class GroupRestore {
  static final String METHOD = "backup.restore";

  /// @param origin names the restore, so that the catalog refuses blocks that come after its end
  /// @param segments a [Renumbering], or null to load the erasures alone
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Request(
      Location location,
      Backup.Group group,
      long snapshot,
      long origin,
      byte @Nullable [] segments) {}

  /// As [reach.log.BlockWriter#append].
  public interface Log {
    Saved append(BlockParts parts, ChangeRequest request, Deadline deadline);
  }

  private final Host host;
  private final ManifestClient manifest;
  private final Log blocks;
  private final BooleanSupplier diskIsFailing;
  private final SendWindow window;
  private final Path folders;
  private final PlaceTurns turns = new PlaceTurns();

  private GroupRestore(
      Host host, ManifestClient manifest, Log blocks, BooleanSupplier diskIsFailing) {
    this.diskIsFailing = diskIsFailing;
    this.manifest = manifest;
    this.host = host;
    this.blocks = blocks;
    window = new SendWindow(manifest, SendWindow.Traffic.BULK, Role.SHARD);
    folders = new ReplicaFolders(host.disk(), host.config().data()).restoring();
  }

  public static void serve(
      Host host, Jobs jobs, ManifestClient manifest, Log blocks, BooleanSupplier diskIsFailing)
      throws IOException {
    var restore = new GroupRestore(host, manifest, blocks, diskIsFailing);
    host.disk().delete(restore.folders);
    jobs.serveWatched(METHOD, Request.class, restore::load);
  }

  /// A job that was given up may still be using the disk and the heap, so they take turns.
  private boolean load(Request request, Job job) throws IOException {
    String place = request.location().place();
    while (!turns.tryTake(place, job)) {
      job.check();
      host.scheduler().pause(Timing.RETRY_PERIOD);
    }
    try {
      return load(request, job, folders.resolve(UUID.randomUUID().toString()));
    } finally {
      // It stays if another place's job has a folder in it.
      var _ = folders.toFile().delete();
      turns.giveBack(place, job);
    }
  }

  private boolean load(Request request, Job job, Path folder) throws IOException {
    try (Archive archive = request.location().open()) {
      byte[] segments = request.segments();
      var pace = new RestorePace(manifest, host.scheduler());
      if (segments == null && !request.group().erased().isEmpty()) {
        for (Chunk page : request.group().erased()) {
          var households = SavedErasures.load(archive, page);
          append(ErasureSlices.of(households, host.config().sharding()), request, pace, job);
        }
        return true;
      }
      SavedStore saved = SavedStore.load(archive, request.group().store());
      host.disk().createFolder(folder);
      if (host.disk().spareBytes(folder) < saved.bytes()) {
        throw new Refusal(
            Reason.OVERLOADED,
            "the disk has no room for a saved group of %s bytes"
                .formatted(Words.grouped(saved.bytes())));
      }
      saved.fetch(archive, folder, job::check);
      job.leavePlace(diskIsFailing);
      IntUnaryOperator numbers =
          segments == null ? IntUnaryOperator.identity() : Renumbering.read(segments);
      long pairs =
          new SnapshotExport(
                  numbers,
                  host.config().sharding(),
                  Runtime.getRuntime().maxMemory(),
                  pace.mostInARound(),
                  slices -> append(slices, request, pace, job))
              .run(folder, saved.identity(), request.snapshot(), segments != null);
      if (segments != null) {
        if (pairs != request.group().pairs()) {
          throw new Refusal(
              Reason.CONFLICT,
              "a saved group has %s pairs, but the backup lists %s"
                  .formatted(Words.grouped(pairs), Words.grouped(request.group().pairs())));
        }
        var change = ChangeRequest.restoringDetails(request.origin());
        new DetailExport(
                numbers,
                host.config().sharding().groups(),
                slices -> append(slices, change, pace, job))
            .run(folder, saved.identity(), request.snapshot());
      }
      return true;
    } finally {
      host.disk().delete(folder);
    }
  }

  private void append(byte[][] slices, Request request, RestorePace pace, Job job) {
    ChangeRequest change =
        request.segments() == null
            ? Restore.erasing(request.origin())
            : new ChangeRequest(null, new ChangeRequest.Restored(request.origin()));
    append(slices, change, pace, job);
  }

  private void append(byte[][] slices, ChangeRequest change, RestorePace pace, Job job) {
    BlockParts parts = BlockParts.of(slices);
    pace.awaitTurn(parts.bytes());
    var _ = job.insist(deadline -> appendInTurn(parts, change, deadline));
  }

  private Saved appendInTurn(BlockParts parts, ChangeRequest change, Deadline deadline) {
    try (SendWindow.Permit permit = window.acquire(parts.bytes(), "", () -> false, deadline)) {
      Saved saved = blocks.append(parts, change, deadline);
      permit.savedIn(saved.snapshot());
      return saved;
    }
  }
}
