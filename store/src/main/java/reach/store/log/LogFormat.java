package reach.store.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Days;
import reach.sketch.Households;
import reach.store.days.DayRecords;
import reach.store.days.UpdateFormat;
import reach.store.record.BlockFormat;
import reach.store.record.LittleEndian;
import reach.store.record.RadixSort;
import reach.store.record.Records;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The content of a log's frame: a snapshot's number, and then its entries. Each is a kind and its
/// fields, as [WireWriter] writes them:
///
///     1  Numbered  positions, placements
///     2  Changed   gained, whether the records are of rows, records
///     3  Staged    load, records
///     4  Closed    load
///     5  Erased    households
///     6  Staged    load, day, records
///     7  Dated     records, each of whose blocks ends with an [UpdateFormat]
///
/// A frame has at most one of the first kind, and that comes first.
///
/// Changes are written in whichever order is likely to be smaller. Records are their count, their
/// mask, and bytes that hold, for each block, its first record (8 bytes), its length (2 bytes) and
/// the block in [BlockFormat].
///
/// An instance is for one thread.
public final class LogFormat {
  private static final int NUMBERED = 1;
  private static final int CHANGED = 2;
  private static final int STAGED = 3;
  private static final int CLOSED = 4;
  private static final int ERASED = 5;
  private static final int STAGED_ON_A_DAY = 6;
  private static final int DATED = 7;
  private static final int BLOCK_HEADER = 10;
  private static final int MAX_BLOCK_BYTES =
      BLOCK_HEADER + BlockFormat.MAX_BYTES + UpdateFormat.MAX_BYTES;
  private static final int[] NO_UPDATES = {};

  private final BlockFormat blocks = new BlockFormat();
  private final RadixSort sorter = new RadixSort();

  public byte[] write(long snapshot, List<LogEntry> entries) {
    var out = new WireWriter();
    out.writeVarint(snapshot);
    entries.forEach(entry -> write(entry, out));
    return out.toBytes();
  }

  /// One entry, for an [Outline].
  public byte[] write(LogEntry entry) {
    var out = new WireWriter();
    write(entry, out);
    return out.toBytes();
  }

  public static byte[] write(long snapshot, Outline outline) {
    var out = new WireWriter();
    out.writeVarint(snapshot);
    if (outline.numbered().size() > 0) {
      out.writeVarint(NUMBERED);
      outline.numbered().write(out);
    }
    outline.entries().forEach(out::writeRaw);
    return out.toBytes();
  }

  private void write(LogEntry entry, WireWriter out) {
    switch (entry) {
      case LogEntry.Numbered(Households households) -> {
        out.writeVarint(NUMBERED);
        households.write(out);
      }
      case LogEntry.Changed(long[] lists, long[] rows, int gained) -> {
        boolean byRow =
            4L * Records.majorsIn(rows, rows.length) < Records.majorsIn(lists, lists.length);
        out.writeVarint(CHANGED);
        out.writeInt(gained);
        out.writeBoolean(byRow);
        writeRecords(byRow ? rows : lists, NO_UPDATES, out);
      }
      case LogEntry.Staged(long load, int day, long[] records) -> {
        out.writeVarint(day == Days.NONE ? STAGED : STAGED_ON_A_DAY);
        out.writeVarint(load);
        if (day != Days.NONE) {
          out.writeVarint(day);
        }
        writeRecords(records, NO_UPDATES, out);
      }
      case LogEntry.Dated(DayRecords days) -> {
        out.writeVarint(DATED);
        writeRecords(days.keys(), days.updates(), out);
      }
      case LogEntry.Closed(long load) -> {
        out.writeVarint(CLOSED);
        out.writeVarint(load);
      }
      case LogEntry.Erased(int[] households) -> {
        out.writeVarint(ERASED);
        out.writeInts(households);
      }
    }
  }

  /// It decodes no record, so it can be tried on a damaged frame.
  public static Outline outlineOf(byte[] content) {
    return split(content, /* changesToo= */ false);
  }

  /// The same, with its changes in their places among the entries.
  public static Outline entriesOf(byte[] content) {
    return split(content, /* changesToo= */ true);
  }

  private static Outline split(byte[] content, boolean changesToo) {
    var in = new WireReader(content);
    long _ = in.readVarint();
    Households numbered = Households.NONE;
    List<byte[]> entries = new ArrayList<>();
    while (in.hasMore()) {
      int start = in.position();
      int kind = (int) in.readVarint();
      switch (kind) {
        case NUMBERED -> numbered = Households.read(in);
        case CHANGED -> {
          int _ = in.readInt();
          boolean _ = in.readBoolean();
          skipRecords(in);
        }
        case STAGED -> {
          long _ = in.readVarint();
          skipRecords(in);
        }
        case STAGED_ON_A_DAY -> {
          long _ = in.readVarint();
          long _ = in.readVarint();
          skipRecords(in);
        }
        case DATED -> skipRecords(in);
        case CLOSED -> in.readVarint();
        case ERASED -> in.readInts();
        default -> throw unknownEntry();
      }
      if (kind > CHANGED || (kind == CHANGED && changesToo)) {
        entries.add(Arrays.copyOfRange(content, start, in.position()));
      }
    }
    return new Outline(numbered, entries);
  }

  /// The numbers of each [LogEntry.Erased] in a frame. It decodes no record.
  public static List<int[]> erasuresIn(byte[] content) {
    return outlineOf(content).entries().stream()
        .filter(entry -> entry[0] == ERASED)
        .map(entry -> new WireReader(Arrays.copyOfRange(entry, 1, entry.length)).readInts())
        .toList();
  }

  public static boolean isChanged(byte[] entry) {
    return entry[0] == CHANGED;
  }

  static boolean isDated(byte[] entry) {
    return entry[0] == DATED;
  }

  private static void skipRecords(WireReader in) {
    long _ = in.readVarint();
    long _ = in.readLong();
    byte[] _ = in.readBytes();
  }

  private static Refusal unknownEntry() {
    return new Refusal(Reason.DAMAGED, "a change log has an unknown entry");
  }

  public static long snapshotOf(byte[] content) {
    return new WireReader(content).readVarint();
  }

  public List<LogEntry> read(byte[] content) {
    var in = new WireReader(content);
    long _ = in.readVarint();
    List<LogEntry> entries = new ArrayList<>();
    while (in.hasMore()) {
      entries.add(
          switch ((int) in.readVarint()) {
            case NUMBERED -> new LogEntry.Numbered(Households.read(in));
            case CHANGED -> readChanged(in);
            case STAGED -> new LogEntry.Staged(in.readVarint(), Days.NONE, readRecords(in));
            case STAGED_ON_A_DAY ->
                new LogEntry.Staged(in.readVarint(), (int) in.readVarint(), readRecords(in));
            case DATED -> readDated(in);
            case CLOSED -> new LogEntry.Closed(in.readVarint());
            case ERASED -> new LogEntry.Erased(in.readInts());
            default -> throw unknownEntry();
          });
    }
    return entries;
  }

  private LogEntry readChanged(WireReader in) {
    int gained = in.readInt();
    boolean byRow = in.readBoolean();
    long[] records = readRecords(in);
    long[] swapped = sorter.swapped(records);
    return new LogEntry.Changed(byRow ? swapped : records, byRow ? records : swapped, gained);
  }

  private void writeRecords(long[] records, int[] updates, WireWriter out) {
    long mask = Records.maskOf(records);
    byte[] bytes = new byte[0];
    int size = 0;
    for (int from = 0, count; from < records.length; from += count) {
      if (bytes.length < size + MAX_BLOCK_BYTES) {
        int likely = 4 * (records.length - from);
        bytes = Arrays.copyOf(bytes, size + likely + MAX_BLOCK_BYTES * 3 / 2);
      }
      count = BlockFormat.fitting(records, from, records.length, mask);
      int end = blocks.encode(records, from, count, mask, bytes, size + BLOCK_HEADER);
      if (updates.length > 0) {
        end = UpdateFormat.encode(updates, from, count, bytes, end);
      }
      LittleEndian.putLong(bytes, size, records[from]);
      LittleEndian.putChar(bytes, size + Long.BYTES, end - size - BLOCK_HEADER);
      size = end;
    }
    out.writeVarint(records.length);
    out.writeLong(mask);
    out.writeBytes(Arrays.copyOf(bytes, size));
  }

  private static LogEntry readDated(WireReader in) {
    int[] updates = new int[Math.toIntExact(in.readVarint())];
    return new LogEntry.Dated(new DayRecords(readBlocks(in, updates.length, updates), updates));
  }

  private static long[] readRecords(WireReader in) {
    return readBlocks(in, Math.toIntExact(in.readVarint()), NO_UPDATES);
  }

  private static long[] readBlocks(WireReader in, int total, int[] updates) {
    long[] records = new long[total];
    long mask = in.readLong();
    byte[] exact = in.readBytes();
    // Decoding reads whole words.
    byte[] bytes = Arrays.copyOf(exact, exact.length + Long.BYTES);
    for (int at = 0, count = 0; at < exact.length; ) {
      long first = LittleEndian.longAt(bytes, at);
      int before = count;
      count =
          BlockFormat.decode(bytes, at + BLOCK_HEADER, first, mask, Records.END, records, count);
      at += BLOCK_HEADER + LittleEndian.charAt(bytes, at + Long.BYTES);
      if (updates.length > 0) {
        UpdateFormat.decode(bytes, at, count - before, updates, before);
      }
    }
    return records;
  }
}
