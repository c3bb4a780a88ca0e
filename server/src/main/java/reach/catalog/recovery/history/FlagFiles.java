package reach.catalog.recovery.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import reach.cluster.NodeConfig;
import reach.runtime.Disk;
import reach.runtime.Host;

/// Durable facts of one kind, each kept as the name of an empty file in `data/history/CLUSTER-ID`.
/// So there is no content to tear or to damage.
///
///     follows-ID        the history that this disk belongs to
///     next-ID-SNAPSHOT  the history that replaced it, and the last snapshot that they share
///     ended-ID          a history that an accepted loss has ended
///     fork-ID           on a voter: the catalog must move on to this history before it serves
///     gone-ID-NODE      on a voter: this history began without the node; see [GoneNodes]
///     mark-TERM-INDEX   on a voter: some node has seen this commit; see [LossRecorder]
///     split-ID          the catalog went on in two ways within this history
///     level-N           the cluster has reached this [reach.wire.FormatLevel]
public record FlagFiles(Disk disk, Path folder, String prefix) {
  private static final String ROOT = "history";

  static FlagFiles of(Host host, String kind) {
    return of(host.config(), host.disk(), kind);
  }

  public static FlagFiles of(NodeConfig config, Disk disk, String kind) {
    return new FlagFiles(disk, folder(config), kind + "-");
  }

  static Path folder(NodeConfig config) {
    return config.data().resolve(ROOT).resolve(config.clusterId());
  }

  /// Another cluster's flags, if the data folder has some and has never followed a history of this
  /// one. It has both if an earlier release took it over, or was started on it by mistake.
  public static Optional<Path> ofAnotherCluster(NodeConfig config, Disk disk) throws IOException {
    if (!of(config, disk, "follows").list().isEmpty()) {
      return Optional.empty();
    }
    Path clusters = config.data().resolve(ROOT);
    for (String cluster : disk.list(clusters)) {
      Path folder = clusters.resolve(cluster);
      if (!cluster.equals(config.clusterId())
          && Files.isDirectory(folder)
          && !new FlagFiles(disk, folder, "follows-").list().isEmpty()) {
        return Optional.of(folder);
      }
    }
    return Optional.empty();
  }

  public List<String> list() throws IOException {
    return disk.list(folder).stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  void add(String value) throws IOException {
    disk.createFolder(folder);
    disk.append(file(value), new byte[0]);
    disk.sync(file(value));
    disk.sync(folder);
  }

  /// Makes this the only fact of its kind, atomically.
  public void set(String value) throws IOException {
    List<String> present = list();
    if (present.isEmpty()) {
      add(value);
    } else if (!present.getFirst().equals(value)) {
      disk.rename(file(present.getFirst()), file(value));
      disk.sync(folder);
    }
  }

  void remove(String value) throws IOException {
    disk.delete(file(value));
    disk.sync(folder);
  }

  private Path file(String value) {
    return folder.resolve(prefix + value);
  }
}
