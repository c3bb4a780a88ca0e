package reach.shard;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Json;
import reach.base.Refusal;
import reach.change.Change;
import reach.runtime.Disk;

/// The segments in which a replica of this node gave way to a copy that could not be shown sound.
///
/// Each such replica has a [Note] in `shards/kept-<group>-<serial>.json`, which makes
/// [ReplicaFolders] keep its files. A segment leaves the notes when it is replaced or deleted. An
/// empty note is deleted with those files, and so is one that an operator has deleted.
final class DoubtedSegments {
  /// Its JSON is a stored format, which operators read too.
  ///
  /// @param snapshot only a later change loads a segment again
  /// @param segments their IDs by number
  record Note(long snapshot, SortedMap<Integer, String> segments) {}

  private final Disk disk;
  private final ReplicaFolders folders;
  private final SortedMap<Path, Note> notes = new TreeMap<>();

  /// By open load, the segments that it replaces. A restart forgets them, so such a load ends no
  /// doubt.
  private final Map<Long, RoaringBitmap> replacing = new HashMap<>();

  DoubtedSegments(Disk disk, ReplicaFolders folders) {
    this.disk = disk;
    this.folders = folders;
  }

  /// Durably notes segments of the group's current folder.
  synchronized void add(int group, Note note) throws IOException {
    Path file = folders.noteOf(group);
    var all = new TreeMap<>(note.segments);
    Note earlier = reread().get(file);
    if (earlier != null) {
      all.putAll(earlier.segments);
    }
    save(file, new Note(note.snapshot, all));
  }

  /// The notes that are on the disk, by file. One that is damaged lists no segments.
  synchronized SortedMap<Path, Note> reread() throws IOException {
    List<Path> files = folders.notes();
    notes.keySet().retainAll(files);
    for (Path file : files) {
      if (!notes.containsKey(file)) {
        notes.put(file, read(file));
      }
    }
    folders.deleteKeptWithoutNote();
    return new TreeMap<>(notes);
  }

  private Note read(Path file) throws IOException {
    try {
      return Json.read(disk.read(file, 0, Math.toIntExact(disk.size(file))), Note.class);
    } catch (Refusal _) {
      return new Note(Long.MAX_VALUE, new TreeMap<>());
    }
  }

  /// Takes in one snapshot's changes, of any group. They may come twice.
  synchronized void follow(long snapshot, List<Change> changes) throws IOException {
    var renewed = new RoaringBitmap();
    // A revert redates before it commits, and may bring the harm back.
    boolean reverts = changes.stream().anyMatch(Change.Redate.class::isInstance);
    for (Change change : changes) {
      if (change instanceof Change.Declare(long load, int[] segments)) {
        replacing.computeIfAbsent(load, _ -> new RoaringBitmap()).add(segments);
      } else if (change instanceof Change.Abandon(long load)) {
        replacing.remove(load);
      } else if (change instanceof Change.Delete(RoaringBitmap segments)) {
        renewed.or(segments);
      } else if (change instanceof Change.Commit commit) {
        RoaringBitmap replaced = replacing.remove(commit.load());
        if (replaced != null && !reverts) {
          renewed.or(replaced);
        }
      }
    }
    if (renewed.isEmpty()) {
      return;
    }
    for (Map.Entry<Path, Note> each : reread().entrySet()) {
      Note note = each.getValue();
      var left = new TreeMap<>(note.segments);
      if (snapshot > note.snapshot && left.keySet().removeIf(renewed::contains)) {
        save(each.getKey(), new Note(note.snapshot, left));
      }
    }
  }

  private void save(Path file, Note note) throws IOException {
    if (note.segments.isEmpty()) {
      disk.delete(file);
    } else {
      Path unfinished = file.resolveSibling("note.unfinished");
      disk.delete(unfinished);
      disk.append(unfinished, Json.write(note));
      disk.sync(unfinished);
      disk.rename(unfinished, file);
    }
    notes.remove(file);
    disk.sync(folders.root());
  }
}
