package reach.load.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import java.time.Duration;
import java.time.LocalDate;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;
import reach.load.parquet.ParquetType.Spelling;

/// Spells Parquet's dates and timestamps as dates. A time with no zone is taken to be in UTC.
final class ParquetTimes {
  private static final long MILLIS_A_DAY = Duration.ofDays(1).toMillis();
  private static final long JULIAN_DAY_OF_1970 = 2_440_588;

  private ParquetTimes() {}

  /// Text and plain numbers are spelled as they are.
  static Spelling spelling(String name, SchemaElement leaf) {
    LogicalType logical = requireNonNullElseGet(leaf.logicalType, LogicalType::new);
    if (logical.isSetDATE() || leaf.converted_type == ConvertedType.DATE) {
      return reader -> date(reader.getInteger());
    }
    if (logical.isSetTIMESTAMP()) {
      TimeUnit unit = requireNonNull(logical.getTIMESTAMP().unit);
      return counted(unit.isSetMILLIS() ? 1 : unit.isSetMICROS() ? 1_000 : 1_000_000);
    }
    if (leaf.converted_type == ConvertedType.TIMESTAMP_MILLIS) {
      return counted(1);
    }
    if (leaf.converted_type == ConvertedType.TIMESTAMP_MICROS) {
      return counted(1_000);
    }
    // Spark and Hive write the nanoseconds of the day, and then its Julian number.
    if (leaf.type == Type.INT96) {
      return reader -> {
        var bytes = reader.getBinary().toByteBuffer().slice().order(LITTLE_ENDIAN);
        return date(bytes.getInt(Long.BYTES) - JULIAN_DAY_OF_1970);
      };
    }
    // A Unix time with a fraction.
    if (leaf.type == Type.DOUBLE) {
      return reader -> String.valueOf((long) reader.getDouble());
    }
    return ParquetType.spelling(name, leaf, /* verbatim= */ true);
  }

  private static Spelling counted(long unitsAMilli) {
    return reader -> date(Math.floorDiv(reader.getLong(), MILLIS_A_DAY * unitsAMilli));
  }

  private static String date(long epochDay) {
    return LocalDate.ofEpochDay(epochDay).toString();
  }
}
