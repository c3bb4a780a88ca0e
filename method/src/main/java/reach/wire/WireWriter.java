package reach.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/// Builds a little-endian message that [WireReader] reads. Arrays and text carry their length.
public final class WireWriter {
  public static final int PACKED_BLOCK = 32;

  /// Two values this wide fit in a long beside the part of a byte that is pending.
  private static final int WIDEST_IN_PAIRS = 28;

  /// Four values this wide take less than a long.
  private static final int WIDEST_IN_EIGHTS = 15;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ByteBuffer buffer;

  public WireWriter() {
    this(64);
  }

  public WireWriter(int expectedBytes) {
    buffer = ByteBuffer.allocate(expectedBytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  public void writeBoolean(boolean value) {
    room(1).put((byte) (value ? 1 : 0));
  }

  public void writeInt(int value) {
    room(4).putInt(value);
  }

  public void writeLong(long value) {
    room(8).putLong(value);
  }

  /// Writes seven bits a byte, so small non-negative values take one.
  public void writeVarint(long value) {
    ByteBuffer out = room(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      out.put((byte) (rest | 0x80));
      rest >>>= 7;
    }
    out.put((byte) rest);
  }

  public void writeBytes(byte[] values) {
    writeVarint(values.length);
    writeRaw(values);
  }

  /// Appends what another writer has encoded, with no length before it.
  public void writeRaw(byte[] values) {
    room(values.length).put(values);
  }

  public void writeText(String text) {
    writeBytes(text.getBytes(UTF_8));
  }

  public void writeInts(int[] values) {
    writeVarint(values.length);
    room(4 * values.length).asIntBuffer().put(values);
    buffer.position(buffer.position() + 4 * values.length);
  }

  public void writeLongs(long[] values) {
    writeVarint(values.length);
    room(8 * values.length).asLongBuffer().put(values);
    buffer.position(buffer.position() + 8 * values.length);
  }

  /// Writes non-negative values in blocks, each with as few bits a value as its largest needs.
  public void writePacked(int[] values, int count) {
    writeVarint(count);
    require(writePackedPart(values, count), "a packed value is negative");
  }

  /// Writes some of the values of [#writePacked], after their count. Every part but the last must
  /// be whole blocks. It gives up, and returns false, at a negative value.
  public boolean writePackedPart(int[] values, int count) {
    for (int from = 0; from < count; from += PACKED_BLOCK) {
      int length = Math.min(PACKED_BLOCK, count - from);
      boolean vectors = Simd.inUse() && length == PACKED_BLOCK;
      int bits = vectors ? VectorPacking.bitsIn(values, from) : bitsIn(values, from, length);
      if (bits < 0) {
        return false;
      }
      int width = Integer.SIZE - Integer.numberOfLeadingZeros(bits | 1);
      int at = startBlock(length, width);
      if (vectors) {
        VectorPacking.pack(values, from, width, buffer.array(), at);
      } else {
        packOneByOne(values, from, length, width, buffer.array(), at);
      }
    }
    return true;
  }

  static void packOneByOne(int[] values, int from, int count, int width, byte[] bytes, int start) {
    if (count < PACKED_BLOCK || width > WIDEST_IN_PAIRS) {
      pack(values, from, from + count, width, bytes, start);
    } else if (width > WIDEST_IN_EIGHTS) {
      packPairs(values, from, width, bytes, start);
    } else {
      packEights(values, from, width, bytes, start);
    }
  }

  private static int bitsIn(int[] values, int from, int count) {
    int any = 0;
    for (int i = 0; i < count; i++) {
      any |= values[from + i];
    }
    return any;
  }

  /// Writes a block's width and leaves room for its values. Returns where those go.
  private int startBlock(int count, int width) {
    int length = packedBytes(count, width);
    ByteBuffer out = room(1 + length + VectorPacking.SLACK).put((byte) width);
    int at = out.position();
    out.position(at + length);
    return at;
  }

  /// Every turn writes what is pending, so that no branch depends on the width.
  private static void pack(int[] values, int from, int to, int width, byte[] bytes, int start) {
    int at = start;
    long pending = 0;
    int bits = 0;
    for (int i = from; i < to; i++) {
      pending |= (long) values[i] << bits;
      LONGS.set(bytes, at, pending);
      bits += width;
      int done = bits & 32;
      at += done >>> 3;
      pending >>>= done;
      bits -= done;
    }
  }

  /// As [#pack] for a whole block, in half the turns.
  private static void packPairs(int[] values, int from, int width, byte[] bytes, int start) {
    long pending = 0;
    int bit = 0;
    for (int i = 0; i < PACKED_BLOCK; i += 2) {
      pending |= (values[from + i] | (long) values[from + i + 1] << width) << (bit & 7);
      LONGS.set(bytes, start + (bit >>> 3), pending);
      pending >>>= ((bit & 7) + 2 * width) & ~7;
      bit += 2 * width;
    }
  }

  /// The same for narrow values. Eight of them take whole bytes, so no turn waits for another.
  private static void packEights(int[] values, int from, int width, byte[] bytes, int start) {
    for (int i = 0; i < PACKED_BLOCK / 8; i++) {
      long low = joinFour(values, from + 8 * i, width);
      long high = joinFour(values, from + 8 * i + 4, width);
      LONGS.set(bytes, start + i * width, low | high << (4 * width));
      LONGS.set(bytes, start + i * width + Long.BYTES, high >>> (Long.SIZE - 4 * width));
    }
  }

  private static long joinFour(int[] values, int from, int width) {
    long high = values[from + 2] | (long) values[from + 3] << width;
    return values[from] | (long) values[from + 1] << width | high << (2 * width);
  }

  /// A block takes whole ints.
  static int packedBytes(int count, int width) {
    return Integer.BYTES * ((count * width + Integer.SIZE - 1) >>> 5);
  }

  /// Makes room for this many more bytes at once.
  public void reserve(int bytes) {
    var _ = room(bytes);
  }

  public int size() {
    return buffer.position();
  }

  /// Takes back what was written since it had this [#size].
  public void truncate(int size) {
    buffer.position(size);
  }

  public byte[] toBytes() {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  private ByteBuffer room(int bytes) {
    if (buffer.remaining() < bytes) {
      int capacity = Math.max(buffer.position() + bytes, 2 * buffer.capacity());
      buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
    }
    return buffer;
  }
}
