package reach.load.input;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.HexFormat;
import java.util.regex.Pattern;
import reach.io.Gzip;

/// What an input is, going by its first bytes: a pipe has no name, and names are often wrong.
public enum Format {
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

  public static final int MAGIC_BYTES = 264;

  /// Enough to show a file's columns.
  public static final int START_BYTES = 64 * 1024;

  /// Zstandard's largest window, which `zstd --long=31` uses. Only what is filled takes memory.
  private static final int LOG_OF_LONGEST_WINDOW = 31;

  private final Pattern magicInHex;

  Format(String magicInHex) {
    this.magicInHex = Pattern.compile(magicInHex);
  }

  public static byte[] unpackedStart(Input input) throws IOException {
    try (Peeked in = Peeked.at(input.open(), input);
        InputStream bytes = in.format == GZIP || in.format == ZSTD ? in.unpacked() : in.bytes) {
      return bytes.readNBytes(START_BYTES);
    }
  }

  /// False once the first bytes rule it out. UTF-16 counts as not plain.
  static boolean mayBePlainText(byte[] start) {
    Format format = of(start);
    boolean utf16 = Byte.toUnsignedInt(start[0]) >= 0xFE;
    return !utf16 && (format == TEXT || format == JSON_LINES || format == EMPTY);
  }

  public static Format of(byte[] start) {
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
  public record Peeked(Format format, InputStream bytes) implements Closeable {
    public static Peeked at(InputStream in, Input input) throws IOException {
      try {
        byte[] start = in.readNBytes(Math.min(MAGIC_BYTES, input.sampleBytes()));
        return new Peeked(of(start), new SequenceInputStream(new ByteArrayInputStream(start), in));
      } catch (IOException e) {
        in.close();
        throw e;
      }
    }

    public InputStream unpacked() throws IOException {
      return format == GZIP
          ? Gzip.inflating(bytes)
          : new ZstdInputStream(bytes).setLongMax(LOG_OF_LONGEST_WINDOW);
    }

    @Override
    public void close() throws IOException {
      bytes.close();
    }
  }
}
