package reach.load.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;
import java.util.function.Function;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import reach.load.input.BadInput;

/// What a Parquet leaf's values mean, and so how they are spelled as IDs.
///
/// An integer becomes its decimal digits, so 123 is the same ID as the text "123". A value of the
/// JSON type is left as it is written, for [reach.load.row.JsonCell] to read.
enum ParquetType {
  /// A signed integer, or bytes of no stated kind.
  BARE,
  TEXT,
  UNSIGNED,
  DECIMAL,
  UUID_BYTES,
  JSON,
  OTHER;

  /// Spells the value that a reader is at.
  interface Spelling {
    String of(ColumnReader reader);
  }

  /// Older writers give only a converted type.
  static ParquetType of(SchemaElement leaf) {
    LogicalType logical = leaf.logicalType;
    if (logical != null && logical.isSet()) {
      return switch (logical.getSetField()) {
        case STRING, ENUM, UNKNOWN -> TEXT;
        case INTEGER -> logical.getINTEGER().isSigned ? BARE : UNSIGNED;
        case DECIMAL -> DECIMAL;
        case UUID -> UUID_BYTES;
        case JSON -> JSON;
        default -> OTHER;
      };
    }
    return switch (leaf.converted_type) {
      case null -> BARE;
      case INT_8, INT_16, INT_32, INT_64 -> BARE;
      case UINT_8, UINT_16, UINT_32, UINT_64 -> UNSIGNED;
      case UTF8, ENUM -> TEXT;
      case DECIMAL -> DECIMAL;
      case JSON -> JSON;
      default -> OTHER;
    };
  }

  /// Refuses a type that has no single spelling.
  ///
  /// @param name the column's, for messages
  /// @param verbatim whether a binary value with control characters is text
  static Spelling spelling(String name, SchemaElement leaf, boolean verbatim) {
    return spelling(name, leaf, verbatim, number -> whole(name, number));
  }

  /// @param ofDecimal spells one that has a scale, and no zeros at its end
  static Spelling spelling(
      String name, SchemaElement leaf, boolean verbatim, Function<BigDecimal, String> ofDecimal) {
    return switch (of(leaf)) {
      case BARE ->
          spelling(name, leaf.type, true, bytes -> verbatim ? text(bytes) : binary(name, bytes));
      case TEXT, JSON -> spelling(name, leaf.type, true, ParquetType::text);
      case UNSIGNED -> spelling(name, leaf.type, false, ParquetType::text);
      case UUID_BYTES -> spelling(name, leaf.type, true, ParquetType::uuid);
      case DECIMAL -> {
        Spelling unscaled = spelling(name, leaf.type, true, bytes -> new BigInteger(bytes) + "");
        boolean logical = leaf.isSetLogicalType() && leaf.logicalType.isSetDECIMAL();
        int scale = logical ? leaf.logicalType.getDECIMAL().scale : leaf.scale;
        yield scale == 0
            ? unscaled
            : reader ->
                ofDecimal.apply(
                    new BigDecimal(new BigInteger(unscaled.of(reader)), scale)
                        .stripTrailingZeros());
      }
      case OTHER ->
          throw BadInput.notIds(
              name,
              leaf.isSetConverted_type()
                  ? leaf.converted_type.name()
                  : leaf.logicalType.getSetField().name());
    };
  }

  static Spelling spelling(
      String name, Type type, boolean signed, Function<byte[], String> ofBytes) {
    return switch (type) {
      case INT32 ->
          signed
              ? reader -> Integer.toString(reader.getInteger())
              : reader -> Integer.toUnsignedString(reader.getInteger());
      case INT64 ->
          signed
              ? reader -> Long.toString(reader.getLong())
              : reader -> Long.toUnsignedString(reader.getLong());
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
          reader -> ofBytes.apply(reader.getBinary().getBytesUnsafe());
      case BOOLEAN, INT96, FLOAT, DOUBLE -> throw BadInput.notIds(name, type.toString());
    };
  }

  static String text(byte[] bytes) {
    return new String(bytes, UTF_8);
  }

  /// Older writers do not mark text as such, so bytes that read as text are taken for it.
  private static String binary(String name, byte[] bytes) {
    String text = text(bytes);
    for (int at = 0; at < text.length(); at++) {
      if (Character.isISOControl(text.charAt(at)) || text.charAt(at) == '\uFFFD') {
        throw new BadInput(
            ("the column %s is binary, and its value %s is not text, or is padded with zeros; write"
                    + " it as text or integers")
                .formatted(
                    BadInput.quote(name), BadInput.quote("0x" + HexFormat.of().formatHex(bytes))));
      }
    }
    return text;
  }

  private static String whole(String name, BigDecimal number) {
    if (number.scale() > 0) {
      throw BadInput.notIds(name, "the fraction " + number);
    }
    return number.toPlainString();
  }

  private static String uuid(byte[] bytes) {
    ByteBuffer halves = ByteBuffer.wrap(bytes);
    return new UUID(halves.getLong(), halves.getLong()).toString();
  }
}
