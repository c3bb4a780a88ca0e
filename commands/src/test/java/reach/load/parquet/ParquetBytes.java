package reach.load.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/// Parquet in layouts that other writers use and DuckDB does not.
final class ParquetBytes {
  private ParquetBytes() {}

  /// Eight households in a dictionary, with checksums, and indices that are each `bits` wide.
  static byte[] eightHouseholds(int bits) throws IOException {
    var words = ByteBuffer.allocate(8 * (Integer.BYTES + 2)).order(LITTLE_ENDIAN);
    var indices = ByteBuffer.allocate(2 + bits).put((byte) bits).put((byte) 0b11);
    for (int row = 0; row < 8; row++) {
      words.putInt(2).put(("h" + row).getBytes(UTF_8));
      indices.put(2 + row * bits / Byte.SIZE, (byte) row);
    }
    var out = new ByteArrayOutputStream();
    out.writeBytes("PAR1".getBytes(UTF_8));
    Util.writePageHeader(
        header(PageType.DICTIONARY_PAGE, words.array())
            .setDictionary_page_header(new DictionaryPageHeader(8, Encoding.PLAIN)),
        out);
    out.writeBytes(words.array());
    int data = out.size();
    Util.writePageHeader(
        header(PageType.DATA_PAGE, indices.array())
            .setData_page_header(
                new DataPageHeader(8, Encoding.RLE_DICTIONARY, Encoding.RLE, Encoding.RLE)),
        out);
    out.writeBytes(indices.array());
    int size = out.size() - 4;
    var chunk =
        new ColumnMetaData(
                Type.BYTE_ARRAY,
                List.of(Encoding.PLAIN, Encoding.RLE_DICTIONARY),
                List.of("household"),
                CompressionCodec.UNCOMPRESSED,
                8,
                size,
                size,
                data)
            .setDictionary_page_offset(4);
    var schema =
        List.of(
            new SchemaElement("schema").setNum_children(1),
            new SchemaElement("household")
                .setType(Type.BYTE_ARRAY)
                .setRepetition_type(FieldRepetitionType.REQUIRED));
    var group = new RowGroup(List.of(new ColumnChunk(4).setMeta_data(chunk)), size, 8);
    return ended(out, new FileMetaData(1, schema, 8, List.of(group)));
  }

  /// Puts a row group with no rows first, as pyarrow writes one: its pages are at offset 0.
  static void addEmptyGroup(FileMetaData footer) {
    RowGroup empty = footer.row_groups.getFirst().deepCopy().setNum_rows(0);
    for (ColumnChunk chunk : empty.columns) {
      chunk.meta_data.setNum_values(0).setData_page_offset(0).setTotal_compressed_size(0);
      chunk.meta_data.unsetDictionary_page_offset();
    }
    footer.row_groups = new ArrayList<>(footer.row_groups);
    footer.row_groups.addFirst(empty);
  }

  static byte[] withFooter(byte[] file, Consumer<FileMetaData> change) throws IOException {
    return rewritten(file, 0, change);
  }

  /// The same file with unused bytes before its footer.
  static byte[] withGap(byte[] file, int bytes) throws IOException {
    return rewritten(file, bytes, _ -> {});
  }

  private static byte[] rewritten(byte[] file, int gap, Consumer<FileMetaData> change)
      throws IOException {
    int length = ByteBuffer.wrap(file).order(LITTLE_ENDIAN).getInt(file.length - 8);
    int start = file.length - 8 - length;
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(file, start, length));
    change.accept(footer);
    var out = new ByteArrayOutputStream();
    out.write(file, 0, start);
    out.writeBytes(new byte[gap]);
    return ended(out, footer);
  }

  private static PageHeader header(PageType type, byte[] page) {
    var checksum = new CRC32();
    checksum.update(page);
    return new PageHeader(type, page.length, page.length).setCrc((int) checksum.getValue());
  }

  private static byte[] ended(ByteArrayOutputStream out, FileMetaData footer) throws IOException {
    int start = out.size();
    Util.writeFileMetaData(footer, out);
    out.writeBytes(ByteBuffer.allocate(4).order(LITTLE_ENDIAN).putInt(out.size() - start).array());
    out.writeBytes("PAR1".getBytes(UTF_8));
    return out.toByteArray();
  }
}
