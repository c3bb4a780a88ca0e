package reach.load;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.HexFormat;
import java.util.regex.Pattern;
import reach.io.Gzip;

/// What an input is, going by its first bytes: a pipe has no name, and names are often wrong.
enum Format {
  EMPTY("(efbbbf)?(0d|0a)*$"),
  /// `PAR1`, unless text goes on from it.
  PARQUET("50415231(?![2-7]|0[9ad])"),
  GZIP("1f8b"),
  /// A frame, or the skippable one that `pzstd` starts with.
  ZSTD("28b52ffd|5.2a4d18"),
  /// `ustar` follows the first file's name and owner. The oldest form has only their octal fields.
  TAR(".{514}7573746172(00|2020)|.{198}00(3[0-7]|20){6}(3[0-7]|20|00){50}"),
  /// Zip and so Excel, old Excel, bzip2, xz, LZ4 and Avro.
  UNSUPPORTED("504b0304|d0cf11e0|425a683.31|fd377a58|04224d18|4f626a01"),
  /// `{"`, with any spaces.
  JSON_LINES("(efbbbf)?(20|09|0d|0a)*7b(20|09|0d|0a)*22"),
  /// `[{`, with any spaces.
  JSON_ARRAY("(efbbbf)?(20|09|0d|0a)*5b(20|09|0d|0a)*7b"),
  TEXT("");

  static final int MAGIC_BYTES = 264;

  /// Enough to show a file's columns.
  static final int START_BYTES = 64 * 1024;

  /// Zstandard's largest window, which `zstd --long=31` uses. Only what is filled takes memory.
  private static final int LOG_OF_LONGEST_WINDOW = 31;

  private final Pattern magicInHex;

  Format(String magicInHex) {
    this.magicInHex = Pattern.compile(magicInHex);
  }

  /// Reads every row of an input into `sink`.
  static void read(Input input, ReadOptions options, RowSink sink) throws IOException {
    var schema = new Schema(input, options);
    try (Peeked in = Peeked.at(new Metered(input.open(sink::flush), sink), input)) {
      switch (in.format) {
        case PARQUET -> ParquetRows.read(input, schema, sink);
        case GZIP, ZSTD -> {
          try (Peeked unpacked = Peeked.at(in.unpacked(), input)) {
            readUnpacked(input, unpacked, schema, sink);
          }
        }
        default -> readUnpacked(input, in, schema, sink);
      }
    }
  }

  /// Looks through an input for damage that reading would find only after it had given wrong rows.
  /// Returns what to read in its place, since a pipe must be copied for that.
  static Input verified(Input input, ReadOptions options) throws IOException {
    if (input instanceof Input.Piped pipe) {
      Format format = of(pipe.start());
      return format == GZIP || format == ZSTD ? verified(Input.Spooled.of(pipe), options) : pipe;
    }
    try (Peeked in = Peeked.at(input.open(), input)) {
      switch (in.format) {
        case PARQUET -> ParquetRows.read(input, new Schema(input, options), RowSink.NONE);
        case GZIP, ZSTD -> {
          try (InputStream unpacked = in.unpacked()) {
            unpacked.transferTo(OutputStream.nullOutputStream());
          }
        }
        default -> {}
      }
    }
    return input;
  }

  static byte[] unpackedStart(Input input) throws IOException {
    try (Peeked in = Peeked.at(input.open(), input);
        InputStream bytes = in.format == GZIP || in.format == ZSTD ? in.unpacked() : in.bytes) {
      return bytes.readNBytes(START_BYTES);
    }
  }

  private static void readUnpacked(Input input, Peeked in, Schema schema, RowSink sink)
      throws IOException {
    switch (in.format) {
      case TEXT -> {
        var text = new LineEnd(in.bytes);
        TextRows.read(text, input.sampleBytes(), schema, sink);
        if (schema.options().needsLineEnd()) {
          text.require();
        }
      }
      case JSON_LINES -> JsonRows.read(in.bytes, input, schema, sink);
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

  /// False once the first bytes rule it out. UTF-16 counts as not plain.
  static boolean mayBePlainText(byte[] start) {
    Format format = of(start);
    boolean utf16 = Byte.toUnsignedInt(start[0]) >= 0xFE;
    return !utf16 && (format == TEXT || format == JSON_LINES || format == EMPTY);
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

  /// A stream whose first bytes have told its format. It gives those again without waiting for
  /// more, which a `PushbackInputStream` would do.
  private record Peeked(Format format, InputStream bytes) implements Closeable {
    static Peeked at(InputStream in, Input input) throws IOException {
      try {
        byte[] start = in.readNBytes(Math.min(MAGIC_BYTES, input.sampleBytes()));
        return new Peeked(of(start), new SequenceInputStream(new ByteArrayInputStream(start), in));
      } catch (IOException e) {
        in.close();
        throw e;
      }
    }

    InputStream unpacked() throws IOException {
      return format == GZIP
          ? Gzip.inflating(bytes)
          : new ZstdInputStream(bytes).setLongMax(LOG_OF_LONGEST_WINDOW);
    }

    @Override
    public void close() throws IOException {
      bytes.close();
    }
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
