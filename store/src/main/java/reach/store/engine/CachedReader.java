package reach.store.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import reach.base.Reason;
import reach.base.Refusal;
import reach.wire.Radix;
import reach.store.PairBuffer;
import reach.store.engine.PairCache.Found;
import reach.store.record.Longs;
import reach.store.record.Records;

/// Reads a snapshot's lists, or its rows, through a [PairCache]. The [Pieces] that the cache lacks
/// are read whole at the view's newest snapshot and kept, and the later changes are then undone. For
/// one thread.
final class CachedReader {
  /// Some of a batch's pieces, in ascending order, and their places in it.
  private static final class Selection {
    final LongArrayList keys = new LongArrayList();
    final IntArrayList places = new IntArrayList();

    /// The distinct lists or rows that they belong to.
    final IntArrayList majors = new IntArrayList();

    void add(long key, int place) {
      keys.add(key);
      places.add(place);
      if (majors.isEmpty() || majors.topInt() != Pieces.majorOf(key)) {
        majors.add(Pieces.majorOf(key));
      }
    }
  }

  private final LayeredView layers;
  private final PairCache cache;
  private final IntUnaryOperator levelOf;

  /// How many more pairs this reader may keep.
  private long allowance;

  /// @param levelOf how finely to cut a list or row; no result depends on it
  CachedReader(LayeredView layers, PairCache cache, IntUnaryOperator levelOf) {
    this.layers = layers;
    this.cache = cache;
    this.levelOf = levelOf;
    allowance = cache.maxPairsOfAReader();
  }

  /// How many of some lists or rows have their first piece in the cache.
  int countKept(int[] majors) {
    return cache.countKept(
        Arrays.stream(majors)
            .mapToLong(major -> Pieces.keyOf(major, 0, levelOf.applyAsInt(major)))
            .toArray());
  }

  /// @param majors distinct, in any order
  void read(int[] majors, MinorRange range, PairBuffer out) {
    long[] keys = piecesOf(majors, range);
    out.clear(keys.length);
    Found[] found = cache.read(keys, range, layers.snapshot(), layers.memory(), out);
    long[] rest = new long[keys.length];
    int count = 0;
    for (int place = 0; place < keys.length; place++) {
      rest[count] = (long) Pieces.majorOf(keys[place]) << 32 | place;
      count += found[place] == Found.EXACT ? 0 : 1;
    }
    if (count > 0) {
      long[] ascending = sorted(rest, count);
      var inexact = new Selection();
      for (int i = 0; i < count; i++) {
        inexact.add(keys[(int) ascending[i]], (int) ascending[i]);
      }
      readRest(inexact, found, range, out);
    }
    if (keys.length > majors.length) {
      join(keys, out);
    }
  }

  private long[] piecesOf(int[] majors, MinorRange range) {
    var keys = new LongArrayList(majors.length);
    for (int major : majors) {
      int level = levelOf.applyAsInt(major);
      long last = Pieces.keyOf(major, range.last(), level);
      for (long key = Pieces.keyOf(major, range.first(), level); key <= last; key++) {
        keys.add(key);
      }
    }
    return keys.toLongArray();
  }

  private void readRest(Selection rest, Found[] found, MinorRange range, PairBuffer out) {
    int[] lengths = newestLengths(rest.majors.toIntArray());
    Selection[] admitted = new Selection[Pieces.LEVELS];
    Arrays.setAll(admitted, _ -> new Selection());
    var uncached = new Selection();
    var newest = new Selection();
    IntArrayList wholeLengths = new IntArrayList();
    for (int i = 0, major = 0; i < rest.keys.size(); i++) {
      long key = rest.keys.getLong(i);
      int place = rest.places.getInt(i);
      int level = Pieces.levelOf(key);
      major += rest.majors.getInt(major) == Pieces.majorOf(key) ? 0 : 1;
      if (found[place] == Found.NEWEST) {
        newest.add(key, place);
      } else if (lengths[major] == 0) {
        out.finish(place, out.size);
        newest.add(key, place);
      } else if (admit(Pieces.lengthAt(level, lengths[major]))) {
        admitted[level].add(key, place);
        if (level == 0) {
          wholeLengths.add(lengths[major]);
        }
        newest.add(key, place);
      } else {
        uncached.add(key, place);
      }
    }
    for (int level = 0; level < admitted.length; level++) {
      if (!admitted[level].keys.isEmpty()) {
        readAndKeep(admitted[level], level == 0 ? wholeLengths : IntArrayList.of(), range, out);
      }
    }
    if (!newest.keys.isEmpty() && layers.isBehind()) {
      layers.readUndoing(
          cache.order(), newest.majors.toIntArray(), range, undo -> patch(undo, newest, out));
    }
    if (!uncached.keys.isEmpty()) {
      layers.read(
          cache.order(), uncached.majors.toIntArray(), range, pairs -> cut(pairs, uncached, out));
    }
  }

  /// The parts of an unfinished snapshot leave no state to count at, so all are then read uncached.
  private int[] newestLengths(int[] majors) {
    return layers.memory().isUnfinished()
        ? Arrays.stream(majors).map(_ -> Integer.MAX_VALUE).toArray()
        : layers.newestCounts(cache.order()).of(majors);
  }

  /// Takes a piece out of the allowance, if it fits.
  private boolean admit(int length) {
    long cost = (long) length + PairCache.ENTRY_OVERHEAD;
    boolean fits = cost <= allowance && !layers.memory().isUnfinished();
    allowance -= fits ? cost : 0;
    return fits;
  }

  /// @param pieces all of one level
  /// @param lengths what each must have, if the tables say
  private void readAndKeep(
      Selection pieces, IntArrayList lengths, MinorRange range, PairBuffer out) {
    long[] keys = pieces.keys.toLongArray();
    int[] places = pieces.places.toIntArray();
    layers.readNewest(cache.order(), keys, pairs -> cut(pairs, pieces, out));
    for (int i = 0; i < lengths.size(); i++) {
      if (out.length(places[i]) != lengths.getInt(i)) {
        throw new Refusal(Reason.DAMAGED, "a list or row is not as long as the tables say");
      }
    }
    cache.keep(keys, places, out, layers.memory().snapshot());
    for (int i = 0; i < places.length; i++) {
      int place = places[i];
      int from = out.starts[place];
      MinorRange extent = Pieces.extentOf(keys[i]);
      out.starts[place] = range.startIn(extent, out.values, from, out.ends[place]);
      out.ends[place] = range.endIn(extent, out.values, from, out.ends[place]);
    }
  }

  /// Cuts ascending records into pieces.
  private static void cut(Longs pairs, Selection pieces, PairBuffer out) {
    out.reserve(pairs.size);
    long[] records = pairs.values;
    int[] values = out.values;
    int offset = out.size;
    for (int i = 0; i < pairs.size; i++) {
      values[offset + i] = Records.minor(records[i]);
    }
    for (int i = 0, end = 0; i < pieces.keys.size(); i++) {
      long key = pieces.keys.getLong(i);
      int first = Records.gallop(records, end, pairs.size, Pieces.startOf(key));
      end = Records.gallop(records, first, pairs.size, Pieces.limitOf(key));
      out.size = offset + first;
      out.finish(pieces.places.getInt(i), offset + end);
    }
  }

  private static void patch(Longs changes, Selection pieces, PairBuffer out) {
    var patch = new Patch();
    for (int i = 0, end = 0; i < pieces.keys.size() && end < changes.size; i++) {
      long key = pieces.keys.getLong(i);
      int first = Records.gallop(changes.values, end, changes.size, Pieces.startOf(key));
      end = Records.gallop(changes.values, first, changes.size, Pieces.limitOf(key));
      if (first < end) {
        int place = pieces.places.getInt(i);
        patch.start(end - first);
        for (int change = first; change < end; change++) {
          patch.add((int) changes.values[change], MinorRange.WHOLE);
        }
        patch.apply(out.values, out.starts[place], out.ends[place], out, place);
      }
    }
  }

  /// Turns the buffer's places from those of the pieces into those of their lists.
  private static void join(long[] keys, PairBuffer out) {
    for (int from = 0, to, list = 0; from < keys.length; from = to, list++) {
      boolean adjoining = true;
      int major = Pieces.majorOf(keys[from]);
      for (to = from + 1; to < keys.length && Pieces.majorOf(keys[to]) == major; to++) {
        adjoining &= out.starts[to] == out.ends[to - 1];
      }
      int start = adjoining ? out.starts[from] : out.size;
      for (int piece = from; !adjoining && piece < to; piece++) {
        out.reserve(out.length(piece));
        System.arraycopy(out.values, out.starts[piece], out.values, out.size, out.length(piece));
        out.size += out.length(piece);
      }
      out.ends[list] = adjoining ? out.ends[to - 1] : out.size;
      out.starts[list] = start;
    }
  }

  /// Equal high halves keep their order.
  private static long[] sorted(long[] values, int count) {
    for (int i = 1; i < count; i++) {
      if (values[i - 1] > values[i]) {
        return Radix.sortByHighHalf(values, count);
      }
    }
    return values;
  }
}
