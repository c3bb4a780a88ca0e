package reach.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import reach.api.DigestSettings;
import reach.base.Refusal;
import reach.sketch.SketchSpec;

/// Small backups, made in a cluster's steps, and folders that a test can meddle with.
final class TestBackups {
  private TestBackups() {}

  /// Runs before each operation on a folder.
  interface Meddler {
    void before(String operation, String name) throws IOException;
  }

  private record Meddled(Place place, Meddler meddler) implements Place {
    @Override
    public boolean holds(String name, byte[] content) throws IOException {
      meddler.before("holds", name);
      return place.holds(name, content);
    }

    @Override
    public void put(String name, byte[] content) throws IOException {
      meddler.before("put", name);
      place.put(name, content);
    }

    @Override
    public Optional<byte[]> get(String name, int limit) throws IOException {
      meddler.before("get", name);
      return place.get(name, limit);
    }

    @Override
    public List<String> list(String folder) throws IOException {
      meddler.before("list", folder);
      return place.list(folder);
    }

    @Override
    public void delete(String name) throws IOException {
      meddler.before("delete", name);
      place.delete(name);
    }

    @Override
    public void close() {}
  }

  static Archive open(Path folder, Meddler meddler) {
    return new Archive(folder.toString(), new Meddled(new FolderPlace(folder), meddler));
  }

  static Backup list(String cluster, long snapshot, List<Chunk> names, List<Backup.Group> groups) {
    return new Backup(
        Backup.FORMAT,
        cluster,
        snapshot,
        1,
        SketchSpec.DEFAULT,
        names,
        groups,
        List.of(),
        null,
        DigestSettings.NEW,
        List.of(),
        null,
        List.of());
  }

  static void backUp(Archive archive, long snapshot, String... contents) {
    BackupGeneration generation = BackupGeneration.join(archive);
    try {
      List<Chunk> reusable = new ArrayList<>();
      new Succession(archive, "a")
          .previous()
          .ifPresent(
              previous -> {
                reusable.addAll(previous.segmentNames());
                reusable.addAll(previous.groups().getFirst().chunks(archive));
              });
      var writer = new ChunkWriter(archive, generation, reusable);
      var chunks = Stream.of(contents).map(text -> writer.save(text.getBytes(UTF_8))).toList();
      Chunk store = new SavedStore("a/0", List.of(new SavedStore.File("f", chunks))).save(writer);
      Chunk names = writer.save("names".getBytes(UTF_8));
      var group = new Backup.Group("n0", store, 0, 0, List.of());
      archive.finish(list("a", snapshot, List.of(names), List.of(group)), generation, 0, false);
    } catch (Refusal refusal) {
      generation.requireOpen(archive);
      throw refusal;
    }
  }

  static List<String> restore(Archive archive, long snapshot) {
    Backup backup = archive.find(snapshot);
    backup.segmentNames().forEach(archive::load);
    SavedStore store = SavedStore.load(archive, backup.groups().getFirst().store());
    return store.files().getFirst().chunks().stream()
        .map(chunk -> new String(archive.load(chunk), UTF_8))
        .toList();
  }
}
