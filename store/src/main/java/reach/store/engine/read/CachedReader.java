package reach.store.engine.read;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import reach.base.Reason;
import reach.base.Refusal;
import reach.store.PairBuffer;
import reach.store.engine.read.PairCache.Found;
import reach.store.record.Longs;
import reach.store.record.Records;
import reach.wire.Radix;

/// Reads a snapshot's lists, or its rows, through a [PairCache]. What the cache lacks is read in whole
/// [Pieces] at the view's newest snapshot and kept, and the later changes are then undone. For one
/// thread.
final class CachedReader {
  static final int LONG_READ = Tune.of("long", 1 << 30), SHARE = Tune.of("share", 4);
  /// Some of a batch's lists or rows, in ascending order, and their places in it.
  private static final class Selection {
    final IntArrayList majors = new IntArrayList();
    final IntArrayList places = new IntArrayList();

    void add(long majorAndPlace) {
      majors.add((int) (majorAndPlace >>> 32));
      places.add((int) majorAndPlace);
    }
  }

  private final LayeredView layers;
  private final PairCache cache;
  private final IntUnaryOperator depthOf;

  /// How many more pairs this reader may keep.
  private long allowance;

  /// @param depthOf where to cut a major's list or row. It need not always say the same.
  CachedReader(LayeredView layers, PairCache cache, IntUnaryOperator depthOf) {
    this.depthOf = depthOf;
    this.layers = layers;
    this.cache = cache;
    allowance = cache.maxPairsOfAReader();
  }

  /// @param majors distinct, in any order
  void read(int[] majors, MinorRange range, PairBuffer out) {
    out.clear(majors.length);
    byte[] depths = depthsOf(majors);
    Found[] found = cache.read(majors, depths, range, layers.snapshot(), layers.memory(), out);
    long[] rest = new long[majors.length];
    int count = 0;
    for (int place = 0; place < majors.length; place++) {
      rest[count] = (long) majors[place] << 32 | place;
      count += found[place] == Found.EXACT ? 0 : 1;
    }
    if (count > 0) {
      readRest(sorted(rest, count), count, found, depths, range, out);
    }
  }

  /// How many of them have the piece with a minor number in the cache.
  int countKept(int[] majors, int minor) {
    return cache.countKept(majors, depthsOf(majors), minor);
  }

  private byte[] depthsOf(int[] majors) {
    byte[] depths = new byte[majors.length];
    for (int place = 0; place < majors.length; place++) {
      depths[place] = (byte) depthOf.applyAsInt(majors[place]);
    }
    return depths;
  }

  private void readRest(
      long[] rest, int count, Found[] found, byte[] depths, MinorRange range, PairBuffer out) {
    int[] majors = new int[count];
    Arrays.setAll(majors, i -> (int) (rest[i] >>> 32));
    int[] lengths = newestLengths(majors);
    int[] lengthsByPlace = new int[found.length];
    var toKeep = new Int2ObjectArrayMap<Selection>();
    var uncached = new Selection();
    var newest = new Selection();
    for (int i = 0; i < count; i++) {
      int place = (int) rest[i];
      lengthsByPlace[place] = lengths[i];
      if (found[place] == Found.NEWEST) {
        newest.add(rest[i]);
      } else if (lengths[i] == 0) {
        out.finish(place, out.size);
        newest.add(rest[i]);
      } else if (admit(lengths[i], range, depths[place])) {
        toKeep.computeIfAbsent(depths[place], _ -> new Selection()).add(rest[i]);
        newest.add(rest[i]);
      } else {
        uncached.add(rest[i]);
      }
    }
    toKeep.forEach((depth, lists) -> readAndKeep(lists, depth, lengthsByPlace, range, out));
    if (!newest.majors.isEmpty() && layers.isBehind()) {
      layers.readUndoing(
          cache.order(), newest.majors.toIntArray(), range, undo -> patch(undo, newest, out));
    }
    if (!uncached.majors.isEmpty()) {
      layers.read(
          cache.order(), uncached.majors.toIntArray(), range, pairs -> pairs.present(out, uncached.places.elements()));
    }
  }

  /// The parts of an unfinished snapshot leave no state to count at, so all are then read uncached.
  private int[] newestLengths(int[] majors) {
    return layers.memory().isUnfinished()
        ? Arrays.stream(majors).map(_ -> Integer.MAX_VALUE).toArray()
        : layers.newestCounts(cache.order()).of(majors);
  }

  /// Takes the pieces around a range of a list or row out of the allowance, if they fit.
  private boolean admit(int length, MinorRange range, int depth) {
    long cost = Pieces.countIn(range, depth) * ((long) (length >>> depth) + PairCache.ENTRY_OVERHEAD);
    if (cost > LONG_READ && range.share() < 1.0 / SHARE) {
      return false;
    }
    boolean fits = cost <= allowance && !layers.memory().isUnfinished();
    allowance -= fits ? cost : 0;
    return fits;
  }

  /// @param lengths of the whole lists or rows, by place
  private void readAndKeep(
      Selection selection, int depth, int[] lengths, MinorRange range, PairBuffer out) {
    int[] majors = selection.majors.toIntArray();
    int[] places = selection.places.toIntArray();
    MinorRange pieces = Pieces.around(range, depth);
    layers.readNewest(cache.order(), majors, pieces, pairs -> pairs.present(out, places));
    for (int i = 0; i < places.length && pieces.equals(MinorRange.WHOLE); i++) {
      if (out.length(places[i]) != lengths[places[i]]) {
        throw new Refusal(Reason.DAMAGED, "a list or row is not as long as the tables say");
      }
    }
    cache.keep(majors, places, out, pieces, depth, layers.memory().snapshot());
    for (int i = 0; i < places.length && !pieces.equals(range); i++) {
      range.trim(out, places[i]);
    }
  }

  private static void patch(Longs changes, Selection selection, PairBuffer out) {
    var patch = new Patch();
    for (int i = 0, first = 0; first < changes.size; i++) {
      int end = endOf(selection.majors.getInt(i), changes, first);
      if (first < end) {
        int place = selection.places.getInt(i);
        patch.start(end - first);
        for (int change = first; change < end; change++) {
          patch.add((int) changes.values[change], MinorRange.WHOLE);
        }
        int start = out.size;
        patch.apply(out.values, out.starts[place], out.ends[place], out);
        out.starts[place] = start;
        out.ends[place] = out.size;
      }
      first = end;
    }
  }

  /// Where a major's records end, if they start at `from`.
  private static int endOf(int major, Longs records, int from) {
    long limit = major == Integer.MAX_VALUE ? Records.END : Records.of(major + 1, 0);
    return Records.gallop(records.values, from, records.size, limit);
  }

  private static long[] sorted(long[] values, int count) {
    for (int i = 1; i < count; i++) {
      if (values[i - 1] > values[i]) {
        return Radix.sortByHighHalf(values, count);
      }
    }
    return values;
  }
}
