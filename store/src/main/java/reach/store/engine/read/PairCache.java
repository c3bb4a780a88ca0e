package reach.store.engine.read;

import static reach.store.engine.read.EntryRing.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import java.util.function.IntSupplier;
import reach.store.PairBuffer;
import reach.store.engine.state.Delta;
import reach.store.engine.state.Memory;
import reach.store.engine.state.Recent;
import reach.store.record.Records;
import reach.store.tree.TreeName;

/// One store's lists, or its rows, that were read last: whole, decoded, and good for many snapshots.
/// Thread-safe.
///
/// An entry has the minor numbers at one snapshot, its *base*, and a log of the changes around it. A
/// reader patches them with the changes between the base and its own snapshot, in either direction,
/// and makes the result the base if those were many. Readers also bring the logs up to date, so a store that nobody reads pays nothing. An entry whose
/// log overflows has not been read for long, and is dropped.
///
///     header  the ring's, and then the fields below
///     log     two ints a change, oldest first: its snapshot, and the low half of its record
///     room    for the log to grow
///     minors  at the base
///
/// Snapshots are stored as their distance from the [#origin].
final class PairCache {
  /// What [#read] found of a list or row.
  enum Found {
    /// It is in the buffer at the reader's snapshot.
    EXACT,
    /// The log does not reach back so far, and it is in the buffer at the view's newest snapshot.
    NEWEST,
    NOTHING
  }

  /// A whole list or row at a snapshot, and where a reader's buffer has it.
  private record Whole(int major, int snapshot, int from, int to) {}

  private static final int LENGTH = EntryRing.HEADER;
  private static final int CHANGES = LENGTH + 1;

  /// How many of the log's changes the base has.
  private static final int IN_BASE = CHANGES + 1;

  /// The log has every change after this snapshot.
  private static final int OLDEST = IN_BASE + 1;

  private static final int LOG = OLDEST + 1;
  private static final int LEAST_SLACK = 16;

  /// The ints that even an empty entry takes.
  static final int ENTRY_OVERHEAD = LOG + LEAST_SLACK;

  private static final int STAGE = 64;

  /// The ints in a line of the processor's cache.
  private static final int LINE = 16;

  private static final int LONGEST_DISTANCE = 1 << 30;

  /// Patching in a change for the next few readers takes as long as writing this many minors.
  private static final int MINORS_A_CHANGE = 400;

  /// Passing over this many changes takes as long as patching one in.
  private static final int PASSED_A_CHANGE = 20;

  private final TreeName order;
  private final IntSupplier capacity;
  private final StampedLock lock = new StampedLock();
  private final EntryRing ring = new EntryRing();

  /// The logs have every change through this snapshot.
  private volatile long through;

  /// As it was at that snapshot.
  private Recent recent = Recent.since(0);

  private long origin;

  /// How often it has been emptied.
  private long clearings;

  /// Keeps the loads that only warm the processor's cache from being optimised away.
  @SuppressWarnings("UnusedVariable")
  private int touched;

  /// @param capacity in ints
  PairCache(TreeName order, IntSupplier capacity) {
    this.order = order;
    this.capacity = capacity;
  }

  TreeName order() {
    return order;
  }

  /// The most pairs that one reader should add, so that several plans' pairs fit together.
  int maxPairsOfAReader() {
    return capacity.getAsInt() / 8;
  }

  /// For when pairs have come without a new snapshot.
  void clear() {
    long stamp = lock.writeLock();
    dropAll();
    lock.unlockWrite(stamp);
  }

  private void dropAll() {
    ring.clear();
    clearings++;
  }

  int countKept(int[] majors) {
    long stamp = lock.readLock();
    try {
      int[] entries = new int[majors.length];
      ring.findAll(majors, majors.length, entries);
      int kept = 0;
      for (int entry : entries) {
        kept += entry == NONE ? 0 : 1;
      }
      return kept;
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /// Puts a range of each list or row that is kept in the buffer, at its place in `majors`, unless
  /// that has a bitmap.
  ///
  /// @param memory that of the reader's view
  Found[] read(int[] majors, MinorRange range, long snapshot, Memory memory, PairBuffer out) {
    catchUp(memory);
    Found[] found = new Found[majors.length];
    List<Whole> bases = new ArrayList<>();
    int[] entries = new int[majors.length];
    var patch = new Patch();
    long clearingsBefore;
    long stamp = lock.readLock();
    try {
      clearingsBefore = clearings;
      ring.findAll(majors, majors.length, entries);
      int[] ints = ring.ints;
      for (int i = 0; i < majors.length; i++) {
        if (i % STAGE == 0) {
          warm(entries, i, Math.min(majors.length, i + STAGE), range);
        }
        int entry = entries[i];
        if (out.bitmaps.get(i)) {
          found[i] = Found.EXACT;
          continue;
        }
        if (entry == NONE || memory.snapshot() - origin < ints[entry + OLDEST]) {
          found[i] = Found.NOTHING;
          continue;
        }
        found[i] = snapshot - origin >= ints[entry + OLDEST] ? Found.EXACT : Found.NEWEST;
        int at = (int) ((found[i] == Found.EXACT ? snapshot : memory.snapshot()) - origin);
        int moved = endOfLog(entry, at);
        if (isDue(entry, moved, range)) {
          copy(entry, moved, MinorRange.WHOLE, patch, out, i);
          bases.add(new Whole(majors[i], at, out.starts[i], out.ends[i]));
          range.cut(out, i);
        } else {
          copy(entry, moved, range, patch, out, i);
        }
      }
    } finally {
      lock.unlockRead(stamp);
    }
    if (!bases.isEmpty()) {
      rebase(bases, out.values, clearingsBefore);
    }
    return found;
  }

  /// Overlaps the cache misses of several entries: first for the headers, and then for the logs and
  /// the minors.
  private void warm(int[] entries, int from, int to, MinorRange range) {
    int[] ints = ring.ints;
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += entries[i] == NONE ? 0 : ints[entries[i]] + ints[entries[i] + LOG];
    }
    for (int i = from; i < to; i++) {
      int entry = entries[i];
      if (entry != NONE) {
        int end = entry + ring.sizeOf(entry);
        int start = end - ints[entry + LENGTH];
        // A guess is out by about half the root of the length.
        int margin = LINE / 2 + (int) Math.sqrt(end - start) / 2;
        sum += touch(Math.max(entry, endOfBase(entry) - LINE), endOfLog(entry));
        sum +=
            touch(
                Math.max(start, MinorRange.guess(start, end, range.first()) - margin),
                Math.min(end, MinorRange.guess(start, end, range.last()) + margin));
      }
    }
    touched += sum;
  }

  private int touch(int from, int to) {
    int[] ints = ring.ints;
    int sum = ints[to - 1];
    for (int at = from; at < to; at += LINE) {
      sum += ints[at];
    }
    return sum;
  }

  /// Whether an entry should get a new base.
  ///
  /// @param moved where its changes through the reader's snapshot end
  private boolean isDue(int entry, int moved, MinorRange range) {
    int length = ring.ints[entry + LENGTH];
    double spared = (moved - endOfBase(entry)) / 2.0 * (range.share() + 1.0 / PASSED_A_CHANGE);
    return spared > 1 + (double) length / MINORS_A_CHANGE || roomIn(entry) < slackFor(length) / 2;
  }

  /// Puts an entry's range in a buffer, as the log up to `moved` leaves it.
  private void copy(
      int entry, int moved, MinorRange range, Patch patch, PairBuffer out, int place) {
    int[] ints = ring.ints;
    int base = endOfBase(entry);
    patch.start(Math.abs(moved - base) / 2);
    int undoing = moved < base ? (int) Records.REMOVAL : 0;
    for (int i = Math.min(base, moved), stop = Math.max(base, moved); i < stop; i += 2) {
      patch.add(ints[i + 1] ^ undoing, range);
    }
    int end = entry + ring.sizeOf(entry);
    int start = end - ints[entry + LENGTH];
    patch.apply(ints, range.startIn(ints, start, end), range.endIn(ints, start, end), out, place);
  }

  /// Where the changes that an entry's base has end.
  private int endOfBase(int entry) {
    return entry + LOG + 2 * ring.ints[entry + IN_BASE];
  }

  private int endOfLog(int entry) {
    return entry + LOG + 2 * ring.ints[entry + CHANGES];
  }

  /// Where an entry's changes through a snapshot end.
  private int endOfLog(int entry, int snapshot) {
    int[] ints = ring.ints;
    int end = endOfLog(entry);
    // Most snapshots that are read are among the newest.
    while (end > entry + LOG && ints[end - 2] > snapshot) {
      end -= 2;
    }
    return end;
  }

  private int roomIn(int entry) {
    return ring.sizeOf(entry) - LOG - 2 * ring.ints[entry + CHANGES] - ring.ints[entry + LENGTH];
  }

  /// The ints that a new entry has for its log to grow.
  private static int slackFor(int length) {
    return LEAST_SLACK + length / 4;
  }

  /// Makes what a reader has patched the entries' bases. An entry that is short of room also drops
  /// the changes that are no longer recent, and moves if that is not enough.
  private void rebase(List<Whole> bases, int[] minors, long clearingsBefore) {
    int limit = capacity.getAsInt();
    long stamp = lock.writeLock();
    try {
      for (int i = 0; i < bases.size() && clearings == clearingsBefore; i++) {
        Whole base = bases.get(i);
        int entry = ring.find(base.major);
        if (entry == NONE || ring.ints[entry + OLDEST] > base.snapshot) {
          continue;
        }
        int length = base.to - base.from;
        if (roomIn(entry) + ring.ints[entry + LENGTH] - length >= slackFor(length) / 2) {
          setBase(entry, base, minors);
        } else {
          int oldest =
              Math.clamp(recent.after() - origin, ring.ints[entry + OLDEST], base.snapshot);
          int[] log = Arrays.copyOfRange(ring.ints, endOfLog(entry, oldest), endOfLog(entry));
          write(base, minors, oldest, log, limit);
        }
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  private void setBase(int entry, Whole base, int[] minors) {
    int length = base.to - base.from;
    ring.ints[entry + LENGTH] = length;
    ring.ints[entry + IN_BASE] = (endOfLog(entry, base.snapshot) - entry - LOG) / 2;
    System.arraycopy(minors, base.from, ring.ints, entry + ring.sizeOf(entry) - length, length);
  }

  /// Keeps whole lists or rows that were read at a view's newest snapshot.
  ///
  /// @param places where the buffer has each
  void keep(int[] majors, int[] places, PairBuffer pairs, long snapshot) {
    int limit = capacity.getAsInt();
    long stamp = lock.writeLock();
    try {
      if (snapshot < Math.max(origin, recent.after())) {
        return;
      }
      int base = (int) (snapshot - origin);
      List<Delta> since = recent.between(snapshot, through);
      IntArrayList log = new IntArrayList();
      int[] kept = new int[majors.length];
      ring.findAll(majors, majors.length, kept);
      for (int i = 0; i < majors.length; i++) {
        if (kept[i] == NONE) {
          log.clear();
          for (Delta delta : since) {
            addChanges(delta, majors[i], log);
          }
          int[] changes = log.isEmpty() ? IntArrays.EMPTY_ARRAY : log.toIntArray();
          var read = new Whole(majors[i], base, pairs.starts[places[i]], pairs.ends[places[i]]);
          write(read, pairs.values, base, changes, limit);
        }
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  private void addChanges(Delta delta, int major, IntArrayList log) {
    long[] records = delta.in(order);
    for (int at = Records.search(records, 0, records.length, Records.of(major, 0));
        at < records.length && Records.major(records[at]) == major;
        at++) {
      log.add((int) (delta.last() - origin));
      log.add((int) records[at]);
    }
  }

  /// Writes an entry over the major's old one, if that leaves enough room.
  private void write(Whole base, int[] minors, int oldest, int[] log, int limit) {
    int length = base.to - base.from;
    int needed = LOG + log.length + length;
    int entry = ring.find(base.major);
    if (entry == NONE || ring.sizeOf(entry) < needed + slackFor(length) * 3L / 4) {
      if (needed + slackFor(length) > limit / 2) {
        if (entry != NONE) {
          ring.remove(entry);
        }
        return;
      }
      entry = ring.add(base.major, needed + slackFor(length), limit);
    }
    int[] ints = ring.ints;
    ints[entry + CHANGES] = log.length / 2;
    ints[entry + OLDEST] = oldest;
    System.arraycopy(log, 0, ints, entry + LOG, log.length);
    setBase(entry, base, minors);
  }

  /// Logs the changes through a view's newest snapshot, or starts again if some are no longer
  /// recent, or they are more than the cache could hold.
  private void catchUp(Memory memory) {
    if (memory.snapshot() <= through) {
      return;
    }
    int limit = capacity.getAsInt();
    long stamp = lock.writeLock();
    try {
      if (memory.snapshot() > through) {
        recent = memory.recent();
        ring.limit(limit);
        if (recent.after() > through
            || recent.records() > limit
            || memory.snapshot() - origin > LONGEST_DISTANCE) {
          dropAll();
          origin = memory.snapshot();
        }
        if (!ring.isEmpty()) {
          recent.between(through, memory.snapshot()).forEach(this::log);
        }
        through = memory.snapshot();
      }
    } catch (RuntimeException | Error e) {
      // Some changes may be logged already, and would be logged again.
      dropAll();
      throw e;
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  private void log(Delta delta) {
    long[] records = delta.in(order);
    int snapshot = (int) (delta.last() - origin);
    int[] ints = ring.ints;
    int[] majors = new int[4 * STAGE];
    int[] entries = new int[majors.length];
    int[] changes = new int[majors.length];
    int[] hits = new int[majors.length];
    for (int next = 0; next < records.length; ) {
      int count = 0;
      for (; next < records.length && count < majors.length; next++) {
        int major = Records.major(records[next]);
        majors[count] = major;
        changes[count] = (int) records[next];
        count += ring.mayHave(major);
      }
      ring.findAll(majors, count, entries);
      int kept = 0;
      for (int i = 0; i < count; i++) {
        hits[kept] = i;
        kept += ~entries[i] >>> 31;
      }
      int sum = 0;
      for (int hit = 0; hit < kept; hit++) {
        sum += ints[entries[hits[hit]] + CHANGES];
      }
      touched += sum;
      for (int hit = 0; hit < kept; hit++) {
        int entry = entries[hits[hit]];
        if (roomIn(entry) < 2) {
          ring.remove(entry);
        } else {
          int at = entry + LOG + 2 * ints[entry + CHANGES]++;
          ints[at] = snapshot;
          ints[at + 1] = changes[hits[hit]];
        }
      }
    }
  }
}
