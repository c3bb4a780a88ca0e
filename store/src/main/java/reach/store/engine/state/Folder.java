package reach.store.engine.state;

import java.nio.file.Path;
import java.util.List;
import reach.store.file.Disk;
import reach.store.file.StoreFile;

/// Where a store lives. It holds the index, the files that the index names, and a subfolder of hard
/// links for each open checkpoint.
///
/// @param identity the cluster's ID, `/`, and the group
/// @param diskBytes the size of its disk
public record Folder(Path path, String identity, Environment environment, long diskBytes) {
  public static final String CHECKPOINT_PREFIX = "pin-";

  /// For a folder that exists.
  public Folder(Path path, String identity, Environment environment) {
    this(path, identity, environment, environment.disk().totalBytes(path));
  }

  public Disk disk() {
    return environment.disk();
  }

  public Limits limits() {
    return environment.limits().get().onDiskOf(diskBytes);
  }

  public Path indexFile() {
    return path.resolve(IndexFormat.FILE);
  }

  public Path spareIndexFile() {
    return path.resolve(IndexFormat.SPARE_FILE);
  }

  /// A store that was last written at format level 7 has the second.
  public List<Path> spareIndexFiles() {
    return List.of(spareIndexFile(), path.resolve(IndexFormat.FILE + ".spare.details"));
  }

  public StoreFile newFile(StoreFile.Kind kind) {
    return new StoreFile(path, kind, environment.salts().getAsLong());
  }
}
