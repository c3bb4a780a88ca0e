package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reach.api.IdLimits;
import reach.load.input.ReadOptions;
import reach.load.row.Ids;
import reach.load.row.RowChange;

/// Packs pairs into the CSV bodies that `POST /v1/batches` takes, lane by lane.
final class Batcher {
  static final int MOST_PAIRS = 200_000;
  static final int MOST_BYTES = 8 * 1024 * 1024;

  /// What all lanes may hold together, which makes their batches smaller when they are many.
  private static final int ALL_LANES_BYTES = 64 * 1024 * 1024;

  /// What one lane may hold in the batches of many days.
  private static final int LANE_BYTES = 2 * MOST_BYTES;

  /// Room for a year's days in a few waves. Each batch takes some kilobytes, however small it is.
  private static final int MOST_LANE_BATCHES = 1_500;

  private static final int NO_DAY = Integer.MIN_VALUE;

  private static final byte[] HEADER = "segment,household\n".getBytes(UTF_8);
  private static final byte[] OP_HEADER = "segment,household,op\n".getBytes(UTF_8);
  private static final byte[] PLAIN_END = "\n".getBytes(UTF_8);
  private static final byte[] ADD_END = ",add\n".getBytes(UTF_8);
  private static final byte[] REMOVE_END = ",remove\n".getBytes(UTF_8);
  private static final int LONGEST_LINE_BYTES = 2 * (2 * IdLimits.BYTES + 3) + REMOVE_END.length;

  interface Destination {
    void send(int lane, byte[] csv, @Nullable LocalDate day, int pairs);
  }

  private final Ids ids;
  private final ReadOptions options;
  private final Lanes lanes;
  private final Destination destination;
  private final byte[] header;
  private final int mostBytes;
  private final int mostLaneBytes;
  private final DeltaCommits commits;
  private final Consumer<PairChange> appender = this::append;

  /// Only the lanes that have had a pair.
  private final Int2ObjectMap<Lane> filling = new Int2ObjectLinkedOpenHashMap<>();

  /// Most exports give a segment's rows together, so its ID is checked and encoded once for them.
  private @Nullable String lastSegment;

  private byte[] lastCell = {};

  Batcher(
      Ids ids, ReadOptions options, Lanes lanes, DeltaCommits commits, Destination destination) {
    this.commits = commits;
    this.ids = ids;
    this.options = options;
    this.lanes = lanes;
    this.destination = destination;
    header = options.mayRemove() ? OP_HEADER : HEADER;
    mostBytes = Math.clamp(ALL_LANES_BYTES / lanes.count(), 4 * LONGEST_LINE_BYTES, MOST_BYTES);
    mostLaneBytes = Math.clamp(ALL_LANES_BYTES / lanes.count(), mostBytes, LANE_BYTES);
  }

  /// Adds a row whole or, if it is bad, none of it.
  void add(String household, List<String> segments, RowChange row) {
    byte[] householdCell = cell(ids.household(household));
    boolean removes = options.remove || !row.op().adds();
    List<PairChange> pairs = new ArrayList<>(segments.size());
    for (String segment : segments) {
      if (!segment.equals(lastSegment)) {
        lastCell = cell(ids.segment(segment));
        lastSegment = segment;
      }
      pairs.add(new PairChange(lastCell, householdCell, removes, row.day()));
    }
    if (options.isOrdered()) {
      commits.add(pairs, row, appender);
    } else {
      pairs.forEach(appender);
    }
  }

  /// Sends every row, unless an update may be half read.
  void flush() {
    commits.pause(appender);
    flushLanes();
  }

  /// A lane may wait for its last batch before it sends another, so the lanes take turns.
  private void flushLanes() {
    List<Lane> left = new ArrayList<>(filling.values());
    while (!left.isEmpty()) {
      left.removeIf(lane -> !lane.sendFirst());
    }
  }

  /// Refuses a last row that only the input's end shows to be bad.
  void checkEnd() {
    commits.end(appender);
  }

  /// Sends every row.
  void finish() {
    commits.send(appender);
    flushLanes();
  }

  private void append(PairChange pair) {
    int number = lanes.chooser().laneOf(pair.segment(), pair.household());
    if (number != Lanes.NONE) {
      filling.computeIfAbsent(number, Lane::new).append(pair);
    }
  }

  /// A batch's place among those of its lane, which are sent in this order. A batch has one day.
  private record Turn(int wave, int day) implements Comparable<Turn> {
    static final Turn FIRST = new Turn(0, NO_DAY);

    @Override
    public int compareTo(Turn other) {
      return wave != other.wave
          ? Integer.compare(wave, other.wave)
          : Integer.compare(day, other.day);
    }

    /// The first turn of a day that is not before this one.
    Turn next(int ofDay) {
      return new Turn(ofDay < day ? wave + 1 : wave, ofDay);
    }
  }

  /// The batches that one lane is filling.
  private final class Lane {
    private final int number;
    private final TreeMap<Turn, Body> bodies = new TreeMap<>();

    /// If order matters beside days: for each pair, the last of the batches that have it.
    private final Long2ObjectMap<Turn> lastRows = new Long2ObjectOpenHashMap<>();

    private final Long2ObjectMap<Turn> lastRemovals = new Long2ObjectOpenHashMap<>();
    private int bytes;

    Lane(int number) {
      this.number = number;
    }

    void append(PairChange pair) {
      Body body = bodies.computeIfAbsent(turnOf(pair), _ -> new Body());
      bytes += body.append(pair);
      boolean isFull = bytes > mostLaneBytes || bodies.size() > MOST_LANE_BATCHES;
      if (bodies.size() > 1 && (body.isFull() || isFull)) {
        flushLanes();
      } else if (body.isFull()) {
        flush();
      }
    }

    /// Adds commute. A removal needs no day, so it joins the last batch with its pair. An add may
    /// not be sent before a removal that came first.
    private Turn turnOf(PairChange pair) {
      int day = pair.day() == null ? NO_DAY : Math.toIntExact(pair.day().toEpochDay());
      if (options.dayColumn == null || !options.isOrdered()) {
        return Turn.FIRST.next(day);
      }
      long key = pair.key();
      Turn last = lastRows.getOrDefault(key, Turn.FIRST);
      if (pair.removes()) {
        lastRemovals.put(key, last);
        return last;
      }
      Turn turn = lastRemovals.getOrDefault(key, Turn.FIRST).next(day);
      lastRows.put(key, turn.compareTo(last) > 0 ? turn : last);
      return turn;
    }

    private void flush() {
      for (boolean more = true; more; ) {
        more = sendFirst();
      }
    }

    /// Returns whether batches are left. No row may be added until there are none.
    boolean sendFirst() {
      if (!bodies.isEmpty()) {
        int day = bodies.firstKey().day();
        Body body = bodies.pollFirstEntry().getValue();
        byte[] csv = Arrays.copyOf(body.buffer, body.length);
        destination.send(number, csv, day == NO_DAY ? null : LocalDate.ofEpochDay(day), body.pairs);
      }
      if (bodies.isEmpty()) {
        lastRows.clear();
        lastRemovals.clear();
        bytes = 0;
      }
      return !bodies.isEmpty();
    }
  }

  private final class Body {
    private byte[] buffer = Arrays.copyOf(header, 4 * LONGEST_LINE_BYTES);
    private int length = header.length;
    private int pairs;

    /// Returns the bytes that it took.
    int append(PairChange pair) {
      if (length + LONGEST_LINE_BYTES > buffer.length) {
        buffer = Arrays.copyOf(buffer, Math.min(2 * buffer.length, mostBytes));
      }
      int before = length;
      put(pair.segment());
      buffer[length++] = ',';
      put(pair.household());
      put(pair.removes() ? REMOVE_END : options.isOrdered() ? ADD_END : PLAIN_END);
      pairs++;
      return length - before;
    }

    boolean isFull() {
      return pairs == MOST_PAIRS || length + LONGEST_LINE_BYTES > mostBytes;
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
