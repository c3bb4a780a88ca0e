package reach.generate;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import reach.base.Checks;
import reach.generate.market.Market;

/// Turns pairs into `segment,household` rows, or changes into rows with an `op`, without making a
/// string for each.
public final class CsvBuffer implements ChangeSink {
  public static final String HEADER = "segment,household\n";

  private static final int MAX_ROW_BYTES = 72;
  private static final byte[] OP_HEADER =
      "segment,household,op\n".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] ADD = ",add".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] REMOVE = ",remove".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] BETWEEN =
      ("," + Generator.HOUSEHOLD_PREFIX).getBytes(StandardCharsets.US_ASCII);

  private final Market market;
  private byte[] bytes = new byte[1 << 16];
  private int length;
  private int rows;
  private boolean hasOps;

  public CsvBuffer(Generator data) {
    market = data.market();
  }

  /// Empties the buffer, and writes the header if asked to.
  public void reset(boolean header) {
    length = 0;
    rows = 0;
    hasOps = false;
    if (header) {
      append(HEADER.getBytes(StandardCharsets.US_ASCII));
    }
  }

  /// Empties the buffer, and writes the header that removals need.
  public void resetWithOps() {
    reset(false);
    hasOps = true;
    append(OP_HEADER);
  }

  @Override
  public void add(int segment, int household) {
    row(segment, household, ADD);
  }

  @Override
  public void remove(int segment, int household) {
    Checks.invariant(hasOps, "a removal would be written as an add");
    row(segment, household, REMOVE);
  }

  private void row(int segment, int household, byte[] op) {
    if (length + MAX_ROW_BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    int shelf = market.shelfOf(segment);
    append(market.prefixBytes(shelf));
    appendNumber(market.number(shelf, segment));
    append(BETWEEN);
    appendNumber(household);
    if (hasOps) {
      append(op);
    }
    bytes[length++] = '\n';
    rows++;
  }

  private void append(byte[] text) {
    System.arraycopy(text, 0, bytes, length, text.length);
    length += text.length;
  }

  private void appendNumber(int number) {
    int start = length++;
    for (long power = 10; power <= number; power *= 10) {
      length++;
    }
    for (int at = length - 1, rest = number; at >= start; at--, rest /= 10) {
      bytes[at] = (byte) ('0' + rest % 10);
    }
  }

  public int rows() {
    return rows;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, length);
  }
}
