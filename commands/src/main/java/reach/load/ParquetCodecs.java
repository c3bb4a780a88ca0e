package reach.load;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.apache.parquet.format.CompressionCodec;
import org.xerial.snappy.Snappy;
import reach.io.Gzip;

/// Unpacks Parquet's pages.
final class ParquetCodecs {
  private static final LZ4SafeDecompressor LZ4 = LZ4Factory.safeInstance().safeDecompressor();

  private ParquetCodecs() {}

  /// Refuses a page that does not unpack to exactly `size` bytes.
  static byte[] unpack(CompressionCodec codec, byte[] packed, int size) throws IOException {
    byte[] page =
        packed.length == 0
            ? packed
            : switch (codec) {
              case UNCOMPRESSED -> packed;
              case SNAPPY -> snappy(packed, size);
              case GZIP -> gzip(packed, size);
              case ZSTD -> zstd(packed, size);
              case LZ4_RAW -> lz4(packed, size);
              case LZ4 -> oldLz4(packed, size);
              case BROTLI, LZO ->
                  throw new BadInput(
                      "it is compressed with %s; use Snappy, zstd, gzip or LZ4".formatted(codec));
            };
    if (page.length != size) {
      throw wrongSize();
    }
    return page;
  }

  /// Snappy's native code writes as much as its data says, whatever room there is.
  private static byte[] snappy(byte[] packed, int size) throws IOException {
    if (!Snappy.isValidCompressedBuffer(packed) || Snappy.uncompressedLength(packed) != size) {
      throw wrongSize();
    }
    return Snappy.uncompress(packed);
  }

  /// Only the end of the stream checks the checksum.
  private static byte[] gzip(byte[] packed, int size) throws IOException {
    try (InputStream in = Gzip.inflating(new ByteArrayInputStream(packed))) {
      byte[] page = in.readNBytes(size);
      if (in.read() >= 0) {
        throw wrongSize();
      }
      return page;
    } catch (IOException e) {
      throw new IOException("bad Parquet: a page's gzip is damaged", e);
    }
  }

  private static byte[] zstd(byte[] packed, int size) throws IOException {
    byte[] page = new byte[size];
    if (Zstd.decompress(page, packed) != size) {
      throw wrongSize();
    }
    return page;
  }

  private static byte[] lz4(byte[] packed, int size) {
    byte[] page = new byte[size];
    int filled = LZ4.decompress(packed, page);
    return filled == size ? page : Arrays.copyOf(page, filled);
  }

  /// Under this one name, Hadoop writes blocks that each follow their unpacked and packed sizes,
  /// and other writers one bare block.
  private static byte[] oldLz4(byte[] packed, int size) {
    byte[] page = new byte[size];
    ByteBuffer blocks = ByteBuffer.wrap(packed);
    int filled = 0;
    try {
      while (blocks.remaining() > 2 * Integer.BYTES) {
        int unpacked = blocks.getInt();
        int length = blocks.getInt();
        filled += LZ4.decompress(packed, blocks.position(), length, page, filled, unpacked);
        blocks.position(blocks.position() + length);
      }
    } catch (LZ4Exception | IllegalArgumentException | IndexOutOfBoundsException _) {
      return lz4(packed, size);
    }
    return filled == size && !blocks.hasRemaining() ? page : lz4(packed, size);
  }

  private static IOException wrongSize() {
    return ParquetFile.damaged("a page does not unpack to its stated size");
  }
}
