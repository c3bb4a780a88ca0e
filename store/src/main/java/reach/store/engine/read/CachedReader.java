package reach.store.engine.read;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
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

/// Reads a snapshot's lists, or its rows, through a [PairCache]. What the cache lacks is read
/// whole, or in whole [Pieces], at the view's newest snapshot and kept, and the later changes are
/// then undone. For one thread.
final class CachedReader {
  /// A list this short costs about as much to read whole as in part.
  private static final int SHORT = 256;

  /// A longer one is kept whole if at least one part in so many is wanted: the most if the cache
  /// could hold the whole store, and fewer as the store outgrows it.
  private static final int MOST_WASTE = reach.store.Tried.or("most", 16);

  private static final int LEAST_WASTE = reach.store.Tried.or("least", 2);

  /// Or else in pieces, if at most this many are wanted. Longer reads would push the samples out.
  private static final int MOST_PIECES = 4;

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
  private final double waste;

  /// How many more pairs this reader may keep.
  private long allowance;

  CachedReader(LayeredView layers, PairCache cache) {
    this.layers = layers;
    this.cache = cache;
    allowance = cache.maxPairsOfAReader();
    double held = cache.capacity() / (layers.memory().totals().pairs() + 1.0);
    waste = Math.clamp(MOST_WASTE * held, LEAST_WASTE, MOST_WASTE);
  }

  /// @param majors distinct, in any order
  /// @param out has room for their places, and the bitmaps of those that need not be read
  /// @param unkept the places of those that are not for this cache
  void read(int[] majors, MinorRange range, BitSet unkept, PairBuffer out) {
    Found[] found = new Found[majors.length];
    Arrays.fill(found, Found.EXACT);
    byte[] depths = new byte[majors.length];
    out.bitmaps.stream().forEach(place -> depths[place] = WantedPieces.NONE);
    cache.read(majors, depths, range, layers, found, out);
    out.cached = true;
    long[] rest = new long[majors.length];
    int count = 0;
    for (int place = 0; place < majors.length; place++) {
      rest[count] = (long) majors[place] << 32 | place;
      count += found[place] == Found.EXACT ? 0 : 1;
    }
    if (count > 0) {
      readRest(majors, Arrays.copyOf(sorted(rest, count), count), found, range, unkept, out);
    }
  }

  /// @param rest the majors and places of those that the cache lacks whole, or has only later
  private void readRest(
      int[] majors, long[] rest, Found[] found, MinorRange range, BitSet unkept, PairBuffer out) {
    int[] lengths = newestLengths(rest, majors.length);
    byte[] depths = new byte[majors.length];
    Arrays.fill(depths, WantedPieces.NONE);
    boolean inPieces = false;
    for (long next : rest) {
      int place = (int) next;
      if (found[place] == Found.NOTHING
          && !unkept.get(place)
          && !isReadWhole(lengths[place], range)) {
        int depth = Pieces.depthFor(lengths[place]);
        depths[place] =
            Pieces.countIn(range, depth) <= MOST_PIECES ? (byte) depth : WantedPieces.NONE;
        inPieces |= depths[place] != WantedPieces.NONE;
      }
    }
    if (inPieces) {
      cache.read(majors, depths, range, layers, found, out);
    }
    var toKeep = new Int2ObjectArrayMap<Selection>();
    var uncached = new Selection();
    var newest = new Selection();
    for (long next : rest) {
      int place = (int) next;
      int depth = !unkept.get(place) && isReadWhole(lengths[place], range) ? 0 : depths[place];
      if (found[place] == Found.EXACT) {
        continue;
      }
      if (found[place] == Found.NEWEST) {
        newest.add(next);
      } else if (lengths[place] == 0) {
        out.finish(place, out.size);
        newest.add(next);
      } else if (depth != WantedPieces.NONE && admit(lengths[place], range, depth)) {
        toKeep.computeIfAbsent(depth, _ -> new Selection()).add(next);
        newest.add(next);
      } else {
        uncached.add(next);
      }
    }
    int fromCache = out.size;
    toKeep.forEach((depth, selection) -> readAndKeep(selection, depth, lengths, range, out));
    if (!newest.majors.isEmpty() && layers.isBehind()) {
      layers.readUndoing(
          cache.order(), newest.majors.toIntArray(), range, undo -> patch(undo, newest, out));
    }
    if (!uncached.majors.isEmpty()) {
      layers.read(
          cache.order(), uncached.majors.toIntArray(), range, pairs -> cut(pairs, uncached, out));
    }
    out.cached = out.size - fromCache <= fromCache;
  }

  private boolean isReadWhole(int length, MinorRange range) {
    return length <= SHORT + waste * range.share() * length;
  }

  /// The lengths of some lists or rows, by place. The parts of an unfinished snapshot leave no
  /// state to count at, so they are then all too long to keep.
  private int[] newestLengths(long[] majorsAndPlaces, int places) {
    int[] lengths = new int[places];
    if (layers.memory().isUnfinished()) {
      Arrays.fill(lengths, Integer.MAX_VALUE);
      return lengths;
    }
    int[] majors = new int[majorsAndPlaces.length];
    Arrays.setAll(majors, i -> (int) (majorsAndPlaces[i] >>> 32));
    int[] counts = layers.newestCounts(cache.order()).of(majors);
    for (int i = 0; i < counts.length; i++) {
      lengths[(int) majorsAndPlaces[i]] = counts[i];
    }
    return lengths;
  }

  /// Takes the pieces around a range of a list or row out of the allowance, if they fit.
  private boolean admit(int length, MinorRange range, int depth) {
    long cost =
        Pieces.countIn(range, depth) * ((long) (length >>> depth) + PairCache.ENTRY_OVERHEAD);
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
    layers.readNewest(cache.order(), majors, pieces, pairs -> cut(pairs, selection, out));
    for (int i = 0; i < places.length && depth == 0; i++) {
      if (out.length(places[i]) != lengths[places[i]]) {
        throw new Refusal(Reason.DAMAGED, "a list or row is not as long as the tables say");
      }
    }
    cache.keep(majors, places, out, pieces, depth, layers.memory().snapshot());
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
