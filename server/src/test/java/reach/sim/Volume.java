package reach.sim;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/// The contents of a simulated disk, each with the part that has been synced.
final class Volume {
  sealed interface Entry {}

  static final class File implements Entry {
    byte[] bytes = {};
    int synced;
    boolean corrupted;
  }

  static final class Folder implements Entry {
    TreeMap<String, Entry> entries = new TreeMap<>();
    final TreeMap<String, Entry> synced = new TreeMap<>();
    final List<Consumer<Map<String, Entry>>> unsynced = new ArrayList<>();

    void change(Consumer<Map<String, Entry>> change) {
      change.accept(entries);
      unsynced.add(change);
    }

    void sync() {
      unsynced.forEach(change -> change.accept(synced));
      unsynced.clear();
    }
  }

  Folder root = new Folder();

  /// Whether writes and syncs fail.
  boolean failing;

  /// Whether writes, syncs and deletions wait until this is unset.
  boolean hung;

  /// Whether deletions fail too.
  boolean readOnly;

  /// Whether the free space is down to the reserve.
  boolean full;

  /// The bytes that files may take before the reserve is reached.
  long capacity = Long.MAX_VALUE;

  /// What flushes may take beyond the spare bytes.
  long flushableReserve;

  /// If set, this many bytes are spare whatever the files take.
  Long fixedSpareBytes;

  long usedBytes() {
    return files(Path.of("/")).values().stream().mapToLong(file -> file.bytes.length).sum();
  }

  long spareBytes() {
    if (full) {
      return -1;
    }
    if (fixedSpareBytes != null) {
      return fixedSpareBytes;
    }
    return capacity == Long.MAX_VALUE ? capacity : capacity - usedBytes();
  }

  /// The entry at a path, or null.
  Entry find(Path path) {
    Entry entry = root;
    for (Path name : path) {
      entry = entry instanceof Folder folder ? folder.entries.get(name.toString()) : null;
    }
    return entry;
  }

  /// Whether a whole file would survive a power loss.
  boolean isDurable(Path path) {
    Entry entry = root;
    for (Path name : path) {
      entry = entry instanceof Folder folder ? folder.synced.get(name.toString()) : null;
    }
    return entry instanceof File file && file.synced == file.bytes.length;
  }

  /// Keeps a random first part of what each file and folder has not synced.
  void losePower(SplittableRandom random) {
    root = (Folder) survivor(root, random);
  }

  /// A new volume with only what this one has synced.
  Volume durablePart() {
    var copy = new Volume();
    copy.root = (Folder) survivor(root, null);
    return copy;
  }

  private static Entry survivor(Entry entry, SplittableRandom luck) {
    return switch (entry) {
      case File file -> {
        var copy = new File();
        copy.synced = file.synced + lucky(file.bytes.length - file.synced, luck);
        copy.bytes = Arrays.copyOf(file.bytes, copy.synced);
        copy.corrupted = file.corrupted;
        yield copy;
      }
      case Folder folder -> {
        var kept = new TreeMap<>(folder.synced);
        var changes = folder.unsynced.subList(0, lucky(folder.unsynced.size(), luck));
        changes.forEach(change -> change.accept(kept));
        var copy = new Folder();
        kept.forEach((name, child) -> copy.synced.put(name, survivor(child, luck)));
        copy.entries = new TreeMap<>(copy.synced);
        yield copy;
      }
    };
  }

  private static int lucky(int unsynced, SplittableRandom luck) {
    return luck == null || luck.nextBoolean() ? 0 : luck.nextInt(unsynced + 1);
  }

  /// Every file under a folder, by path.
  Map<Path, File> files(Path under) {
    var files = new TreeMap<Path, File>();
    switch (find(under)) {
      case File file -> files.put(under, file);
      case Folder folder ->
          folder.entries.keySet().forEach(name -> files.putAll(files(under.resolve(name))));
      case null -> {}
    }
    return files;
  }
}
