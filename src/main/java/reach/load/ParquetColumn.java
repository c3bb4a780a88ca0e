package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/// A Parquet column of IDs, or of lists of IDs, read a row at a time as text.
///
/// An integer becomes its decimal digits, so 123 is the same ID as the text "123".
final class ParquetColumn implements AutoCloseable {
  private static final int VALUES_PER_BATCH = 32 * 1024;

  private interface Spelling {
    String of(ColumnReader batch, int index);
  }

  private final Spelling spelling;
  private final boolean isList;
  private final ColumnReader reader;
  private String[] values = {};
  private int[] listStarts = {};
  private int rows;
  private int row;

  ParquetColumn(InputFile input, ParquetFileReader file, SchemaNode field) throws IOException {
    SchemaNode element =
        field instanceof GroupNode group && group.isList() ? group.getListElement() : field;
    if (!(element instanceof PrimitiveNode leaf)) {
      throw notIds(field, "nested values");
    }
    this.spelling = spelling(field, leaf);
    this.isList = leaf.maxRepetitionLevel() > 0;
    int column = leaf.columnIndex();
    checkCodec(input, file, column);
    this.reader = file.buildColumnReader(column).batchSize(rowsPerBatch(file, column)).build();
  }

  boolean isList() {
    return isList;
  }

  /// The next row's IDs. A null list has none, and a null ID is empty.
  List<String> next() throws EOFException {
    while (row == rows) {
      readBatch();
    }
    int at = row++;
    return isList
        ? Arrays.asList(values).subList(listStarts[at], listStarts[at + 1])
        : List.of(values[at]);
  }

  @Override
  public void close() {
    reader.close();
  }

  private void readBatch() throws EOFException {
    if (!reader.nextBatch()) {
      throw new EOFException();
    }
    var validity = reader.getLeafValidity();
    values = new String[reader.getValueCount()];
    Arrays.setAll(values, index -> validity.isNull(index) ? "" : spelling.of(reader, index));
    if (isList) {
      listStarts = reader.getLayerOffsets(0);
    }
    rows = reader.getRecordCount();
    row = 0;
  }

  private static void checkCodec(InputFile input, ParquetFileReader file, int column)
      throws IOException {
    for (RowGroup group : file.getFileMetaData().rowGroups()) {
      ColumnMetaData chunk = group.columns().get(column).metaData();
      switch (chunk.codec()) {
        case SNAPPY -> SnappyPages.check(input, chunk);
        case BROTLI, LZO ->
            throw new BadInput(
                "it is compressed with %s; use Snappy, zstd, gzip or LZ4".formatted(chunk.codec()));
        default -> {}
      }
    }
  }

  /// The library counts a batch in rows, and one row may list thousands of segments.
  private static int rowsPerBatch(ParquetFileReader file, int column) {
    long valuesPerRow = 1;
    for (RowGroup group : file.getFileMetaData().rowGroups()) {
      ColumnMetaData chunk = group.columns().get(column).metaData();
      valuesPerRow = Math.max(valuesPerRow, chunk.numValues() / Math.max(1, group.numRows()));
    }
    return (int) Math.max(1, VALUES_PER_BATCH / valuesPerRow);
  }

  private static Spelling spelling(SchemaNode field, PrimitiveNode leaf) {
    return switch (leaf.logicalType()) {
      case null -> spelling(field, leaf.type(), true, ParquetColumn::text);
      case LogicalType.StringType _, LogicalType.EnumType _, LogicalType.NullType _ ->
          spelling(field, leaf.type(), true, ParquetColumn::text);
      case LogicalType.IntType integer ->
          spelling(field, leaf.type(), integer.isSigned(), ParquetColumn::text);
      case LogicalType.DecimalType decimal when decimal.scale() == 0 ->
          spelling(field, leaf.type(), true, bytes -> new BigInteger(bytes).toString());
      case LogicalType.UuidType _ -> spelling(field, leaf.type(), true, ParquetColumn::uuid);
      default -> throw notIds(field, leaf.logicalType().toString());
    };
  }

  private static Spelling spelling(
      SchemaNode field, PhysicalType type, boolean signed, Function<byte[], String> ofBytes) {
    return switch (type) {
      case INT32 ->
          signed
              ? (batch, index) -> Integer.toString(batch.getInts()[index])
              : (batch, index) -> Integer.toUnsignedString(batch.getInts()[index]);
      case INT64 ->
          signed
              ? (batch, index) -> Long.toString(batch.getLongs()[index])
              : (batch, index) -> Long.toUnsignedString(batch.getLongs()[index]);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
          (batch, index) -> {
            int[] starts = batch.getBinaryOffsets();
            return ofBytes.apply(
                Arrays.copyOfRange(batch.getBinaryValues(), starts[index], starts[index + 1]));
          };
      case BOOLEAN, INT96, FLOAT, DOUBLE -> throw notIds(field, type.toString());
    };
  }

  private static String text(byte[] bytes) {
    return new String(bytes, UTF_8);
  }

  private static String uuid(byte[] bytes) {
    ByteBuffer halves = ByteBuffer.wrap(bytes);
    return new UUID(halves.getLong(), halves.getLong()).toString();
  }

  private static BadInput notIds(SchemaNode field, String type) {
    return new BadInput(
        "the column %s holds %s, which has no single spelling as an ID; write it as text or integers"
            .formatted(BadInput.quote(field.name()), type));
  }
}
