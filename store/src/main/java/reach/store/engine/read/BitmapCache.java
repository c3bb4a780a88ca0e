package reach.store.engine.read;

import static reach.store.HouseholdNumbers.BUCKETS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reach.store.PairBuffer;
import reach.store.engine.state.Memory;
import reach.store.engine.state.Recent;

/// One store's [dense lists][DenseList] that were read last. They are few, but the best picks and
/// the common targets are among them, so they hold much of what plans read. Thread-safe.
final class BitmapCache {
  /// A list with a pair for this many households takes more heap than a bitmap.
  private static final int HOUSEHOLDS_A_PAIR = 24;

  /// And each of its buckets as much as this many pairs more.
  private static final int PAIRS_A_BUCKET = 4;

  private record Entry(DenseList list, long ints) {}

  private final IntSupplier capacity;

  /// The least recently used first.
  private final LinkedHashMap<Integer, Entry> entries = new LinkedHashMap<>(64, 0.75f, true);

  private long ints;

  /// Of the newest view that has come here, so no list is at a later snapshot than it reaches.
  private Recent recent = Recent.since(0);

  private long through;

  /// Every list has been moved on to this snapshot, or further.
  private long advanced;

  /// @param capacity in ints
  BitmapCache(IntSupplier capacity) {
    this.capacity = capacity;
  }

  /// The least size of a list that belongs here, in a store of so many households.
  static long leastSize(long households) {
    return households / HOUSEHOLDS_A_PAIR + PAIRS_A_BUCKET * BUCKETS;
  }

  /// For when pairs have come without a new snapshot.
  synchronized void clear() {
    entries.clear();
    ints = 0;
  }

  synchronized boolean has(int segment) {
    return entries.containsKey(segment);
  }

  /// Keeps the lists that nobody reads within reach of the recent changes, and lets older changes
  /// go.
  void catchUp(LayeredView view) {
    for (DenseList idle : takeDue(view)) {
      synchronized (idle) {
        idle.advance(view.snapshot(), recentAfter(view.memory()));
      }
    }
  }

  /// Appends a range of a list to a buffer as a bitmap, or else returns false.
  boolean read(
      int segment, MinorRange range, LayeredView view, IntUnaryOperator numbersIn, PairBuffer out) {
    DenseList list = find(segment);
    if (list == null) {
      return false;
    }
    synchronized (list) {
      Recent changes = recentAfter(view.memory());
      long at = view.snapshot();
      return at >= changes.after()
          && list.read(range.firstBucket(), range.endBucket(), at, changes, numbersIn, out);
    }
  }

  /// Keeps a range of a list that a buffer has at a view's snapshot.
  void keep(
      int segment,
      MinorRange range,
      LayeredView view,
      IntUnaryOperator numbersIn,
      PairBuffer pairs,
      int place) {
    int first = range.firstBucket();
    int end = range.endBucket();
    if (view.snapshot() < recentAfter(view.memory()).after()) {
      return;
    }
    DenseList list = find(segment);
    if (list == null || !list.hasRoomFor(mostIn(first, end, numbersIn))) {
      int most = mostIn(0, BUCKETS, numbersIn);
      int room = most + most / 8;
      if (DenseList.intsFor(room, first, end) > capacity.getAsInt() / 2) {
        return;
      }
      list = new DenseList(segment, room);
    }
    synchronized (list) {
      Recent changes = recentAfter(view.memory());
      if (view.snapshot() >= changes.after()) {
        int from = pairs.starts[place];
        list.fill(first, end, view.snapshot(), changes, pairs.values, from, pairs.ends[place]);
        put(segment, new Entry(list, list.ints()));
      }
    }
  }

  /// All the lists, once one that has not been read would be halfway to being lost. The caller must
  /// move them on to its snapshot.
  private synchronized List<DenseList> takeDue(LayeredView view) {
    long after = recentAfter(view.memory()).after();
    if (advanced - after >= view.snapshot() - advanced || view.snapshot() <= advanced) {
      return List.of();
    }
    advanced = view.snapshot();
    return entries.values().stream().map(Entry::list).toList();
  }

  private static int mostIn(int first, int end, IntUnaryOperator numbersIn) {
    return IntStream.range(first, end).map(numbersIn).max().orElseThrow();
  }

  private synchronized @Nullable DenseList find(int segment) {
    Entry entry = entries.get(segment);
    return entry == null ? null : entry.list;
  }

  private synchronized void put(int segment, Entry entry) {
    Entry replaced = entries.put(segment, entry);
    ints += entry.ints - (replaced == null ? 0 : replaced.ints);
    fit();
  }

  /// Drops the least recently used, down to its capacity.
  synchronized void fit() {
    for (int limit = capacity.getAsInt(); ints > limit; ) {
      ints -= entries.pollFirstEntry().getValue().ints;
    }
  }

  private synchronized Recent recentAfter(Memory memory) {
    if (memory.snapshot() > through) {
      recent = memory.recent();
      through = memory.snapshot();
    }
    return recent;
  }
}
