package reach.gateway.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.api.AllowedSegment;
import reach.base.IdRules;
import reach.base.IdRules.Artifact;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Refusal.BadRow;
import reach.base.Scope;
import reach.base.Words;
import reach.gateway.http.Limits;

/// Streams the rows of a batch as bytes, without making strings: strict RFC 4180, except that a
/// line may also end in a bare LF, and that empty lines may follow the last row.
///
/// A valid row has a bounded length, and the buffer is topped up between rows, so scanning a row
/// never meets a refill. A line feed after the last byte stops every scan.
public final class BatchCsv {
  static final int MOST_BAD_ROWS = 1000;

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int LOOKAHEAD_BYTES = 2 * Limits.ROW_BYTES;
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  private static final String HEADER_RULE =
      "the header must be segment,household or segment,household,op";
  private static final byte[] SEGMENT = "segment".getBytes(UTF_8);
  private static final byte[] HOUSEHOLD = "household".getBytes(UTF_8);
  private static final byte[] ADD = "add".getBytes(UTF_8);
  private static final byte[] REMOVE = "remove".getBytes(UTF_8);
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /// Takes each row's IDs, which are valid only during the call. It may change their bytes.
  @FunctionalInterface
  public interface Sink {
    void row(
        byte[] bytes,
        int segment,
        int segmentLength,
        int household,
        int householdLength,
        boolean removes);

    /// Told before the first row that the header has an `op` column.
    default void hasOpColumn() {}
  }

  /// Ends the scan of one row.
  private static final class Malformed extends RuntimeException {
    private static final long serialVersionUID = 1;

    Malformed(String cause) {
      super(cause, null, false, false);
    }
  }

  private final InputStream in;
  private final @Nullable IdRules rules;
  private final Scope scope;
  private final Scope load;
  private final boolean takesAnySegment;
  private Reason reason = Reason.MALFORMED;
  private final List<BadRow> badRows = new ArrayList<>();
  private final byte[] buffer = new byte[BUFFER_BYTES + Long.BYTES];
  private final CharsetDecoder utf8 = UTF_8.newDecoder();
  private final CharBuffer decoded = CharBuffer.allocate(Limits.ID_BYTES);
  private int position;
  private int limit;
  private boolean ended;
  private int line = 1;
  private int rowLine = 1;
  private boolean pastHeader;
  private boolean hasOp;

  /// Whether the scan has stopped inside a row, or inside quotes. After the second, nothing tells
  /// where the next row starts.
  private boolean inRow;

  private boolean inQuotes;

  private BatchCsv(InputStream in, @Nullable IdRules rules, Scope scope, Scope load) {
    this.scope = scope;
    this.load = load;
    takesAnySegment = scope.isAll() && load.isAll();
    this.in = in;
    this.rules = rules;
  }

  /// Reads to the end of the stream, and returns the number of rows. A refusal lists the bad rows.
  ///
  /// @param rules null to take every ID as written
  /// @param scope that of the request's token
  /// @param prefix that of the batch's load, which every segment must start with
  public static int read(
      InputStream in, @Nullable IdRules rules, Scope scope, String prefix, Sink sink)
      throws IOException {
    var csv = new BatchCsv(in, rules, scope, new Scope(List.of(prefix)));
    int rows = csv.readAll(sink);
    if (!csv.badRows.isEmpty()) {
      throw Refusal.ofBadRows(csv.reason, csv.badRows, csv.badRows.size() == MOST_BAD_ROWS);
    }
    return rows;
  }

  private int readAll(Sink sink) throws IOException {
    int rows = 0;
    do {
      try {
        if (!pastHeader) {
          readHeader(sink);
        }
        for (; hasRow(); rows++) {
          readRow(sink, rows);
        }
        break;
      } catch (Malformed e) {
        badRows.add(new BadRow(rowLine, String.valueOf(e.getMessage())));
      }
    } while (pastHeader && !inQuotes && badRows.size() < MOST_BAD_ROWS && skipRestOfRow());
    return rows;
  }

  /// Returns whether anything follows.
  private boolean skipRestOfRow() throws IOException {
    while (inRow && hasMore()) {
      if (buffer[position++] == '\n') {
        line++;
        inRow = false;
      }
    }
    return hasMore();
  }

  private void readHeader(Sink sink) throws IOException {
    if (!hasMore()) {
      throw bad("the body is empty");
    }
    int mark = BYTE_ORDER_MARK.length;
    if (Arrays.equals(buffer, 0, mark, BYTE_ORDER_MARK, 0, mark)) {
      position = mark;
    }
    readRow(
        (bytes, first, firstLength, second, secondLength, _) -> {
          String left = new String(bytes, first, firstLength, UTF_8);
          String right = new String(bytes, second, secondLength, UTF_8);
          if (!left.equals("segment") || !right.equals("household")) {
            throw bad("found " + Limits.quoted(left + "," + right));
          }
        },
        0);
    pastHeader = true;
    if (hasOp) {
      sink.hasOpColumn();
    }
  }

  private boolean hasRow() throws IOException {
    rowLine = line;
    while (hasMore() && (buffer[position] == '\n' || buffer[position] == '\r')) {
      readLineEnd();
    }
    if (position < limit && line > rowLine) {
      throw bad("the line is empty");
    }
    return position < limit;
  }

  private boolean hasMore() throws IOException {
    if (limit - position < LOOKAHEAD_BYTES && !ended) {
      System.arraycopy(buffer, position, buffer, 0, limit - position);
      limit -= position;
      position = 0;
      limit += in.readNBytes(buffer, limit, BUFFER_BYTES - limit);
      ended = limit < BUFFER_BYTES;
      buffer[limit] = '\n';
    }
    return position < limit;
  }

  private void readRow(Sink sink, int rowsBefore) {
    rowLine = line;
    inRow = true;
    int segment = position;
    int segmentLength = readField("segment");
    if (buffer[position] != ',') {
      throw bad(
          segmentLength == 0
              ? "the line is empty"
              : "the row has one field, and must have " + width());
    }
    int household = ++position;
    int householdLength = readField("household");
    hasOp |= !pastHeader && buffer[position] == ',';
    boolean removes = hasOp && readOp();
    readLineEnd();
    if (segmentLength == 0 || householdLength == 0) {
      throw bad(segmentLength == 0 ? "the segment is empty" : "the household is empty");
    }
    if (rowsBefore == Limits.BATCH_ROWS) {
      throw new Refusal(
          Reason.TOO_LARGE,
          "line %d: a batch holds at most %s rows"
              .formatted(rowLine, Words.grouped(Limits.BATCH_ROWS)));
    }
    if (!takesAnySegment && pastHeader) {
      requireInside(segment, segmentLength);
    }
    if (rules != null && pastHeader) {
      if (namesColumn(household, householdLength) && namesColumn(segment, segmentLength)) {
        throw bad("the row is a second header; send files that were joined one by one");
      }
      refuse(rules.inSegment(buffer, segment, segmentLength), "segment", segment, segmentLength);
      refuse(
          rules.inHousehold(buffer, household, householdLength),
          "household",
          household,
          householdLength);
    }
    if (badRows.isEmpty()) {
      sink.row(buffer, segment, segmentLength, household, householdLength, removes);
    }
  }

  private void requireInside(int start, int length) {
    if (!scope.covers(buffer, start, length)) {
      reason = Reason.FORBIDDEN;
      throw bad("the segment " + scope.objectionTo(new String(buffer, start, length, UTF_8)));
    }
    if (!load.covers(buffer, start, length)) {
      throw bad(
          "the segment %s is outside the load's prefix %s"
              .formatted(Limits.quoted(new String(buffer, start, length, UTF_8)), load));
    }
  }

  private boolean namesColumn(int start, int length) {
    return (length == HOUSEHOLD.length && isAt(start, HOUSEHOLD))
        || (length == SEGMENT.length && isAt(start, SEGMENT));
  }

  /// For words this short, it takes a fraction of the time of [Arrays#equals].
  private boolean isAt(int start, byte[] word) {
    int same = 0;
    while (same < word.length && buffer[start + same] == word[same]) {
      same++;
    }
    return same == word.length;
  }

  /// Reads the third field, and returns whether it removes the pair.
  private boolean readOp() {
    if (buffer[position] != ',') {
      throw bad("the row has two fields, and must have three");
    }
    int start = ++position;
    int end = start + readField("op");
    boolean removes = end - start == REMOVE.length && isAt(start, REMOVE);
    if (pastHeader && (removes || (end - start == ADD.length && isAt(start, ADD)))) {
      return removes;
    }
    String found = new String(buffer, start, end - start, UTF_8);
    if (pastHeader) {
      throw bad("the op must be add or remove, got " + Limits.quoted(found));
    }
    if (!found.equals("op")) {
      throw bad("found a third column " + Limits.quoted(found));
    }
    return false;
  }

  private String width() {
    return hasOp ? "three" : "two";
  }

  private void refuse(@Nullable Artifact artifact, String column, int start, int length) {
    if (artifact != null) {
      String id = new String(buffer, start, length, UTF_8);
      String waiver =
          column.equals("segment")
              ? AllowedSegment.PARAMETER + "=" + URLEncoder.encode(id, UTF_8)
              : "verbatim_ids=true";
      throw bad(
          "%s; if it is meant, add %s to the request"
              .formatted(artifact.describe(column, id), waiver));
    }
  }

  private void readLineEnd() {
    inRow = true;
    if (buffer[position] == ',') {
      throw bad("the row has more than " + width() + " fields");
    }
    if (buffer[position] == '\r' && (++position == limit || buffer[position] != '\n')) {
      throw bad("a carriage return outside quotes must be followed by a line feed");
    }
    position++;
    line++;
    inRow = false;
  }

  /// Leaves the value where the field began and the position on its delimiter. Returns its length.
  private int readField(String column) {
    return buffer[position] == '"' ? readQuoted(column) : readPlain(column);
  }

  private int readPlain(String column) {
    int start = position;
    int at = skipOrdinary(start);
    int signs = 0;
    for (; !endsField(buffer[at]); at = skipOrdinary(at + 1)) {
      byte next = buffer[at];
      if (next == '"') {
        throw bad("the " + column + " has a quote in it, so it must be in quotes itself");
      }
      signs |= next;
    }
    position = at;
    return checked(column, start, at - start, signs < 0);
  }

  /// Finds the next byte that is not ASCII, or is at most a comma, as every delimiter is.
  private int skipOrdinary(int from) {
    for (int at = from; ; at += Long.BYTES) {
      long word = (long) WORD.get(buffer, at);
      long found = ((word - (',' + 1) * EACH_BYTE) | word) & (EACH_BYTE << 7);
      if (found != 0) {
        return at + (Long.numberOfTrailingZeros(found) >>> 3);
      }
    }
  }

  private int readQuoted(String column) {
    int start = position;
    int at = start + 1;
    int length = 0;
    int signs = 0;
    inQuotes = true;
    for (; length <= Limits.ID_BYTES; length++) {
      if (at >= limit) {
        throw bad("the " + column + " has no closing quote");
      }
      byte next = buffer[at++];
      if (next == '"') {
        if (buffer[at] != '"') {
          inQuotes = false;
          break;
        }
        at++;
      } else if (next == '\n') {
        line++;
      }
      signs |= next;
      buffer[start + length] = next;
    }
    position = at;
    checked(column, start, length, signs < 0);
    if (!endsField(buffer[at])) {
      throw bad("the " + column + " goes on after its closing quote");
    }
    return length;
  }

  private int checked(String column, int start, int length, boolean beyondAscii) {
    if (length > Limits.ID_BYTES) {
      throw bad("the " + column + " is longer than " + Limits.ID_BYTES + " bytes");
    }
    if (beyondAscii
        && utf8.reset()
            .decode(ByteBuffer.wrap(buffer, start, length), decoded.clear(), true)
            .isError()) {
      throw bad("the " + column + " is not valid UTF-8");
    }
    return length;
  }

  private static boolean endsField(byte next) {
    return next == ',' || next == '\n' || next == '\r';
  }

  private Malformed bad(String cause) {
    return new Malformed(pastHeader ? cause : HEADER_RULE + " (" + cause + ")");
  }
}
