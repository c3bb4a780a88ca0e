package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import reach.api.IdLimits;

/// Checks IDs, and packs pairs into the CSV bodies that `POST /v1/batches` takes.
final class Batcher {
  static final int MOST_PAIRS = 200_000;
  static final int MOST_BYTES = 8 * 1024 * 1024;

  private static final int LONGEST_LINE_BYTES = 2 * (2 * IdLimits.BYTES + 3);
  private static final byte[] HEADER = "segment,household\n".getBytes(UTF_8);

  /// What a decoder leaves in place of bytes that are not text.
  private static final char REPLACEMENT = '\uFFFD';

  interface Destination {
    void send(byte[] csv, int pairs);
  }

  private final Destination destination;
  private byte[] buffer = Arrays.copyOf(HEADER, 4 * LONGEST_LINE_BYTES);
  private int length = HEADER.length;
  private int pairs;

  Batcher(Destination destination) {
    this.destination = destination;
  }

  /// Adds a row whole or, if an ID is bad, none of it.
  void add(String household, List<String> segments) {
    byte[] householdCell = cell(household, "household");
    if (segments.size() == 1) {
      append(cell(segments.getFirst(), "segment"), householdCell);
    } else {
      segments.stream()
          .map(segment -> cell(segment, "segment"))
          .toList()
          .forEach(segmentCell -> append(segmentCell, householdCell));
    }
  }

  void flush() {
    if (pairs > 0) {
      destination.send(Arrays.copyOf(buffer, length), pairs);
      length = HEADER.length;
      pairs = 0;
    }
  }

  private void append(byte[] segment, byte[] household) {
    if (pairs == MOST_PAIRS || length + LONGEST_LINE_BYTES > MOST_BYTES) {
      flush();
    }
    if (length + LONGEST_LINE_BYTES > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(2 * buffer.length, MOST_BYTES));
    }
    put(segment, ',');
    put(household, '\n');
    pairs++;
  }

  private void put(byte[] cell, char end) {
    System.arraycopy(cell, 0, buffer, length, cell.length);
    length += cell.length;
    buffer[length++] = (byte) end;
  }

  private static byte[] cell(String id, String role) {
    byte[] bytes = id.getBytes(UTF_8);
    if (bytes.length == 0) {
      throw new BadInput("the %s is empty".formatted(role));
    }
    if (bytes.length > IdLimits.BYTES) {
      throw new BadInput(
          "the %s %s is %,d bytes long, and the limit is %d"
              .formatted(role, BadInput.quote(id), bytes.length, IdLimits.BYTES));
    }
    boolean plain = true;
    for (byte b : bytes) {
      // Bytes beyond ASCII are negative. A lone surrogate is encoded as '?'.
      plain &= b > '"' && b != ',' && b != '?';
    }
    return plain ? bytes : quoted(id, bytes, role);
  }

  private static byte[] quoted(String id, byte[] bytes, String role) {
    if (id.indexOf(REPLACEMENT) >= 0 || !id.equals(new String(bytes, UTF_8))) {
      throw new BadInput(
          "the %s %s is not valid UTF-8; save the file as UTF-8"
              .formatted(role, BadInput.quote(id)));
    }
    return ('"' + id.replace("\"", "\"\"") + '"').getBytes(UTF_8);
  }
}
