package reach.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import reach.base.Json;
import reach.sketch.SketchSpec;

/// The list of all that one backup holds. It is written last, and without it there is no backup.
///
/// It is stored as one line with the SHA-256 of the rest, and then this record as JSON.
///
/// @param cluster the name that the cluster's answers gave
/// @param segmentNames the pages of [SavedNames], in order
public record Backup(
    int format,
    String cluster,
    long snapshot,
    int specNumber,
    SketchSpec spec,
    List<Chunk> segmentNames,
    List<Group> groups) {
  /// The version of this record and of all that it names, apart from the stores' own files.
  public static final int FORMAT = 1;

  private static final int CHECKSUM_LINE = 65;

  /// One shard group's part.
  ///
  /// @param node whose replica it was
  /// @param store holds the [SavedStore]
  /// @param pairs how many it has at the backup's snapshot
  /// @param bytes the size of its files
  public record Group(String node, Chunk store, long pairs, long bytes) {}

  /// Equal for backups that hold the same data.
  public String id() {
    return "snapshot %d of cluster %s".formatted(snapshot, cluster);
  }

  public long pairs() {
    return groups.stream().mapToLong(Group::pairs).sum();
  }

  public long bytes() {
    return groups.stream().mapToLong(group -> group.bytes() + group.store().bytes()).sum()
        + segmentNames.stream().mapToLong(Chunk::bytes).sum();
  }

  byte[] toBytes() {
    return sealed(Json.write(this));
  }

  /// The JSON of a stored list, unless it fails its checksum.
  static Optional<byte[]> unseal(byte[] stored) {
    byte[] json = Arrays.copyOfRange(stored, Math.min(CHECKSUM_LINE, stored.length), stored.length);
    return Arrays.equals(sealed(json), stored) ? Optional.of(json) : Optional.empty();
  }

  static byte[] sealed(byte[] json) {
    return (Chunk.of(json).sha256() + "\n" + new String(json, UTF_8)).getBytes(UTF_8);
  }
}
