package reach.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/// Moves a stopped node's data folder onto an ext4 image, whose power can be cut. Needs root.
///
/// Unsynced writes wait in the page cache of the mounted file system, and so are not in the image.
/// A copy of the image is therefore what the disk would hold after a power loss.
final class VolatileDisk {
  /// The journal is written only when a program syncs, and ext4 makes up for no missing sync.
  private static final String OPTIONS = "loop,commit=3600,noauto_da_alloc";

  private final Path data;
  private final Path scratch;
  private final Path image;

  VolatileDisk(Path data, Path scratch) throws IOException, InterruptedException {
    this.data = data;
    this.scratch = scratch;
    image = data.resolveSibling("disk.img");
    Shell.run("mkfs.ext4", "-q", "-F", "-d", "" + data, "" + image, "8G");
    mount(image);
    Files.delete(data.resolve("lost+found"));
    Shell.run("sync", "-f", "" + data);
  }

  /// Gives the stopped node a plain folder again, with only what had reached the disk.
  void losePower() throws IOException, InterruptedException {
    Path survivor = data.resolveSibling("survivor.img");
    Shell.run("cp", "--sparse=always", "" + image, "" + survivor);
    Shell.run("umount", "" + data);
    mount(survivor);
    Disks.copy(data, scratch);
    Shell.run("umount", "" + data);
    Disks.copy(scratch, data);
    Files.delete(image);
    Files.delete(survivor);
  }

  /// Holds every write for this long.
  void stall(Duration duration) throws Exception {
    try (var _ = freeze()) {
      Thread.sleep(duration);
    }
  }

  /// Holds every write until the result is closed.
  AutoCloseable freeze() throws IOException, InterruptedException {
    Shell.run("fsfreeze", "--freeze", "" + data);
    return () -> Shell.run("fsfreeze", "--unfreeze", "" + data);
  }

  /// Fails every write from now on, as ext4 does after an I/O error.
  void fail() throws IOException, InterruptedException {
    Shell.run("mount", "-o", "remount,abort", "" + data);
  }

  private void mount(Path file) throws IOException, InterruptedException {
    Shell.run("mount", "-o", OPTIONS, "" + file, "" + data);
  }
}
