package reach.archive;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static reach.base.Checks.require;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import reach.base.Json;
import reach.store.Store;
import reach.store.engine.CheckpointFiles;

/// One replica's files in a backup, as the chunks that make them up. It is itself saved as a chunk
/// of JSON.
///
/// @param identity what the files are marked with
public record SavedStore(String identity, List<File> files) {
  private static final int CHUNK_BYTES = 8 << 20;

  /// A change log grows between backups, and its last chunk is then sent again.
  private static final int LOG_CHUNK_BYTES = 1 << 20;

  public record File(String name, List<Chunk> chunks) {
    public File {
      require(name.matches("\\w[\\w.-]*"), "a backup has a bad file name");
    }
  }

  /// Told before each chunk. It may throw, which stops the copy.
  @FunctionalInterface
  public interface Watcher {
    void beforeChunk() throws IOException;
  }

  /// Sends the chunks that the place lacks. Each file is checked after it was read, so damage is
  /// refused as `DAMAGED` and never saved as if it were data.
  public static SavedStore send(
      Store.Checkpoint checkpoint, String identity, ChunkWriter writer, Watcher watcher)
      throws IOException {
    List<File> files = new ArrayList<>();
    CheckpointFiles.readAndCheck(
        checkpoint,
        identity,
        (file, bytes, grows) ->
            files.add(send(file, bytes, grows ? LOG_CHUNK_BYTES : CHUNK_BYTES, writer, watcher)));
    return new SavedStore(identity, files);
  }

  private static File send(
      Path file, long bytes, int chunkBytes, ChunkWriter writer, Watcher watcher)
      throws IOException {
    List<Chunk> chunks = new ArrayList<>();
    try (InputStream in = Files.newInputStream(file)) {
      for (long left = bytes; left > 0; left -= chunkBytes) {
        watcher.beforeChunk();
        byte[] content = new byte[(int) Math.min(left, chunkBytes)];
        if (in.readNBytes(content, 0, content.length) < content.length) {
          throw new EOFException(file + " ends early");
        }
        chunks.add(writer.save(content));
      }
    }
    return new File(String.valueOf(file.getFileName()), chunks);
  }

  public Chunk save(ChunkWriter writer) {
    return writer.save(Json.write(this));
  }

  public static SavedStore load(Archive archive, Chunk chunk) {
    return Json.read(archive.load(chunk), SavedStore.class);
  }

  public long bytes() {
    return files.stream().flatMap(file -> file.chunks().stream()).mapToLong(Chunk::bytes).sum();
  }

  /// Fills an empty folder, which then opens as a store. Nothing is synced.
  public void fetch(Archive archive, Path folder, Watcher watcher) throws IOException {
    for (File file : files) {
      try (OutputStream out = Files.newOutputStream(folder.resolve(file.name()), CREATE_NEW)) {
        for (Chunk chunk : file.chunks()) {
          watcher.beforeChunk();
          out.write(archive.load(chunk));
        }
      }
    }
  }
}
