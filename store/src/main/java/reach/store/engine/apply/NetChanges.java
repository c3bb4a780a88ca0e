package reach.store.engine.apply;

import static reach.store.SnapshotReader.ABSENT;

import java.util.function.BiConsumer;
import reach.change.Change;
import reach.store.record.Longs;
import reach.store.record.Probe;
import reach.store.record.RadixSort;
import reach.store.record.Records;
import reach.store.table.Tables;
import reach.store.tree.TreeName;

/// Reduces changes to those that alter the store. It is reused, by one thread.
///
/// While it works, a change is its record shifted left by one, with [#SETTLED] below it. One that
/// turned out to change nothing is [#DROPPED].
final class NetChanges {
  /// The same ascending records in both orders.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Result(long[] lists, long[] rows) {}

  /// The change is known to be net.
  private static final long SETTLED = 1;

  private static final long REMOVE = Records.REMOVAL << 1;
  private static final long PAIR = ~(SETTLED | REMOVE);
  private static final long MAJOR = Records.MAJOR << 1;
  private static final long DROPPED = -1;

  /// A household's row is searched, and not the lists, if there are this many changes to it, and at
  /// least one for every [#ROW_SHARE] pairs of the row.
  static final int ROW_CHANGES = 12;

  private static final int ROW_SHARE = 16;

  /// Empty segments are worth finding if they have one in [#EMPTY_SHARE] of this many changes.
  private static final int SAMPLE = 64;

  private static final int EMPTY_SHARE = 4;

  /// Checking this many changes costs no more than the sample, whose cache misses do not overlap.
  private static final int ALWAYS_CHECKED = 1024;

  private final Tables tables;
  private final RadixSort sorter = new RadixSort();
  private final Longs changes = new Longs();
  private final Probe probe = new Probe();

  /// The index among the changes of each key of the probe.
  private int[] places = new int[0];

  NetChanges(Tables tables) {
    this.tables = tables;
  }

  int size() {
    return changes.size;
  }

  /// Offers a household's [entries][reach.change.Change.Pairs]. A later change to a pair wins.
  ///
  /// @param absent whether the pairs are known not to be in the store
  void offer(int household, int[] entries, int from, int to, boolean absent) {
    changes.reserve(to - from);
    for (int i = from; i < to; i++) {
      changes.values[changes.size++] = changeOf(household, entries[i], absent);
    }
  }

  /// The same for the households in `[from, to)`, whose numbers are given from index 0. It passes
  /// over those that are `ABSENT`.
  void offerAll(int[] numbers, Change.Pairs pairs, int from, int to, boolean absent) {
    int[] starts = pairs.starts();
    int[] entries = pairs.entries();
    changes.reserve(starts[to] - starts[from]);
    long[] values = changes.values;
    int size = changes.size;
    for (int at = starts[from], end = starts[to], household = from - 1; at < end; at++) {
      while (starts[household + 1] <= at) {
        household++;
      }
      int number = numbers[household - from];
      values[size] = changeOf(number, entries[at], absent);
      size += number == ABSENT ? 0 : 1;
    }
    changes.size = size;
  }

  private static long changeOf(int household, int entry, boolean absent) {
    int removes = entry >> 31;
    return Records.of(household, entry ^ removes) << 1
        | (removes & REMOVE)
        | (absent ? SETTLED : 0);
  }

  /// The net effect of what was offered since the last call.
  ///
  /// @param search offers a probe every record that the store's lists or rows have of its pairs
  Result resolve(BiConsumer<TreeName, Probe> search) {
    if (places.length < changes.size) {
      places = new int[changes.size + changes.size / 2];
    }
    sorter.sort(changes, PAIR);
    keepLast();
    askRows();
    settle(TreeName.ROWS, search);
    long[] rowsBefore = records();
    swapOrder();
    askLists();
    settle(TreeName.LISTS, search);
    long[] lists = records();
    if (lists.length < rowsBefore.length) {
      swapOrder();
    }
    long[] rows = lists.length < rowsBefore.length ? records() : rowsBefore;
    changes.size = 0;
    return new Result(lists, rows);
  }

  /// Also drops removals of pairs that are known to be absent.
  private void keepLast() {
    long[] values = changes.values;
    int kept = 0;
    for (int i = 0; i < changes.size; i++) {
      long change = values[i];
      values[kept] = change;
      boolean last = i + 1 == changes.size || ((change ^ values[i + 1]) & PAIR) != 0;
      kept += last && (change & ~PAIR) != (SETTLED | REMOVE) ? 1 : 0;
    }
    changes.size = kept;
  }

  /// Many changes to one household are cheapest to look up in its row.
  private void askRows() {
    long[] values = changes.values;
    for (int start = 0, end; start + ROW_CHANGES <= changes.size; start = end) {
      end = start + 1;
      if (((values[start + ROW_CHANGES - 1] ^ values[start]) & MAJOR) == 0) {
        while (end < changes.size && ((values[end] ^ values[start]) & MAJOR) == 0) {
          end++;
        }
        if (end - start >= tables.households().degree(majorOf(values[start])) / ROW_SHARE) {
          ask(start, end);
        }
      }
    }
  }

  /// An add to a segment without pairs needs no look-up. Finding those costs a cache miss for each
  /// scattered change, so a sample first shows whether there are many.
  private void askLists() {
    if (changes.size <= ALWAYS_CHECKED || manyAddToEmptySegments()) {
      long[] values = changes.values;
      tables
          .sizes()
          .forEachEmpty(
              values,
              changes.size,
              Integer.SIZE + 1,
              (from, to) -> {
                for (int i = from; i < to; i++) {
                  values[i] |= ~values[i] >>> 1 & SETTLED;
                }
              });
    }
    ask(0, changes.size);
  }

  private boolean manyAddToEmptySegments() {
    int empty = 0;
    for (int i = 0; i < changes.size; i += changes.size / SAMPLE) {
      long change = changes.values[i];
      empty += (change & ~PAIR) == 0 && tables.sizes().of(majorOf(change)) == 0 ? 1 : 0;
    }
    return EMPTY_SHARE * empty >= SAMPLE;
  }

  private void ask(int from, int to) {
    Longs asked = probe.keys;
    asked.reserve(to - from);
    int n = asked.size;
    for (int i = from; i < to; i++) {
      places[n] = i;
      asked.values[n] = changes.values[i] >>> 1 | Records.REMOVAL;
      n += (int) (~changes.values[i] & SETTLED);
    }
    asked.size = n;
  }

  /// Looks up what was asked, and drops adds of pairs that are present and removals of pairs that
  /// are not.
  private void settle(TreeName order, BiConsumer<TreeName, Probe> search) {
    if (probe.keys.size == 0) {
      return;
    }
    probe.start();
    search.accept(order, probe);
    long[] values = changes.values;
    for (int i = 0; i < probe.keys.size; i++) {
      long change = values[places[i]];
      values[places[i]] = change | SETTLED | (((change >>> 1) ^ probe.sum(i)) & 1) * DROPPED;
    }
    int kept = 0;
    for (int i = 0; i < changes.size; i++) {
      long change = values[i];
      values[kept] = change;
      kept += (Long.bitCount(change ^ DROPPED) + 63) >>> 6;
    }
    changes.size = kept;
    probe.keys.size = 0;
  }

  /// The changes are in one order, so a stable sort by the other number alone gives the other.
  private void swapOrder() {
    long[] values = changes.values;
    for (int i = 0; i < changes.size; i++) {
      values[i] = Records.swap(values[i] >>> 1) << 1 | (values[i] & SETTLED);
    }
    sorter.sort(changes, MAJOR);
  }

  private long[] records() {
    long[] records = new long[changes.size];
    for (int i = 0; i < records.length; i++) {
      records[i] = changes.values[i] >>> 1;
    }
    return records;
  }

  private static int majorOf(long change) {
    return Records.major(change >>> 1);
  }
}
