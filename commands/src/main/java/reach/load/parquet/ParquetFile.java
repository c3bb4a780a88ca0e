package reach.load.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import reach.base.Json;
import reach.load.input.Ranges;
import tools.jackson.core.json.JsonReadFeature;

/// One Parquet file in an input, which may hold several that were joined end to end.
///
///     "PAR1" | chunks of pages | indexes and filters | footer | its length, 4 bytes | "PAR1"
///
/// @param start where it begins in the input. The footer's offsets count from there.
/// @param footerStart where its footer begins in the input
record ParquetFile(Ranges bytes, long start, long footerStart, FileMetaData footer) {
  private static final String MAGIC = "PAR1";
  private static final int TAIL_BYTES = Integer.BYTES + MAGIC.length();
  private static final int SEARCH_BYTES = 64 * 1024;

  /// The files in an input, in their order.
  static List<ParquetFile> allIn(Ranges bytes, long length) throws IOException {
    List<ParquetFile> files = new ArrayList<>();
    for (long end = length; end > 0; end = files.getLast().start) {
      ParquetFile last = endingAt(bytes, end);
      files.add(new ParquetFile(bytes, last.findStart(), last.footerStart, last.footer));
    }
    return files.reversed();
  }

  static IOException damaged(String how) {
    return new IOException("bad Parquet: " + how);
  }

  /// The row groups that have rows. The others' offsets and counts mean nothing.
  List<RowGroup> groups() {
    return footer.row_groups.stream().filter(group -> group.num_rows != 0).toList();
  }

  /// As if it had only this row group.
  ParquetFile only(RowGroup group) {
    var one = new FileMetaData(footer.version, footer.schema, group.num_rows, List.of(group));
    return new ParquetFile(bytes, start, footerStart, one);
  }

  /// The columns that fastparquet notes it has partitioned by. Other writers note none.
  List<String> partitionColumns() {
    for (KeyValue note : requireNonNullElse(footer.key_value_metadata, List.<KeyValue>of())) {
      if (note.key.equals("pandas") && String.valueOf(note.value).contains("partition_columns")) {
        // Python writes NaN, which is not JSON.
        return Json.MAPPER
            .reader()
            .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .readTree(note.value)
            .path("partition_columns")
            .valueStream()
            .map(column -> column.path("name").asString(""))
            .toList();
      }
    }
    return List.of();
  }

  long rows() throws IOException {
    long rows = 0;
    for (RowGroup group : footer.row_groups) {
      boolean hasValues =
          group.columns.stream()
              .anyMatch(chunk -> chunk.isSetMeta_data() && chunk.meta_data.num_values != 0);
      if (group.num_rows < 0 || (group.num_rows == 0 && hasValues)) {
        throw damaged("a row group's counts do not agree");
      }
      rows += group.num_rows;
    }
    // Some writers leave the total at 0.
    if (footer.num_rows != rows && footer.num_rows != 0) {
      throw damaged("its row groups do not add up to its count of rows");
    }
    return rows;
  }

  /// A chunk's pages, and whatever follows them. Some old writers understate a chunk's size.
  InputStream pagesOf(ColumnMetaData chunk) throws IOException {
    if (firstPage(chunk) < MAGIC.length()) {
      throw damaged("a column lies outside the file");
    }
    return new BufferedInputStream(bytes.stream(start + firstPage(chunk), footerStart));
  }

  private static long firstPage(ColumnMetaData chunk) {
    long dictionary = chunk.dictionary_page_offset;
    return dictionary > 0 ? Math.min(dictionary, chunk.data_page_offset) : chunk.data_page_offset;
  }

  /// The file that ends at `end`, as if it began with the input.
  private static ParquetFile endingAt(Ranges bytes, long end) throws IOException {
    if (end < MAGIC.length() + TAIL_BYTES || !hasMagic(bytes, end - MAGIC.length())) {
      throw damaged("it has no footer, so it may be cut short");
    }
    long footerEnd = end - TAIL_BYTES;
    int length =
        ByteBuffer.wrap(bytes.read(footerEnd, Integer.BYTES)).order(LITTLE_ENDIAN).getInt();
    long footerStart = footerEnd - Integer.toUnsignedLong(length);
    if (footerStart < MAGIC.length()) {
      throw damaged("its footer is longer than the file");
    }
    try (var in = new BufferedInputStream(bytes.stream(footerStart, footerEnd))) {
      return new ParquetFile(bytes, 0, footerStart, Util.readFileMetaData(in));
    } catch (IOException | RuntimeException e) {
      throw new IOException("bad Parquet: its footer cannot be read", e);
    }
  }

  /// Nothing states a file's length. But what the footer lists must fit before it, so the file
  /// begins no later than the room that is left, and at the last place there where another ends.
  private long findStart() throws IOException {
    long room = footerStart - listedEnd();
    if (room > 0 && hasMagic(bytes, room)) {
      return room;
    }
    String seam = MAGIC + MAGIC;
    for (long to = room + MAGIC.length(); to > seam.length(); to -= SEARCH_BYTES) {
      long from = Math.max(0, to - SEARCH_BYTES - seam.length());
      String text = new String(bytes.read(from, (int) (to - from)), ISO_8859_1);
      for (int at = text.lastIndexOf(seam); at >= 0; at = text.lastIndexOf(seam, at - 1)) {
        if (endsFile(from + at + MAGIC.length())) {
          return from + at + MAGIC.length();
        }
      }
    }
    return 0;
  }

  /// A value may spell the magic too.
  private boolean endsFile(long end) {
    try {
      var _ = endingAt(bytes, end);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /// Where the last thing ends that the footer gives a place and a length, from the file's start.
  private long listedEnd() {
    long end = MAGIC.length();
    for (RowGroup group : footer.row_groups) {
      for (ColumnChunk chunk : group.columns) {
        end = Math.max(end, chunk.offset_index_offset + chunk.offset_index_length);
        end = Math.max(end, chunk.column_index_offset + chunk.column_index_length);
        ColumnMetaData pages = chunk.meta_data;
        if (pages != null) {
          end = Math.max(end, firstPage(pages) + pages.total_compressed_size);
          end = Math.max(end, pages.bloom_filter_offset + pages.bloom_filter_length);
        }
      }
    }
    return end;
  }

  private static boolean hasMagic(Ranges bytes, long at) throws IOException {
    return new String(bytes.read(at, MAGIC.length()), ISO_8859_1).equals(MAGIC);
  }
}
