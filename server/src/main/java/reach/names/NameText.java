package reach.names;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOError;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import reach.base.Checks;
import reach.wire.Checksum;

/// The bytes of every name, by number, end to end.
///
/// Numbers come in chunks of 65,536. Eight bytes locate a name: a checksum of it and its number, 24
/// bits of offset within its chunk, and its length minus one.
///
/// The system may drop any page and read it back from the disk, even between two reads. So a name
/// is only ever used as a copy that has passed its checksum. Damage stops the node, whose next
/// start replays the log: a gateway that missed one name would misnumber all that follow.
final class NameText {
  static final int CHUNK_BITS = 16;
  static final int CHUNK = 1 << CHUNK_BITS;
  static final int LOCATOR_BYTES = Long.BYTES;

  private final Region textRegion;
  private final Region locatorRegion;
  private final MemorySegment text;
  private final MemorySegment locators;
  private final long[] chunkOffsets;
  private final AtomicInteger size = new AtomicInteger();
  private long used;

  NameText(Region textRegion, Region locatorRegion, int capacity) {
    this.textRegion = textRegion;
    this.locatorRegion = locatorRegion;
    text = textRegion.memory();
    locators = locatorRegion.memory();
    chunkOffsets = new long[capacity / CHUNK + 1];
  }

  int size() {
    return size.get();
  }

  long bytesUsed() {
    return used + (long) LOCATOR_BYTES * size();
  }

  /// Gives a name the next number.
  int append(byte[] name, int offset, int length) {
    int number = size.getPlain();
    textRegion.reserve(used + length);
    locatorRegion.reserve((number + 1L) * LOCATOR_BYTES);
    if (number % CHUNK == 0) {
      chunkOffsets[number / CHUNK] = used;
    }
    MemorySegment.copy(name, offset, text, JAVA_BYTE, used, length);
    long within = used - chunkOffsets[number / CHUNK];
    long checksum = checksum(number, name, offset, length);
    locators.setAtIndex(JAVA_LONG, number, checksum << Integer.SIZE | within << 8 | (length - 1));
    used += length;
    size.setRelease(number + 1);
    return number;
  }

  byte[] bytes(int number) {
    long locator = locators.getAtIndex(JAVA_LONG, Objects.checkIndex(number, size()));
    byte[] name = new byte[length(locator)];
    MemorySegment.copy(text, JAVA_BYTE, start(number, locator), name, 0, name.length);
    if (checksum(number, name, 0, name.length) != (int) (locator >>> Integer.SIZE)) {
      throw Checks.fatal(
          new IOError(
              new IOException(
                  "the disk has damaged this gateway's copy of the segment names;"
                      + " a restart rebuilds it")));
    }
    return name;
  }

  boolean matches(int number, byte[] name, int offset, int length) {
    byte[] stored = bytes(number);
    return Arrays.equals(stored, 0, stored.length, name, offset, offset + length);
  }

  /// Brings the names of the first `count` numbers into the cache. Each loop is short and has no
  /// branch, so that many of its misses overlap.
  ///
  /// @param scratch overwritten, as are the numbers
  void touch(long[] numbers, int count, long[] scratch) {
    for (int i = 0; i < count; i++) {
      scratch[i] = locators.getAtIndex(JAVA_LONG, numbers[i]);
    }
    for (int i = 0; i < count; i++) {
      long start = start((int) numbers[i], scratch[i]);
      numbers[i] = text.get(JAVA_BYTE, start) ^ text.get(JAVA_BYTE, start + length(scratch[i]) - 1);
    }
  }

  /// Stays within the text, even if the locator is damaged.
  private long start(int number, long locator) {
    long start = chunkOffsets[number >>> CHUNK_BITS] + ((int) locator >>> 8);
    return Math.min(start, text.byteSize() - length(locator));
  }

  private static int length(long locator) {
    return (int) (locator & 0xFF) + 1;
  }

  private static int checksum(int number, byte[] name, int offset, int length) {
    return Checksum.of(name, offset, length) + number;
  }
}
