package reach.names;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/// The bytes of every name, by number, end to end.
///
/// Numbers come in chunks of 65,536. Four bytes locate a name: 24 bits of offset within its chunk,
/// and its length minus one. Readers use a *span*, which is the whole offset and that length.
final class NameText {
  static final int CHUNK_BITS = 16;
  static final int CHUNK = 1 << CHUNK_BITS;

  /// Names are read eight bytes at a time, so reads pass the end of the last one.
  static final int SLACK_BYTES = Long.BYTES;

  private static final ValueLayout.OfLong WORD =
      JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final VarHandle ARRAY_WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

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
    return used + (long) Integer.BYTES * size();
  }

  /// Gives a name the next number.
  int append(byte[] name, int offset, int length) {
    int number = size.getPlain();
    textRegion.reserve(used + length + SLACK_BYTES);
    locatorRegion.reserve((number + 1L) * Integer.BYTES);
    if (number % CHUNK == 0) {
      chunkOffsets[number / CHUNK] = used;
    }
    MemorySegment.copy(name, offset, text, JAVA_BYTE, used, length);
    int within = (int) (used - chunkOffsets[number / CHUNK]);
    locators.setAtIndex(JAVA_INT, number, within << 8 | (length - 1));
    used += length;
    size.setRelease(number + 1);
    return number;
  }

  long span(int number) {
    return span(number, locators.getAtIndex(JAVA_INT, number));
  }

  private long span(int number, int locator) {
    return (chunkOffsets[number >>> CHUNK_BITS] << 8) + Integer.toUnsignedLong(locator);
  }

  /// Replaces each of the first `count` numbers with its span, and brings its name into the cache.
  /// Each loop is short and has no branch, so that many of its misses overlap.
  ///
  /// @param scratch overwritten
  void loadSpans(long[] numbers, int count, long[] scratch) {
    for (int i = 0; i < count; i++) {
      scratch[i] = locators.getAtIndex(JAVA_INT, numbers[i]);
    }
    for (int i = 0; i < count; i++) {
      numbers[i] = span((int) numbers[i], (int) scratch[i]);
    }
    for (int i = 0; i < count; i++) {
      scratch[i] = text.get(JAVA_BYTE, numbers[i] >>> 8);
    }
    for (int i = 0; i < count; i++) {
      // The end of the last word that a comparison reads.
      scratch[i] += text.get(JAVA_BYTE, (numbers[i] >>> 8) + ((numbers[i] & 0xFF) | 7));
    }
  }

  /// The span of a number that came from outside this package.
  long checkedSpan(int number) {
    return span(Objects.checkIndex(number, size()));
  }

  static int length(long span) {
    return (int) (span & 0xFF) + 1;
  }

  /// Eight bytes from position `at` of a name, first byte highest. Those past its end are junk.
  long word(long span, int at) {
    return text.get(WORD, (span >>> 8) + at);
  }

  byte[] bytes(long span) {
    return text.asSlice(span >>> 8, length(span)).toArray(JAVA_BYTE);
  }

  boolean matches(long span, byte[] name, int offset, int length) {
    return length(span) == length && compareStart(span, name, offset, length) == 0;
  }

  /// Orders a name against all those that start with a prefix; zero if it is one of them.
  int compareStart(long span, byte[] prefix, int offset, int length) {
    int shared = Math.min(length(span), length);
    for (int at = 0; at < shared; at += Long.BYTES) {
      int order = compareWords(word(span, at), word(prefix, offset + at), shared - at);
      if (order != 0) {
        return order;
      }
    }
    return shared == length ? 0 : -1;
  }

  int compare(long left, long right) {
    int shared = Math.min(length(left), length(right));
    for (int at = 0; at < shared; at += Long.BYTES) {
      int order = compareWords(word(left, at), word(right, at), shared - at);
      if (order != 0) {
        return order;
      }
    }
    return length(left) - length(right);
  }

  private static int compareWords(long left, long right, int bytes) {
    int junkBits = Byte.SIZE * Math.max(0, Long.BYTES - bytes);
    return Long.compareUnsigned(left >>> junkBits, right >>> junkBits);
  }

  static long word(byte[] bytes, int at) {
    if (at + Long.BYTES <= bytes.length) {
      return (long) ARRAY_WORD.get(bytes, at);
    }
    long word = 0;
    for (int i = at; i < bytes.length; i++) {
      word |= (bytes[i] & 0xFFL) << (Byte.SIZE * (Long.BYTES - 1 - (i - at)));
    }
    return word;
  }
}
