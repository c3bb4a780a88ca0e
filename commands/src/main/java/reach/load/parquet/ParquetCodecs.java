package reach.load.parquet;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.apache.commons.io.function.IOFunction;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;
import org.xerial.snappy.Snappy;
import reach.io.Gzip;
import reach.load.input.BadInput;

/// Unpacks Parquet's pages. A page and its packed form are both on the heap, or both off it.
@SuppressWarnings("ByteBufferBackingArray") // Arrays are read at their buffers' offsets.
final class ParquetCodecs {
  private static final LZ4SafeDecompressor LZ4 = LZ4Factory.safeInstance().safeDecompressor();
  private static final int COPY_BYTES = 64 * 1024;

  private ParquetCodecs() {}

  /// Refuses a page that does not unpack to exactly `size` bytes.
  ///
  /// @param packed all of it, from position 0
  static ByteBuffer unpack(
      CompressionCodec codec, ByteBuffer packed, int size, IntFunction<ByteBuffer> allocate)
      throws IOException {
    ByteBuffer page =
        !packed.hasRemaining()
            ? packed
            : switch (codec) {
              case UNCOMPRESSED -> packed;
              case SNAPPY -> snappy(packed, size, allocate);
              case GZIP -> inflated(packed, "gzip", Gzip::inflating, allocate.apply(size));
              case BROTLI ->
                  inflated(packed, "Brotli", BrotliInputStream::new, allocate.apply(size));
              case ZSTD -> zstd(packed, allocate.apply(size));
              case LZ4_RAW -> lz4(packed, allocate.apply(size));
              case LZ4 -> oldLz4(packed, allocate.apply(size));
              case LZO ->
                  throw new BadInput("it is compressed with LZO; use Snappy, zstd, gzip or LZ4");
            };
    if (page.remaining() != size) {
      throw wrongSize();
    }
    return page;
  }

  /// Reads until the buffer is full or the stream ends, and returns what was read.
  static ByteBuffer filled(ByteBuffer buffer, InputStream in) throws IOException {
    byte[] part = new byte[Math.min(COPY_BYTES, buffer.remaining())];
    for (int count = 1; count > 0 && buffer.hasRemaining(); ) {
      count = in.readNBytes(part, 0, Math.min(part.length, buffer.remaining()));
      buffer.put(part, 0, count);
    }
    return buffer.flip();
  }

  /// Snappy's native code writes as much as its data says, whatever room there is.
  private static ByteBuffer snappy(ByteBuffer packed, int size, IntFunction<ByteBuffer> allocate)
      throws IOException {
    if (packed.isDirect()) {
      if (!Snappy.isValidCompressedBuffer(packed) || Snappy.uncompressedLength(packed) != size) {
        throw wrongSize();
      }
      ByteBuffer page = allocate.apply(size);
      return page.limit(Snappy.uncompress(packed, page));
    }
    byte[] bytes = packed.array();
    int from = packed.arrayOffset();
    if (!Snappy.isValidCompressedBuffer(bytes, from, packed.limit())
        || Snappy.uncompressedLength(bytes, from, packed.limit()) != size) {
      throw wrongSize();
    }
    ByteBuffer page = allocate.apply(size);
    return page.limit(Snappy.uncompress(bytes, from, packed.limit(), page.array(), 0));
  }

  /// Only the end of the stream checks gzip's checksum.
  private static ByteBuffer inflated(
      ByteBuffer packed,
      String codec,
      IOFunction<InputStream, InputStream> inflating,
      ByteBuffer page)
      throws IOException {
    try (InputStream in = inflating.apply(ByteBufferInputStream.wrap(packed))) {
      ByteBuffer whole = filled(page, in);
      if (in.read() >= 0) {
        throw wrongSize();
      }
      return whole;
    } catch (IOException e) {
      throw new IOException("bad Parquet: a page's %s is damaged".formatted(codec), e);
    }
  }

  private static ByteBuffer zstd(ByteBuffer packed, ByteBuffer page) {
    long size =
        packed.isDirect()
            ? Zstd.decompressDirectByteBuffer(page, 0, page.limit(), packed, 0, packed.limit())
            : Zstd.decompressByteArray(
                page.array(),
                0,
                page.limit(),
                packed.array(),
                packed.arrayOffset(),
                packed.limit());
    return page.limit((int) size);
  }

  private static ByteBuffer lz4(ByteBuffer packed, ByteBuffer page) {
    return page.limit(LZ4.decompress(packed, 0, packed.limit(), page, 0, page.limit()));
  }

  /// Under this one name, some writers put one bare block. Hadoop writes blocks that each start
  /// with their unpacked size, and have as many chunks as that takes, each after its packed size.
  private static ByteBuffer oldLz4(ByteBuffer packed, ByteBuffer page) {
    ByteBuffer blocks = packed.duplicate();
    int filled = 0;
    try {
      while (blocks.hasRemaining()) {
        // An empty chunk after a full block reads as an empty block.
        for (int end = Math.addExact(filled, blocks.getInt()); filled != end; ) {
          int length = blocks.getInt();
          if (length != 0) {
            filled += LZ4.decompress(packed, blocks.position(), length, page, filled, end - filled);
            blocks.position(blocks.position() + length);
          }
        }
      }
    } catch (LZ4Exception
        | IllegalArgumentException
        | IndexOutOfBoundsException
        | BufferUnderflowException
        | ArithmeticException _) {
      return lz4(packed, page);
    }
    return filled == page.limit() ? page : lz4(packed, page);
  }

  private static IOException wrongSize() {
    return ParquetFile.damaged("a page does not unpack to its stated size");
  }
}
