package reach.store.file;

import java.util.Optional;
import reach.wire.Checksum;

/// Finds one flipped bit from the CRC32C that some bytes should have. The result is a guess: of
/// other damage, about one case in 2^29 for each byte looks the same.
public final class BitFlips {
  private static final int POLYNOMIAL = 0x82F63B78;

  private BitFlips() {}

  /// Gives the content as it is, if it is sound or the bit is in the checksum.
  public static Optional<byte[]> undo(byte[] content, int checksum) {
    int difference = Checksum.of(content) ^ checksum;
    if (Integer.bitCount(difference) <= 1) {
      return Optional.of(content);
    }
    // A checksum is linear, so a bit's effect depends only on how far from the end it is.
    int effect = 1;
    for (long bit = (long) Byte.SIZE * content.length - 1; bit >= 0; bit--) {
      effect = (effect >>> 1) ^ (-(effect & 1) & POLYNOMIAL);
      if (effect == difference) {
        byte[] guess = content.clone();
        flip(guess, bit);
        return Optional.of(guess);
      }
    }
    return Optional.empty();
  }

  public static void flip(byte[] bytes, long bit) {
    bytes[(int) (bit / Byte.SIZE)] ^= (byte) (1 << (bit % Byte.SIZE));
  }
}
