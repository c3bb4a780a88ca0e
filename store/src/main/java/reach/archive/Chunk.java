package reach.archive;

import static java.util.Objects.requireNonNullElse;
import static reach.base.Checks.require;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/// Some bytes of a backup, known by their checksum.
///
/// @param generation the ID of the [BackupGeneration] that saved it; empty if that was in format 1
public record Chunk(String sha256, int bytes, String generation) {
  public Chunk {
    generation = requireNonNullElse(generation, "");
    require(sha256.matches("[0-9a-f]{64}") && bytes >= 0, "a chunk has a bad checksum or length");
    require(
        generation.isEmpty() || generation.matches(BackupGeneration.ID), "a chunk has a bad name");
  }

  static String sha256Of(byte[] content) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }

  /// Its name in a place. The subfolders keep each folder small.
  String path() {
    String name = generation.isEmpty() ? sha256 : sha256 + "." + generation;
    return Archive.CHUNKS + "/" + sha256.substring(0, 2) + "/" + name;
  }

  boolean matches(byte[] content) {
    return sha256Of(content).equals(sha256);
  }
}
