package reach.store.engine.read;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import reach.question.Question;
import reach.question.Tally;
import reach.store.HouseholdNumbers;
import reach.store.PairBuffer;
import reach.store.SnapshotReader;
import reach.store.engine.state.Layer;
import reach.store.engine.state.View;
import reach.store.record.Merge;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.PageCache;
import reach.store.table.SizeTable;
import reach.store.table.Tables;
import reach.store.tree.TreeName;

/// A snapshot, read from a view that may be newer. Reads into a buffer go through the store's
/// caches, and reads into a sink do not.
public final class ViewReader implements SnapshotReader {
  private final View view;
  private final History history;
  private final Tables tables;
  private final long snapshot;
  private final Caches caches;
  private final LayeredView layers;
  private final boolean nearNewest;
  private final CachedReader lists;
  private final CachedReader rows;

  /// Each bucket's count when it was first needed, plus one.
  private final int[] numbers = new int[HouseholdNumbers.BUCKETS];

  private boolean ownsView = true;

  /// Closing the reader closes the view.
  public ViewReader(View view, History history, Tables tables, long snapshot, Caches caches) {
    this.view = view;
    this.history = history;
    this.tables = tables;
    this.snapshot = snapshot;
    this.caches = caches;
    layers = new LayeredView(view, history, tables, snapshot);
    nearNewest = layers.isNearNewest();
    lists = new CachedReader(layers, caches.lists());
    rows = new CachedReader(layers, caches.rows());
  }

  /// A reader that caches nothing.
  public ViewReader(View view, History history, Tables tables, long snapshot) {
    this(view, history, tables, snapshot, Caches.of(() -> 0));
  }

  @Override
  public long snapshot() {
    return snapshot;
  }

  @Override
  public Optional<SnapshotReader> fork() {
    if (!nearNewest) {
      return Optional.empty();
    }
    var fork = new ViewReader(view, history, tables, snapshot, caches);
    fork.ownsView = false;
    System.arraycopy(numbers, 0, fork.numbers, 0, numbers.length);
    return Optional.of(fork);
  }

  @Override
  public long population() {
    return view.memory().totals().population() - gainedIn(layers.later());
  }

  @Override
  public long pairs() {
    return view.memory().totals().pairs() - sumsOf(layers.later()).total();
  }

  @Override
  public int size(int segment) {
    return layers.counts(TreeName.LISTS).of(segment);
  }

  @Override
  public int degree(int household) {
    return layers.counts(TreeName.ROWS).of(household);
  }

  @Override
  public int[] sizes(int[] segments) {
    return layers.counts(TreeName.LISTS).of(segments);
  }

  @Override
  public int[] degrees(int[] households) {
    return layers.counts(TreeName.ROWS).of(households);
  }

  @Override
  public int[] degreesFrom(int household, int count) {
    return layers.counts(TreeName.ROWS).degreesFrom(household, count);
  }

  @Override
  public int[] approximateSizes(int[] segments) {
    if (nearNewest) {
      int[] sizes = newest(segments, tables.sizes()::of);
      if (tablesStayedNear()) {
        return sizes;
      }
    }
    return sizes(segments);
  }

  @Override
  public int[] approximateDegrees(int[] households) {
    int[] degrees = newest(households, tables.households()::degree);
    if (nearNewest && tablesStayedNear()) {
      return degrees;
    }
    // A row is read as the view has it, and then taken back to the snapshot.
    int[] inView =
        layers.isBehind() && !view.memory().isUnfinished() && !tablesStayedNear()
            ? layers.newestCounts(TreeName.ROWS).of(households)
            : degrees;
    int[] exact = degrees(households);
    Arrays.setAll(exact, i -> inView[i] > LONG_ROW ? Math.max(inView[i], exact[i]) : exact[i]);
    return exact;
  }

  /// Whether what was just read from the tables is close to the view's counts. They change in
  /// place, so an erasure or a deletion that came after the view makes a long row or list look
  /// short.
  private boolean tablesStayedNear() {
    VarHandle.acquireFence();
    Tables.Update first = view.memory().update();
    long records = 0;
    for (var next = first.next(); next != null && records <= LONG_ROW; next = next.next()) {
      records += next.records(TreeName.ROWS).length;
    }
    return first.next() == null || (records <= LONG_ROW && tables.remembersAfter(first.serial()));
  }

  private static int[] newest(int[] majors, IntUnaryOperator table) {
    int[] counts = new int[majors.length];
    for (int i = 0; i < counts.length; i++) {
      counts[i] = table.applyAsInt(majors[i]);
    }
    return counts;
  }

  @Override
  public Tally sums(long after) {
    return sums(after, _ -> {});
  }

  @Override
  public Tally sums(long after, IntConsumer checkpoint) {
    return after == 0 ? allSizes(checkpoint) : sumsOf(history.between(after, snapshot), checkpoint);
  }

  private Tally allSizes(IntConsumer checkpoint) {
    var tally = new Tally.Builder();
    LastingCounts sizes = layers.counts(TreeName.LISTS);
    SizeTable table = tables.sizes();
    for (int page = table.nextUsedPage(0); page >= 0; page = table.nextUsedPage(page + 1)) {
      checkpoint.accept(tally.bytes());
      for (int i = 0; i < 1 << SizeTable.PAGE_BITS; i++) {
        int segment = page << SizeTable.PAGE_BITS | i;
        tally.add(segment, sizes.of(segment));
      }
    }
    return tally.build(population());
  }

  /// The change in the population, and in the size of each segment that has a record.
  static Tally sumsOf(List<? extends Layer> layers) {
    return sumsOf(layers, _ -> {});
  }

  private static Tally sumsOf(List<? extends Layer> layers, IntConsumer checkpoint) {
    RecordSource source = netLists(layers);
    var tally = new Tally.Builder();
    for (int segments = 0; source.has(1); segments++) {
      if (segments % (1 << SizeTable.PAGE_BITS) == 0) {
        checkpoint.accept(tally.bytes());
      }
      int segment = Records.major(source.records[source.at]);
      int sum = 0;
      do {
        sum += Records.sign(source.records[source.at++]);
      } while (source.has(1) && Records.major(source.records[source.at]) == segment);
      tally.addEvenIfZero(segment, sum);
    }
    return tally.build(gainedIn(layers));
  }

  /// How many pairs the layers add, and how many they remove, leaving out changes that cancel.
  public static Tally turnoverOf(List<? extends Layer> layers) {
    int added = 0;
    int removed = 0;
    for (RecordSource source = netLists(layers); source.has(1); source.at++) {
      if (Records.sign(source.records[source.at]) > 0) {
        added++;
      } else {
        removed++;
      }
    }
    var tally = new Tally.Builder();
    tally.add(Question.Turnover.ADDED, added);
    tally.add(Question.Turnover.REMOVED, removed);
    return tally.build();
  }

  private static RecordSource netLists(List<? extends Layer> layers) {
    return Merge.SUM.of(
        layers.stream().map(Layer::scanLists).toList(),
        layers.stream().mapToLong(Layer::records).toArray());
  }

  private static long gainedIn(List<? extends Layer> layers) {
    return layers.stream().mapToLong(Layer::gained).sum();
  }

  @Override
  public int numbersIn(int bucket) {
    if (numbers[bucket] == 0) {
      numbers[bucket] = tables.households().numbersIn(bucket) + 1;
    }
    return numbers[bucket] - 1;
  }

  @Override
  public int find(long position, int placement) {
    int number = tables.households().find(position, placement);
    return number != ABSENT
            && HouseholdNumbers.ordinal(number) < numbersIn(HouseholdNumbers.bucket(number))
        ? number
        : ABSENT;
  }

  @Override
  public long position(int household) {
    return tables.households().position(household);
  }

  @Override
  public int placement(int household) {
    return tables.households().placement(household);
  }

  @Override
  public void lists(int[] segments, int firstBucket, int endBucket, Sink sink) {
    if (firstBucket < endBucket) {
      read(TreeName.LISTS, segments, MinorRange.ofBuckets(firstBucket, endBucket), sink);
    }
  }

  @Override
  public void rows(int[] households, Sink sink) {
    if (households.length == 1 && approximateDegrees(households)[0] > LONG_ROW) {
      readInPieces(households, sink);
    } else {
      read(TreeName.ROWS, households, MinorRange.WHOLE, sink);
    }
  }

  /// Reads one row by ranges of segments.
  private void readInPieces(int[] household, Sink sink) {
    long[] left = {degree(household[0])};
    Sink counting =
        (keys, count) -> {
          left[0] -= count;
          sink.accept(keys, count);
        };
    long first = 0;
    for (; left[0] > 0 && first <= Integer.MAX_VALUE; first += LONG_ROW) {
      var range = new MinorRange((int) first, (int) (first + LONG_ROW - 1));
      read(TreeName.ROWS, household, range, counting);
    }
    if (first <= Integer.MAX_VALUE && !layers.isBehind()) {
      // It has more only if it is damaged, which a scrub must see.
      read(TreeName.ROWS, household, new MinorRange((int) first, Integer.MAX_VALUE), sink);
    }
  }

  private void read(TreeName order, int[] majors, MinorRange range, Sink sink) {
    layers.read(
        order,
        majors,
        range,
        pairs -> {
          for (int i = 0; i < pairs.size; i++) {
            pairs.values[i] >>>= 1;
          }
          if (pairs.size > 0) {
            sink.accept(pairs.values, pairs.size);
          }
        });
  }

  @Override
  public void readLists(int[] segments, int firstBucket, int endBucket, PairBuffer out) {
    out.clear(segments.length);
    var range = MinorRange.ofBuckets(firstBucket, endBucket);
    long least =
        layers.isRecent() ? BitmapCache.leastSize(tables.households().numbers()) : Long.MAX_VALUE;
    caches.bitmaps().catchUp(layers);
    var unread = new BitSet();
    for (int place = 0; place < segments.length; place++) {
      if (tables.sizes().of(segments[place]) >= least) {
        out.starts[place] = out.size;
        boolean kept = caches.bitmaps().read(segments[place], range, layers, this::numbersIn, out);
        out.ends[place] = out.size;
        (kept ? out.bitmaps : unread).set(place);
      }
    }
    lists.read(segments, range, unread, out);
    for (int place = unread.nextSetBit(0); place >= 0; place = unread.nextSetBit(place + 1)) {
      caches.bitmaps().keep(segments[place], range, layers, this::numbersIn, out, place);
    }
  }

  @Override
  public void readRows(int[] households, PairBuffer out) {
    out.clear(households.length);
    rows.read(households, MinorRange.WHOLE, new BitSet(), out);
  }

  @Override
  public int cachedLists(int[] segments) {
    int[] sparse = Arrays.stream(segments).filter(each -> !caches.bitmaps().has(each)).toArray();
    return segments.length - sparse.length + caches.lists().countKept(sparse);
  }

  @Override
  public int cachedRows(int[] households) {
    return caches.rows().countKept(households);
  }

  @Override
  public int cacheablePairs() {
    return caches.rows().maxPairsOfAReader();
  }

  @Override
  public double shareOnDisk() {
    return PageCache.shareOnDisk();
  }

  @Override
  public void close() {
    if (ownsView) {
      ownsView = false;
      history.returnRuns();
      view.close();
    }
  }
}
