package reach.load;

import com.github.luben.zstd.ZstdInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.HexFormat;
import java.util.regex.Pattern;
import reach.io.Gzip;

/// What an input is, going by its first bytes: a pipe has no name, and names are often wrong.
enum Format {
  EMPTY("(efbbbf)?(0d|0a)*$"),
  PARQUET("50415231"),
  GZIP("1f8b"),
  /// A frame, or the skippable one that `pzstd` starts with.
  ZSTD("28b52ffd|5.2a4d18"),
  /// `ustar` follows the first file's name and owner.
  TAR(".{514}7573746172(00|20)"),
  /// Zip and so Excel, old Excel, bzip2, xz, LZ4 and Avro.
  UNSUPPORTED("504b0304|d0cf11e0|425a683.31|fd377a58|04224d18|4f626a01"),
  /// `{"`, with any spaces.
  JSON_LINES("(efbbbf)?(20|09|0d|0a)*7b(20|09|0d|0a)*22"),
  /// `[{`, with any spaces.
  JSON_ARRAY("(efbbbf)?(20|09|0d|0a)*5b(20|09|0d|0a)*7b"),
  TEXT("");

  private static final int MAGIC_BYTES = 263;

  /// Zstandard's largest window, which `zstd --long=31` uses. Only what is filled takes memory.
  private static final int LOG_OF_LONGEST_WINDOW = 31;

  private final Pattern magicInHex;

  Format(String magicInHex) {
    this.magicInHex = Pattern.compile(magicInHex);
  }

  /// Reads every row of an input into `sink`.
  static void read(Input input, ReadOptions options, RowSink sink) throws IOException {
    var schema = new Schema(input, options);
    try (var in =
        new PushbackInputStream(new Metered(input.open(sink::flush), sink), MAGIC_BYTES)) {
      switch (of(in, input)) {
        case PARQUET -> ParquetRows.read(input, schema, sink);
        case GZIP -> readUnpacked(input, Gzip.inflating(in), schema, sink);
        case ZSTD ->
            readUnpacked(
                input, new ZstdInputStream(in).setLongMax(LOG_OF_LONGEST_WINDOW), schema, sink);
        default -> readUnpacked(input, in, schema, sink);
      }
    }
  }

  private static void readUnpacked(Input input, InputStream unpacked, Schema schema, RowSink sink)
      throws IOException {
    try (var in = new PushbackInputStream(unpacked, MAGIC_BYTES)) {
      switch (of(in, input)) {
        case TEXT -> TextRows.read(in, input.sampleBytes(), schema, sink);
        case JSON_LINES -> JsonRows.read(in, schema, sink);
        case EMPTY -> {
          if (!(input instanceof Input.Stored stored && stored.inFolder())) {
            throw new BadInput("it is empty");
          }
          sink.note("skipped, as it is empty");
        }
        case JSON_ARRAY ->
            throw new BadInput(
                "it is one JSON array; write an object on each line, as jq -c '.[]' does");
        case TAR -> throw new BadInput("it is a tar archive; unpack it, and load the folder");
        case PARQUET, GZIP, ZSTD ->
            throw new BadInput("what it unpacks to is not CSV, TSV or JSON Lines; unpack it first");
        case UNSUPPORTED ->
            throw new BadInput(
                "it is a workbook, Avro, or packed with neither gzip nor zstd; save or unpack it as CSV");
      }
    }
  }

  /// False once the first bytes rule it out. UTF-16 counts as not plain.
  static boolean mayBePlainText(byte[] start) {
    Format format = of(start);
    boolean utf16 = Byte.toUnsignedInt(start[0]) >= 0xFE;
    return !utf16 && (format == TEXT || format == JSON_LINES || format == EMPTY);
  }

  private static Format of(PushbackInputStream in, Input input) throws IOException {
    byte[] start = in.readNBytes(Math.min(MAGIC_BYTES, input.sampleBytes()));
    in.unread(start);
    return of(start);
  }

  static Format of(byte[] start) {
    String hex = HexFormat.of().formatHex(start, 0, Math.min(start.length, MAGIC_BYTES));
    for (Format format : values()) {
      boolean mayGoOn = format == EMPTY && start.length >= MAGIC_BYTES;
      if (!mayGoOn && format.magicInHex.matcher(hex).lookingAt()) {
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
