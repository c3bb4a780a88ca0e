package reach.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.ratis.VoterDisk;
import reach.catalog.recovery.history.FlagFiles;
import reach.cluster.NodeConfig;
import reach.runtime.SystemDisk;
import reach.shard.DiskStores;

/// Keeps a node off another cluster's data. Every role replaces or deletes the files that its own
/// cluster has no use for, so this is decided once, before any role starts.
public final class FolderOwner {
  private FolderOwner() {}

  /// Refuses if the data folder, or a catalog or a replica in it, is another cluster's. It changes
  /// nothing. A damaged file names no owner, and is left to its role.
  public static void requireOwn(NodeConfig config) throws IOException {
    refuse(config, FlagFiles.ofAnotherCluster(config, new SystemDisk()));
    // Parts may be volumes of their own, and early releases left no flags.
    refuse(config, VoterDisk.ofAnotherCluster(VoterDisk.folder(config), config.clusterId()));
    refuse(config, DiskStores.ofAnotherCluster(config));
  }

  private static void refuse(NodeConfig config, Optional<Path> foreign) {
    if (foreign.isPresent()) {
      throw new Refusal(
          Reason.MISMATCH,
          ("%s holds another cluster's data, as %s shows, and this node is configured for cluster %s."
                  + " Nothing was changed. Start the folder with the configuration that it was made under,"
                  + " or move it aside and give this node an empty one. Running `configure` into a new folder makes a new cluster."
                  + " If 0.9.0 or earlier was started so on this folder, see \"Harm by 0.9.0\" in docs/upgrading.md")
              .formatted(config.data(), foreign.get(), config.clusterId()));
    }
  }
}
