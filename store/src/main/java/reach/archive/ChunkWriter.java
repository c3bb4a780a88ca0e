package reach.archive;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Saves one node's chunks for one backup. Not thread-safe.
public final class ChunkWriter {
  private final Archive archive;
  private final BackupGeneration generation;
  private final Map<String, Chunk> reusable = new HashMap<>();
  private long sentBytes;

  /// @param reusable chunks of the backup that was the newest after the generation was joined. Any
  ///   other chunk of an earlier generation may be about to be deleted.
  public ChunkWriter(Archive archive, BackupGeneration generation, List<Chunk> reusable) {
    this.archive = archive;
    this.generation = generation;
    reusable.forEach(chunk -> this.reusable.put(chunk.sha256(), chunk));
  }

  /// Sends some bytes, unless they can be read from the place. Sending a reusable chunk again also
  /// mends the earlier backups that name it.
  public Chunk save(byte[] content) {
    String sha256 = Chunk.sha256Of(content);
    Chunk chunk = reusable.getOrDefault(sha256, new Chunk(sha256, content.length, generation.id()));
    if (!archive.holds(chunk.path(), content)) {
      // A node without the mount would fill its own disk.
      generation.requireSeen(archive);
      archive.put(chunk.path(), content);
      sentBytes += content.length;
    }
    return chunk;
  }

  /// What [#save] has had to send.
  public long sentBytes() {
    return sentBytes;
  }
}
