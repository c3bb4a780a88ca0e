package reach.archive;

import static reach.base.Checks.require;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/// Some bytes of a backup, known by their checksum. Equal bytes are stored once, whichever file,
/// node or backup they are from.
public record Chunk(String sha256, int bytes) {
  public Chunk {
    require(sha256.matches("[0-9a-f]{64}") && bytes >= 0, "a chunk has a bad checksum or length");
  }

  static Chunk of(byte[] content) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(content);
      return new Chunk(HexFormat.of().formatHex(digest), content.length);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }

  /// Its name in a place. The subfolders keep each folder small.
  String path() {
    return Archive.CHUNKS + "/" + sha256.substring(0, 2) + "/" + sha256;
  }
}
