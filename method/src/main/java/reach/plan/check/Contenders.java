package reach.plan.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import reach.plan.Best;
import reach.plan.Candidates;

/// The most that each candidate may still add in a [Race]: a bound for each of the best, and one
/// for all the rest. Gains only fall, so a size or an old gain stays a bound. For one thread.
final class Contenders {
  /// A segment, with its gain or a bound on it.
  record Entry(int segment, long gain) {
    /// Comes after every segment with a larger gain, and before all others.
    static Entry above(long gain) {
      return new Entry(ANY, gain);
    }

    static int[] segmentsOf(List<Entry> entries) {
      return entries.stream().mapToInt(Entry::segment).toArray();
    }

    static long sum(List<Entry> entries) {
      return entries.stream().mapToLong(Entry::gain).sum();
    }
  }

  /// With room for sorting them.
  static final int BYTES_EACH = 32;

  /// Stands for a segment whose name may come before any other.
  private static final int ANY = -1;

  /// Greedy's order: by falling gain, and then by name.
  final Comparator<Entry> order;

  private final IntComparator byName;
  private final int capacity;

  /// Ascending.
  private final IntArrayList segments = new IntArrayList();

  private final LongArrayList gains = new LongArrayList();

  /// No candidate that is not listed comes before this.
  private Entry rest = Entry.above(0);

  /// None yet. [#add] must then be given every candidate.
  Contenders(int capacity, IntComparator byName) {
    this.capacity = capacity;
    this.byName = byName;
    order = order(byName);
  }

  static Comparator<Entry> order(IntComparator byName) {
    return (a, b) -> compare(byName, a.segment, a.gain, b.segment, b.gain);
  }

  /// From the sizes that the pool has noted.
  static Contenders bySize(Candidates pool, IntComparator byName) {
    return bySize(pool, pool.leaders(), pool.cutoff(), byName);
  }

  /// The same for some ascending segments, beside which no candidate adds more than `rest`.
  static Contenders bySize(Candidates pool, int[] some, long rest, IntComparator byName) {
    Contenders all = new Contenders(some.length, byName);
    for (int segment : some) {
      all.add(segment, pool.sizeBound(segment));
    }
    all.rest = Entry.above(rest);
    return all;
  }

  private static int compare(
      IntComparator byName, int left, long leftGain, int right, long rightGain) {
    if (leftGain != rightGain) {
      return Long.compare(rightGain, leftGain);
    }
    return left == ANY || right == ANY ? Integer.compare(left, right) : byName.compare(left, right);
  }

  private int compareAt(int a, int b) {
    return compare(
        byName, segments.getInt(a), gains.getLong(a), segments.getInt(b), gains.getLong(b));
  }

  /// Takes segments in ascending order. End with [#trim].
  void add(int segment, long gain) {
    if (gain > 0 && compare(byName, segment, gain, rest.segment, rest.gain) < 0) {
      segments.add(segment);
      gains.add(gain);
      if (segments.size() > 2 * capacity) {
        trim();
      }
    }
  }

  /// Keeps only the best, so that the segments' numbers do not decide which are listed.
  void trim() {
    if (segments.size() <= capacity) {
      return;
    }
    int[] best = first(capacity + 1, places());
    rest = at(best[capacity]);
    Arrays.sort(best, 0, capacity);
    for (int i = 0; i < capacity; i++) {
      segments.set(i, segments.getInt(best[i]));
      gains.set(i, gains.getLong(best[i]));
    }
    segments.size(capacity);
    gains.size(capacity);
  }

  int size() {
    return segments.size();
  }

  /// Notes a segment's gain or a bound on it, if it is listed.
  void lower(int segment, long gain) {
    int place = placeOf(segment);
    if (place >= 0) {
      gains.set(place, Math.min(gain, gains.getLong(place)));
    }
  }

  private int placeOf(int segment) {
    return Arrays.binarySearch(segments.elements(), 0, size(), segment);
  }

  /// The bound on all that are not listed.
  Entry rest() {
    return rest;
  }

  /// The best that may be left.
  Entry best() {
    return bestBeside(new int[0]);
  }

  /// The best that may be left beside some segments.
  Entry bestBeside(int[] others) {
    boolean[] skipped = new boolean[size()];
    Arrays.stream(others).map(this::placeOf).filter(i -> i >= 0).forEach(i -> skipped[i] = true);
    int[] first = first(1, places().filter(place -> !skipped[place]));
    return first.length > 0 && order.compare(at(first[0]), rest) < 0 ? at(first[0]) : rest;
  }

  /// The listed segments that may be as good as `last`, or the best `count` of them. In no order.
  int[] upTo(Entry last, int count) {
    int[] all = placesUpTo(last);
    int[] chosen = all.length <= count ? all : first(count, IntStream.of(all));
    return IntStream.of(chosen).map(segments::getInt).toArray();
  }

  /// The best listed segments up to `last` whose bounds add up to at most `pairs`. Ascending.
  List<Entry> holding(long pairs, Entry last) {
    int[] all = placesUpTo(last);
    long sum = IntStream.of(all).mapToLong(gains::getLong).sum();
    int count = all.length;
    if (sum > pairs) {
      IntArrays.quickSort(all, this::compareAt);
    }
    while (sum > pairs) {
      sum -= gains.getLong(all[--count]);
    }
    return Arrays.stream(all, 0, count).sorted().mapToObj(this::at).toList();
  }

  private int[] placesUpTo(Entry last) {
    return places().filter(place -> order.compare(at(place), last) <= 0).toArray();
  }

  /// The best `count` of some segments, of those that are listed and may add over `least`.
  List<Entry> bestOf(int[] some, double least, int count) {
    IntStream places =
        Arrays.stream(some)
            .map(this::placeOf)
            .filter(place -> place >= 0 && (double) gains.getLong(place) > least);
    return IntStream.of(first(count, places)).mapToObj(this::at).sorted(order).toList();
  }

  /// The most that `count` distinct segments add, of these and some whose gains are given.
  ///
  /// @param ofRest what is supposed of those that are not listed
  long mostOf(int count, LongStream others, long ofRest) {
    long[] over =
        LongStream.concat(others, gains.longStream()).filter(g -> g > ofRest).sorted().toArray();
    int some = Math.min(count, over.length);
    return Arrays.stream(over, over.length - some, over.length).sum() + ofRest * (count - some);
  }

  private IntStream places() {
    return IntStream.range(0, size()).filter(place -> gains.getLong(place) > 0);
  }

  private int[] first(int count, IntStream places) {
    Best best = new Best(count, this::compareAt);
    places.forEach(best::offer);
    return best.take();
  }

  private Entry at(int place) {
    return new Entry(segments.getInt(place), gains.getLong(place));
  }
}
