package reach.load.parquet;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/// Gives the library's decoders one chunk's pages, one at a time, checked and unpacked.
///
/// The library's own reader of pages needs Hadoop, and holds a whole row group in memory.
final class ParquetPages implements PageReader {
  private final InputStream in;
  private final CompressionCodec codec;
  private final long values;
  private final PageMemory memory;
  private final long mostBytes;
  private final @Nullable DictionaryPage dictionary;
  private @Nullable PageHeader peeked;
  private long valuesLeft;

  ParquetPages(ParquetFile file, ColumnMetaData chunk, PageMemory memory) throws IOException {
    this.memory = memory;
    mostBytes = file.footerStart() - file.start();
    this.in = file.pagesOf(chunk);
    codec = requireNonNull(chunk.codec);
    values = chunk.num_values;
    valuesLeft = values;
    PageHeader first = nextHeader();
    if (first.type == PageType.DICTIONARY_PAGE) {
      int entries = first.dictionary_page_header.num_values;
      dictionary = new DictionaryPage(unpacked(first), entries, Encoding.PLAIN);
    } else {
      dictionary = null;
      peeked = first;
    }
  }

  @Override
  public @Nullable DictionaryPage readDictionaryPage() {
    return dictionary;
  }

  @Override
  public long getTotalValueCount() {
    return values;
  }

  @Override
  public DataPage readPage() {
    try {
      while (true) {
        PageHeader header = nextHeader();
        DataPage page =
            switch (header.type) {
              case DATA_PAGE -> firstVersion(header);
              case DATA_PAGE_V2 -> secondVersion(header);
              case DICTIONARY_PAGE, INDEX_PAGE ->
                  throw ParquetFile.damaged("a column has fewer values than it states");
            };
        valuesLeft -= page.getValueCount();
        if (valuesLeft < 0 || page.getValueCount() < 0) {
          throw ParquetFile.damaged("a column has more values than it states");
        }
        // The decoders would read a value from a page that has none.
        if (page.getValueCount() > 0) {
          return page;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private PageHeader nextHeader() throws IOException {
    PageHeader header = peeked;
    peeked = null;
    try {
      return header == null ? Util.readPageHeader(in) : header;
    } catch (IOException e) {
      throw new IOException("bad Parquet: a page's header cannot be read", e);
    }
  }

  private DataPage firstVersion(PageHeader header) throws IOException {
    DataPageHeader page = requireNonNull(header.data_page_header);
    return new DataPageV1(
        unpacked(header),
        page.num_values,
        header.uncompressed_page_size,
        null,
        encoding(page.repetition_level_encoding),
        encoding(page.definition_level_encoding),
        encoding(page.encoding));
  }

  /// Its levels come first, and are never compressed.
  private DataPage secondVersion(PageHeader header) throws IOException {
    DataPageHeaderV2 page = requireNonNull(header.data_page_header_v2);
    IntFunction<ByteBuffer> allocate = memory.forPage(header);
    ByteBuffer stored = stored(header, allocate);
    int repetitions = page.repetition_levels_byte_length;
    int levels = repetitions + page.definition_levels_byte_length;
    ByteBuffer encoded =
        ParquetCodecs.unpack(
            page.is_compressed ? codec : CompressionCodec.UNCOMPRESSED,
            stored.slice(levels, stored.limit() - levels),
            header.uncompressed_page_size - levels,
            allocate);
    return DataPageV2.uncompressed(
        page.num_rows,
        page.num_nulls,
        page.num_values,
        BytesInput.from(stored.slice(0, repetitions)),
        BytesInput.from(stored.slice(repetitions, levels - repetitions)),
        encoding(page.encoding),
        BytesInput.from(encoded),
        null);
  }

  private BytesInput unpacked(PageHeader header) throws IOException {
    IntFunction<ByteBuffer> allocate = memory.forPage(header);
    ByteBuffer stored = stored(header, allocate);
    return BytesInput.from(
        ParquetCodecs.unpack(codec, stored, header.uncompressed_page_size, allocate));
  }

  private ByteBuffer stored(PageHeader header, IntFunction<ByteBuffer> allocate)
      throws IOException {
    if (header.compressed_page_size > mostBytes) {
      throw new EOFException();
    }
    ByteBuffer bytes = ParquetCodecs.filled(allocate.apply(header.compressed_page_size), in);
    if (bytes.limit() < header.compressed_page_size) {
      throw new EOFException();
    }
    if (header.isSetCrc()) {
      var checksum = new CRC32();
      checksum.update(bytes.duplicate());
      if ((int) checksum.getValue() != header.crc) {
        throw ParquetFile.damaged("a page does not match its checksum");
      }
    }
    return bytes;
  }

  private static Encoding encoding(org.apache.parquet.format.Encoding stated) {
    return Encoding.valueOf(stated.name());
  }
}
