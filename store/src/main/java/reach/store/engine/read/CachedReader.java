package reach.store.engine.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import reach.base.Reason;
import reach.base.Refusal;
import reach.store.PairBuffer;
import reach.store.engine.read.PairCache.Found;
import reach.store.record.Longs;
import reach.store.record.Records;
import reach.wire.Radix;

/// Reads a snapshot's lists, or its rows, through a [PairCache]. What the cache lacks is read whole
/// at the view's newest snapshot and kept, and the later changes are then undone. For one thread.
final class CachedReader {
  /// A list this short costs about as much to read whole as in part.
  private static final int SHORT = 256;

  /// A longer one is kept only if at least one part in this many is wanted.
  private static final int MOST_WASTE = 4;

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

  /// How many more pairs this reader may keep.
  private long allowance;

  CachedReader(LayeredView layers, PairCache cache) {
    this.layers = layers;
    this.cache = cache;
    allowance = cache.maxPairsOfAReader();
  }

  /// @param majors distinct, in any order
  /// @param out has room for their places, and the bitmaps of those that need not be read
  /// @param unkept the places of those that are not for this cache
  void read(int[] majors, MinorRange range, BitSet unkept, PairBuffer out) {
    Found[] found = cache.read(majors, range, layers.snapshot(), layers.memory(), out);
    long[] rest = new long[majors.length];
    int count = 0;
    for (int place = 0; place < majors.length; place++) {
      rest[count] = (long) majors[place] << 32 | place;
      count += found[place] == Found.EXACT ? 0 : 1;
    }
    if (count > 0) {
      readRest(sorted(rest, count), count, found, range, unkept, out);
    }
  }

  private void readRest(
      long[] rest, int count, Found[] found, MinorRange range, BitSet unkept, PairBuffer out) {
    int[] majors = new int[count];
    Arrays.setAll(majors, i -> (int) (rest[i] >>> 32));
    int[] lengths = newestLengths(majors);
    var whole = new Selection();
    var uncached = new Selection();
    var newest = new Selection();
    IntArrayList wholeLengths = new IntArrayList();
    for (int i = 0; i < count; i++) {
      int place = (int) rest[i];
      if (found[place] == Found.NEWEST) {
        newest.add(rest[i]);
      } else if (lengths[i] == 0) {
        out.finish(place, out.size);
        newest.add(rest[i]);
      } else if (!unkept.get(place)
          && lengths[i] <= SHORT + MOST_WASTE * range.share() * lengths[i]
          && admit(lengths[i])) {
        whole.add(rest[i]);
        wholeLengths.add(lengths[i]);
        newest.add(rest[i]);
      } else {
        uncached.add(rest[i]);
      }
    }
    if (!whole.majors.isEmpty()) {
      readAndKeep(whole, wholeLengths, range, out);
    }
    if (!newest.majors.isEmpty() && layers.isBehind()) {
      layers.readUndoing(
          cache.order(), newest.majors.toIntArray(), range, undo -> patch(undo, newest, out));
    }
    if (!uncached.majors.isEmpty()) {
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

  /// Takes a list or row out of the allowance, if it fits.
  private boolean admit(int length) {
    long cost = (long) length + PairCache.ENTRY_OVERHEAD;
    boolean fits = cost <= allowance;
    allowance -= fits ? cost : 0;
    return fits;
  }

  private void readAndKeep(
      Selection whole, IntArrayList lengths, MinorRange range, PairBuffer out) {
    int[] majors = whole.majors.toIntArray();
    int[] places = whole.places.toIntArray();
    layers.readNewest(cache.order(), majors, pairs -> cut(pairs, whole, out));
    for (int i = 0; i < places.length; i++) {
      if (out.length(places[i]) != lengths.getInt(i)) {
        throw new Refusal(Reason.DAMAGED, "a list or row is not as long as the tables say");
      }
    }
    cache.keep(majors, places, out, layers.memory().snapshot());
    for (int place : places) {
      range.cut(out, place);
    }
  }

  /// Cuts ascending records into their lists or rows.
  private static void cut(Longs pairs, Selection selection, PairBuffer out) {
    out.reserve(pairs.size);
    int offset = out.size;
    Records.copyMinors(pairs.values, pairs.size, out.values, offset);
    for (int i = 0, end = 0; i < selection.majors.size(); i++) {
      end = endOf(selection.majors.getInt(i), pairs, end);
      out.finish(selection.places.getInt(i), offset + end);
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
        patch.apply(out.values, out.starts[place], out.ends[place], out, place);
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
