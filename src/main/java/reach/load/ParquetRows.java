package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Reads Parquet. An integer ID becomes its decimal digits, so 123 is the same as the text "123".
final class ParquetRows {
  private static final int ROWS_BETWEEN_PROGRESS = 1 << 16;
  private static final Set<CompressionCodec> MISSING_CODECS =
      Set.of(CompressionCodec.BROTLI, CompressionCodec.LZO);

  private ParquetRows() {}

  /// A column of IDs, or of lists of them.
  private record IdColumn(String name, boolean unsigned) {
    static IdColumn of(SchemaNode field) {
      SchemaNode leaf =
          field instanceof SchemaNode.GroupNode group && group.isList()
              ? group.getListElement()
              : field;
      return new IdColumn(
          field.name(),
          leaf instanceof SchemaNode.PrimitiveNode primitive
              && primitive.logicalType() instanceof LogicalType.IntType integer
              && !integer.isSigned());
    }

    String text(@Nullable Object value) {
      return switch (value) {
        case null -> "";
        case String text -> text;
        case Long number -> unsigned ? Long.toUnsignedString(number) : number.toString();
        case Integer number -> unsigned ? Integer.toUnsignedString(number) : number.toString();
        case Short number -> Integer.toString(unsigned ? Short.toUnsignedInt(number) : number);
        case Byte number -> Integer.toString(unsigned ? Byte.toUnsignedInt(number) : number);
        case BigDecimal number when number.scale() == 0 -> number.toPlainString();
        case UUID uuid -> uuid.toString();
        case byte[] bytes -> new String(bytes, UTF_8);
        default ->
            throw new BadInput(
                "the column %s holds %s, which has no single spelling as an ID; write it as text or integers"
                    .formatted(BadInput.quote(name), BadInput.quote(value.toString())));
      };
    }

    List<String> texts(PqList list) {
      List<String> ids = new ArrayList<>(list.size());
      for (int i = 0; i < list.size(); i++) {
        ids.add(text(list.get(i)));
      }
      return ids;
    }
  }

  static void read(InputFile file, Layout layout, RowSink sink) throws IOException {
    try (ParquetFileReader reader = ParquetFileReader.open(file)) {
      List<SchemaNode> fields = reader.getFileSchema().getRootNode().children();
      List<String> names = fields.stream().map(SchemaNode::name).toList();
      Columns columns =
          Columns.find(names, layout)
              .orElseThrow(
                  () ->
                      new BadInput(
                          "it has the columns %s and needs %s"
                              .formatted(Columns.show(names), Columns.wanted(layout))));
      SchemaNode segmentField = fields.get(columns.segment());
      boolean listed = columns.listed() || segmentField instanceof SchemaNode.GroupNode;
      IdColumn segments = IdColumn.of(segmentField);
      IdColumn households = IdColumn.of(fields.get(columns.household()));
      var lists = new SegmentLists(layout);
      long expected = reader.getFileMetaData().numRows();
      double bytesPerRow = (double) file.length() / Math.max(1, expected);
      var projection = ColumnProjection.columns(segments.name(), households.name());
      checkCodecs(reader.getFileMetaData(), List.of(segments.name(), households.name()));
      long count = 0;
      try (RowReader rows = reader.buildRowReader().projection(projection).build()) {
        while (rows.hasNext()) {
          sink.atRow(++count);
          rows.next();
          Object cell = rows.getValue(segments.name());
          sink.row(
              households.text(rows.getValue(households.name())),
              switch (cell) {
                case PqList list -> segments.texts(list);
                case null, default ->
                    listed ? lists.split(segments.text(cell)) : List.of(segments.text(cell));
              });
          if (count % ROWS_BETWEEN_PROGRESS == 0) {
            sink.progress((long) (count * bytesPerRow));
          }
        }
      }
      if (count != expected) {
        throw new IOException("its footer counts %,d rows, not %,d".formatted(expected, count));
      }
    } catch (BadInput | Uploader.Stopped e) {
      throw e;
    } catch (RuntimeException e) {
      // The library reports damage with all kinds of exceptions.
      throw new IOException("damaged Parquet: " + Objects.requireNonNullElse(e.getMessage(), e), e);
    }
  }

  private static void checkCodecs(FileMetaData file, List<String> columns) {
    for (RowGroup group : file.rowGroups()) {
      for (ColumnChunk chunk : group.columns()) {
        CompressionCodec codec = chunk.metaData().codec();
        if (MISSING_CODECS.contains(codec)
            && columns.contains(chunk.metaData().pathInSchema().topLevelName())) {
          throw new BadInput(
              "it is compressed with %s; use Snappy, zstd, gzip or LZ4".formatted(codec));
        }
      }
    }
  }
}
