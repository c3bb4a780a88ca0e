package reach.store.legacy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import reach.base.Reason;
import reach.base.Refusal;
import reach.wire.Checksum;

/// A cursor over the content of a format 1 file, which checks every page that it reads.
///
/// The file is a row of 256-byte pages: 252 bytes of content, then their CRC32C mixed with the
/// page's number and the file's salt. Offsets count content only, and numbers are little-endian.
final class OldPages {
  private static final int PAGE_BYTES = 256;
  private static final int CONTENT_BYTES = PAGE_BYTES - Integer.BYTES;
  private static final int WINDOW_PAGES = 128;
  private static final int CHUNK_VALUES = 128;

  private final FileChannel file;
  private final OldIndex.Entry entry;
  private final ByteBuffer pages =
      ByteBuffer.allocate(WINDOW_PAGES * PAGE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final byte[] window = new byte[WINDOW_PAGES * CONTENT_BYTES];
  private long windowStart;
  private long windowEnd;
  private long offset;

  OldPages(FileChannel file, OldIndex.Entry entry) {
    this.file = file;
    this.entry = entry;
  }

  long contentBytes() {
    return entry.bytes() / PAGE_BYTES * CONTENT_BYTES;
  }

  long offset() {
    return offset;
  }

  void seek(long newOffset) {
    offset = newOffset;
  }

  void checkEveryPage() throws IOException {
    for (offset = 0; offset < contentBytes(); offset = windowEnd) {
      load();
    }
  }

  int readInt() throws IOException {
    return readByte() | readByte() << 8 | readByte() << 16 | readByte() << 24;
  }

  long readLong() throws IOException {
    return Integer.toUnsignedLong(readInt()) | (long) readInt() << 32;
  }

  int readVarint() throws IOException {
    int value = 0;
    for (int shift = 0, next = 0x80; next >= 0x80; shift += 7) {
      next = readByte();
      value |= (next & 0x7F) << shift;
    }
    return value;
  }

  /// Reads a varint count, and that many values of four bytes.
  int[] readInts() throws IOException {
    int[] values = new int[readVarint()];
    for (int i = 0; i < values.length; i++) {
      values[i] = readInt();
    }
    return values;
  }

  /// Reads a varint count, and that many values of eight bytes.
  long[] readLongs() throws IOException {
    long[] values = new long[readVarint()];
    for (int i = 0; i < values.length; i++) {
      values[i] = readLong();
    }
    return values;
  }

  /// Passes over a varint count and that many values, and returns the count.
  int skipArray(int valueBytes) throws IOException {
    int count = readVarint();
    offset += (long) count * valueBytes;
    return count;
  }

  /// Appends a list of ascending values.
  ///
  ///     varint   count
  ///     8 bytes  for each chunk, only if there are several: a table for seeking
  ///     chunks   of up to 128 values: a byte with a width, then `value - previous - 1` for each,
  ///              in that many bits
  void readList(IntArrayList into) throws IOException {
    int count = readVarint();
    if (count > CHUNK_VALUES) {
      offset += 8L * Math.ceilDiv(count, CHUNK_VALUES);
    }
    int value = -1;
    for (int left = count; left > 0; left -= CHUNK_VALUES) {
      int width = readByte();
      long pending = 0;
      int pendingBits = 0;
      for (int i = Math.min(left, CHUNK_VALUES); i > 0; i--) {
        for (; pendingBits < width; pendingBits += Byte.SIZE) {
          pending |= (long) readByte() << pendingBits;
        }
        value += (int) (pending & ((1L << width) - 1)) + 1;
        into.add(value);
        pending >>>= width;
        pendingBits -= width;
      }
    }
  }

  Refusal damaged(String how) {
    return new Refusal(Reason.DAMAGED, entry.name() + " " + how);
  }

  private int readByte() throws IOException {
    if (offset < windowStart || offset >= windowEnd) {
      load();
    }
    return window[(int) (offset++ - windowStart)] & 0xFF;
  }

  private void load() throws IOException {
    if (offset < 0 || offset >= contentBytes()) {
      throw damaged("ends early");
    }
    long first = offset / CONTENT_BYTES;
    int count = (int) Math.min(WINDOW_PAGES, entry.bytes() / PAGE_BYTES - first);
    windowEnd = windowStart;
    for (pages.clear().limit(count * PAGE_BYTES); pages.hasRemaining(); ) {
      if (file.read(pages, first * PAGE_BYTES + pages.position()) < 0) {
        throw damaged("ends early");
      }
    }
    for (int page = 0; page < count; page++) {
      int at = page * PAGE_BYTES;
      long expected = Checksum.of(pages.array(), at, CONTENT_BYTES) ^ entry.salt() ^ (first + page);
      if (pages.getInt(at + CONTENT_BYTES) != (int) expected) {
        throw damaged("fails its checksum at page " + (first + page));
      }
      pages.get(at, window, page * CONTENT_BYTES, CONTENT_BYTES);
    }
    windowStart = first * CONTENT_BYTES;
    windowEnd = windowStart + (long) count * CONTENT_BYTES;
  }
}
