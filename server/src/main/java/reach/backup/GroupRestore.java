package reach.backup;

import java.io.IOException;
import java.nio.file.Path;
import reach.archive.Archive;
import reach.archive.Chunk;
import reach.archive.Location;
import reach.archive.SavedStore;
import reach.archive.SnapshotExport;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.log.BlockParts;
import reach.log.BlockWriter;
import reach.manifest.ChangeRequest;
import reach.runtime.Host;
import reach.shard.ReplicaFolders;

/// A shard node's part in a restore: it fetches one saved group, and loads its snapshot through the
/// log like any producer. The node need not hold any of those households itself.
public final class GroupRestore {
  static final String METHOD = "backup.restore";

  /// @param origin names the restore, so that the catalog refuses blocks that come after its end
  /// @param segments a [Renumbering]
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Request(Location location, Chunk store, long snapshot, long origin, byte[] segments) {}

  private final Host host;
  private final BlockWriter blocks;
  private final Path folder;

  private GroupRestore(Host host, BlockWriter blocks) {
    this.host = host;
    this.blocks = blocks;
    folder = new ReplicaFolders(host.disk(), host.config().data()).restoring();
  }

  public static void serve(Host host, Jobs jobs, BlockWriter blocks) throws IOException {
    var restore = new GroupRestore(host, blocks);
    host.disk().delete(restore.folder);
    jobs.serve(METHOD, Request.class, restore::load);
  }

  /// A job that was given up may still be using the folder, so they take turns.
  private synchronized boolean load(Request request, Job job) throws IOException {
    try (Archive archive = request.location().open()) {
      SavedStore saved = SavedStore.load(archive, request.store());
      host.disk().createFolder(folder);
      if (host.disk().spareBytes(folder) < saved.bytes()) {
        throw new Refusal(
            Reason.OVERLOADED,
            "the disk has no room for a saved group of %s bytes"
                .formatted(Words.grouped(saved.bytes())));
      }
      saved.fetch(archive, folder, job::check);
      var change = new ChangeRequest(null, new ChangeRequest.Restored(request.origin()));
      new SnapshotExport(
              Renumbering.read(request.segments()),
              host.config().sharding(),
              slices ->
                  job.insist(deadline -> blocks.append(BlockParts.of(slices), change, deadline)))
          .run(folder, saved.identity(), request.snapshot());
      return true;
    } finally {
      host.disk().delete(folder);
    }
  }
}
