package reach.names;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/// Reads names eight bytes at a time.
final class NameWords {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private NameWords() {}

  /// Eight bytes from position `at`, first byte highest. Those past the end are zero.
  static long word(byte[] bytes, int at) {
    if (at + Long.BYTES <= bytes.length) {
      return (long) WORD.get(bytes, at);
    }
    long word = 0;
    for (int i = at; i < bytes.length; i++) {
      word |= (bytes[i] & 0xFFL) << (Byte.SIZE * (Long.BYTES - 1 - (i - at)));
    }
    return word;
  }
}
