package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.api.IdLimits;
import reach.load.input.ReadOptions;
import reach.load.row.Ids;

/// Packs pairs into the CSV bodies that `POST /v1/batches` takes, lane by lane.
final class Batcher {
  static final int MOST_PAIRS = 200_000;
  static final int MOST_BYTES = 8 * 1024 * 1024;

  /// What all lanes may hold together, which makes their batches smaller when they are many.
  private static final int ALL_LANES_BYTES = 64 * 1024 * 1024;

  private static final byte[] HEADER = "segment,household\n".getBytes(UTF_8);
  private static final byte[] OP_HEADER = "segment,household,op\n".getBytes(UTF_8);
  private static final byte[] PLAIN_END = "\n".getBytes(UTF_8);
  private static final byte[] ADD_END = ",add\n".getBytes(UTF_8);
  private static final byte[] REMOVE_END = ",remove\n".getBytes(UTF_8);
  private static final int LONGEST_LINE_BYTES = 2 * (2 * IdLimits.BYTES + 3) + REMOVE_END.length;

  interface Destination {
    void send(int lane, byte[] csv, int pairs);
  }

  private final Ids ids;
  private final ReadOptions options;
  private final Lanes lanes;
  private final Destination destination;
  private final byte[] header;
  private final int mostBytes;

  /// Only the lanes that have had a pair.
  private final Int2ObjectMap<Body> bodies = new Int2ObjectLinkedOpenHashMap<>();

  /// Most exports give a segment's rows together, so its ID is checked and encoded once for them.
  private @Nullable String lastSegment;

  private byte[] lastCell = {};

  Batcher(Ids ids, ReadOptions options, Lanes lanes, Destination destination) {
    this.ids = ids;
    this.options = options;
    this.lanes = lanes;
    this.destination = destination;
    header = options.mayRemove() ? OP_HEADER : HEADER;
    mostBytes = Math.clamp(ALL_LANES_BYTES / lanes.count(), 4 * LONGEST_LINE_BYTES, MOST_BYTES);
  }

  /// Adds a row whole or, if an ID is bad, none of it.
  void add(String household, List<String> segments, boolean removes) {
    byte[] householdCell = cell(ids.household(household));
    byte[] end = removes || options.remove ? REMOVE_END : options.isOrdered() ? ADD_END : PLAIN_END;
    if (segments.size() == 1) {
      if (!segments.getFirst().equals(lastSegment)) {
        lastCell = cell(ids.segment(segments.getFirst()));
        lastSegment = segments.getFirst();
      }
      append(lastCell, householdCell, end);
    } else {
      segments.stream()
          .map(segment -> cell(ids.segment(segment)))
          .toList()
          .forEach(segmentCell -> append(segmentCell, householdCell, end));
    }
  }

  void flush() {
    bodies.values().forEach(Body::flush);
  }

  private void append(byte[] segment, byte[] household, byte[] end) {
    int lane = lanes.chooser().laneOf(segment, household);
    if (lane == Lanes.NONE) {
      return;
    }
    Body body = bodies.get(lane);
    if (body == null) {
      body = new Body(lane);
      bodies.put(lane, body);
    }
    body.append(segment, household, end);
  }

  /// The batch that one lane is filling.
  private final class Body {
    private final int lane;
    private byte[] buffer = Arrays.copyOf(header, 4 * LONGEST_LINE_BYTES);
    private int length = header.length;
    private int pairs;

    Body(int lane) {
      this.lane = lane;
    }

    void append(byte[] segment, byte[] household, byte[] end) {
      if (pairs == MOST_PAIRS || length + LONGEST_LINE_BYTES > mostBytes) {
        flush();
      }
      if (length + LONGEST_LINE_BYTES > buffer.length) {
        buffer = Arrays.copyOf(buffer, Math.min(2 * buffer.length, mostBytes));
      }
      put(segment);
      buffer[length++] = ',';
      put(household);
      put(end);
      pairs++;
    }

    void flush() {
      if (pairs > 0) {
        destination.send(lane, Arrays.copyOf(buffer, length), pairs);
        length = header.length;
        pairs = 0;
      }
    }

    private void put(byte[] bytes) {
      System.arraycopy(bytes, 0, buffer, length, bytes.length);
      length += bytes.length;
    }
  }

  static byte[] cell(byte[] id) {
    boolean plain = true;
    for (byte next : id) {
      // Bytes beyond ASCII are negative.
      plain &= next > '"' && next != ',';
    }
    return plain ? id : ('"' + new String(id, UTF_8).replace("\"", "\"\"") + '"').getBytes(UTF_8);
  }
}
