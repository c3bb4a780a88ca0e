package reach.load;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import reach.load.input.BadInput;

/// Adds of one commit of a change feed, found by their [PairKey]. A commit may rewrite a whole
/// table, so all but a small one are kept in temporary files. For one thread.
///
///     a row    its day, its two lengths, and then its segment and household
///     a slot   a key, and the offset of its row plus one; 0 while it is free
final class CommitAdds {
  private static final int FIRST_BYTES = 256;
  private static final int ROW_HEADER_BYTES = 3 * Integer.BYTES;
  private static final int SLOT_BYTES = 2 * Long.BYTES;
  private static final int NO_DAY = Integer.MIN_VALUE;
  private static final int ZEROS_BYTES = 1 << 20;

  private final long mostHeapBytes;
  private MemorySegment rows;
  private MemorySegment slots;
  private long rowBytes;
  private long count;

  CommitAdds(long mostHeapBytes) {
    this.mostHeapBytes = mostHeapBytes;
    rows = allocate(FIRST_BYTES);
    slots = allocate(FIRST_BYTES);
  }

  boolean isEmpty() {
    return count == 0;
  }

  void add(PairChange add) {
    long key = add.key();
    for (PairChange known : withKey(key)) {
      if (known.spelling().equals(add.spelling()) && Objects.equals(known.day(), add.day())) {
        return;
      }
    }
    if (4 * (count + 1) * SLOT_BYTES > 3 * slots.byteSize()) {
      growSlots();
    }
    put(slots, key, append(add) + 1);
    count++;
  }

  /// Those that may be of the same pair.
  List<PairChange> like(PairChange change) {
    return isEmpty() ? List.of() : withKey(change.key());
  }

  private List<PairChange> withKey(long key) {
    List<PairChange> found = new ArrayList<>();
    for (long at = firstSlot(slots, key); placeAt(slots, at) != 0; at = nextSlot(slots, at)) {
      if (slots.get(JAVA_LONG, at) == key) {
        found.add(rowAt(placeAt(slots, at) - 1));
      }
    }
    return found;
  }

  private long append(PairChange add) {
    long start = rowBytes;
    int segment = add.segment().length;
    int household = add.household().length;
    long end = start + ROW_HEADER_BYTES + segment + household;
    if (end > rows.byteSize()) {
      rows = allocate(2 * Long.highestOneBit(end)).copyFrom(rows);
    }
    LocalDate day = add.day();
    rows.set(JAVA_INT_UNALIGNED, start, day == null ? NO_DAY : Math.toIntExact(day.toEpochDay()));
    rows.set(JAVA_INT_UNALIGNED, start + Integer.BYTES, segment);
    rows.set(JAVA_INT_UNALIGNED, start + 2 * Integer.BYTES, household);
    MemorySegment.copy(add.segment(), 0, rows, JAVA_BYTE, start + ROW_HEADER_BYTES, segment);
    MemorySegment.copy(add.household(), 0, rows, JAVA_BYTE, end - household, household);
    rowBytes = end;
    return start;
  }

  private PairChange rowAt(long start) {
    int day = rows.get(JAVA_INT_UNALIGNED, start);
    int segment = rows.get(JAVA_INT_UNALIGNED, start + Integer.BYTES);
    int household = rows.get(JAVA_INT_UNALIGNED, start + 2 * Integer.BYTES);
    return new PairChange(
        rows.asSlice(start + ROW_HEADER_BYTES, segment).toArray(JAVA_BYTE),
        rows.asSlice(start + ROW_HEADER_BYTES + segment, household).toArray(JAVA_BYTE),
        /* removes= */ false,
        day == NO_DAY ? null : LocalDate.ofEpochDay(day));
  }

  private void growSlots() {
    MemorySegment larger = allocate(2 * slots.byteSize());
    for (long at = 0; at < slots.byteSize(); at += SLOT_BYTES) {
      if (placeAt(slots, at) != 0) {
        put(larger, slots.get(JAVA_LONG, at), placeAt(slots, at));
      }
    }
    slots = larger;
  }

  private static void put(MemorySegment slots, long key, long place) {
    long at = firstSlot(slots, key);
    while (placeAt(slots, at) != 0) {
      at = nextSlot(slots, at);
    }
    slots.set(JAVA_LONG, at, key);
    slots.set(JAVA_LONG, at + Long.BYTES, place);
  }

  private static long placeAt(MemorySegment slots, long at) {
    return slots.get(JAVA_LONG, at + Long.BYTES);
  }

  private static long firstSlot(MemorySegment slots, long key) {
    return (HashCommon.mix(key) * SLOT_BYTES) & (slots.byteSize() - 1);
  }

  private static long nextSlot(MemorySegment slots, long at) {
    return (at + SLOT_BYTES) & (slots.byteSize() - 1);
  }

  /// @param bytes a power of two
  private MemorySegment allocate(long bytes) {
    if (bytes <= mostHeapBytes) {
      return MemorySegment.ofArray(new long[Math.toIntExact(bytes / Long.BYTES)]);
    }
    try (var file =
        FileChannel.open(
            Files.createTempFile("reach-commit", null), READ, WRITE, DELETE_ON_CLOSE)) {
      // Written out, since a full disk would otherwise show only as a fault in the mapping.
      ByteBuffer zeros = ByteBuffer.allocate((int) Math.min(bytes, ZEROS_BYTES));
      while (file.position() < bytes) {
        file.write(zeros.clear());
      }
      return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, Arena.ofAuto());
    } catch (IOException e) {
      throw new BadInput("cannot keep a large commit in a temporary file: " + e.getMessage());
    }
  }
}
