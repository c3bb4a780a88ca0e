package reach.load;

import com.github.luben.zstd.ZstdInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/// What an input is, going by its first bytes: a pipe has no name, and names are often wrong.
enum Format {
  PARQUET("50415231"),
  GZIP("1f8b"),
  /// A frame, or the skippable one that `pzstd` starts with.
  ZSTD("28b52ffd|5.2a4d18"),
  /// Zip and so Excel, old Excel, bzip2, xz and LZ4.
  UNSUPPORTED("504b0304|d0cf11e0|425a683.31|fd377a58|04224d18"),
  TEXT("");

  private static final int MAGIC_BYTES = 5;
  private static final int BUFFER_BYTES = 64 * 1024;

  private final Pattern magicInHex;

  Format(String magicInHex) {
    this.magicInHex = Pattern.compile(magicInHex);
  }

  /// Reads every row of an input into `sink`.
  static void read(Input input, Layout layout, RowSink sink) throws IOException {
    try (var in = new PushbackInputStream(new Metered(input.open(), sink), MAGIC_BYTES)) {
      switch (of(in)) {
        case PARQUET -> ParquetRows.read(input.seekable(), layout, sink);
        case GZIP -> readUnpacked(new GZIPInputStream(in, BUFFER_BYTES), layout, sink);
        case ZSTD -> readUnpacked(new ZstdInputStream(in), layout, sink);
        case TEXT -> TextRows.read(in, layout, sink);
        case UNSUPPORTED ->
            throw new BadInput(
                "it is a workbook, or packed with neither gzip nor zstd; save or unpack it as CSV");
      }
    }
  }

  private static void readUnpacked(InputStream unpacked, Layout layout, RowSink sink)
      throws IOException {
    try (var in = new PushbackInputStream(unpacked, MAGIC_BYTES)) {
      if (of(in) != TEXT) {
        throw new BadInput("what it unpacks to is not CSV or TSV; unpack it first");
      }
      TextRows.read(in, layout, sink);
    }
  }

  private static Format of(PushbackInputStream in) throws IOException {
    byte[] start = in.readNBytes(MAGIC_BYTES);
    in.unread(start);
    String hex = HexFormat.of().formatHex(start);
    for (Format format : values()) {
      if (format.magicInHex.matcher(hex).lookingAt()) {
        return format;
      }
    }
    return TEXT;
  }

  private static final class Metered extends FilterInputStream {
    private final RowSink sink;
    private long bytes;

    Metered(InputStream in, RowSink sink) {
      super(in);
      this.sink = sink;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = in.read(into, offset, length);
      bytes += Math.max(0, count);
      sink.progress(bytes);
      return count;
    }
  }
}
