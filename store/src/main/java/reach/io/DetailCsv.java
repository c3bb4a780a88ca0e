package reach.io;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reach.api.IdLimits;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Refusal.BadRow;
import reach.base.Scope;
import reach.base.Words;
import reach.change.Detail;

/// Reads and checks a request's CSV of segments' details. The header has `segment` and one or both
/// of `name` and `cpm`, in any order. Nothing is trimmed.
///
/// The parser is given one character for each byte. So a cell's length is in bytes, and text that
/// is not UTF-8 is the fault of one row.
public final class DetailCsv {
  /// The most rows in one request.
  public static final int REQUEST_ROWS = 100_000;

  /// Far more than a valid row takes.
  private static final int LONGEST_ROW = 1 << 16;

  private static final int MOST_BAD_ROWS = 1000;
  private static final int MAX_THOUSANDTHS = 1_000_000;
  private static final int QUOTED_CHARACTERS = 60;
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  private static final Pattern DECIMAL = Pattern.compile("[0-9]{1,6}(\\.[0-9]{1,3})?");
  private static final String HEADER_RULE =
      "the header must have segment, one or both of name and cpm, and nothing else";

  /// A detail is null if its column is absent, and empty if the row clears it.
  ///
  /// @param segment in UTF-8, as the name is
  /// @param cpm as it was written
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  public record Row(byte[] segment, byte @Nullable [] name, @Nullable String cpm) {
    /// What is outside its range, if anything.
    public Optional<String> fault() {
      if (segment.length == 0) {
        return Optional.of("the segment is empty");
      }
      if (cpm != null
          && !cpm.isEmpty()
          && !(DECIMAL.matcher(cpm).matches() && thousandths(cpm) <= MAX_THOUSANDTHS)) {
        return Optional.of(
            "the cpm must be a number from 0 to 1000 with up to three decimals, such as 1.25, got "
                + Words.quoted(cpm, QUOTED_CHARACTERS));
      }
      return faultIn("segment", segment, IdLimits.BYTES)
          .or(() -> name == null ? Optional.empty() : faultIn("name", name, Detail.MAX_BYTES));
    }
  }

  private final List<BadRow> badRows = new ArrayList<>();
  private final Scope scope;
  private Reason reason = Reason.MALFORMED;

  private int columns;
  private int segmentColumn;
  private int nameColumn;
  private int cpmColumn;

  private DetailCsv(Scope scope) {
    this.scope = scope;
  }

  /// Passes on the rows before the first bad one, and then refuses with a list of the bad ones. It
  /// leaves the stream open.
  ///
  /// @param scope that of the request's token
  public static void readRequest(InputStream in, Scope scope, Consumer<Row> sink)
      throws IOException {
    new DetailCsv(scope).read(in, sink);
  }

  private void read(InputStream in, Consumer<Row> sink) throws IOException {
    try {
      readAll(recordsIn(in), sink);
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
    if (!badRows.isEmpty()) {
      throw Refusal.ofBadRows(reason, badRows, badRows.size() == MOST_BAD_ROWS);
    }
  }

  /// A valid `cpm` as a whole number.
  public static int thousandths(String cpm) {
    return new BigDecimal(cpm).movePointRight(3).intValueExact();
  }

  private static Iterator<CsvRecord> recordsIn(InputStream in) throws IOException {
    var unflaged = new PushbackInputStream(in, BYTE_ORDER_MARK.length);
    byte[] start = unflaged.readNBytes(BYTE_ORDER_MARK.length);
    if (!Arrays.equals(start, BYTE_ORDER_MARK)) {
      unflaged.unread(start);
    }
    return CsvReader.builder()
        .allowUnclosedQuote(false)
        .skipEmptyLines(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .maxBufferSize(2 * LONGEST_ROW)
        .build(
            CsvRecordHandler.of(row -> row.maxFieldSize(LONGEST_ROW).maxRecordSize(LONGEST_ROW)),
            new InputStreamReader(unflaged, ISO_8859_1))
        .iterator();
  }

  private void readAll(Iterator<CsvRecord> records, Consumer<Row> sink) {
    CsvRecord last = null;
    try {
      if (!records.hasNext()) {
        badRows.add(new BadRow(1, HEADER_RULE + " (there is no line at all)"));
        return;
      }
      last = records.next();
      if (!takeHeader(last.getFields())) {
        badRows.add(
            new BadRow(
                1, HEADER_RULE + " (found " + quoted(String.join(",", last.getFields())) + ")"));
        return;
      }
      for (long rows = 0; badRows.size() < MOST_BAD_ROWS && records.hasNext(); ) {
        last = records.next();
        if (last.getFieldCount() == 1 && last.getField(0).isEmpty()) {
          continue;
        }
        if (++rows > REQUEST_ROWS) {
          throw new Refusal(
              Reason.TOO_LARGE,
              "line %d: a request holds at most %s rows of details"
                  .formatted(lineOf(last), Words.grouped(REQUEST_ROWS)));
        }
        take(last, sink);
      }
    } catch (CsvParseException e) {
      // The parser wraps whatever its input throws, such as the refusal of a stalled upload.
      if (e.getCause() instanceof Refusal refusal) {
        throw refusal;
      }
      badRows.add(
          new BadRow(
              lineAfter(last),
              "the row is far too long, or a quoted cell does not end at its closing quote"));
    }
  }

  private static int lineOf(CsvRecord record) {
    return (int) record.getStartingLineNumber();
  }

  private static int lineAfter(@Nullable CsvRecord record) {
    return record == null
        ? 1
        : lineOf(record) + (int) (String.join(",", record.getFields()) + ",").lines().count();
  }

  private boolean takeHeader(List<String> header) {
    columns = header.size();
    segmentColumn = header.indexOf("segment");
    nameColumn = header.indexOf("name");
    cpmColumn = header.indexOf("cpm");
    long details = IntStream.of(nameColumn, cpmColumn).filter(column -> column >= 0).count();
    return segmentColumn >= 0 && details > 0 && columns == 1 + details;
  }

  private void take(CsvRecord record, Consumer<Row> sink) {
    if (record.getFieldCount() != columns) {
      badRows.add(
          new BadRow(
              lineOf(record),
              "the row must have %d fields, got %d".formatted(columns, record.getFieldCount())));
      return;
    }
    var row =
        new Row(
            textOf(record.getField(segmentColumn)),
            nameColumn < 0 ? null : textOf(record.getField(nameColumn)),
            cpmColumn < 0 ? null : decoded(record.getField(cpmColumn)));
    faultIn(row).ifPresent(fault -> badRows.add(new BadRow(lineOf(record), fault)));
    if (badRows.isEmpty()) {
      sink.accept(row);
    }
  }

  private static byte[] textOf(String cell) {
    return cell.getBytes(ISO_8859_1);
  }

  private Optional<String> faultIn(Row row) {
    if (row.segment.length > 0 && !scope.covers(row.segment, 0, row.segment.length)) {
      reason = Reason.FORBIDDEN;
      return Optional.of("the segment " + scope.objectionTo(new String(row.segment, UTF_8)));
    }
    return row.fault();
  }

  private static Optional<String> faultIn(String column, byte[] text, int mostBytes) {
    if (text.length > mostBytes) {
      return Optional.of("the " + column + " is longer than " + mostBytes + " bytes");
    }
    CharBuffer decoded = CharBuffer.allocate(text.length);
    return UTF_8.newDecoder().decode(ByteBuffer.wrap(text), decoded, true).isError()
        ? Optional.of("the " + column + " is not valid UTF-8")
        : Optional.empty();
  }

  private static String decoded(String cell) {
    return new String(textOf(cell), UTF_8);
  }

  private static String quoted(String cell) {
    return Words.quoted(decoded(cell), QUOTED_CHARACTERS);
  }
}
