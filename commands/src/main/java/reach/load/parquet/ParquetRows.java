package reach.load.parquet;

import static reach.load.row.ChangeColumns.NONE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reach.load.input.BadInput;
import reach.load.input.Input;
import reach.load.input.Ranges;
import reach.load.input.ReadOptions;
import reach.load.row.ChangeColumns;
import reach.load.row.IdColumns;
import reach.load.row.JsonCell;
import reach.load.row.PairCheck;
import reach.load.row.RowChange;
import reach.load.row.RowSink;
import reach.load.row.Schema;
import reach.load.row.SegmentLists;

/// Reads Parquet.
public final class ParquetRows {
  private static final int ROWS_BETWEEN_PROGRESS = 1024;
  private static final JsonCell NO_CELL = new JsonCell.Text("");

  /// Four files may be read at once, each with a page packed and unpacked.
  private static final long LARGEST_OTHER_PAGE = Runtime.getRuntime().maxMemory() / 10;

  private final ParquetFile file;
  private final List<ParquetField> fields;
  private final List<String> names;
  private final IdColumns columns;
  private final PairCheck pairs;
  private final ReadOptions options;

  private ParquetRows(ParquetFile file, Schema schema) {
    this.file = file;
    fields = ParquetField.allIn(file.footer().schema);
    schema.partitionedBy(file.partitionColumns());
    names = fields.stream().map(ParquetField::name).toList();
    columns = schema.require(names);
    pairs = new PairCheck(schema);
    options = schema.options();
  }

  public static void read(Input input, Schema schema, RowSink sink) throws IOException {
    try (Ranges bytes = input.ranges()) {
      long rows = 0;
      for (ParquetFile file : ParquetFile.allIn(bytes, input.size())) {
        rows += new ParquetRows(file, schema).readRows(sink, rows);
      }
    } catch (BadInput | RowSink.Stopped | UncheckedIOException e) {
      throw e;
    } catch (RuntimeException e) {
      // The library reports damage with all kinds of exceptions.
      throw new IOException("bad Parquet: " + Objects.requireNonNullElse(e.getMessage(), e), e);
    }
  }

  /// Returns how many rows there were.
  private long readRows(RowSink sink, long rowsBefore) throws IOException {
    ParquetColumn segments = reader(file, columns.segment());
    ParquetColumn households = reader(file, columns.household());
    if (households != null && households.isList()) {
      throw BadInput.householdLists();
    }
    ParquetColumn ops = columns.hasOp() ? reader(file, columns.op()) : null;
    if (ops != null && ops.isList()) {
      throw BadInput.opNotText();
    }
    ChangeColumns change = columns.change();
    ParquetColumn days =
        change.day != NONE && columns.isStored(change.day)
            ? ParquetColumn.ofTimes(file, fields.get(change.day))
            : null;
    ParquetColumn versions =
        change.version != NONE && columns.isStored(change.version)
            ? ParquetColumn.ofVersions(file, fields.get(change.version))
            : null;
    new ParquetOthers(
            file,
            columns.others(),
            this::removalsIn,
            LARGEST_OTHER_PAGE,
            row -> sink.atRow(rowsBefore + row))
        .check(fields);
    var lists = new SegmentLists(options, sink.listSigns());
    long rows = file.rows();
    double bytesPerRow = (double) (file.footerStart() - file.start()) / Math.max(1, rows);
    for (long row = 1; row <= rows; row++) {
      sink.atRow(rowsBefore + row);
      JsonCell cell = next(segments, columns.segment());
      List<String> ids;
      if (segments != null && segments.isList() && cell instanceof JsonCell.Items(var items)) {
        ids = lists.checked(items);
      } else {
        ids = cell.segments(name(columns.segment()), columns.listed(), lists);
      }
      String household = next(households, columns.household()).household(name(columns.household()));
      pairs.checkRecord(
          names, columns, household, cell instanceof JsonCell.Items ? List.of() : ids);
      sink.row(household, ids, nextChange(ops, days, versions));
      if (row % ROWS_BETWEEN_PROGRESS == 0) {
        sink.progress(file.start() + (long) (row * bytesPerRow));
      }
    }
    return rows;
  }

  /// Every reader moves on, also where its cell is not needed.
  private RowChange nextChange(
      @Nullable ParquetColumn ops, @Nullable ParquetColumn days, @Nullable ParquetColumn versions)
      throws IOException {
    ChangeColumns change = columns.change();
    JsonCell op = next(ops, change.op);
    JsonCell day = next(days, change.day);
    JsonCell version = next(versions, change.version);
    if (columns.hasOp()) {
      columns.startRow(op);
    }
    return change.of(column -> column == change.op ? op : column == change.day ? day : version);
  }

  private BitSet removalsIn(ParquetFile group) throws IOException {
    var removals = new BitSet();
    if (columns.hasOp()) {
      ParquetColumn ops = reader(group, columns.op());
      for (int row = 0, rows = Math.toIntExact(group.rows()); row < rows; row++) {
        removals.set(row, !next(ops, columns.op()).adds());
      }
    }
    return removals;
  }

  /// Null for a column that the path or an option supplies.
  private @Nullable ParquetColumn reader(ParquetFile rows, int column) {
    return columns.isStored(column) ? ParquetColumn.ofIds(rows, fields.get(column), options) : null;
  }

  private String name(int column) {
    return columns.isStored(column) ? fields.get(column).name() : "";
  }

  private JsonCell next(@Nullable ParquetColumn reader, int column) throws IOException {
    if (reader != null) {
      return reader.nextCell();
    }
    return column == NONE ? NO_CELL : new JsonCell.Text(columns.constant(column));
  }
}
