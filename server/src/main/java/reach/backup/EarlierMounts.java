package reach.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.manifest.Command;
import reach.manifest.client.ManifestClient;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;

/// Moves to the catalog the mounts that release 0.6.0 noted on this gateway's disk, as empty files,
/// so that every gateway [knows them][KnownMounts].
public final class EarlierMounts implements Loop.Step {
  private final Host host;
  private final ManifestClient manifest;

  public EarlierMounts(Host host, ManifestClient manifest) {
    this.host = host;
    this.manifest = manifest;
  }

  @Override
  public synchronized Duration run() throws IOException {
    Path folder = host.config().data().resolve("backup-mounts");
    if (Files.exists(folder)) {
      Deadline deadline = host.scheduler().after(Timing.LONG_TIMEOUT);
      try (Stream<Path> files = Files.list(folder)) {
        List<String> notes = files.map(file -> KnownMounts.HASHED + file.getFileName()).toList();
        var _ = manifest.submit(new Command.NoteBackupFolders(notes, List.of()), deadline);
      }
      host.disk().delete(folder);
    }
    return Duration.ofDays(1);
  }
}
