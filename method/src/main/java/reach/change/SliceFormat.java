package reach.change;

import static reach.base.Checks.require;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Arc;
import reach.sketch.Households;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A slice: one group's changes in one snapshot. With no changes it has no bytes. Otherwise it is
/// the format version, 2, and then records until the end. Each is a byte for its kind, and its
/// fields as [WireWriter] writes them:
///
///     1  Pairs    load, positions, placements, each household's count (packed), entries
///     2  Erase    positions, placements
///     3  Declare  load, segments
///     4  Commit   load
///     5  Abandon  load
///     6  Delete   segments
///     7  Pairs    as 1, but for entries it has the lengths of their runs (packed), and each run's
///                 entry. Rows that come segment by segment then take 12 bytes instead of 16.
///     8  Delete   segments as a RoaringBitmap in its portable format, where that is the shorter
///     9  Describe a [DetailColumn]
///    10  Pairs    day, and then a record of kind 1 or 7
///    11  Commit   load, day, the expiring segments as in 8
///    12  Redate   day, segments as in 8
///    13  Expire   today, days, segments as in 8
///    14  Expire   the same, for one that recovers days. It is written from format level 8 on.
///    15  Expire   an [Arc], and then the fields of 14. It is written from format level 9 on.
///
/// Release 0.3.0 wrote version 1, which only adds. After the version it has, until the end,
///
///     8 bytes   household position
///     4 bytes   household placement
///     varint    count n
///     4n bytes  segment numbers
public final class SliceFormat {
  private static final int ADDS_ONLY_VERSION = 1;
  private static final int VERSION = 2;

  private static final int PAIRS = 1;
  private static final int ERASE = 2;
  private static final int DECLARE = 3;
  private static final int COMMIT = 4;
  private static final int ABANDON = 5;
  private static final int DELETE = 6;
  private static final int PAIRS_IN_RUNS = 7;
  private static final int DELETE_BY_BITMAP = 8;
  private static final int DESCRIBE = 9;
  private static final int DATED_PAIRS = 10;
  private static final int DATED_COMMIT = 11;
  private static final int REDATE = 12;
  private static final int EXPIRE = 13;
  private static final int RECOVERING_EXPIRE = 14;
  private static final int EXPIRE_IN_ARC = 15;

  private SliceFormat() {}

  public static byte[] write(Change... changes) {
    if (changes.length == 0) {
      return new byte[0];
    }
    var out = new WireWriter(Arrays.stream(changes).mapToInt(SliceFormat::expectedBytes).sum());
    out.writeVarint(VERSION);
    for (Change change : changes) {
      write(change, out);
    }
    return out.toBytes();
  }

  /// A guess that spares the writer from growing. Most households' counts take a few bits.
  private static int expectedBytes(Change change) {
    int header = 64;
    return change instanceof Change.Pairs pairs
        ? header + 13 * pairs.households().size() + Integer.BYTES * pairs.entries().length
        : header;
  }

  private static void write(Change change, WireWriter out) {
    switch (change) {
      case Change.Pairs(long load, Households households, int[] starts, int[] entries, int day) -> {
        if (day != Days.NONE) {
          out.writeVarint(DATED_PAIRS);
          out.writeVarint(day);
        }
        int runs = countRuns(entries);
        boolean inRuns = runs < entries.length / 2 && allowsRuns(households, entries.length);
        out.writeVarint(inRuns ? PAIRS_IN_RUNS : PAIRS);
        out.writeVarint(load);
        households.write(out);
        int[] counts = new int[households.size()];
        for (int i = 0; i < counts.length; i++) {
          counts[i] = starts[i + 1] - starts[i];
        }
        out.writePacked(counts, counts.length);
        if (inRuns) {
          writeRuns(entries, runs, out);
        } else {
          out.writeInts(entries);
        }
      }
      case Change.Erase(Households households) -> {
        out.writeVarint(ERASE);
        households.write(out);
      }
      case Change.Declare(long load, int[] segments) -> {
        out.writeVarint(DECLARE);
        out.writeVarint(load);
        out.writeInts(segments);
      }
      case Change.Commit commit when commit.expiring().isEmpty() -> {
        out.writeVarint(COMMIT);
        out.writeVarint(commit.load());
      }
      case Change.Commit(long load, int day, RoaringBitmap expiring) -> {
        out.writeVarint(DATED_COMMIT);
        out.writeVarint(load);
        out.writeVarint(day);
        out.writeBytes(bytesOf(expiring));
      }
      case Change.Redate(int day, RoaringBitmap segments) -> {
        out.writeVarint(REDATE);
        out.writeVarint(day);
        out.writeBytes(bytesOf(segments));
      }
      case Change.Expire(
              int today,
              int days,
              RoaringBitmap segments,
              boolean recovers,
              Arc arc) -> {
        if (arc.isWhole()) {
          out.writeVarint(recovers ? RECOVERING_EXPIRE : EXPIRE);
        } else {
          out.writeVarint(EXPIRE_IN_ARC);
          arc.write(out);
        }
        out.writeVarint(today);
        out.writeVarint(days);
        out.writeBytes(bytesOf(segments));
      }
      case Change.Describe(DetailColumn column) -> {
        out.writeVarint(DESCRIBE);
        column.write(out);
      }
      case Change.Abandon(long load) -> {
        out.writeVarint(ABANDON);
        out.writeVarint(load);
      }
      case Change.Delete(RoaringBitmap listed)
          when listed.serializedSizeInBytes() < Integer.BYTES * listed.getLongCardinality() -> {
        out.writeVarint(DELETE_BY_BITMAP);
        out.writeBytes(bytesOf(listed));
      }
      case Change.Delete delete -> {
        out.writeVarint(DELETE);
        out.writeInts(delete.segments());
      }
    }
  }

  private static int countRuns(int[] entries) {
    int runs = Math.min(1, entries.length);
    for (int i = 1; i < entries.length; i++) {
      runs += entries[i] == entries[i - 1] ? 0 : 1;
    }
    return runs;
  }

  /// Households take bytes of their own, so this keeps a short record from filling the memory.
  private static boolean allowsRuns(Households households, int entries) {
    return entries >= 0 && entries <= 2L * households.size();
  }

  private static void writeRuns(int[] entries, int runs, WireWriter out) {
    int[] lengths = new int[runs];
    int[] values = new int[runs];
    for (int run = 0, end = 0; run < runs; run++) {
      int start = end;
      values[run] = entries[start];
      while (end < entries.length && entries[end] == values[run]) {
        end++;
      }
      lengths[run] = end - start;
    }
    out.writePacked(lengths, runs);
    out.writeInts(values);
  }

  private static Change.Pairs readInRuns(WireReader in) {
    long load = in.readVarint();
    Households households = Households.read(in);
    int[] starts = startsOf(in.readPacked());
    int[] lengths = in.readPacked();
    int[] values = in.readInts();
    int count = starts[starts.length - 1];
    require(
        allowsRuns(households, count)
            && lengths.length == values.length
            && Arrays.stream(lengths).asLongStream().sum() == count,
        "a slice's runs do not add up to its pairs");
    int[] entries = new int[count];
    for (int run = 0, start = 0; run < lengths.length; start += lengths[run++]) {
      Arrays.fill(entries, start, start + lengths[run], values[run]);
    }
    return new Change.Pairs(load, households, starts, entries);
  }

  /// A slice's records, in order.
  public static List<Change> read(byte[] slice) {
    if (slice.length == 0) {
      return List.of();
    }
    var in = new WireReader(slice);
    if (slice[0] == ADDS_ONLY_VERSION) {
      return List.of(readAddsOnly(in));
    }
    in.expectVersion("a slice", VERSION);
    var changes = new ArrayList<Change>();
    while (in.hasMore()) {
      changes.add(readChange(in));
    }
    return changes;
  }

  private static Change readChange(WireReader in) {
    int kind = (int) in.readVarint();
    return switch (kind) {
      case DATED_PAIRS -> {
        int day = (int) in.readVarint();
        yield readPairs((int) in.readVarint(), in).on(day);
      }
      case DATED_COMMIT ->
          new Change.Commit(in.readVarint(), (int) in.readVarint(), bitmapOf(in.readBytes()));
      case REDATE -> new Change.Redate((int) in.readVarint(), bitmapOf(in.readBytes()));
      case EXPIRE, RECOVERING_EXPIRE, EXPIRE_IN_ARC -> {
        Arc arc = kind == EXPIRE_IN_ARC ? Arc.read(in) : Arc.ALL;
        yield new Change.Expire(
            (int) in.readVarint(),
            (int) in.readVarint(),
            bitmapOf(in.readBytes()),
            kind != EXPIRE,
            arc);
      }
      case ERASE -> new Change.Erase(Households.read(in));
      case DECLARE -> new Change.Declare(in.readVarint(), in.readInts());
      case COMMIT -> new Change.Commit(in.readVarint());
      case ABANDON -> new Change.Abandon(in.readVarint());
      case DESCRIBE -> new Change.Describe(DetailColumn.read(in));
      case DELETE -> new Change.Delete(in.readInts());
      case DELETE_BY_BITMAP -> new Change.Delete(bitmapOf(in.readBytes()));
      default -> readPairs(kind, in);
    };
  }

  private static Change.Pairs readPairs(int kind, WireReader in) {
    return switch (kind) {
      case PAIRS ->
          new Change.Pairs(
              in.readVarint(), Households.read(in), startsOf(in.readPacked()), in.readInts());
      case PAIRS_IN_RUNS -> readInRuns(in);
      default -> throw new Refusal(Reason.MALFORMED, "a slice has a record of an unknown kind");
    };
  }

  private static int[] startsOf(int[] counts) {
    int[] starts = new int[counts.length + 1];
    for (int i = 0; i < counts.length; i++) {
      starts[i + 1] = starts[i] + counts[i];
    }
    return starts;
  }

  private static Change.Pairs readAddsOnly(WireReader in) {
    in.expectVersion("a slice", ADDS_ONLY_VERSION);
    var positions = new LongArrayList();
    var placements = new IntArrayList();
    var starts = IntArrayList.of(0);
    var entries = new IntArrayList();
    while (in.hasMore()) {
      positions.add(in.readLong());
      placements.add(in.readInt());
      for (int left = in.readCount(4); left > 0; left--) {
        entries.add(in.readInt());
      }
      starts.add(entries.size());
    }
    var households = new Households(positions.toLongArray(), placements.toIntArray());
    return new Change.Pairs(
        Change.Pairs.LIVE, households, starts.toIntArray(), entries.toIntArray());
  }

  /// One slice with the records of several, in order. All must be of one version, or empty.
  public static byte[] join(List<byte[]> slices) {
    List<byte[]> filled = slices.stream().filter(slice -> slice.length > 0).toList();
    if (filled.size() == 1) {
      return filled.getFirst();
    }
    var joined = new ByteArrayOutputStream(filled.stream().mapToInt(slice -> slice.length).sum());
    for (byte[] slice : filled) {
      int skip = joined.size() == 0 ? 0 : 1;
      joined.write(slice, skip, slice.length - skip);
    }
    return joined.toByteArray();
  }

  private static byte[] bytesOf(RoaringBitmap segments) {
    var bytes = ByteBuffer.allocate(segments.serializedSizeInBytes());
    segments.serialize(bytes);
    return bytes.array();
  }

  private static RoaringBitmap bitmapOf(byte[] bytes) {
    var bitmap = new RoaringBitmap();
    try {
      bitmap.deserialize(ByteBuffer.wrap(bytes));
    } catch (IOException | RuntimeException _) {
      // The library reports a garbled bitmap with all kinds of exceptions.
      throw new Refusal(Reason.DAMAGED, "a change's segments are garbled");
    }
    return bitmap;
  }
}
