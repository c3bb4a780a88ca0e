package reach.load;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import reach.load.input.BadInput;
import reach.load.input.Format;
import reach.load.input.Format.Peeked;
import reach.load.input.Input;
import reach.load.input.ReadOptions;
import reach.load.parquet.ParquetRows;
import reach.load.row.RowSink;
import reach.load.row.Schema;
import reach.load.text.JsonRows;
import reach.load.text.LineEnd;
import reach.load.text.TextRows;

/// Unpacks an input, and hands it to the reader of its [Format].
final class RowReader {
  private RowReader() {}

  /// Reads every row of an input into `sink`.
  static void read(Input input, Schema schema, RowSink sink) throws IOException {
    try (Peeked in = Peeked.at(new Metered(input.open(sink::flush), sink), input)) {
      switch (in.format()) {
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
      Format format = Format.of(pipe.start());
      return format == Format.GZIP || format == Format.ZSTD
          ? verified(Input.Spooled.of(pipe), options)
          : pipe;
    }
    try (Peeked in = Peeked.at(input.open(), input)) {
      switch (in.format()) {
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

  private static void readUnpacked(Input input, Peeked in, Schema schema, RowSink sink)
      throws IOException {
    switch (in.format()) {
      case TEXT -> {
        var text = new LineEnd(in.bytes());
        TextRows.read(text, input.sampleBytes(), schema, sink);
        if (schema.options().needsLineEnd()) {
          text.require();
        }
      }
      case JSON_LINES -> JsonRows.read(in.bytes(), input, schema, sink);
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
