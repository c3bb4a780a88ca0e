package reach.store.engine.state;

import reach.store.log.LogFile;
import reach.wire.Checksum;

/// The snapshots that fill one memtable, and their file of the change log.
///
/// @param number counts generations from 1
/// @param first the first snapshot that has a frame in the log
/// @param last the last one
/// @param digest of the frames' contents in order, for when their own checksums are lost. It is 0
///   for a log that a release before 0.6.0 ended.
public record Generation(
    long number, LogFile log, long logBytes, long first, long last, long digest) {
  /// The digest of one more frame. That of none is 0.
  public static long digest(long before, byte[] content) {
    return digest(before, Checksum.of(content));
  }

  /// The same, from the CRC32C of its content. It is part of the stored format.
  public static long digest(long before, int checksum) {
    return (Long.rotateLeft(before, 29) + Integer.toUnsignedLong(checksum) + 1)
        * 0x9E3779B97F4A7C15L;
  }
}
