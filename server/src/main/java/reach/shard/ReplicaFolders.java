package reach.shard;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import reach.runtime.Disk;

/// The folders under `shards`. A replica's is `<group>-<serial>`, and the highest serial counts. A
/// new one is filled as `incoming`, whose files count only once they are checked. A replica that
/// has a [note][DoubtedSegments] is renamed to `kept-<group>-<serial>` where it would be deleted.
public final class ReplicaFolders {
  private static final String ROOT = "shards";
  private static final Pattern NAME = Pattern.compile("(\\d{1,9})-(\\d{1,9})");
  private static final String KEPT = "kept-";
  private static final String NOTE = ".json";

  private final Disk disk;
  private final Path data;
  private final Path root;

  /// @param data the node's data folder
  public ReplicaFolders(Disk disk, Path data) {
    this.disk = disk;
    this.data = data;
    root = data.resolve(ROOT);
  }

  /// What a group's store files are marked with.
  public static String identity(String clusterId, int group) {
    return clusterId + "/" + group;
  }

  static boolean isOf(String clusterId, String identity) {
    return identity.startsWith(clusterId + "/");
  }

  /// Every replica's folder, with those that are superseded or kept.
  List<Path> all() throws IOException {
    return disk.list(root).stream()
        .filter(name -> NAME.matcher(name).matches() || isKept(name))
        .map(root::resolve)
        .toList();
  }

  /// The folder that counts, for each group that has one.
  public SortedMap<Integer, Path> current() throws IOException {
    var folders = new TreeMap<Integer, Path>();
    serials().forEach((group, serial) -> folders.put(group, folder(group, serial)));
    return folders;
  }

  /// As [Disk#spareBytes].
  long spareBytes() throws IOException {
    return disk.spareBytes(volume());
  }

  long flushableBytes() throws IOException {
    return disk.flushableBytes(volume());
  }

  /// The folders may be on one of their own.
  private Path volume() throws IOException {
    return disk.list(data).contains(ROOT) ? root : data;
  }

  /// Where a restore keeps the saved group that it is loading. Like a copy that is being made, it
  /// keeps erasures from being reported as purged.
  public Path restoring() {
    return root.resolve("restoring");
  }

  /// Where a [ReplicaBuilder] works. It too keeps erasures from being reported as purged.
  Path building() {
    return root.resolve("building");
  }

  /// Syncs a folder before its replica is opened. An earlier process may have died between a rename
  /// and its sync, and this one will report all that it finds as flushed.
  void makeDurable(Path folder) throws IOException {
    disk.sync(folder);
    disk.sync(root);
  }

  /// How many folders there are that the node made, of any kind. A power loss cannot bring back one
  /// that is not counted. Other entries, such as a volume's `lost+found`, are not its to purge.
  int countDurably(IntPredicate groups) throws IOException {
    disk.createFolder(root);
    disk.sync(root);
    return (int) disk.list(root).stream().filter(name -> isOwn(name, groups)).count();
  }

  private boolean isOwn(String name, IntPredicate groups) {
    var parts = NAME.matcher(name);
    return (parts.matches() && groups.test(Integer.parseInt(parts.group(1))))
        || isKept(name)
        || List.of(staging(), restoring(), building()).contains(root.resolve(name));
  }

  private static boolean isKept(String name) {
    return name.startsWith(KEPT) && NAME.matcher(name.substring(KEPT.length())).matches();
  }

  Path root() {
    return root;
  }

  /// The file for a note on the group's current folder.
  Path noteOf(int group) throws IOException {
    return root.resolve(KEPT + group + "-" + serials().getOrDefault(group, 0) + NOTE);
  }

  List<Path> notes() throws IOException {
    return disk.list(root).stream()
        .filter(name -> name.startsWith(KEPT) && name.endsWith(NOTE))
        .map(root::resolve)
        .toList();
  }

  void deleteKeptWithoutNote() throws IOException {
    List<String> names = disk.list(root);
    for (String name : names) {
      if (isKept(name) && !names.contains(name + NOTE)) {
        disk.delete(root.resolve(name));
      }
    }
  }

  /// An empty folder to fill and then [#install].
  Path stage() throws IOException {
    clearStage();
    return resumeStage();
  }

  /// The same folder, with whatever was left in it.
  Path resumeStage() throws IOException {
    disk.createFolder(root);
    disk.createFolder(staging());
    return staging();
  }

  void clearStage() throws IOException {
    disk.delete(staging());
  }

  /// Makes the staged files, which must be synced, the group's next serial.
  Path install(int group) throws IOException {
    return install(group, staging());
  }

  /// Makes a folder of synced files the group's next serial.
  Path install(int group, Path filled) throws IOException {
    Path next = folder(group, serials().getOrDefault(group, 0) + 1);
    disk.sync(filled);
    disk.rename(filled, next);
    disk.sync(root);
    return next;
  }

  /// Deletes a group's folders, except one to keep.
  void delete(int group, Optional<Path> keep) throws IOException {
    List<String> names = disk.list(root);
    for (String name : names) {
      Path folder = root.resolve(name);
      if (!name.startsWith(group + "-")
          || !NAME.matcher(name).matches()
          || keep.equals(Optional.of(folder))) {
        continue;
      }
      if (names.contains(KEPT + name + NOTE) && !names.contains(KEPT + name)) {
        disk.rename(folder, root.resolve(KEPT + name));
        disk.sync(root);
      } else {
        // Moved aside first, so that a crash cannot leave a part that looks like a replica.
        clearStage();
        disk.rename(folder, staging());
        disk.sync(root);
        clearStage();
      }
    }
  }

  private SortedMap<Integer, Integer> serials() throws IOException {
    var highest = new TreeMap<Integer, Integer>();
    for (String name : disk.list(root)) {
      var parts = NAME.matcher(name);
      if (parts.matches()) {
        highest.merge(Integer.valueOf(parts.group(1)), Integer.valueOf(parts.group(2)), Math::max);
      }
    }
    return highest;
  }

  private Path folder(int group, int serial) {
    return root.resolve(group + "-" + serial);
  }

  private Path staging() {
    return root.resolve("incoming");
  }
}
