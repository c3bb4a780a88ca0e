package reach.store.days;

import reach.store.record.BlockFormat;
import reach.store.record.LittleEndian;

/// The [updates][DayRecords] of one block of keys. They follow its [BlockFormat], and are read from
/// their end.
///
///     bits     each update's code, with only the bits of the mask
///     4 bytes  mask: every bit that some code has
///     4 bytes  base, which is even
///
/// A code is 0 for an update that clears, and otherwise the update less the base. So a month of
/// days takes five bits a record, and one day takes one.
public final class UpdateFormat {
  private static final int TRAILER = 8;

  /// What a buffer needs for the updates of the longest block.
  public static final int MAX_BYTES = BlockFormat.RECORDS * Integer.BYTES + TRAILER;

  private UpdateFormat() {}

  /// Encodes at `start`, and returns the end.
  public static int encode(int[] updates, int from, int count, byte[] out, int start) {
    int least = Integer.MAX_VALUE;
    for (int i = from; i < from + count; i++) {
      least = Math.min(least, updates[i] == DayRecords.CLEAR ? least : updates[i]);
    }
    int base = DayRecords.set(DayRecords.dayOf(least) - 1);
    int mask = 0;
    for (int i = from; i < from + count; i++) {
      mask |= Math.max(0, updates[i] - base);
    }
    int width = Integer.bitCount(mask);
    int at = start;
    long word = 0;
    int used = 0;
    for (int i = from; i < from + count; i++) {
      word |= (long) Integer.compress(Math.max(0, updates[i] - base), mask) << used;
      used += width;
      LittleEndian.putLong(out, at, word);
      at += used >>> 3;
      word >>>= used & 56;
      used &= 7;
    }
    at += (used + 7) >>> 3;
    LittleEndian.putInt(out, at, mask);
    LittleEndian.putInt(out, at + Integer.BYTES, base);
    return at + TRAILER;
  }

  /// Decodes the `count` updates that end at `end`, to `updates` from `to`.
  public static void decode(byte[] in, int end, int count, int[] updates, int to) {
    int mask = LittleEndian.intAt(in, end - TRAILER);
    int base = LittleEndian.intAt(in, end - Integer.BYTES);
    int width = Integer.bitCount(mask);
    int start = end - TRAILER - Math.ceilDiv(count * width, Byte.SIZE);
    for (int i = 0, bit = 0; i < count; i++, bit += width) {
      long word = LittleEndian.longAt(in, start + (bit >>> 3));
      int code = Integer.expand((int) (word >>> (bit & 7)), mask);
      updates[to + i] = code == 0 ? DayRecords.CLEAR : base + code;
    }
  }
}
