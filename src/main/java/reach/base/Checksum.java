package reach.base;

import java.util.zip.CRC32C;

/// The checksum of stored formats.
public final class Checksum {
  private Checksum() {}

  /// CRC32C.
  public static int of(byte[] bytes, int offset, int length) {
    var crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  public static int of(byte[] bytes) {
    return of(bytes, 0, bytes.length);
  }
}
