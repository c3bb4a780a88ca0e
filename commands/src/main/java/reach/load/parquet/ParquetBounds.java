package reach.load.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/// The least and greatest value that a footer states for a chunk. Most writers give their pages no
/// checksum, and a value outside these is then the only sign of damage.
interface ParquetBounds {
  ParquetBounds NONE = _ -> true;

  /// Whether the value that a reader is at lies within them.
  boolean hold(ColumnReader reader);

  /// Only text and integers are checked, as writers have disagreed on the order of other types. For
  /// the same reason the older fields `min` and `max` are passed over.
  static ParquetBounds of(SchemaElement leaf, @Nullable Statistics stated) {
    ParquetType type = ParquetType.of(leaf);
    if (stated == null
        || !stated.isSetMin_value()
        || !stated.isSetMax_value()
        || !(type == ParquetType.TEXT || type == ParquetType.BARE)) {
      return NONE;
    }
    byte[] least = stated.getMin_value();
    byte[] greatest = stated.getMax_value();
    return switch (leaf.type) {
      case BYTE_ARRAY -> ofText(least, greatest);
      case INT32 -> ofIntegers(least, greatest, Integer.BYTES, ColumnReader::getInteger);
      case INT64 -> ofIntegers(least, greatest, Long.BYTES, ColumnReader::getLong);
      default -> NONE;
    };
  }

  /// A writer may cut a long bound short.
  private static ParquetBounds ofText(byte[] least, byte[] greatest) {
    return reader -> {
      byte[] value = reader.getBinary().getBytesUnsafe();
      int length = Math.min(value.length, greatest.length);
      return Arrays.compareUnsigned(value, least) >= 0
          && Arrays.compareUnsigned(value, 0, length, greatest, 0, greatest.length) <= 0;
    };
  }

  private static ParquetBounds ofIntegers(
      byte[] least, byte[] greatest, int width, ToLongFunction<ColumnReader> value) {
    if (least.length != width || greatest.length != width) {
      return NONE;
    }
    long from = integer(least);
    long to = integer(greatest);
    return reader -> from <= value.applyAsLong(reader) && value.applyAsLong(reader) <= to;
  }

  private static long integer(byte[] bytes) {
    ByteBuffer plain = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    return bytes.length == Integer.BYTES ? plain.getInt() : plain.getLong();
  }
}
