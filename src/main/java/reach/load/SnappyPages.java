package reach.load;

import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnMetaData;
import java.io.IOException;
import java.nio.ByteBuffer;

/// Checks that Snappy-compressed Parquet pages unpack to the size that their headers give.
///
/// Hardwood 1.0.1 sizes a native buffer by the header, and Snappy fills it by the length that its
/// own data starts with. In a damaged file the two differ, and the overrun corrupts the process.
final class SnappyPages {
  private SnappyPages() {}

  static void check(InputFile input, ColumnMetaData chunk) throws IOException {
    Long dictionary = chunk.dictionaryPageOffset();
    long start = dictionary != null && dictionary > 0 ? dictionary : chunk.dataPageOffset();
    ByteBuffer pages = input.readRange(start, Math.toIntExact(chunk.totalCompressedSize()));
    for (int at = 0; at < pages.limit(); ) {
      var thrift = new ThriftCompactReader(pages, at);
      PageHeader header = PageHeaderReader.read(thrift);
      at += thrift.getBytesRead();
      if (!isSized(header, pages.slice(at, header.compressedPageSize()))) {
        throw new IOException("bad Parquet: a page does not unpack to its stated size");
      }
      at += header.compressedPageSize();
    }
  }

  private static boolean isSized(PageHeader header, ByteBuffer page) throws IOException {
    DataPageHeaderV2 v2 = header.dataPageHeaderV2();
    int levels = v2 == null ? 0 : v2.definitionLevelsByteLength() + v2.repetitionLevelsByteLength();
    boolean compressed = page.limit() > levels && (v2 == null || v2.isCompressed());
    return !compressed
        || new ThriftCompactReader(page, levels).readVarint()
            == header.uncompressedPageSize() - levels;
  }
}
