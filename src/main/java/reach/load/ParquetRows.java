package reach.load;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;

/// Reads Parquet.
final class ParquetRows {
  private static final int ROWS_BETWEEN_PROGRESS = 1024;

  /// Each keeps a buffer as large as the largest page that it has unpacked.
  private static final int DECODING_THREADS = 2;

  /// Held here, because a logger that is collected forgets its level.
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.WARNING);
    // The library decodes 8 pages of a column ahead, and some writers make pages of 100 MB.
    System.setProperty("hardwood.internal.maxOutstanding", "2");
  }

  private ParquetRows() {}

  static void read(InputFile input, Layout layout, RowSink sink) throws IOException {
    try (HardwoodContext decoders = HardwoodContext.create(DECODING_THREADS);
        ParquetFileReader file = ParquetFileReader.open(input, decoders)) {
      List<SchemaNode> fields = file.getFileSchema().getRootNode().children();
      IdColumns columns = columns(fields.stream().map(SchemaNode::name).toList(), layout);
      var lists = new SegmentLists(layout);
      long rows = file.getFileMetaData().rowGroups().stream().mapToLong(RowGroup::numRows).sum();
      double bytesPerRow = (double) input.length() / Math.max(1, rows);
      try (var segments = new ParquetColumn(input, file, fields.get(columns.segment()));
          var households = new ParquetColumn(input, file, fields.get(columns.household()))) {
        if (households.isList()) {
          throw new BadInput("the household column holds lists; give each household its own row");
        }
        boolean listedInText = columns.listed() && !segments.isList();
        for (long row = 1; row <= rows; row++) {
          sink.atRow(row);
          List<String> cell = segments.next();
          sink.row(
              households.next().getFirst(), listedInText ? lists.split(cell.getFirst()) : cell);
          if (row % ROWS_BETWEEN_PROGRESS == 0) {
            sink.progress((long) (row * bytesPerRow));
          }
        }
      }
    } catch (BadInput | Uploader.Stopped e) {
      throw e;
    } catch (RuntimeException e) {
      if (e.getCause() instanceof OutOfMemoryError inDecoder) {
        throw inDecoder;
      }
      // The library reports damage with all kinds of exceptions.
      throw new IOException("bad Parquet: " + Objects.requireNonNullElse(e.getMessage(), e), e);
    }
  }

  private static IdColumns columns(List<String> names, Layout layout) {
    return IdColumns.find(names, layout)
        .orElseThrow(
            () ->
                new BadInput(
                    "it has the columns %s and needs %s"
                        .formatted(IdColumns.show(names), IdColumns.wanted(layout))));
  }
}
