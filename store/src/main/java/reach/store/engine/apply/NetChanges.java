package reach.store.engine.apply;

import static reach.store.SnapshotReader.ABSENT;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import reach.change.Change;
import reach.change.Days;
import reach.store.record.Longs;
import reach.store.record.Probe;
import reach.store.record.RadixSort;
import reach.store.record.Records;
import reach.store.table.Tables;
import reach.store.tree.TreeName;

/// Reduces changes to those that alter the store. It is reused, by one thread.
///
/// Several consecutive snapshots can be *joined*. They are then sorted and looked up together, and
/// each still gets just the net changes that it would have had alone.
///
/// While it works, a change is
///
///     62 bits  household (31) and segment (31, less the tag's), in either order, and then the tag
///      1 bit   set for a removal
///      1 bit   set once it is known to be net
///
/// The tag tells joined snapshots apart, and otherwise has no bits.
final class NetChanges {
  /// The same ascending records in both orders.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Result(long[] lists, long[] rows) {}

  /// @param each by snapshot
  record Joined(List<Result> each, Result sum) {}

  /// What the numbers of 100M segments leave.
  private static final int TAG_BITS = 4;

  static final int MOST_JOINED = 1 << TAG_BITS;

  private static final int NUMBER_BITS = 31;
  private static final int FLAG_BITS = 2;
  private static final long SETTLED = 1;
  private static final long REMOVE = 2;
  private static final long FLAGS = SETTLED | REMOVE;

  /// Stands for a change that turned out to change nothing.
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

  /// The bits below a change's pair.
  private int lowBits = FLAG_BITS;

  private long tag;

  NetChanges(Tables tables) {
    this.tables = tables;
  }

  int size() {
    return changes.size;
  }

  /// Whether a snapshot can be joined: it has only live pairs, without days.
  static boolean canJoin(List<Change> snapshot) {
    for (Change change : snapshot) {
      if (!(change instanceof Change.Pairs pairs)
          || pairs.load() != Change.Pairs.LIVE
          || pairs.day() != Days.NONE) {
        return false;
      }
      int segmentBits = 0;
      for (int entry : pairs.entries()) {
        segmentBits |= entry ^ (entry >> 31);
      }
      if (segmentBits >>> (NUMBER_BITS - TAG_BITS) != 0) {
        return false;
      }
    }
    return true;
  }

  /// What is offered from now on is of this one of the joined snapshots, counted from 0.
  void beginJoined(int snapshot) {
    lowBits = FLAG_BITS + TAG_BITS;
    tag = (long) snapshot << FLAG_BITS;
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

  private long changeOf(int household, int entry, boolean absent) {
    int removes = entry >> 31;
    return (long) household << (Long.SIZE - NUMBER_BITS)
        | (long) (entry ^ removes) << lowBits
        | tag
        | (removes & REMOVE)
        | (absent ? SETTLED : 0);
  }

  /// The net effect of what was offered since the last call.
  ///
  /// @param search offers a probe every record that the store's lists or rows have of its pairs
  Result resolve(BiConsumer<TreeName, Probe> search) {
    Result net = netChanges(search);
    return new Result(toRecords(net.lists, TreeName.LISTS), toRecords(net.rows, TreeName.ROWS));
  }

  /// The same for the joined snapshots.
  Joined resolveJoined(int snapshots, BiConsumer<TreeName, Probe> search) {
    Result net = netChanges(search);
    int[] counts = new int[snapshots];
    for (long change : net.lists) {
      counts[tagOf(change)]++;
    }
    long[][] lists = split(net.lists, TreeName.LISTS, counts);
    long[][] rows = split(net.rows, TreeName.ROWS, counts);
    lowBits = FLAG_BITS;
    tag = 0;
    return new Joined(
        IntStream.range(0, snapshots).mapToObj(i -> new Result(lists[i], rows[i])).toList(),
        new Result(cancelled(net.lists), cancelled(net.rows)));
  }

  /// As changes, and not yet as records.
  private Result netChanges(BiConsumer<TreeName, Probe> search) {
    if (places.length < changes.size) {
      places = new int[changes.size + changes.size / 2];
    }
    sorter.sort(changes, -1L << lowBits);
    settleTwins();
    askRows();
    settle(TreeName.ROWS, search);
    long[] rows = changes.toArray();
    swapOrderFrom(TreeName.ROWS);
    askLists();
    settle(TreeName.LISTS, search);
    long[] lists = changes.toArray();
    if (lists.length < rows.length) {
      swapOrderFrom(TreeName.LISTS);
      rows = changes.toArray();
    }
    changes.size = 0;
    return new Result(lists, rows);
  }

  /// The changes to one pair are side by side, in order of time. In each snapshot the last wins.
  /// Only the first of those is looked up, and each later one is net if it undoes the one before.
  ///
  /// It also drops removals of pairs that are known to be absent.
  private void settleTwins() {
    long[] values = changes.values;
    int size = changes.size;
    int kept = 0;
    long before = DROPPED;
    for (int i = 0; i < size; i++) {
      long change = values[i];
      if (i + 1 < size && ((change ^ values[i + 1]) & ~FLAGS) == 0) {
        continue;
      }
      if ((change ^ before) >>> lowBits == 0) {
        values[kept] = change | SETTLED;
        kept += ((change ^ before) & REMOVE) != 0 ? 1 : 0;
      } else {
        values[kept] = change;
        kept += (change & FLAGS) != FLAGS ? 1 : 0;
      }
      before = change;
    }
    changes.size = kept;
  }

  /// Many changes to one household are cheapest to look up in its row.
  private void askRows() {
    long[] values = changes.values;
    int shift = majorShift(TreeName.ROWS);
    for (int start = 0, end; start + ROW_CHANGES <= changes.size; start = end) {
      end = start + 1;
      if ((values[start + ROW_CHANGES - 1] ^ values[start]) >>> shift == 0) {
        while (end < changes.size && (values[end] ^ values[start]) >>> shift == 0) {
          end++;
        }
        int household = (int) (values[start] >>> shift);
        if (end - start >= tables.households().degree(household) / ROW_SHARE) {
          ask(TreeName.ROWS, start, end);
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
              majorShift(TreeName.LISTS),
              (from, to) -> {
                for (int i = from; i < to; i++) {
                  values[i] |= ~values[i] >>> 1 & SETTLED;
                }
              });
    }
    ask(TreeName.LISTS, 0, changes.size);
  }

  private boolean manyAddToEmptySegments() {
    int empty = 0;
    for (int i = 0; i < changes.size; i += changes.size / SAMPLE) {
      long change = changes.values[i];
      int segment = (int) (change >>> majorShift(TreeName.LISTS));
      empty += (change & FLAGS) == 0 && tables.sizes().of(segment) == 0 ? 1 : 0;
    }
    return EMPTY_SHARE * empty >= SAMPLE;
  }

  private void ask(TreeName order, int from, int to) {
    int shift = majorShift(order);
    Longs asked = probe.keys;
    asked.reserve(to - from);
    int n = asked.size;
    for (int i = from; i < to; i++) {
      places[n] = i;
      asked.values[n] = recordOf(changes.values[i], shift) | Records.REMOVAL;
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
  private void swapOrderFrom(TreeName order) {
    long[] values = changes.values;
    int shift = majorShift(order);
    int low = lowBits;
    long lowMask = (1L << low) - 1;
    for (int i = 0, size = changes.size; i < size; i++) {
      long change = values[i];
      values[i] = (change & ~lowMask) << -shift | change >>> shift << low | (change & lowMask);
    }
    sorter.sort(changes, -1L << (Long.SIZE - shift + low));
  }

  /// The bits below a change's major number.
  private int majorShift(TreeName order) {
    return order.equals(TreeName.ROWS) ? Long.SIZE - NUMBER_BITS : NUMBER_BITS + lowBits;
  }

  private long recordOf(long change, int majorShift) {
    long minor = (change & ((1L << majorShift) - 1)) >>> lowBits;
    return change >>> majorShift << Integer.SIZE | minor << 1 | (change >>> 1 & Records.REMOVAL);
  }

  private static int tagOf(long change) {
    return (int) change >>> FLAG_BITS & (MOST_JOINED - 1);
  }

  /// In place.
  private long[] toRecords(long[] net, TreeName order) {
    int shift = majorShift(order);
    for (int i = 0; i < net.length; i++) {
      net[i] = recordOf(net[i], shift);
    }
    return net;
  }

  /// As [#toRecords], and returns each snapshot's.
  private long[][] split(long[] net, TreeName order, int[] counts) {
    long[][] parts = new long[counts.length][];
    Arrays.setAll(parts, snapshot -> new long[counts[snapshot]]);
    int[] filled = new int[counts.length];
    int shift = majorShift(order);
    for (int i = 0; i < net.length; i++) {
      int snapshot = tagOf(net[i]);
      net[i] = recordOf(net[i], shift);
      parts[snapshot][filled[snapshot]++] = net[i];
    }
    return parts;
  }

  /// A pair's net changes alternate, so every two of them cancel.
  private static long[] cancelled(long[] records) {
    int kept = 0;
    for (long record : records) {
      if (kept > 0 && (records[kept - 1] ^ record) == Records.REMOVAL) {
        kept--;
      } else {
        records[kept++] = record;
      }
    }
    return kept == records.length ? records : Arrays.copyOf(records, kept);
  }
}
