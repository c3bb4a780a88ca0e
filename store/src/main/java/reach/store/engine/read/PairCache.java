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

/// The [pieces][Pieces] of one store's lists, or its rows, that were read last: decoded, and good for
/// many snapshots. Thread-safe.
///
/// An entry has the minor numbers at one snapshot, its *base*, and a log of the changes around it. A
/// reader patches them with the changes between the base and its own snapshot, in either direction,
/// and makes the result the base if those were many. Readers also bring the logs up to date, so a
/// store that nobody reads pays nothing. An entry whose log overflows has not been read for long,
/// and is dropped.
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
    /// Some log does not reach back so far, and it is in the buffer at the view's newest snapshot.
    NEWEST,
    NOTHING
  }

  /// A piece that a reader has patched whole, and where its buffer has the result.
  private record Patched(int major, int piece, int snapshot, int from, int to) {}

  private static final int PIECE = EntryRing.HEADER;
  private static final int LENGTH = PIECE + 1;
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

  /// A log has room for an entry's share of this many times the recent changes, as two ints each.
  private static final double RECENTS_IN_A_LOG = 2.5;

  private static final double LEAST_SLACK_SHARE = 1.0 / 32;
  private static final double MOST_SLACK_SHARE = 1.0 / 4;

  private final TreeName order;
  private final IntSupplier capacity;
  private final StampedLock lock = new StampedLock();
  private final EntryRing ring = new EntryRing();
  private final CutLists cutLists = new CutLists();

  /// The logs have every change through this snapshot.
  private volatile long through;

  /// As it was at that snapshot.
  private Recent recent = Recent.since(0);

  private long origin;

  /// The ints that a new entry has for its log to grow, for each minor number.
  private double slackShare = MOST_SLACK_SHARE;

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

  /// In ints.
  int capacity() {
    return capacity.getAsInt();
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

  /// Gives up its memory if its capacity has fallen.
  void fit() {
    // A stale look at the ring only puts it off, and spares the readers a wait.
    if (ring.exceeds(capacity.getAsInt())) {
      long stamp = lock.writeLock();
      ring.release();
      dropAll();
      lock.unlockWrite(stamp);
    }
  }

  private void dropAll() {
    ring.clear();
    cutLists.clear();
    clearings++;
  }

  /// How many of the lists or rows it has whole.
  int countKept(int[] majors) {
    long stamp = lock.readLock();
    try {
      int kept = 0;
      for (int entry : entriesOf(majors)) {
        kept += entry == NONE ? 0 : 1;
      }
      return kept;
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /// Some may be entries of other pieces that have the same key.
  private int[] entriesOf(int[] keys) {
    int[] entries = new int[keys.length];
    ring.findAll(keys, entries.length, entries);
    return entries;
  }

  private int find(int major, int piece) {
    int entry = ring.find(Pieces.key(major, piece));
    return entry != NONE && ring.ints[entry + PIECE] == piece ? entry : NONE;
  }

  /// Puts a range of each list or row that has all of it here in the buffer, at its place in
  /// `majors`.
  ///
  /// @param depths at which to look for each, or [WantedPieces#NONE]
  /// @param found is told of those that it looks for
  void read(
      int[] majors,
      byte[] depths,
      MinorRange range,
      LayeredView view,
      Found[] found,
      PairBuffer out) {
    Memory memory = view.memory();
    long snapshot = view.snapshot();
    catchUp(memory);
    var wanted = new WantedPieces(majors, depths, range);
    List<Patched> patched = new ArrayList<>();
    var patch = new Patch();
    long clearingsBefore;
    long stamp = lock.readLock();
    try {
      clearingsBefore = clearings;
      int[] entries = entriesOf(wanted.keys);
      for (int place = 0, warmed = 0; place < majors.length; place++) {
        int first = wanted.starts[place];
        int end = wanted.starts[place + 1];
        if (first == end) {
          continue;
        }
        if (end > warmed) {
          int from = warmed;
          warmed = Math.min(entries.length, Math.max(end, from + STAGE));
          warm(entries, from, warmed, range);
        }
        long oldest = oldestOfAll(entries, wanted.pieces, first, end);
        if (memory.snapshot() < oldest) {
          found[place] = Found.NOTHING;
          continue;
        }
        found[place] = snapshot >= oldest ? Found.EXACT : Found.NEWEST;
        int at = (int) ((snapshot >= oldest ? snapshot : memory.snapshot()) - origin);
        for (int i = first; i < end; i++) {
          int start = out.size;
          int piece = wanted.pieces[i];
          int last;
          if (copy(entries[i], at, range, patch, out)) {
            patched.add(new Patched(majors[place], piece, at, start, out.size));
            last = Pieces.search(piece, out.values, start, out.size, range.last() + 1L);
            start = Pieces.search(piece, out.values, start, out.size, range.first());
          } else {
            last = out.size;
          }
          out.starts[place] = i == first ? start : out.starts[place];
          out.ends[place] = last;
        }
      }
    } finally {
      lock.unlockRead(stamp);
    }
    if (!patched.isEmpty()) {
      rebase(patched, out.values, clearingsBefore);
    }
  }

  /// The oldest snapshot that some entries can all give, or a number above any if one is missing.
  private long oldestOfAll(int[] entries, int[] pieces, int from, int to) {
    int[] ints = ring.ints;
    int oldest = 0;
    for (int i = from; i < to; i++) {
      if (entries[i] == NONE || ints[entries[i] + PIECE] != pieces[i]) {
        return Long.MAX_VALUE;
      }
      oldest = Math.max(oldest, ints[entries[i] + OLDEST]);
    }
    return origin + oldest;
  }

  /// Overlaps the cache misses of several entries: first for the headers, and then for the logs and
  /// the minors.
  private void warm(int[] entries, int from, int to, MinorRange range) {
    int[] ints = ring.ints;
    int sum = 0;
    for (int i = from; i < to; i++) {
      int entry = Math.max(0, entries[i]);
      sum += entry + LOG < ints.length ? ints[entry] + ints[entry + LOG] : 0;
    }
    for (int i = from; i < to; i++) {
      int entry = entries[i];
      if (entry != NONE) {
        int piece = ints[entry + PIECE];
        int end = entry + ring.sizeOf(entry);
        int start = end - ints[entry + LENGTH];
        // A guess is out by about half the root of the length.
        int margin = LINE / 2 + (int) Math.sqrt(end - start) / 2;
        sum += touch(Math.max(entry, endOfBase(entry) - LINE), endOfLog(entry));
        sum +=
            touch(
                Math.max(start, Pieces.guess(piece, start, end, range.first()) - margin),
                Math.min(end, Pieces.guess(piece, start, end, range.last() + 1L) + margin));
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

  /// Appends an entry's range at a snapshot to a buffer. If it is due for a new base, this appends
  /// all of it, and returns true.
  private boolean copy(int entry, int at, MinorRange range, Patch patch, PairBuffer out) {
    int[] ints = ring.ints;
    int base = endOfBase(entry);
    int moved = endOfLog(entry, at);
    int length = ints[entry + LENGTH];
    int piece = ints[entry + PIECE];
    double share = Math.min(1, range.share() * (1 << Pieces.depthOf(piece)));
    double spared = (moved - base) / 2.0 * (share + 1.0 / PASSED_A_CHANGE);
    boolean due =
        spared > 1 + (double) length / MINORS_A_CHANGE || roomIn(entry) < slackFor(length) / 2;
    MinorRange part = due ? MinorRange.WHOLE : range;
    int end = entry + ring.sizeOf(entry);
    int from = Pieces.search(piece, ints, end - length, end, part.first());
    int to = Pieces.search(piece, ints, end - length, end, part.last() + 1L);
    if (moved == base) {
      out.add(ints, from, to);
      return due;
    }
    patch.start(Math.abs(moved - base) / 2);
    int sign = moved < base ? (int) Records.REMOVAL : 0;
    for (int i = Math.min(base, moved); i < Math.max(base, moved); i += 2) {
      patch.add(ints[i + 1] ^ sign, part);
    }
    patch.apply(ints, from, to, out);
    return due;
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
  private int slackFor(int length) {
    return LEAST_SLACK + (int) (length * slackShare);
  }

  /// Makes what a reader has patched the entries' bases. An entry that is short of room also drops
  /// the changes that are no longer recent, and moves if that is not enough.
  private void rebase(List<Patched> patched, int[] minors, long clearingsBefore) {
    int limit = capacity.getAsInt();
    long stamp = lock.writeLock();
    try {
      for (int i = 0; i < patched.size() && clearings == clearingsBefore; i++) {
        Patched next = patched.get(i);
        int entry = find(next.major, next.piece);
        if (entry == NONE || ring.ints[entry + OLDEST] > next.snapshot) {
          continue;
        }
        int length = next.to - next.from;
        if (roomIn(entry) + ring.ints[entry + LENGTH] - length >= slackFor(length) / 2) {
          setBase(entry, next, minors);
        } else {
          int oldest =
              Math.clamp(recent.after() - origin, ring.ints[entry + OLDEST], next.snapshot);
          int[] log = Arrays.copyOfRange(ring.ints, endOfLog(entry, oldest), endOfLog(entry));
          write(next, minors, oldest, log, limit);
        }
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  private void setBase(int entry, Patched base, int[] minors) {
    int length = base.to - base.from;
    ring.ints[entry + LENGTH] = length;
    ring.ints[entry + IN_BASE] = (endOfLog(entry, base.snapshot) - entry - LOG) / 2;
    System.arraycopy(minors, base.from, ring.ints, entry + ring.sizeOf(entry) - length, length);
  }

  /// Keeps lists or rows that were read at a view's newest snapshot.
  ///
  /// @param places where the buffer has each
  /// @param range what was read of each, which is whole pieces of this depth
  void keep(
      int[] majors, int[] places, PairBuffer pairs, MinorRange range, int depth, long snapshot) {
    int limit = capacity.getAsInt();
    int firstPiece = Pieces.holding(range.first(), depth);
    int lastPiece = Pieces.holding(range.last(), depth);
    long stamp = lock.writeLock();
    try {
      if (snapshot < Math.max(origin, recent.after())) {
        return;
      }
      int base = (int) (snapshot - origin);
      List<Delta> since = recent.between(snapshot, through);
      for (int i = 0; i < majors.length; i++) {
        int from = pairs.starts[places[i]];
        for (int piece = firstPiece, to; piece <= lastPiece; piece++, from = to) {
          to = pairs.ends[places[i]];
          to = piece == lastPiece ? to : endOfPiece(piece, pairs.values, from, to);
          if (find(majors[i], piece) == NONE) {
            var read = new Patched(majors[i], piece, base, from, to);
            write(read, pairs.values, base, changesTo(majors[i], piece, since), limit);
          }
        }
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  private static int endOfPiece(int piece, int[] minors, int from, int to) {
    return MinorRange.advance(minors, from, to, Pieces.lastMinor(piece) + 1);
  }

  /// A piece's log of some snapshots.
  private int[] changesTo(int major, int piece, List<Delta> deltas) {
    if (deltas.isEmpty()) {
      return IntArrays.EMPTY_ARRAY;
    }
    long first = Records.of(major, Pieces.firstMinor(piece));
    long last = Records.of(major, Pieces.lastMinor(piece)) | Records.REMOVAL;
    IntArrayList log = new IntArrayList();
    for (Delta delta : deltas) {
      long[] records = delta.in(order);
      for (int at = Records.search(records, 0, records.length, first);
          at < records.length && records[at] <= last;
          at++) {
        log.add((int) (delta.last() - origin));
        log.add((int) records[at]);
      }
    }
    return log.toIntArray();
  }

  /// Writes an entry over the one that has its key, if that leaves enough room.
  private void write(Patched base, int[] minors, int oldest, int[] log, int limit) {
    int length = base.to - base.from;
    int needed = LOG + log.length + length;
    int key = Pieces.key(base.major, base.piece);
    int entry = ring.find(key);
    if (entry == NONE || ring.sizeOf(entry) < needed + slackFor(length) * 3L / 4) {
      if (needed + slackFor(length) > limit / 2) {
        if (entry != NONE) {
          ring.remove(entry);
        }
        return;
      }
      entry = ring.add(key, needed + slackFor(length), limit);
    }
    int[] ints = ring.ints;
    ints[entry + PIECE] = base.piece;
    ints[entry + CHANGES] = log.length / 2;
    ints[entry + OLDEST] = oldest;
    System.arraycopy(log, 0, ints, entry + LOG, log.length);
    setBase(entry, base, minors);
    if (base.piece != Pieces.WHOLE && !cutLists.add(base.major, base.piece)) {
      noteCutListsAnew();
    }
  }

  private void noteCutListsAnew() {
    int[] ints = ring.ints;
    int[] cut = ring.entries().filter(entry -> ints[entry + PIECE] != Pieces.WHOLE).toArray();
    cutLists.makeRoom(cut.length);
    for (int entry : cut) {
      int piece = ints[entry + PIECE];
      boolean _ = cutLists.add(Pieces.majorOf(ring.keyOf(entry), piece), piece);
    }
  }

  /// Logs the changes through a view's newest snapshot, or starts again if some are no longer
  /// recent, or they are more than the cache could hold.
  private void catchUp(Memory memory) {
    if (memory.snapshot() <= through) {
      return;
    }
    fit();
    int limit = capacity.getAsInt();
    long stamp = lock.writeLock();
    try {
      if (memory.snapshot() > through) {
        recent = memory.recent();
        double churn = (double) recent.records() / Math.max(1, memory.totals().pairs());
        slackShare = Math.clamp(2 * RECENTS_IN_A_LOG * churn, LEAST_SLACK_SHARE, MOST_SLACK_SHARE);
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
    int[] keys = new int[4 * STAGE + Character.SIZE];
    int[] pieces = new int[keys.length];
    int[] changes = new int[keys.length];
    int[] entries = new int[keys.length];
    for (int next = 0; next < records.length; ) {
      int count = 0;
      for (; next < records.length && count < 4 * STAGE; next++) {
        int major = Records.major(records[next]);
        keys[count] = major;
        pieces[count] = Pieces.WHOLE;
        changes[count] = (int) records[next];
        count += ring.mayHave(major);
        for (int depths = cutLists.depthsOf(major); depths != 0; depths &= depths - 1) {
          int minor = Records.minor(records[next]);
          pieces[count] = Pieces.holding(minor, Integer.numberOfTrailingZeros(depths));
          keys[count] = Pieces.key(major, pieces[count]);
          changes[count] = (int) records[next];
          count += ring.mayHave(keys[count]);
        }
      }
      ring.findAll(keys, count, entries);
      append((int) (delta.last() - origin), entries, pieces, changes, count);
    }
  }

  /// Logs each change in its entry, if it has one that is of its piece. It overwrites the arrays.
  private void append(int snapshot, int[] entries, int[] pieces, int[] changes, int count) {
    int[] ints = ring.ints;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int entry = entries[i];
      entries[kept] = entry;
      pieces[kept] = pieces[i];
      changes[kept] = changes[i];
      kept += ~entry >>> 31;
    }
    int sum = 0;
    for (int i = 0; i < kept; i++) {
      sum += ints[entries[i] + CHANGES];
    }
    touched += sum;
    for (int i = 0; i < kept; i++) {
      int entry = entries[i];
      if (ints[entry + PIECE] != pieces[i]) {
        continue;
      }
      if (roomIn(entry) < 2) {
        ring.remove(entry);
      } else {
        int at = entry + LOG + 2 * ints[entry + CHANGES]++;
        ints[at] = snapshot;
        ints[at + 1] = changes[i];
      }
    }
  }
}
